package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
)

func (m *model) wantFewMoves(joined int, excess float64) {
	m.Helper()
	least := float64(ranges.Copies*(len(m.ranges)-1)*joined) / float64(len(m.nodes))
	m.Logf("%d moves, %.4f times the least; %d changes of leader", m.moves, float64(m.moves)/least, m.transfers)
	if float64(m.moves) > least*(1+excess) {
		m.Error("too many moves")
	}
}

func TestGrowthIsEvenInTheFewestMoves(t *testing.T) {
	for _, c := range []struct {
		from, to, ranges int
		zones            []string
		maxPeers         int
	}{
		{3, 5, 2000, nil, 4},
		{6, 10, 8750, nil, 9},
		{6, 12, 8750, []string{"a", "b", "c"}, 8},
		{8, 12, 8750, []string{"a", "b", "c", "d"}, 9},
		{48, 80, 14_000, nil, 12},
		{24, 42, 7000, []string{"a", "b", "c"}, 12},
	} {
		t.Run(fmt.Sprintf("%d to %d in %d zones", c.from, c.to, len(c.zones)), func(t *testing.T) {
			m := even(t, c.from, c.ranges, 1<<20, c.zones...)
			before := m.peerCounts()
			m.join(c.to-c.from, c.zones...)
			t.Logf("even after %v", m.settle(time.Hour))
			m.wantEven()
			m.wantFewMoves(c.to-c.from, 0.02)
			if least := c.ranges * (c.to - c.from) / c.to; m.transfers > least+least/4 {
				t.Errorf("%d changes of leader would do", least)
			}
			if len(c.zones) > 0 {
				m.wantZonesApart(1)
			}
			peers := m.peerCounts()
			t.Logf("peers: median %d, most %d; before: %d, %d", peers[c.to/2], peers[c.to-1], before[c.from/2], before[c.from-1])
			if peers[c.to/2] > c.maxPeers {
				t.Errorf("want at most %d", c.maxPeers)
			}
			if c.from > meshNodes && min(before[0], peers[0]) < wantedScatterWidth {
				t.Errorf("a node has only %d peers, and before the growth one had %d", peers[0], before[0])
			}
			moves := m.moves
			m.run(5 * time.Minute)
			if m.moves != moves || !m.Even() {
				t.Errorf("%d more moves afterwards", m.moves-moves)
			}
		})
	}
}

func TestNodesThatJoinInThreesDoNotMeetEveryone(t *testing.T) {
	m := even(t, 48, 7000, 1<<20)
	for range 8 {
		m.join(3)
		m.settle(time.Hour)
	}
	m.wantEven()
	if peers := m.peerCounts(); peers[len(peers)/2] > 20 || peers[len(peers)-1] > 40 {
		t.Errorf("peers: %v", peers)
	}
}

func TestARepairHasSeveralSources(t *testing.T) {
	for _, lost := range []ranges.NodeID{1, 20, 48} { // The first is one of the original three.
		m := even(t, 48, 9000, 1<<20)
		m.set(lost, func(n *Node) { n.Health = Dead })
		began, sent, most := m.now, map[ranges.NodeID]int{}, 0
		for m.step(); m.Summary().UnderReplicated > 0; {
			m.step()
		}
		for _, o := range m.history {
			if o.Kind == Move {
				sent[o.Via]++
				most = max(most, sent[o.Via])
			}
		}
		t.Logf("%v: %d moves in %v from %d nodes, the busiest of which sent %d", lost, m.moves, m.now.Sub(began), len(sent), most)
		if len(sent) < wantedScatterWidth || most > m.moves/2 {
			t.Error("too few nodes share the work")
		}
	}
}

func TestAFewLargeRangesAreEvenInFewMoves(t *testing.T) {
	m := even(t, 6, 100, 200<<20)
	m.join(4)
	m.settle(time.Hour)
	m.wantFewMoves(4, 0.1)
}

func TestNodesThatJoinApartWasteNoMoves(t *testing.T) {
	// So few ranges that one node could be filled before the next one joins.
	m := even(t, 6, 500, 1<<20)
	for range 4 {
		m.join(1)
		m.run(4 * time.Second)
	}
	m.settle(time.Hour)
	m.wantFewMoves(4, 0.02)
}

func TestANewPlannerCarriesOn(t *testing.T) {
	m := even(t, 6, 4000, 1<<20)
	m.join(4)
	for range 3 {
		m.run(7 * tick)
		running := m.Summary().Running
		m.replacePlanner()
		if running == 0 || m.Summary().Running != running {
			t.Fatalf("%d moves were running, and %d adopted", running, m.Summary().Running)
		}
	}
	m.settle(time.Hour)
	m.wantFewMoves(4, 0.02)
}

func TestDocketsBoundMovesByCountAndBytes(t *testing.T) {
	for bytes, want := range map[int64]int{1 << 20: 48, 256 << 20: 3, 274e6: 3} {
		m := even(t, 6, 1000, 0)
		for _, r := range m.ranges {
			r.Bytes = bytes
			m.report(r)
		}
		m.frozen = true
		m.join(1)
		m.run(time.Minute)
		if m.Totals(7).Incoming != want {
			t.Errorf("%d ranges of %d bytes are on their way to one node, want %d", m.Totals(7).Incoming, bytes, want)
		}
	}
}

func TestRemainingCountsDown(t *testing.T) {
	m := even(t, 6, 1000, 1<<20)
	m.join(4)
	done := m.Summary().Done
	for !m.Even() {
		if s := m.Summary(); s.Remaining > 0 && s.Done-done+s.Remaining != 1200 {
			t.Fatalf("done and remaining do not add up to the 1200 moves: %+v", s)
		}
		m.step()
	}
}

func BenchmarkGrowToEightyNodes(b *testing.B) {
	for b.Loop() {
		even(b, 48, 70_000, 1<<20).measureGrowth(b, 32)
	}
}

// BenchmarkGrowToAThousandNodes reports the time spent in the planner, the
// handling of every step's report included.
func BenchmarkGrowToAThousandNodes(b *testing.B) {
	for b.Loop() {
		m := newModel(b, 1)
		m.join(600)
		m.create(1_000_000, 1<<20, func(i int) []ranges.NodeID {
			return []ranges.NodeID{ranges.NodeID(1 + i%600), ranges.NodeID(1 + (i+1)%600), ranges.NodeID(1 + (i+3)%600)}
		})
		m.measureGrowth(b, 400)
	}
}

func (m *model) measureGrowth(b *testing.B, joining int) {
	m.join(joining)
	m.planning = 0
	m.settle(time.Hour)
	m.wantEven()
	m.wantFewMoves(joining, 0.02)
	peers := m.peerCounts()
	b.ReportMetric(m.planning.Seconds(), "planner-s")
	b.ReportMetric(float64(peers[len(peers)/2]), "median-peers")
	b.ReportMetric(float64(peers[len(peers)-1]), "most-peers")
	m.planning = 0
	m.run(100 * tick)
	b.ReportMetric(float64(m.planning.Microseconds())/100, "idle-µs/plan")
}
