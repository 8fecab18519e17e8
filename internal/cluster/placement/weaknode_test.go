package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// grownWithAHotRange returns a cluster that has grown, and a range of 20,000 writes a second that its last node leads.
func grownWithAHotRange(t *testing.T, from, to int, zones ...string) (m *model, hot *ranges.Report) {
	m = even(t, from, 300*to, 1<<20, zones...)
	m.join(to-from, zones...)
	m.settle(time.Hour)
	for _, r := range m.ranges[1:] {
		r.WritesPerS, r.ReadsPerS = 0, 70
		if hot == nil && r.Leader == ranges.NodeID(to) {
			hot, r.WritesPerS = r, 20_000
		}
		m.report(r)
	}
	m.run(time.Minute)
	return m, hot
}

func TestOldNodesTakeTheirPartOfWhatNewOnesCannotLead(t *testing.T) {
	const old, weak = 12, 13
	m, hot := grownWithAHotRange(t, old, 20)
	m.set(weak, func(n *Node) { n.Handicap = 1 })
	m.run(4 * time.Minute)
	var leads []int
	for _, n := range m.nodes {
		if n.ID != weak && n.ID != hot.Leader {
			leads = append(leads, m.Totals(n.ID).Leaders)
		}
	}
	if least, most := slices.Min(leads), slices.Max(leads); float64(most)/(1+tolerance) > float64(least)/(1-tolerance) {
		t.Errorf("the sound nodes lead between %d and %d ranges: the old %v, the new %v; called even: %v", least, most, leads[:old], leads[old:], m.Even())
	}
}

// The model serves no requests. A weight of a quarter stands for a machine that can serve a quarter of a
// node's usual 21,000 requests a second, which is far fewer than the hot range is sent.
func TestAWeakNodePassesOnARangeThatIsTooHotForIt(t *testing.T) {
	m, hot := grownWithAHotRange(t, 6, 10)
	weak := hot.Leader
	m.set(weak, func(n *Node) { n.Handicap = 0.75 })
	m.run(4 * time.Minute)
	if hot.Leader == weak {
		t.Errorf("%v still leads the hot range, and %d others", weak, m.Totals(weak).Leaders-1)
	}
}

func TestLeadersEvenOutAcrossAGrowthAndNoSoonerIsItCalledEven(t *testing.T) {
	for _, c := range []struct {
		from, to int
		weak     []ranges.NodeID
		handicap float64
		zones    []string
	}{
		{12, 20, nil, 0, nil},
		{12, 20, []ranges.NodeID{13}, 1, nil},
		{12, 20, []ranges.NodeID{13, 14}, 0.5, nil},
		{12, 18, []ranges.NodeID{13}, 1, []string{"a", "b", "c"}},
		{6, 38, []ranges.NodeID{4}, 1, nil},
		{30, 36, []ranges.NodeID{31}, 0.75, nil},
		{48, 80, []ranges.NodeID{50, 55, 60, 65}, 1, nil},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			m, hot := grownWithAHotRange(t, c.from, c.to, c.zones...)
			moves, peers := m.moves, m.peerCounts()
			for _, id := range c.weak {
				m.set(id, func(n *Node) { n.Handicap = c.handicap })
			}
			var sound []ranges.NodeID
			for _, n := range m.nodes {
				if n.Handicap == 0 && n.ID != hot.Leader {
					sound = append(sound, n.ID)
				}
			}
			for i := range 24 {
				m.run(5 * time.Second)
				if _, _, leaders, _ := m.spread(sound...); m.Even() && leaders > tolerance+0.005 {
					t.Errorf("after %d s it is called even, although a node's leaders are off by %.1f%%", 5*i+5, 100*leaders)
				}
			}
			if !m.Even() {
				t.Fatalf("it is not even: %s", m.WhoIsUneven())
			}
			after := m.peerCounts()
			t.Logf("%d moves after the growth's %d; median and most peers: %d and %d, were %d and %d", m.moves-moves, moves, after[c.to/2], after[c.to-1], peers[c.to/2], peers[c.to-1])
			moves = m.moves
			for _, handicap := range []float64{0, c.handicap, 0} {
				for _, id := range c.weak {
					m.set(id, func(n *Node) { n.Handicap = handicap })
				}
				m.settle(2 * time.Minute)
			}
			if again := m.moves - moves; again > moves/100 {
				t.Errorf("the same slowness has cost %d more moves", again)
			}
		})
	}
}

func TestARangeThatIsTooHotForAllEndsOnTheStrongest(t *testing.T) {
	endsOnTheStrongest(t, func(n *Node, leads bool) { n.Strained = leads })
}

func TestAHotRangeLeavesANodeThatItOutrunsOnOneLoop(t *testing.T) {
	endsOnTheStrongest(t, func(n *Node, leads bool) { n.Outrun = leads })
}

func endsOnTheStrongest(t *testing.T, show func(n *Node, leads bool)) {
	for strongest := range ranges.Copies {
		m, hot := grownWithAHotRange(t, 6, 10)
		best, term := hot.Desc.Replicas[strongest].Node, hot.Term
		for range 300 {
			for _, n := range m.nodes {
				m.set(n.ID, func(n *Node) { show(n, n.ID == hot.Leader) })
			}
			hot.WritesPerS = map[bool]float64{true: 20_000, false: 14_000}[hot.Leader == best]
			m.report(hot)
			m.run(time.Second)
		}
		if hot.Leader != best || hot.Term-term > ranges.Copies {
			t.Errorf("after %d changes it is led by %v, and %v is the strongest", hot.Term-term, hot.Leader, best)
		}
	}
}
