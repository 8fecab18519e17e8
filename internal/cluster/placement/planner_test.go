package placement

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
)

func dead(n *Node)    { n.Health = Dead }
func silent(n *Node)  { n.Health = Suspect }
func back(n *Node)    { n.Health = Live }
func drained(n *Node) { n.Draining = true }

func (m *model) wantProblem(text string) {
	m.Helper()
	if problems := m.Problems(10); !strings.Contains(fmt.Sprint(problems), text) {
		m.Errorf("no problem says %q: %v", text, problems)
	}
}

func TestABootstrappedClusterGainsReplicasAsNodesJoin(t *testing.T) {
	m := newModel(t, 1)
	m.join(1)
	m.create(1, 0, on(1))
	m.run(time.Second)
	m.wantProblem("too few replicas")
	m.join(2)
	m.settle(time.Minute)
	if m.moves != 4 {
		t.Fatalf("%d moves: %+v", m.moves, m.Summary())
	}
}

func TestLeadersSpreadAfterBulkSplits(t *testing.T) {
	m := newModel(t, 1)
	m.join(3)
	m.create(3000, 1<<20, on(1, 2, 3))
	m.settle(time.Minute)
	m.wantEven()
	if m.moves != 0 || m.transfers != 2000 {
		t.Errorf("%d moves and %d transfers", m.moves, m.transfers)
	}
}

func TestLeadersAreRelayedToANodeThatIsNoPeer(t *testing.T) {
	// A chain of nodes, in which each leads just one range more than the next.
	m := newModel(t, 1)
	m.join(12)
	m.create(60, 0, func(i int) []ranges.NodeID {
		nodes := []ranges.NodeID{ranges.NodeID(1 + i%12), ranges.NodeID(1 + (i+1)%12), ranges.NodeID(1 + (i+2)%12)}
		first := slices.Index(nodes, slices.Min(nodes))
		nodes[0], nodes[first] = nodes[first], nodes[0]
		return nodes
	})
	m.settle(time.Minute)
	if _, _, leaders, _ := m.spread(); leaders > 0.01 {
		t.Errorf("leaders are off by %.0f%%", 100*leaders)
	}
}

func TestASilentNodeCausesNoMoves(t *testing.T) {
	m := even(t, 6, 1000, 1<<20)
	m.set(2, silent)
	m.run(3 * time.Second)
	if len(m.history) > 0 || m.Even() || m.Summary().UnderReplicated != m.Totals(2).Replicas {
		t.Fatalf("%v, %+v", m.history, m.Summary())
	}
	m.run(2 * time.Minute)
	m.wantProblem("n2 is silent")
	m.set(2, back)
	m.settle(time.Minute)
	if m.moves > 0 {
		t.Errorf("%d moves", m.moves)
	}
}

func TestLeadersEvenOutAroundAnOutageInALargeCluster(t *testing.T) {
	m := even(t, 48, 10_000, 1<<20)
	m.set(9, silent)
	m.run(time.Minute)
	m.set(9, back)
	t.Logf("even after %v and %d transfers", m.settle(time.Minute), m.transfers)
	m.wantEven()
}

func TestPauseStopsEverythingButRepair(t *testing.T) {
	m := even(t, 6, 1000, 1<<20)
	m.SetPaused(true)
	m.join(2)
	m.run(time.Minute)
	if len(m.history) > 0 {
		t.Fatal(m.history)
	}
	m.wantProblem("paused")
	m.set(1, dead)
	m.set(2, drained)
	m.run(time.Minute)
	if m.Summary().UnderReplicated > 0 {
		t.Fatalf("%+v", m.Summary())
	}
	if i := slices.IndexFunc(m.history, func(o Operation) bool { return o.Kind == Move && o.Priority != ranges.Repair }); i >= 0 {
		t.Fatal(m.history[i])
	}
	m.wantProblem("is draining, and moves are paused")
	m.SetPaused(false)
	m.settle(time.Hour)
	m.wantZonesApart(3)
	m.wantEven(3, 4, 5, 6, 7, 8)
}

func TestDrainMovesEachReplicaOnce(t *testing.T) {
	m := even(t, 10, 8750, 1<<20)
	least := 0
	for id := range ranges.NodeID(3) {
		least += m.Totals(8 + id).Replicas
		m.set(8+id, drained)
	}
	m.settle(time.Hour)
	m.wantZonesApart(3)
	m.wantEven(1, 2, 3, 4, 5, 6, 7)
	if m.moves > least+least/50 {
		t.Errorf("%d moves for %d replicas", m.moves, least)
	}
}

func TestRepairDoesNotWaitForBalancing(t *testing.T) {
	m := even(t, 4, 1000, 1<<20)
	m.frozen = true
	m.join(1)
	m.run(time.Second)
	m.history = nil
	m.set(1, dead)
	m.run(time.Second)
	for _, want := range []Operation{{Kind: Cancel}, {Kind: Move, Priority: ranges.Repair}} {
		if !slices.ContainsFunc(m.history, func(o Operation) bool { return o.Kind == want.Kind && o.Priority == want.Priority }) {
			t.Errorf("no operation like %+v", want)
		}
	}
}

func TestCanDrainSaysWhyNot(t *testing.T) {
	m := even(t, 4, 100, 1<<20, "a", "b", "c")
	want := func(id ranges.NodeID, text string) {
		t.Helper()
		if got := fmt.Sprint(m.CanDrain(id)); !strings.Contains(got, text) {
			t.Errorf("%v: got %q, want %q", id, got, text)
		}
	}
	want(9, "no node n9")
	want(1, "<nil>")
	m.set(4, free(999))
	want(1, "no live node with room")
	m.set(4, drained)
	want(1, "only 2 nodes")
}

func TestLeadersLeaveAStuckNodeAndReplicasStay(t *testing.T) {
	m := even(t, 6, 8750, 1<<20)
	m.set(3, func(n *Node) { n.Slow, n.Stuck = true, true })
	m.run(time.Second)
	if m.Totals(3).Leaders > 0 {
		t.Errorf("it still leads %d ranges", m.Totals(3).Leaders)
	}
	m.settle(time.Minute)
	m.wantEven(1, 2, 4, 5, 6)
	m.set(3, func(n *Node) { n.Slow, n.Stuck = false, false })
	m.settle(time.Minute)
	m.wantEven()
	if m.moves > 0 {
		t.Errorf("%d moves", m.moves)
	}
}

func TestFullNodesGiveButDoNotTake(t *testing.T) {
	m := even(t, 3, 1000, 1<<20)
	m.join(4)
	for _, id := range []ranges.NodeID{1, 2, 3, 4} {
		m.set(id, free(999))
	}
	m.settle(time.Hour)
	m.wantEven(1, 2, 3, 5, 6, 7)
}

func TestALostZoneIsDoubledUpAndThenRestored(t *testing.T) {
	m := even(t, 6, 500, 1<<20, "a", "b", "c")
	m.set(3, dead)
	m.set(6, dead)
	m.settle(time.Hour)
	m.wantZonesApart(2)
	m.join(1, "c")
	m.settle(time.Hour)
	m.wantZonesApart(1)
}

func TestBytesAreEvenedWhenCountsAlreadyAre(t *testing.T) {
	m := even(t, 10, 2000, 1<<20)
	for _, r := range m.ranges {
		if _, ok := r.Desc.On(1); ok {
			r.Bytes *= 2
			m.report(r)
		}
	}
	m.settle(time.Hour)
	m.wantEven()
}

func TestAnOverloadedClusterSwapsNothingButStillGrows(t *testing.T) {
	m := even(t, 10, 2000, 1<<20)
	m.SetOverloaded(true)
	for _, r := range m.ranges {
		if _, ok := r.Desc.On(1); ok {
			r.Bytes *= 2
			m.report(r)
		}
	}
	m.run(time.Minute)
	if len(m.history) > 0 {
		t.Fatal(m.history[0])
	}
	m.join(2)
	m.run(time.Minute)
	if m.moves == 0 {
		t.Error("the new nodes got nothing")
	}
}

func TestAnOverloadedClusterHandsLeadersOnlyToANodeThatLacksMany(t *testing.T) {
	m := even(t, 6, 600, 1<<20)
	m.SetOverloaded(true)
	m.set(3, func(n *Node) { n.Slow, n.Stuck = true, true })
	m.run(time.Minute)
	if m.Totals(3).Leaders > 0 {
		t.Fatalf("a stuck node still leads %d ranges", m.Totals(3).Leaders)
	}
	m.set(3, func(n *Node) { n.Slow, n.Stuck = false, false })
	m.run(time.Minute)
	if m.Totals(3).Leaders < 75 || m.Totals(3).Leaders > 90 {
		t.Errorf("it has %d leaders back, of its share of 100", m.Totals(3).Leaders)
	}
}

func TestLoadUnderOverloadIsNoReasonToSwapAfterIt(t *testing.T) {
	m := even(t, 6, 600, 1<<20)
	m.SetOverloaded(true)
	for _, r := range m.ranges {
		r.ReadsPerS = 200
		if r.Leader == 1 {
			r.ReadsPerS = 400
		}
		m.report(r)
	}
	m.run(time.Minute)
	m.SetOverloaded(false)
	m.run(leaderSwapDelay / 2)
	if len(m.history) > 0 {
		t.Fatal(m.history[0])
	}
	m.run(leaderSwapDelay)
	if len(m.history) == 0 {
		t.Error("a load that lasts was not evened out")
	}
}

func TestBytesAreLeftAloneWhileDataPoursIn(t *testing.T) {
	m := even(t, 6, 600, 0)
	for i, r := range m.ranges {
		r.Bytes = 1 << 20
		m.report(r)
		if i%2 == 0 {
			m.step()
		}
	}
	m.run(time.Minute)
	if m.moves > 0 {
		t.Errorf("%d moves for ranges that all end up alike", m.moves)
	}
}

func TestBusyRangesOnTheSameNodesAreParted(t *testing.T) {
	for id := range ranges.NodeID(10) {
		m := even(t, 10, 2000, 1<<20)
		busy := 0
		for _, r := range m.ranges {
			if r.Leader == id+1 && busy < 20 {
				r.WritesPerS, r.ReadsPerS, busy = 500, 1000, busy+1
				m.report(r)
			}
		}
		m.run(5 * time.Minute)
		m.wantEven()
		if m.moves > 60 {
			t.Errorf("%d moves", m.moves)
		}
	}
}

func TestNoiseAndOneVeryHotRangeCauseNoChurn(t *testing.T) {
	m := even(t, 6, 2000, 1<<20)
	m.ranges[7].WritesPerS = 20_000
	m.report(m.ranges[7])
	m.join(4)
	m.run(5 * time.Minute)
	m.wantFewMoves(4, 0.02)
	m.history = nil
	for range 300 {
		for _, r := range m.ranges {
			noisy := *r
			noisy.Bytes += int64(float64(r.Bytes) * 0.2 * (m.rng.Float64() - 0.5))
			noisy.WritesPerS *= 0.7 + 0.6*m.rng.Float64()
			m.report(&noisy)
		}
		m.run(2 * time.Second)
	}
	if slices.ContainsFunc(m.history, func(o Operation) bool { return o.Kind == Move }) || len(m.history) > 20 || !m.Even() {
		t.Errorf("%d operations in ten minutes: %v", len(m.history), m.history)
	}
}

func TestNothingIsBalancedOnAPartialView(t *testing.T) {
	m := even(t, 3, 100, 1<<20)
	m.join(2)
	m.Planner = New()
	for _, n := range m.nodes {
		m.SetNode(m.now, n)
	}
	for _, r := range slices.Delete(slices.Clone(m.ranges), 50, 51) {
		m.report(r)
	}
	m.run(time.Minute)
	if len(m.history) > 0 || m.Even() {
		t.Fatal(m.history)
	}
	m.wantProblem("not been reported")
	m.report(m.ranges[50])
	m.settle(time.Hour)
}

// Counted among the rest, it could leave its nodes two user ranges short.
func TestTheSystemRangeIsNoPartOfAShare(t *testing.T) {
	m := even(t, 10, 100, 1<<20)
	totals, _ := m.tally(m.ranges[1:])
	if slices.ContainsFunc(totals, func(n Totals) bool { return n.Replicas != 30 || n.Leaders < 9 || n.Leaders > 11 }) {
		t.Error(totals)
	}
	if system := m.ranges[0]; system.Desc.Generation != 1 || system.Term != 1 {
		t.Errorf("balancing disturbed %v", system.Route)
	}
}

func TestStaleReportsAreIgnored(t *testing.T) {
	m := even(t, 4, 10, 1<<20)
	r := m.ranges[5]
	stale := ranges.Report{Route: ranges.Route{Desc: r.Desc, Leader: r.Leader, Term: r.Term}, Bytes: 1}
	m.set(r.Leader, drained)
	m.settle(time.Minute)
	m.report(&stale)
	m.audit()
}

func TestAnIdlePlanVisitsNoRange(t *testing.T) {
	m := even(t, 3, 1000, 1<<20)
	m.step()
	if m.visits > 0 {
		t.Errorf("%d visits when even", m.visits)
	}
	m.set(1, dead)
	m.run(time.Minute)
	if m.visits > 0 {
		t.Errorf("%d visits with no node to repair onto", m.visits)
	}
	m.wantProblem("add a node")
}

// scramble builds a random cluster and then troubles it.
func scramble(t *testing.T, seed uint64) *model {
	m := newModel(t, seed)
	zones := []string{"a", "b", "c", "d", "e"}[:1+m.rng.IntN(5)]
	m.join(len(zones)+3, zones...)
	grow := func() { m.join(1, zones[m.rng.IntN(len(zones))]) }
	for range m.rng.IntN(1 << m.rng.IntN(6)) {
		grow()
	}
	m.create(1+m.rng.IntN(4<<m.rng.IntN(8)), 1<<m.rng.IntN(28), m.anywhere)
	m.trouble = 0.2
	spare := len(m.nodes) // Nodes that join later may be lost; one at a time, so that majorities last.
	for range 20 {
		id := ranges.NodeID(1 + m.rng.IntN(len(m.nodes)))
		switch r := m.ranges[m.rng.IntN(len(m.ranges))]; m.rng.IntN(8) {
		case 0, 1:
			grow()
		case 2:
			m.set(id, func(n *Node) { n.Draining = int(id) > spare })
		case 3:
			m.set(id, func(n *Node) {
				n.Slow, n.Room = m.rng.IntN(2) == 0, ranges.Room{}
				if m.rng.IntN(2) == 0 {
					free(500)(n)
				}
			})
		case 4:
			m.replacePlanner()
		case 5:
			if _, has := r.Desc.On(id); !has && !r.Desc.Move.Active() {
				m.begin(r, r.Leader, id, ranges.Manual)
				m.report(r)
			}
		default:
			m.set(id, func(n *Node) { n.Health = Suspect + Health(m.rng.IntN(2)) })
			m.run(time.Duration(m.rng.IntN(50)) * tick)
			m.set(id, back)
		}
		m.run(time.Duration(m.rng.IntN(50)) * tick)
	}
	m.trouble = 0
	for _, n := range m.nodes {
		m.set(n.ID, func(n *Node) { n.Slow, n.Room = false, ranges.Room{} })
	}
	return m
}

// owedZoneLimit returns the most replicas of a range that the promise allows in one zone.
func (m *model) owedZoneLimit() int {
	byZone := map[string]int{}
	for _, n := range m.nodes {
		if !n.Draining {
			byZone[n.Zone]++
		}
	}
	sizes := append(slices.Collect(maps.Values(byZone)), 0, 0)
	slices.Sort(sizes)
	slices.Reverse(sizes)
	rest := 0
	for _, size := range sizes[2:] {
		rest += size
	}
	switch all := sizes[0] + sizes[1] + rest; {
	case 6*rest >= all:
		return 1
	case 3*(rest+sizes[1]) >= all:
		return 2
	}
	return 3
}

func TestEveryClusterEvensOutOnceFaultsStop(t *testing.T) {
	seeds := []uint64{1691, 4911} // Swaps for load and transfers of leaders once undid each other.
	seeds = append(seeds, 6595)   // A node sought swaps only in zones that were full.
	seeds = append(seeds, 4284)   // Each round of swaps for load waited two minutes.
	for seed := range uint64(150) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := scramble(t, seed)
			m.settle(10 * time.Minute)
			m.wantZonesApart(m.owedZoneLimit())
			m.run(3 * time.Minute) // Long enough for any swap for the sake of load.
			m.history = nil
			m.run(3 * time.Minute)
			if len(m.history) > 0 || !m.Even() {
				t.Errorf("it does not come to rest: %v %v", m.history, m.Problems(5))
			}
		})
	}
}

func TestTheSameInputsGiveTheSameOperations(t *testing.T) {
	for seed := range uint64(10) {
		a := scramble(t, seed)
		if b := scramble(t, seed); !slices.Equal(a.history, b.history) {
			t.Errorf("seed %d", seed)
		}
	}
}

func TestNoMoveIsCountedThatHasNowhereToGo(t *testing.T) {
	for _, c := range []struct {
		nodes   int
		holders []ranges.NodeID
		want    bool
	}{{1, []ranges.NodeID{1}, false}, {2, []ranges.NodeID{1, 2}, false}, {2, []ranges.NodeID{1}, true}} {
		m := newModel(t, 1)
		m.join(c.nodes)
		m.create(10, 0, on(c.holders...))
		if got := m.Summary().Remaining; (got > 0) != c.want {
			t.Errorf("with %d nodes and ranges on %v, %d moves remain before the first plan", c.nodes, c.holders, got)
		}
	}
}

func TestOnlyAClusterThatNeverHadThreeNodesIsDrainedToOne(t *testing.T) {
	for _, oneOfTwo := range []bool{true, false} {
		m := newModel(t, 1)
		m.join(2)
		m.create(10, 0, on(1, 2))
		for id := ranges.NodeID(1); id <= 2; id++ {
			m.set(id, func(n *Node) { n.OneOfTwo = oneOfTwo })
		}
		if m.CanDrain(1, 2) == nil || (m.CanDrain(1) == nil) != oneOfTwo {
			t.Errorf("one of two: %v; the drain of one gets %v, and of both %v", oneOfTwo, m.CanDrain(1), m.CanDrain(1, 2))
		}
		m.set(1, drained)
		m.run(time.Minute)
		if left := m.Totals(1).Replicas; (left == 0) != oneOfTwo {
			t.Errorf("one of two: %v; %d replicas are left", oneOfTwo, left)
		}
	}
}
