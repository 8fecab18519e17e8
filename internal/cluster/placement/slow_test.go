package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/ranges"
)

func TestOneOfTwoSlowReplicasMoves(t *testing.T) {
	m := even(t, 6, 600, 1<<20)
	shared := func() (ranges int) {
		for _, s := range m.Planner.ranges {
			if s.nodes.has(m.byID[2]) && s.nodes.has(m.byID[3]) {
				ranges++
			}
		}
		return ranges
	}
	before := shared()
	m.set(2, func(n *Node) { n.Slow = true })
	m.run(10 * time.Second)
	if m.moves > 0 || before == 0 {
		t.Fatalf("%d moves for one slow node, which shares %d ranges with the other", m.moves, before)
	}
	m.set(3, func(n *Node) { n.Slow = true })
	m.run(25 * time.Second)
	if shared() > 0 || m.moves != before {
		t.Errorf("after %d moves, %d of %d ranges still have two slow replicas", m.moves, shared(), before)
	}
}

func TestALargeRangeOutwaitsAShortSpellOfTwoSlowNodes(t *testing.T) {
	m := even(t, 6, 60, 256<<20)
	for id := range ranges.NodeID(2) {
		m.set(2+id, func(n *Node) { n.Slow = true })
	}
	m.run(slowGrace - time.Second)
	if m.moves > 0 {
		t.Errorf("%d large ranges have moved already", m.moves)
	}
	m.run(25 * time.Second)
	for _, ri := range m.Planner.ranges {
		if ri.nodes.has(m.byID[2]) && ri.nodes.has(m.byID[3]) {
			t.Fatalf("%v still has two slow replicas, after %d moves", ri.Desc.ID, m.moves)
		}
	}
}

// A backlogged node loses its leaders by elections, and may be well again before the planner has spread them.
func TestTheOthersGetEvenWhileANodeWaitsForItsLeaders(t *testing.T) {
	m := even(t, 10, 900, 1<<20)
	m.set(10, func(n *Node) { n.Slow = true })
	m.step()
	for _, r := range m.ranges {
		if r.Leader == 10 {
			m.elect(r, r.Desc.Replicas[slices.IndexFunc(r.Desc.Replicas, func(r ranges.Replica) bool { return r.Node != 10 })].Node)
			m.report(r)
		}
	}
	m.set(10, func(n *Node) { n.Slow, n.Handicap = false, 1 })
	m.run(4 * time.Second)
	if _, _, off, _ := m.spread(1, 2, 3, 4, 5, 6, 7, 8, 9); off > trigger+slack || m.Totals(10).Leaders > 0 {
		t.Errorf("the others' leaders are off by %.0f%%, and the node that was slow has %d", 100*off, m.Totals(10).Leaders)
	}
	if !m.Even() || !m.Spared(10) {
		t.Errorf("while it waits, even is %v and spared is %v", m.Even(), m.Spared(10))
	}
	m.set(10, func(n *Node) { n.Handicap = 0.5 })
	m.run(4 * time.Second)
	if leaders := m.Totals(10).Leaders; leaders < 46 || leaders > 48 || !m.Spared(10) {
		t.Errorf("with half a weight it has %d leaders, and spared is %v", leaders, m.Spared(10))
	}
	m.set(10, func(n *Node) { n.Handicap = 0 })
	// The others also stay even while its leaders return.
	for began := m.now; m.Spared(10) && m.now.Sub(began) < time.Minute; m.step() {
		if _, _, off, _ := m.spread(1, 2, 3, 4, 5, 6, 7, 8, 9); off > tolerance {
			t.Fatalf("with %d leaders back, the others are off by %.0f%%", m.Totals(10).Leaders, 100*off)
		}
	}
	m.settle(time.Minute)
	m.wantEven()
}

// Leaders change hands at random, and nodes turn slow and well again. Seven nodes may then be even with
// 15 and 12 of 96 leaders on two of them, but only while a node is spared, which the status shows.
func TestLeadersAreEvenWithinOneRangeUnlessANodeIsSpared(t *testing.T) {
	const nodes, count = 7, 96
	m := even(t, nodes, count, 1<<20)
	var plain, excused int
	for range 20_000 {
		switch id, r := ranges.NodeID(1+m.rng.IntN(nodes)), m.ranges[1+m.rng.IntN(count)]; {
		case m.rng.IntN(1000) == 0:
			m.set(id, func(n *Node) { n.Slow = true })
		case m.rng.IntN(5) == 0:
			m.set(id, func(n *Node) { n.Slow = false })
		case m.rng.IntN(10) == 0:
			m.elect(r, r.Desc.Replicas[m.rng.IntN(ranges.Copies)].Node)
			m.report(r)
		}
		m.step()
		if !m.Even() {
			continue
		}
		totals, _ := m.tally(m.ranges[1:])
		off := slices.ContainsFunc(totals, func(t Totals) bool { return beyond(float64(t.Leaders)-1.0*count/nodes, 1.0*count/nodes, tolerance) })
		switch {
		case !off:
			plain++
		case slices.ContainsFunc(m.nodes, func(n Node) bool { return m.Spared(n.ID) }):
			excused++
		default:
			t.Fatalf("even, with no node spared, and %+v", totals)
		}
	}
	if plain == 0 || excused == 0 {
		t.Errorf("the cluster was even %d times without an excuse, and %d times with one", plain, excused)
	}
}

func TestASlowNodesHotRangeGoesToTheVoterWithMostTime(t *testing.T) {
	for idle := ranges.NodeID(2); idle <= 3; idle++ {
		m := even(t, 3, 30, 1<<20)
		hot := m.ranges[1+slices.IndexFunc(m.ranges[1:], func(r *ranges.Report) bool { return r.Leader == 1 })]
		hot.WritesPerS = 20_000
		m.report(hot)
		m.set(5-idle, func(n *Node) { n.Busy = 0.9 })
		m.set(1, func(n *Node) { n.Slow = true })
		m.run(time.Second)
		if hot.Leader != idle {
			t.Errorf("it went to %v, and %v is idle", hot.Leader, idle)
		}
	}
}

func TestAGrowthGoesOnBesideALateVoter(t *testing.T) {
	for verdict, grows := range map[health.Verdict]bool{health.Lagging: true, health.Silent: true, health.NeedsSnapshot: false} {
		m := even(t, 3, 300, 1<<20)
		for _, r := range m.ranges[1:] {
			late := ranges.NodeID(1 + r.Leader%3)
			r.Voters = ranges.NodeVerdicts{{Node: late, Verdict: verdict}}
			m.SetRange(m.now, *r)
		}
		m.join(2)
		moves := slices.DeleteFunc(m.Plan(m.now.Add(tick)), func(o Operation) bool { return o.Kind != Move || o.Range == ranges.SystemRange })
		if grows != (len(moves) > 0) {
			t.Errorf("%d moves are ordered while each range has a voter that is %v", len(moves), verdict)
		}
	}
}
