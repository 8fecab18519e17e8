package placement

import (
	"math"
	"testing"
	"time"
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
