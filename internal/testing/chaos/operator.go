package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
)

const (
	firstRanges = 16
	laterSplits = 48
	movers      = 4

	// healTime bounds every wait for the cluster to put itself right. It allows
	// for a pause that has only just begun.
	healTime = 2 * time.Minute
)

// settings make a small, short run reach what a large, long one would: a paused
// node is replaced before it wakes, a node that was down needs a snapshot, and the
// scrub passes over all files every two seconds.
var settings = [][2]string{{"dead-after", "12s"}, {"log-retention", "1MiB"}, {"scrub-rate", "128MiB"}}

// bootstrap starts the first nodes, and returns when every range has three voters.
func (r *run) bootstrap(ctx context.Context) error {
	first, addrs := make([]slot, firstNodes), make([]string, firstNodes)
	for i := range first {
		first[i], addrs[i] = slot(i), r.nodes[i].Listen
	}
	// init needs an answer from all on its node's list. At later starts that has every slot again.
	usual := r.nodes[0].Flags
	r.nodes[0].Flags = append(slices.Clip(usual), "--join", strings.Join(addrs, ","))
	err := r.start(ctx, first...)
	r.nodes[0].Flags = usual
	if err != nil {
		return err
	}
	if _, err := r.nodes[0].Run(ctx, "init"); err != nil {
		return err
	}
	var splits []api.Key
	for i := 1; i < firstRanges; i++ {
		splits = append(splits, api.Key(register(i*registers/firstRanges)))
	}
	var why error
	ok, err := r.await(ctx, healTime, func() bool {
		why = r.operate(ctx, healTime, func(ctx context.Context, c api.Cluster) error {
			if status, err := c.Status(ctx); err != nil || !status.Settled() || len(status.Nodes) < firstNodes {
				return errors.Join(err, fmt.Errorf("it has %d nodes and %d ranges short of voters", len(status.Nodes), status.UnderReplicated))
			}
			for _, s := range settings {
				if _, err := c.Set(ctx, s[0], s[1]); err != nil {
					return err
				}
			}
			_, err := c.Split(ctx, append(splits, transactionSplits...))
			return err
		})
		return why == nil || r.failed()
	})
	if err == nil && (!ok || r.failed()) {
		err = fmt.Errorf("the cluster did not form: %v %v", why, r.violations)
	}
	return err
}

// startChurn keeps ranges splitting and moving. Most of its calls may fail:
// faults are in force, and the planner has moves of its own.
func (r *run) startChurn(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() {
		for rng := r.random(streamSplits); clock.Sleep(ctx, max(r.opts.For/laterSplits, time.Second)); {
			key := api.Key(register(1 + rng.IntN(registers-1)))
			_ = r.operate(ctx, adminTimeout, func(ctx context.Context, c api.Cluster) error {
				_, err := c.Split(ctx, []api.Key{key})
				return err
			})
		}
	})
	for i := range movers {
		tasks.Go(func() {
			for rng := r.random(streamMovers + i); clock.Sleep(ctx, between(rng, 0, 800*time.Millisecond)); {
				_ = r.operate(ctx, adminTimeout, func(ctx context.Context, c api.Cluster) error { return r.moveOne(ctx, c, rng) })
			}
		})
	}
	return func() { cancel(); tasks.Wait() }
}

// moveOne moves any replica, the system range's too, and sometimes repents.
func (r *run) moveOne(ctx context.Context, c api.Cluster, rng *rand.Rand) error {
	all := r.trace.latest()
	if len(all) == 0 {
		return nil
	}
	d, to := all[rng.IntN(len(all))], r.scene().nodes[rng.IntN(slots)].id
	if _, there := d.On(to); there || to == 0 {
		to = r.scene().nodes[rng.IntN(slots)].id
	}
	move := api.MoveRequest{Range: d.ID, From: d.Replicas[rng.IntN(len(d.Replicas))].Node, To: to}
	if err := c.Move(ctx, move); err != nil || rng.IntN(8) != 0 {
		return err
	}
	clock.Sleep(ctx, between(rng, 0, 20*time.Millisecond))
	return c.CancelMove(ctx, d.ID)
}

func (r *run) join(ctx context.Context, _ *rand.Rand) error {
	free := r.scene().where(func(c condition) bool { return !c.member })
	if len(free) == 0 {
		return nil
	}
	r.note("%v joins", r.nodes[free[0]])
	return r.start(ctx, free[0])
}

// drain only begins to empty a node, so that later faults strike meanwhile.
func (r *run) drain(ctx context.Context, rng *rand.Rand) error {
	staying := r.scene().where(func(c condition) bool { return c.member && !c.leaving })
	if at := r.pick(rng, 1); len(staying) > r.fewestNodes() && len(at) > 0 {
		r.note("drain %v", r.names(at))
		r.set(func(c *condition) { c.leaving = true }, at...)
	}
	return r.advanceDrains(ctx)
}

// advanceDrains asks for the drains that have not begun, and discards the nodes
// that the cluster says are empty.
func (r *run) advanceDrains(ctx context.Context) error {
	leaving := r.scene().where(func(c condition) bool { return c.leaving && c.id != 0 })
	if len(leaving) == 0 {
		return nil
	}
	status, err := r.status(ctx)
	if err != nil {
		return nil // The next call will ask again.
	}
	for _, i := range leaving {
		id := r.scene().nodes[i].id
		if !slices.ContainsFunc(status.Nodes, func(n api.Node) bool { return n.ID == id && n.State == api.Removed }) {
			_ = r.operate(ctx, adminTimeout, func(ctx context.Context, c api.Cluster) error {
				return c.Drain(ctx, api.DrainRequest{Node: id})
			})
			continue
		}
		if d := r.trace.votingOn(id); d != nil {
			r.violate(Heals, r.now(), "%v is reported removed, but still votes in %v", id, d)
		}
		r.note("%v is empty, and leaves", r.names([]slot{i}))
		if err := r.discard(i); err != nil {
			return err
		}
	}
	return nil
}

// heal waits, under load, for the cluster to put itself right.
func (r *run) heal(ctx context.Context) error {
	r.note("no more faults")
	var why, failure error
	began := r.now()
	healed := func() bool {
		failure, why = r.advanceDrains(ctx), r.unhealed(ctx)
		return why == nil || failure != nil
	}
	ok, err := r.await(ctx, healTime, healed)
	if err == nil && !ok && r.opts.MayOverload && errors.Is(why, errOverloaded) {
		r.note("%v, so the load stops", why)
		r.load.stop()
		ok, err = r.await(ctx, healTime, healed)
	}
	if err == nil && !ok {
		r.violate(Heals, began, "%v", why)
	}
	return errors.Join(err, failure)
}

var errOverloaded = errors.New("every range is whole, but the cluster is overloaded")

// unhealed says what is still wrong. It does not take the planner's word alone.
func (r *run) unhealed(ctx context.Context) error {
	if err := r.setReplicas(ctx); err != nil {
		return err
	}
	s := r.scene()
	if at := s.where(func(c condition) bool { return c.member && (!c.sound() || c.cutOff || c.leaving) }); len(at) > 0 {
		return fmt.Errorf("%v have not finished joining or leaving", r.names(at))
	}
	status, err := r.status(ctx)
	if err != nil {
		return err
	}
	if status.Settled() && !status.Even && status.Overloaded {
		return fmt.Errorf("%w; %s", errOverloaded, status.Uneven)
	} else if !status.Settled() || !status.Even || status.Moves.Running > 0 {
		return fmt.Errorf("%d ranges unavailable, %d short of voters, %d moves running; %s",
			status.Unavailable, status.UnderReplicated, status.Moves.Running, status.Uneven)
	}
	var held [slots]int
	all := r.trace.latest()
	for _, d := range all {
		for _, replica := range d.Replicas {
			at := s.slotOf(replica.Node)
			if at == noSlot || replica.Role != ranges.Voter || len(d.Replicas) != r.replicas() {
				return fmt.Errorf("the cluster is reported even, but has %v", d)
			}
			held[at]++
		}
	}
	members := s.where(func(c condition) bool { return c.member })
	mean := r.replicas() * len(all) / len(members)
	for _, i := range members {
		if slack := mean/4 + 2; held[i] < mean-slack || held[i] > mean+slack {
			return fmt.Errorf("the cluster is reported even, but its nodes hold %v replicas", held)
		}
	}
	return nil
}

// verify compares all replicas. One that was moving can be asked about again;
// one that differs cannot.
func (r *run) verify(ctx context.Context) {
	var v api.Verification
	began, err := r.now(), error(nil)
	for range 3 {
		v, err = r.compareReplicas(ctx)
		if err == nil && (v.OK() || len(v.Mismatches) > 0) {
			break
		}
	}
	if err != nil || !v.OK() || v.Ranges == 0 {
		r.violate(Heals, began, "comparing replicas: %+v (error: %v)", v, err)
	}
}

func (r *run) compareReplicas(ctx context.Context) (v api.Verification, err error) {
	err = r.operate(ctx, 20*time.Second, func(ctx context.Context, c api.Cluster) error {
		v, err = c.Verify(ctx)
		return err
	})
	return v, err
}
