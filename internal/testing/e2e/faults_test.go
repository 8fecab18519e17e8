package e2e

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/testing/lincheck"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

var pause = flag.Duration("pause", 3*time.Second, "the least time for which a leader is paused")

func TestKillingEachNodeLosesNothing(t *testing.T) {
	c := start(t, localcluster.Options{})
	l := c.load()
	for _, n := range c.Nodes() {
		id := n.ID()
		n.Kill()
		l.advances()
		c.startNodes(n)
		l.advances()
		if n.ID() != id {
			t.Fatalf("a crash of %v was taken for a bad disk", id)
		}
	}
	l.finish()
}

func TestKillingAllNodesLosesNothing(t *testing.T) {
	c := start(t, localcluster.Options{})
	l := c.load()
	for round := range 3 {
		c.Kill()
		// Some crashes come in the middle of starting.
		for i, n := range c.Nodes() {
			check(t, n.Start())
			time.Sleep(time.Duration(round*3+i) * 10 * time.Millisecond)
		}
		c.Kill()
		c.startNodes(c.Nodes()...)
		l.advances()
	}
	l.finish()
	if nodes := c.status().Nodes; len(nodes) != 3 {
		t.Errorf("a crash was taken for a bad disk: %+v", nodes)
	}
}

func TestAPausedLeaderGivesNoStaleRead(t *testing.T) {
	c := start(t, localcluster.Options{})
	l := c.load()
	leader := c.leaderOf(key(1))
	// Each connection is a runner in the race with the leader's own loop.
	asks, id := make([]func(string) func() wire.Response, 64), c.ranges("--key", key(1))[0].ID
	for i := range asks {
		asks[i] = directReader(t, leader, id)
	}
	leader.Pause()
	until := time.Now().Add(*pause)
	l.advances()
	time.Sleep(time.Until(until))

	// These wait in the leader's socket, so they are the first thing that
	// it sees on waking, before any news that it has been replaced.
	var answers []func() wire.Response
	called := time.Since(l.began)
	const keys = loadKeys / loadRanges
	for i, ask := range asks {
		answers = append(answers, ask(key(i%keys)))
	}
	time.Sleep(20 * time.Millisecond)
	leader.Resume()
	for i, answer := range answers {
		op := lincheck.Begin(loadClients, &wire.Request{Op: wire.Get, Key: []byte(key(i % keys))}, called)
		op.Finish(new(answer()), time.Since(l.began))
		l.record.Add(op)
	}
	l.finish()
}

func TestARollingRestartFailsNoRequest(t *testing.T) {
	c := start(t, localcluster.Options{})
	l := c.load()
	for _, n := range c.Nodes() {
		check(t, n.Restart(testContext(t)))
		l.advances()
		c.wait()
		if got := metric(t, n, "drover_snapshots_received_total"); got != 0 {
			t.Errorf("%v needed %v snapshots after a moment away", n, got)
		}
	}
	l.finishUnharmed()
}

func TestGrowingAndDrainingFailNoRequest(t *testing.T) {
	c := start(t, localcluster.Options{Peak: 5})
	l := c.load()
	_, err := c.Add(testContext(t), 2)
	check(t, err)
	c.wait("--even")
	for _, n := range c.status().Nodes {
		if n.Replicas == 0 {
			t.Errorf("%v has no replicas in an even cluster", n.ID)
		}
	}
	c.run("drain", c.Node(0).ID().String(), "--wait")
	check(t, c.Node(0).Stop(testContext(t)))
	l.finishUnharmed()
}

//gate:race
func TestUserRangesOutliveTheSystemRange(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 5})
	split := []string{"split"}
	for i := 1; i < 20; i++ {
		split = append(split, key(i))
	}
	c.run(split...)
	c.wait("--even")
	c.pauseMoves()
	list, system := c.ranges(), c.status().SystemRange.Replicas[:2]
	down := []*localcluster.Node{c.ByID(system[0].Node), c.ByID(system[1].Node)}
	for _, n := range down {
		n.Kill()
	}
	hasMajority := func(r api.Range) bool {
		return len(slices.DeleteFunc(slices.Clone(r.Replicas), func(r api.Replica) bool { return !c.ByID(r.Node).Running() })) >= 2
	}
	if !slices.ContainsFunc(list, hasMajority) {
		t.Fatal("no range has kept its majority, so nothing can be shown")
	}
	serves := func(value string) {
		for _, n := range c.others(down...) {
			db := c.dial(n)
			for _, r := range slices.DeleteFunc(slices.Clone(list), func(r api.Range) bool { return !hasMajority(r) }) {
				check(t, db.Put(testContext(t), []byte(r.Start), []byte(value)))
				if got, _, err := db.Get(testContext(t), []byte(r.Start)); err != nil || string(got) != value {
					t.Fatalf("%v through %v: %q, %v", r.ID, n, got, err)
				}
			}
		}
	}
	serves("down")
	c.Kill()
	c.startNodes(c.others(down...)...)
	serves("restarted")
	if s := c.status(); s.Stale == "" || s.Even {
		t.Errorf("status hides that there is no planner: %+v", s)
	}
	c.startNodes(down...)
	c.sound()
}

func TestARangeWithoutAMajorityRefuses(t *testing.T) {
	c := start(t, localcluster.Options{})
	c.run("put", "k", "before")
	last := c.leaderOf("k")
	for _, n := range c.others(last) {
		n.Kill()
	}
	db := c.dial(last)
	eventually(t, func() error { // Reads may succeed until the lease ends.
		if _, _, err := db.Get(testContext(t), []byte("k")); !errors.Is(err, client.ErrNotApplied) {
			return errors.Join(errors.New("reads are not refused"), err)
		}
		return nil
	})
	if err := db.Put(testContext(t), []byte("k"), []byte("refused")); !errors.Is(err, client.ErrNotApplied) {
		t.Errorf("a write ended with %v", err)
	}
	c.startNodes(c.others(last)...)
	c.sound()
	c.prints("before", "get", "k")
}

func TestAFollowerThatIsFarBehindGetsASnapshot(t *testing.T) {
	const memory = 128 // In MiB. It also limits the log.
	c := start(t, localcluster.Options{Flags: []string{"--memory", fmt.Sprint(memory << 20)}})
	c.run("set", "log-retention", "1MiB")
	c.run("set", "split-by-load", "false")
	away := c.others(c.leaderOf(""))[0]
	away.Kill()
	db, value := c.dial(c.others(away)...), make([]byte, 1<<20)
	for i := range 2 * memory {
		value[0] = byte(i)
		check(t, db.Put(testContext(t), []byte(key(i%32)), value))
	}
	c.startNodes(away)
	eventually(t, func() error {
		if metric(t, away, "drover_snapshots_received_total") == 0 {
			return errors.New("no snapshot has come")
		}
		return nil
	})
	c.sound()
}

// directReader connects to one node. Its Gets go there and nowhere else.
func directReader(t *testing.T, n *localcluster.Node, id ranges.RangeID) func(key string) (await func() wire.Response) {
	conn, err := transport.Dial(testContext(t), n.Listen, nil, transport.Identity{})
	check(t, err)
	t.Cleanup(conn.Close)
	return func(key string) func() wire.Response {
		answer := make(waiter, 2)
		check(t, conn.Send(&wire.Request{Op: wire.Get, Range: id, Key: []byte(key)}, clock.Now().Add(hangTimeout), answer))
		return func() wire.Response { return <-answer }
	}
}

type waiter chan wire.Response

func (w waiter) Answered(resp wire.Response) { w <- resp.Clone() }
func (w waiter) Unanswered()                 { w <- wire.Response{Code: wire.Unavailable} }
