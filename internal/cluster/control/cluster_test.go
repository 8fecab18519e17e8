package control_test

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// A cluster is real node processes, and an operator's view through one of them.
type cluster struct {
	*localcluster.Cluster
	*testing.T
	ctx   context.Context
	admin *api.Client
}

// start makes no test parallel. Together they have 35 nodes, which starve each other under the race detector.
func start(t *testing.T, nodes, rangeCount int) *cluster {
	c := &cluster{Cluster: localtest.Start(t, localcluster.Options{Nodes: nodes}), T: t}
	var cancel context.CancelFunc
	c.ctx, cancel = context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	c.through(c.Node(nodes - 1))
	c.must(c.admin.Split(c.ctx, keys(rangeCount)))
	c.await("even", func(s api.Status) bool { return s.Even })
	return c
}

func keys(n int) (keys []api.Key) {
	for i := range n {
		keys = append(keys, api.Key(fmt.Sprintf("k\xff%04d", i)))
	}
	return keys[1:]
}

func (c *cluster) through(n *localcluster.Node) {
	c.admin = api.NewClient([]string{n.Listen}, func(ctx context.Context, addr string) (net.Conn, error) {
		return transport.DialControl(ctx, addr, nil)
	})
	c.Cleanup(c.admin.Close)
}

// must fails the test if the last of results is an error.
func (c *cluster) must(results ...any) {
	c.Helper()
	if err, failed := results[len(results)-1].(error); failed {
		c.Fatal(err)
	}
}

func (c *cluster) await(what string, reached func(api.Status) bool) api.Status {
	c.Helper()
	var last api.Status
	for ; c.ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		if s, err := c.admin.Status(c.ctx); err == nil {
			last = s
			if reached(s) {
				return s
			}
		}
	}
	c.Fatalf("never %s: %+v", what, last)
	return last
}

func (c *cluster) ranges(q api.RangeQuery) []api.Range {
	c.Helper()
	list, err := c.admin.Ranges(c.ctx, q)
	c.must(err)
	return list
}

func on(r api.Range, node ranges.NodeID) bool {
	return slices.ContainsFunc(r.Replicas, func(rep api.Replica) bool { return rep.Node == node })
}

// elsewhere returns a node that has no replica of r.
func (c *cluster) elsewhere(r api.Range) *localcluster.Node {
	return c.Node(slices.IndexFunc(c.Nodes(), func(n *localcluster.Node) bool { return !on(r, n.ID()) }))
}

func TestWhatHasJustReturnedIsListed(t *testing.T) {
	c := start(t, 4, 10)
	c.must(c.admin.PauseMoves(c.ctx, true))
	for _, want := range []int{590, 0} {
		result, err := c.admin.Split(c.ctx, keys(600))
		if listed := len(c.ranges(api.RangeQuery{})); err != nil || result.Created != want || listed != 600 {
			t.Fatalf("created %d, not %d, and lists %d: %v", result.Created, want, listed, err)
		}
	}
	for _, q := range []api.RangeQuery{{Key: &keys(9)[7]}, {ID: ranges.SystemRange}} {
		before := c.ranges(q)[0]
		from, to := before.Leader, c.elsewhere(before).ID()
		c.must(c.admin.Move(c.ctx, api.MoveRequest{Range: before.ID, From: from, To: to, Wait: true}))
		if after := c.ranges(q)[0]; on(after, from) || !on(after, to) {
			t.Errorf("moved from %v to %v, and is listed as %+v", from, to, after)
		}
	}
	if v, err := c.admin.Verify(c.ctx); err != nil || !v.OK() || v.Ranges != 601 {
		t.Errorf("verify: %+v, %v", v, err)
	}
	if _, err := c.admin.Init(c.ctx); api.CodeOf(err) != api.Refused {
		t.Errorf("a second init: %v", err)
	}
}

func TestOfTwoMovesToOneNodeOnlyOneSucceeds(t *testing.T) {
	c := start(t, 4, 12)
	c.must(c.admin.PauseMoves(c.ctx, true))
	for _, before := range c.ranges(api.RangeQuery{}) {
		var errs [2]error
		var moves sync.WaitGroup
		to := c.elsewhere(before).ID()
		for i := range errs {
			moves.Go(func() {
				errs[i] = c.admin.Move(c.ctx, api.MoveRequest{Range: before.ID, From: before.Replicas[i].Node, To: to, Wait: true})
			})
		}
		moves.Wait()
		if errs[0] == nil && errs[1] == nil {
			t.Errorf("%v is said to have moved to %v from two nodes", before.ID, to)
		}
	}
}

func TestVerifyFindsAStrayKeyAndAMissingNode(t *testing.T) {
	c := start(t, 3, 4)
	spoiled := c.Node(0)
	c.must(spoiled.Stop(c.ctx))
	c.await("led", func(s api.Status) bool { return s.UnderReplicated == 5 && s.Unavailable == 0 && s.Stale == "" })
	if v, err := c.admin.Verify(c.ctx); err != nil || len(v.Unchecked) != 5 || v.Ranges != 0 {
		t.Errorf("with a node down: %+v, %v", v, err)
	}

	db, err := engine.Open(filepath.Join(spoiled.Dir, "store", "data"), engine.Options{MustExist: true})
	c.must(err)
	var stray engine.Batch
	c.must(db.Load(func(home engine.Home, _ []engine.Record) error {
		if home.Range == ranges.FirstRange {
			stray.Add(engine.PutData, home, []byte("a"), []byte("only here"))
		}
		return nil
	}))
	for seq := db.Write(&stray); db.Durable() < seq; time.Sleep(time.Millisecond) {
		db.Flush()
	}
	c.must(db.Close())
	c.must(spoiled.Restart(c.ctx))
	c.await("even", func(s api.Status) bool { return s.Even })
	v, err := c.admin.Verify(c.ctx)
	if err != nil || len(v.Mismatches) != 1 || v.Mismatches[0].Range != ranges.FirstRange || v.Ranges != 4 {
		t.Errorf("with a stray key: %+v, %v", v, err)
	}
}

// startSlowMove returns a range as it was before its move, which will last for minutes.
func startSlowMove(t *testing.T) (*cluster, api.Range) {
	c := start(t, 4, 1)
	c.must(c.admin.PauseMoves(c.ctx, true))
	db, err := client.Dial(c.ctx, c.Addrs())
	c.must(err)
	defer db.Close()
	for i := range 8 {
		c.must(db.Put(c.ctx, []byte{byte(i)}, make([]byte, 1<<20)))
	}
	c.must(c.admin.Set(c.ctx, "move-rate", "16KiB"))
	r := c.ranges(api.RangeQuery{})[0]
	c.must(c.admin.Move(c.ctx, api.MoveRequest{Range: r.ID, From: r.Leader, To: c.elsewhere(r).ID()}))
	if moves, err := c.admin.Moves(c.ctx); err != nil || !slices.ContainsFunc(moves.Moves, func(m api.Move) bool { return m.Range == r.ID }) {
		t.Fatalf("moves: %+v, %v", moves, err)
	}
	return c, r
}

func TestACancelledMoveIsInTheHistory(t *testing.T) {
	c, r := startSlowMove(t)
	c.must(c.admin.CancelMove(c.ctx, r.ID))
	c.await("counted", func(s api.Status) bool { return s.Moves.Abandoned == 1 })
	events, err := c.admin.Events(c.ctx, api.EventQuery{Range: r.ID, Limit: 1})
	if err != nil || len(events) != 1 || events[0].Kind != api.EventMoveAbandoned || events[0].Reason == "" {
		t.Errorf("history: %+v, %v", events, err)
	}
}

func TestThePlannerCanBeDrainedAndBroughtBack(t *testing.T) {
	c := start(t, 4, 40)
	before := c.await("known", func(api.Status) bool { return true })
	planner := before.Planner
	c.must(c.admin.Drain(c.ctx, api.DrainRequest{Node: planner}))
	s := c.await("removed", func(s api.Status) bool { return s.Nodes[planner-1].State == api.Removed && s.Even })
	if least := before.Moves.Done + before.Nodes[planner-1].Replicas; s.Moves.Done < least {
		t.Errorf("%d moves are counted, of at least %d", s.Moves.Done, least)
	}
	c.must(c.admin.Drain(c.ctx, api.DrainRequest{Node: planner, Undo: true}))
	c.await("refilled", func(s api.Status) bool { return s.Even && s.Nodes[planner-1].Replicas >= 29 })
}

func TestReplicasRemovedWhileANodeWasDownAreCollected(t *testing.T) {
	c := start(t, 4, 40)
	c.must(c.admin.Set(c.ctx, "dead-after", "1s"))
	away := c.Node(0)
	away.Kill()
	c.await("replaced", func(s api.Status) bool { return s.Nodes[0].State == api.Dead && s.Nodes[0].Replicas == 0 && s.Even })
	if v, err := c.admin.Verify(c.ctx); err != nil || !v.OK() {
		t.Errorf("verify: %+v, %v", v, err)
	}
	// Paused, so that no new replica can take an old one's place.
	c.must(c.admin.PauseMoves(c.ctx, true))
	c.must(c.admin.Set(c.ctx, "dead-after", "5m"))
	c.must(away.Restart(c.ctx))
	c.await("back", func(s api.Status) bool { return s.Nodes[0].State == api.Live })
	c.must(c.admin.Drain(c.ctx, api.DrainRequest{Node: away.ID()}))
	c.await("empty", func(s api.Status) bool { return s.Nodes[0].State == api.Removed })
}

func TestEveryNodeMayChangeItsAddressAtOnce(t *testing.T) {
	c := start(t, 3, 10)
	c.Kill()
	for _, n := range c.Nodes() {
		_, port, _ := net.SplitHostPort(n.Listen)
		n.Advertise = "localhost:" + port
	}
	first, second := c.Node(0), c.Node(1)
	first.Listen, second.Listen = second.Listen, first.Listen
	first.Advertise, second.Advertise = second.Advertise, first.Advertise
	c.Node(2).Flags = append(c.Node(2).Flags, "--zone", "new")
	c.must(first.Start())
	c.must(second.Start())
	c.through(first)
	c.await("led, with only the two that swapped", func(s api.Status) bool { return s.Planner != 0 })
	c.must(c.Node(2).Start())
	c.await("registered", func(s api.Status) bool {
		return s.Even && !slices.ContainsFunc(s.Nodes, func(n api.Node) bool {
			return n.State != api.Live || n.Addr != c.ByID(n.ID).Advertise
		})
	})
}

func TestWithNoPlannerARestartedNodeStillKnowsEveryRange(t *testing.T) {
	c := start(t, 7, 60)
	c.must(c.admin.Set(c.ctx, "range-size", "64MiB"))
	system := c.ranges(api.RangeQuery{ID: ranges.SystemRange})[0]
	down := []ranges.NodeID{system.Replicas[0].Node, system.Replicas[1].Node}
	all, frontend := c.ranges(api.RangeQuery{}), c.elsewhere(system)
	c.await("saved", func(api.Status) bool {
		return !slices.ContainsFunc(c.Nodes(), func(n *localcluster.Node) bool { return !hasSetting(n, "range-size") })
	})
	c.Kill()
	for _, n := range c.Nodes() {
		if !slices.Contains(down, n.ID()) {
			c.must(n.Start())
		}
	}
	c.must(frontend.WaitReady(c.ctx))
	db, err := client.Dial(c.ctx, []string{frontend.Listen})
	c.must(err)
	defer db.Close()
	var lost int
	for _, r := range all {
		if on(r, down[0]) && on(r, down[1]) {
			lost++
		} else {
			c.must(db.Put(c.ctx, []byte(r.Start+"."), nil))
		}
	}
	c.through(frontend)
	s := c.await("complete", func(s api.Status) bool { return s.Ranges == len(all) && s.Unavailable == lost+1 })
	if s.Even || s.Stale == "" || s.Planner != 0 || len(c.ranges(api.RangeQuery{})) != len(all) {
		t.Errorf("got %+v", s)
	}
	if settings, err := c.admin.Settings(c.ctx); err != nil || !slices.ContainsFunc(settings, func(s api.Setting) bool { return s.Name == "range-size" && s.Value == "64MiB" }) {
		t.Errorf("settings: %+v, %v", settings, err)
	}
}

func hasSetting(n *localcluster.Node, name string) bool {
	r, err := membership.Load(n.Dir)
	return err == nil && r.Values[name] != ""
}
