package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// free gives a node a disk that is nearly full below 1,000 MiB, and has no room for a repair below 600.
func free(mib int64) func(*Node) {
	return func(n *Node) { n.Room = ranges.Room{Free: mib << 20, Margin: 1000 << 20, Reserve: 200 << 20} }
}

// oneRange returns a cluster whose only user range has 100 MiB on its first three nodes.
func oneRange(t *testing.T, nodes int, zones ...string) *model {
	m := newModel(t, 1)
	m.join(nodes, zones...)
	m.create(1, 0, on(1, 2, 3))
	m.ranges[1].Bytes = 100 << 20
	m.report(m.ranges[1])
	return m
}

func (m *model) wantUserRangeOn(id ranges.NodeID) {
	m.Helper()
	if replica, ok := m.ranges[1].Desc.On(id); !ok || replica.Role != ranges.Voter {
		m.Fatalf("%v has no voter on %v, after %v", m.ranges[1].Desc, id, m.history[:min(len(m.history), 8)])
	}
}

func TestRepairTriesEveryTargetInTurn(t *testing.T) {
	for _, zones := range [][]string{nil, {"a", "b", "c", "c", "c", "a"}} {
		m := oneRange(t, 6, zones...)
		m.hopeless = []ranges.NodeID{4, 5}
		m.set(3, dead)
		m.run(10 * time.Second)
		m.wantUserRangeOn(6)
	}
}

func TestRepairGoesWhereTheRangeFits(t *testing.T) {
	m := oneRange(t, 6)
	m.set(4, free(650))
	m.set(5, free(690))
	m.set(6, free(650))
	m.set(3, dead)
	m.run(time.Minute)
	m.wantProblem("no live node with room")
	if slices.ContainsFunc(m.history, func(o Operation) bool { return o.Range == ranges.FirstRange && o.Kind == Move }) {
		t.Fatal(m.history)
	}
	m.set(6, free(710)) // It is still nearly full.
	m.run(time.Second)
	m.wantUserRangeOn(6)
}

func TestRepairPrefersADiskThatIsNotNearlyFull(t *testing.T) {
	m := oneRange(t, 5)
	m.set(4, free(999))
	m.set(5, free(1001))
	m.set(3, dead)
	m.run(time.Second)
	m.wantUserRangeOn(5)
}

func TestAnAbandonedMoveForBalanceIsNotRepeatedAtOnce(t *testing.T) {
	m := even(t, 3, 4, 1<<20)
	m.hopeless = []ranges.NodeID{4}
	m.join(1)
	m.run(5 * time.Minute)
	if most := 4 * int(5*time.Minute/operatorRest+1); m.moves == 0 || m.moves > most {
		t.Errorf("%d moves, want 1 to %d", m.moves, most)
	}
}

func TestOneNodeInANewZoneGetsOnlyItsShare(t *testing.T) {
	for _, zones := range [][]string{{"a", "a", "a"}, {"a", "a", "a", "a", "a", "a"}, {"a", "a", "a", "b", "b", "b"}} {
		m := even(t, len(zones), 1000, 1<<20, zones...)
		m.join(1, "typo")
		m.settle(time.Hour)
		m.wantEven()
		m.wantProblem("too unequal")
	}
}

func TestZonesAreKeptApartOnceTheyAreLargeEnough(t *testing.T) {
	m := even(t, 4, 1000, 1<<20, "a")
	m.SetPaused(true)
	m.join(4, "b", "c")
	m.run(time.Minute)
	if len(m.history) > 0 {
		t.Fatal(m.history[0])
	}
	m.wantProblem("paused")
	m.SetPaused(false)
	m.settle(time.Hour)
	m.wantZonesApart(1)
	if i := slices.IndexFunc(m.history, func(o Operation) bool {
		return (o.Priority == ranges.Repair) != (o.Reason == "too many replicas in one zone") || o.Priority == ranges.Drain
	}); i >= 0 {
		t.Fatal(m.history[i])
	}
}

// An operator who grows one zone at a time must not lose the means to survive that zone.
func TestZonesThatAreApartStayApartHoweverUnequal(t *testing.T) {
	m := even(t, 6, 1000, 1<<20, "a", "b", "c")
	m.join(12, "a")
	m.run(time.Second)
	m.replacePlanner()
	m.settle(time.Hour)
	m.set(3, dead)
	m.settle(time.Hour)
	m.wantZonesApart(1)
}

// Clients come in when the first range has its voters. The system range must have its own by then.
func TestTheSystemRangeOfANewClusterGainsEachVoterFirst(t *testing.T) {
	for seed := range uint64(20) {
		m := newModel(t, seed)
		m.join(3)
		m.create(1, 1<<10, on(1))
		system, first := m.ranges[0], m.ranges[1]
		for steps := 0; !first.Desc.Replicated(); steps++ {
			m.step()
			if len(first.Desc.Replicas) > system.Desc.Voters() || steps > 10_000 {
				t.Fatalf("after %d steps, %v has overtaken %v, or is stuck", steps, first.Desc, system.Desc)
			}
		}
	}
}
