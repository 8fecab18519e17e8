package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// Starving says which faults a run of starve goes through.
type Starving struct {
	Faults  []string // Of StarveFaults.
	Victims []string // Of StarveVictims. Each gets every fault.
	Length  time.Duration
}

// The faults and the victims of starve.
var (
	StarveFaults  = []string{"stop-25", "stop-50", "stop-75", "stop-90", "sync", "loss"}
	StarveVictims = []string{"old", "joining"}
)

// starve makes one node slow at a time, under load.
func (r *rig) starve(ctx context.Context, report *Report) error {
	s := r.spec.Starving
	for _, name := range slices.Concat(s.Faults, s.Victims) {
		if known := slices.Concat(StarveFaults, StarveVictims); !slices.Contains(known, name) {
			return fmt.Errorf("%q is none of %s", name, strings.Join(known, ", "))
		}
	}
	from, began, err := r.steady(ctx)
	if err != nil {
		return err
	}
	var joined []*localcluster.Node
	for _, victim := range s.Victims {
		for _, fault := range s.Faults {
			if err := r.backToStart(ctx, joined); err != nil {
				return err
			}
			// Each fault strikes the next node, so the hot range's leader has its turn.
			n := r.cluster.Node(int(r.spec.Seed+uint64(len(report.Faults))) % r.spec.Nodes)
			joined = nil
			if victim == "joining" {
				joined, err = r.cluster.Add(ctx, max(r.spec.NodesEnd-r.spec.Nodes, 1))
				if err != nil {
					return err
				}
				n = joined[0]
			}
			if err := r.starveOne(ctx, report, n, fault, victim); err != nil {
				return fmt.Errorf("%s, %s: %w", fault, victim, err)
			}
		}
	}
	r.stage("evening out")
	change, err := r.follow(ctx, from, began, r.goal(r.spec.Nodes+len(joined)))
	report.setChange(change)
	return err
}

// backToStart drains and stops the nodes that joined, and waits until the rest are even.
func (r *rig) backToStart(ctx context.Context, joined []*localcluster.Node) error {
	for _, n := range joined {
		if err := r.admin.Drain(ctx, api.DrainRequest{Node: n.ID()}); err != nil {
			return fmt.Errorf("drain %v: %w", n, err)
		}
	}
	_, err := r.settle(ctx, "evening out")
	for _, n := range joined {
		err = cmp.Or(err, n.Stop(ctx))
	}
	return err
}

func (r *rig) starveOne(ctx context.Context, report *Report, n *localcluster.Node, fault, victim string) error {
	const calm, aftermath = 10 * time.Second, 5 * time.Second
	if err := r.pass(ctx, "calm", calm); err != nil {
		return err
	}
	began := nextSecond()
	if err := sleepUntil(ctx, began); err != nil {
		return err
	}
	f := &Fault{Name: fault + ", " + victim, Figures: Figures{}, calm: began.Add(-calm).Unix(), from: began.Unix()}
	if fault == "stop-25" {
		f.backWithin = 1.4
	}
	end, err := r.slowDown(n, fault)
	if err != nil {
		return err
	}
	err = r.pass(ctx, fmt.Sprintf("%s on %v", fault, n.ID()), r.spec.Starving.Length)
	f.healed = time.Now().Unix()
	err = cmp.Or(end(), err, r.pass(ctx, fmt.Sprintf("%v is well again", n.ID()), aftermath))
	f.to = time.Now().Unix()
	report.Faults = append(report.Faults, f)
	return err
}

// slowDown begins one of StarveFaults.
func (r *rig) slowDown(n *localcluster.Node, fault string) (end func() error, err error) {
	switch fault {
	case "sync":
		r.proxies[n.Index].DelayDisk(100 * time.Millisecond)
		return func() error { r.proxies[n.Index].DelayDisk(0); return nil }, nil
	case "loss":
		return func() error { return n.LosePackets(0) }, n.LosePackets(0.05)
	}
	var percent float64
	_, err = fmt.Sscanf(fault, "stop-%f", &percent)
	if err != nil {
		return nil, err
	}
	resume := n.Starve(percent / 100)
	return func() error { resume(); return nil }, nil
}

func (r *Report) judgeStarving(l *limits) {
	for _, f := range r.Faults {
		l.atMost(fmt.Sprintf("the number of failed requests in %q", f.Name), f.Figures["failed"], 0)
		l.atMost(fmt.Sprintf("the longest stall in %q (ms)", f.Name), f.Figures["longest_stall_ms"], 2000)
		l.atMost(fmt.Sprintf("the time until write p99 was back in %q (s)", f.Name), f.Figures["p99_back_s"], 5)
		if f.Figures["p99_back_s"] < 0 {
			l.misses = append(l.misses, fmt.Sprintf("write p99 never came back in %q", f.Name))
		}
	}
}
