package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// An ordeal is what clients saw of a fault.
type ordeal struct {
	slowest   time.Duration // Of all writes.
	waited    time.Duration // By all writes together.
	lateP99   time.Duration // Of those sent 5 s or more into the fault.
	leaders   int           // On the victim, at the end.
	turnAways int           // How often the victim turned its clients away.
}

func (o ordeal) String() string {
	return fmt.Sprintf("slowest write %v, %v in all, p99 after 5 s %v, %d leaders", o.slowest.Round(ms), o.waited.Round(ms), o.lateP99.Round(100*us), o.leaders)
}

// undergo writes to twelve ranges of three nodes while n1, which is also the planner, has a fault.
func undergo(t *testing.T, fault func(*node) (heal func())) (o ordeal) {
	p := plainProfile(3)
	p.latency, p.sync, p.log.LimitBytes = 200*us, 500*us, 8<<20
	s := newScript(t, p)
	s.run("split c d e f g h i j k l m\nwait 1s")
	for i, r := range s.ledger.all[1:] {
		s.run(fmt.Sprintf("lead %v n%d", r.id, 1+i%3))
	}
	s.run("plan dead-after=5m")
	const before, length = time.Second, 8 * time.Second
	began, open := s.now+before, 0
	var late []time.Duration
	s.after(before, func() { s.healers = append(s.healers, fault(s.node(1))) })
	for n := 0; s.now < began+length; n++ {
		sent, key := s.now, fmt.Appendf(nil, "%c%d", 'b'+n%12, n%50)
		open++
		s.clientFor(key).do(wire.Request{Op: wire.Put, Key: key, Value: fmt.Append(nil, n)}, 10*time.Second, func(resp wire.Response) {
			open--
			if resp.Code != wire.OK {
				t.Errorf("a write ends as %s", codeNames[resp.Code])
			}
			o.slowest, o.waited = max(o.slowest, s.now-sent), o.waited+s.now-sent
			if sent >= began+5*time.Second {
				late = append(late, s.now-sent)
			}
		})
		s.runFor(s.around(6 * ms))
	}
	s.runUntil(time.Minute, func() bool { return open == 0 })
	if victim := s.node(1); victim.running() {
		o.leaders = victim.process.store.Stats().Leaders
		o.turnAways = victim.process.turnAways
	}
	slices.Sort(late)
	o.lateP99 = late[len(late)*99/100]
	s.run("settle")
	return o
}

// clientFor returns a new client that knows who leads key.
func (s *script) clientFor(key []byte) *client {
	cl, r := s.newClient(), s.ledger.owner(key)
	cl.routes[string(key)] = ranges.Route{Desc: r.latest(), Leader: r.leader.Node}
	return cl
}

// A threshold that some severity just fails to reach would leave a node in charge that is
// worse for its clients than a dead one.
func TestNoSeverityIsWorseThanBothHealthyAndDead(t *testing.T) {
	healthy := undergo(t, func(*node) func() { return func() {} })
	dead := undergo(t, pause)
	t.Logf("healthy: %v; dead: %v", healthy, dead)
	if healthy.leaders == 0 {
		t.Error("a healthy node has lost its leaders")
	}
	try := func(name string, steady bool, fault func(*node) func()) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := undergo(t, fault)
			t.Log(o)
			// A queue of 2.5 ms is not taken for slowness, and a write meets its leader's twice.
			// A fault that strikes at random may take longer than 5 s to strike often enough.
			matters := steady && o.lateP99 > max(healthy.lateP99, dead.lateP99)+5*ms
			if o.slowest > dead.slowest || o.waited > dead.waited || matters {
				t.Errorf("%v; but when healthy, %v; and when dead, %v", o, healthy, dead)
			}
		})
	}
	for _, stopped := range []float64{0.05, 0.1, 0.15, 0.25, 0.5, 0.75, 0.8, 0.85, 0.9, 0.95, 0.99} {
		try(fmt.Sprintf("stopped=%v", stopped), true, func(n *node) func() { return n.starveCPU(stopped, 250*us) })
	}
	for _, sync := range []time.Duration{ms, 3 * ms, 10 * ms, 100 * ms, 300 * ms, 450 * ms, 600 * ms, 2 * time.Second} {
		try(fmt.Sprintf("sync=%v", sync), true, func(n *node) func() { n.slow = sync; return func() { n.slow = 0 } })
	}
	for _, loss := range []float64{0.0002, 0.001, 0.005, 0.02, 0.05, 0.2, 0.5} {
		try(fmt.Sprintf("loss=%v", loss), loss >= 0.02, func(n *node) func() { return n.losePackets(loss) })
	}
}

func TestOnlyABackloggedNodeTurnsItsClientsAway(t *testing.T) {
	for stopped, want := range map[float64]int{0.5: 0, 0.95: 1} {
		if o := undergo(t, func(n *node) func() { return n.starveCPU(stopped, 250*us) }); o.turnAways != want {
			t.Errorf("stopped for %v of the time, it did so %d times", stopped, o.turnAways)
		}
	}
}

// A node that gives all its leaderships to one peer makes that peer the next to be slow.
func TestASlowNodeSharesItsLeadersEqually(t *testing.T) {
	p := plainProfile(3)
	p.latency, p.sync, p.log.LimitBytes = 200*us, 500*us, 8<<20
	s := newScript(t, p)
	s.run("split c d e f g h i j k l m\nwait 1s")
	// The ranges that n1 leads have even IDs, so a choice by ID would send them all one way.
	for _, r := range s.ledger.all[1:] {
		s.run(fmt.Sprintf("lead %v n%d", r.id, 1+r.id%2))
	}
	// leaders leaves out the system range, which a slow node keeps: see the script slow_planner_stays.
	leaders := func(id ranges.NodeID) int {
		store := s.node(id).process.store
		if _, plans := store.Leads(ranges.SystemRange); plans {
			return store.Stats().Leaders - 1
		}
		return store.Stats().Leaders
	}
	had, second, third := leaders(1), leaders(2), leaders(3)
	s.startControlPlane(time.Hour, true) // Paused, so that nothing evens them out afterwards.
	s.run("starve n1 percent=50 work=10us\nload k kib=0\nwait 5s")
	toSecond, toThird := leaders(2)-second, leaders(3)-third
	if leaders(1) > 0 || max(leaders(2), leaders(3)) > (had+second+third+1)/2 {
		t.Errorf("of %d leaderships n1 keeps %d, n2 got %d, and n3 got %d", had, leaders(1), toSecond, toThird)
	}
}
