package placement

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
)

func TestWhatIsStillBeingCopiedHasNotMoved(t *testing.T) {
	m := even(t, 3, 30, 1<<20)
	m.copied = func(ranges.NodeID) bool { return false }
	m.join(3)
	m.run(time.Minute)
	if s, totals := m.Summary(), m.Totals(4); s.Running == 0 || s.Moved.Replicas != 0 || totals.Bytes != 0 {
		t.Fatalf("before any copy has arrived: %+v, and n4 has %+v", s, totals)
	}
	m.copied = func(to ranges.NodeID) bool { return to == 4 }
	m.run(time.Minute)
	if s := m.Summary(); s.Moved.Replicas < 0.1 || s.Moved.Replicas > 0.34 || m.Totals(4).Bytes == 0 || m.Totals(5).Bytes != 0 {
		t.Errorf("when only one node of three gets its copies: %+v", s)
	}
}

func TestRequestsThatStopHaveNotMoved(t *testing.T) {
	m := even(t, 3, 30, 1<<20)
	m.copied = func(ranges.NodeID) bool { return false }
	m.join(3)
	for _, perS := range []float64{100, 10, 0.1, 0} {
		for _, r := range m.ranges {
			r.WritesPerS, r.ReadsPerS = perS, 0
			m.report(r)
		}
		for range 30 {
			m.run(time.Second)
			if moved := m.Summary().Moved; moved.Requests > 0.05 {
				t.Fatalf("at %v writes a second for each range, before any copy has arrived: %+v", perS, moved)
			}
		}
	}
}

// Nodes report at different moments. So as the load falls, the first to report seems for a while to lack requests.
func TestRequestsThatFallNodeByNodeHaveNotMoved(t *testing.T) {
	m := even(t, 3, 30, 1<<20)
	m.copied = func(ranges.NodeID) bool { return false }
	m.join(1)
	for _, perS := range []float64{100, 10, 100} {
		for leader := ranges.NodeID(1); leader <= 3; leader++ {
			for _, r := range m.ranges {
				if r.Leader == leader {
					r.WritesPerS, r.ReadsPerS = perS, 0
					m.report(r)
				}
			}
			m.run(time.Second)
			if s := m.Summary(); s.Running == 0 || s.Moved.Requests != 0 {
				t.Fatalf("once %v has reported %v writes a second for each range, before any copy has arrived: %+v", leader, perS, s)
			}
		}
	}
}

func TestNothingRemainsToMoveOnOneNode(t *testing.T) {
	m := newModel(t, 1)
	m.join(1)
	m.create(10, 1<<20, on(1))
	m.run(time.Minute)
	if s := m.Summary(); s.Remaining != 0 || s.UnderReplicated != 11 {
		t.Errorf("on one node: %+v", s)
	}
	m.join(2)
	if s := m.Summary(); s.Remaining == 0 {
		t.Errorf("on three nodes: %+v", s)
	}
}

// crowded counts the ranges that would lose their majority with some zone.
func (m *model) crowded() (count int) {
	for _, r := range m.ranges {
		for _, zone := range []string{"a", "b", "c"} {
			if !r.Desc.Quorum(func(replica ranges.Replica) bool { return m.nodes[replica.Node-1].Zone != zone }) {
				count++
				break
			}
		}
	}
	return count
}

// afterZoneAway returns a cluster whose zone a has just returned, after all its replicas were replaced.
func afterZoneAway(t *testing.T) *model {
	m := even(t, 9, 200, 256<<20, "a", "b", "c")
	for id := ranges.NodeID(1); id <= 9; id += 3 {
		m.set(id, dead)
	}
	m.settle(time.Hour)
	if s := m.Summary(); s.Crowded != 0 {
		t.Fatalf("two zones allow no better, and yet: %+v", s)
	}
	for id := ranges.NodeID(1); id <= 9; id += 3 {
		m.set(id, func(n *Node) { n.Health = Live })
	}
	m.history = nil
	return m
}

func TestRangesCountAsCrowdedUntilTheyWouldOutliveAZone(t *testing.T) {
	m := afterZoneAway(t)
	if m.crowded() != len(m.ranges) {
		t.Fatalf("only %d ranges are crowded", m.crowded())
	}
	for steps := 0; m.crowded() > 0 && steps < 10_000; steps++ {
		if got := m.Summary().Crowded; got != m.crowded() {
			t.Fatalf("%d ranges count as crowded, and %d are", got, m.crowded())
		}
		m.step()
	}
	m.wantZonesApartAfter(time.Minute)
	for _, o := range m.history {
		if o.Kind == Move && m.nodes[o.From-1].Zone != m.nodes[o.To-1].Zone && (o.Priority != ranges.Repair || o.Reason != "too many replicas in one zone") {
			t.Fatalf("%v has the priority %v", o, o.Priority)
		}
	}
}

func (m *model) wantZonesApartAfter(d time.Duration) {
	m.Helper()
	m.run(d)
	m.settle(time.Hour)
	m.wantZonesApart(1)
	if s := m.Summary(); s.Crowded != 0 {
		m.Fatalf("in the end: %+v", s)
	}
}

func TestMovesBetweenZonesDoNotHoldUpARepair(t *testing.T) {
	m := afterZoneAway(t)
	m.copied = func(ranges.NodeID) bool { return false }
	m.run(time.Minute)
	for _, n := range m.Planner.nodes {
		if n.receiving > receiveDocketBytes || n.sending > sendDocketBytes {
			t.Errorf("%v has no room left in its dockets for a repair: it receives %d bytes, and sends %d", n.ID, n.receiving, n.sending)
		}
	}
	m.history = nil
	m.set(2, dead)
	m.run(time.Second)
	repairs, cancels := 0, 0
	for _, o := range m.history {
		if o.Kind == Move && o.From == 2 {
			repairs++
		} else if o.Kind == Cancel {
			cancels++
		}
	}
	if repairs == 0 || cancels == 0 {
		t.Errorf("%d repairs were begun, and %d moves gave way to one", repairs, cancels)
	}
}

// The nodes that have yet to be given a zone need not fail together, so an operator need not wait for ranges to leave them.
func TestNodesWithoutAZoneMakeNoRangeCountAsCrowded(t *testing.T) {
	m := even(t, 6, 100, 1<<20)
	m.SetPaused(true)
	for i, zone := range []string{"a", "b", "c"} {
		m.set(ranges.NodeID(i+1), func(n *Node) { n.Zone = zone })
		m.run(time.Second)
		if s := m.Summary(); s.Crowded != 0 {
			t.Fatalf("with %d nodes in zones: %+v", i+1, s)
		}
	}
	for i, zone := range []string{"a", "b", "c"} {
		m.set(ranges.NodeID(i+4), func(n *Node) { n.Zone = zone })
	}
	m.SetPaused(false)
	m.wantZonesApartAfter(0)
}
