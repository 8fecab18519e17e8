package placement

import (
	"math"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
)

func TestTheLeaderOfAHotRangeLeadsLessElse(t *testing.T) {
	const nodes, count, each, hotWrites = 10, 3000, 70, 20_000
	m := even(t, nodes, count, 1<<20)
	for _, r := range m.ranges[1:] {
		r.WritesPerS, r.ReadsPerS = 0, each
		m.report(r)
	}
	hot := m.ranges[7]
	hot.WritesPerS = hotWrites
	m.report(hot)
	leader := hot.Leader
	m.run(burdenDelay - time.Second)
	if m.transfers > 0 {
		t.Errorf("%d leaderships have moved for heat that may not last", m.transfers)
	}
	m.run(10 * time.Second)
	served := make([]float64, nodes)
	for _, r := range m.ranges[1:] {
		served[r.Leader-1] += r.WritesPerS + r.ReadsPerS
	}
	for i, requests := range served {
		if mean := float64(count*each+hotWrites) / nodes; math.Abs(requests/mean-1) > 0.1 {
			t.Errorf("n%d serves %.0f requests a second, and the mean is %.0f", i+1, requests, mean)
		}
	}
	transfers := m.transfers
	m.run(time.Minute)
	if !m.Even() || hot.Leader != leader || m.transfers > transfers || m.moves > 0 {
		t.Errorf("even: %v; the hot range went from %v to %v; %d more transfers, and %d moves", m.Even(), leader, hot.Leader, m.transfers-transfers, m.moves)
	}
	hot.WritesPerS = 0
	m.report(hot)
	m.settle(time.Minute)
	m.wantEven()
}

func TestInAnOverloadAHotLeaderGivesOnlyToNodesWithRoom(t *testing.T) {
	m := even(t, 6, 3000, 1<<20)
	m.SetOverloaded(true)
	hot := m.ranges[7]
	roomy := hot.Desc.Replicas[0].Node
	if roomy == hot.Leader {
		roomy = hot.Desc.Replicas[1].Node
	}
	for _, n := range m.nodes {
		m.set(n.ID, func(n *Node) { n.Strained = n.ID != roomy })
	}
	hot.WritesPerS = 20_000
	m.report(hot)
	m.run(10 * time.Second)
	for _, o := range m.history {
		if o.From != hot.Leader || o.To != roomy {
			t.Fatalf("%v, although only %v has room", o, roomy)
		}
	}
	if m.transfers < 50 {
		t.Errorf("only %d leaderships have moved", m.transfers)
	}
}

// A growth may leave the new nodes with next to no range in common with the old.
func TestReliefGoesOnlyWhereLeadersCanPass(t *testing.T) {
	for _, bridging := range []int{1, 40} {
		m := newModel(t, 1)
		m.join(12)
		m.create(4800, 1<<20, func(i int) []ranges.NodeID {
			first, island := i/2%6, i%2*6
			at := func(step int) ranges.NodeID { return ranges.NodeID(1 + island + (first+step)%6) }
			if i < 12*bridging && i%12 == 4 {
				return []ranges.NodeID{at(0), at(1), 12}
			}
			return []ranges.NodeID{at(0), at(1), at(2)}
		})
		m.settle(time.Minute)
		for _, r := range m.ranges[1:] {
			r.WritesPerS, r.ReadsPerS = 0, 60
			m.report(r)
		}
		hot := m.ranges[len(m.ranges)-1]
		hot.WritesPerS = 20_000
		m.report(hot)
		m.run(time.Minute)
		slow := (hot.Leader+5)%12 + 1 // On the other island.
		for _, handicap := range []float64{1, 0} {
			m.set(slow, func(n *Node) { n.Handicap = handicap })
			m.run(30 * time.Second)
		}
		if !m.Even() || m.Spared(slow) {
			t.Errorf("with %d ranges in common, %v is still spared: %v; %s", bridging, slow, m.Spared(slow), m.WhoIsUneven())
		}
	}
}

func TestInAnOverloadLeadersGoFromFullNodesToOneWithRoom(t *testing.T) {
	m := even(t, 6, 3000, 1<<20)
	m.set(1, func(n *Node) { n.Handicap = 0.25 })
	m.run(time.Minute)
	m.SetOverloaded(true)
	for _, n := range m.nodes {
		m.set(n.ID, func(n *Node) { n.Handicap, n.Strained = 0, n.ID != 1 })
	}
	m.run(time.Minute)
	if leaders := m.Totals(1).Leaders; leaders < 490 {
		t.Errorf("the only node with room leads %d ranges of 3,000", leaders)
	}
}
