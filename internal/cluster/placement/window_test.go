package placement

import (
	"testing"
	"time"
)

// beginLate runs the cluster with each operation taking effect only after delay. It returns the most moves that were pending at the end.
func (m *model) beginLate(delay, length time.Duration) (most int) {
	for range length / delay {
		ops := m.Plan(m.now)
		most = m.Summary().Running
		m.now = m.now.Add(delay)
		for _, o := range ops {
			m.execute(o)
			for r := m.ranges[o.Range-1]; r.Desc.Move.Active(); {
				m.advance(r)
			}
		}
	}
	return most
}

func TestFewMovesAreOrderedWhileTheyBeginLate(t *testing.T) {
	m := even(t, 6, 9000, 0)
	m.join(4)
	if most := m.beginLate(tick, time.Second); most != 4*mostWindow {
		t.Errorf("while moves are prompt, %d are pending", most)
	}
	if most := m.beginLate(time.Second, 10*time.Second); most == 0 || most > 4*leastWindow {
		t.Errorf("while they are late, %d are", most)
	}
	if most := m.beginLate(tick, time.Second); most != 4*mostWindow {
		t.Errorf("once they are prompt again, %d are", most)
	}
}

func TestAStarvedPlannerOrdersFewMovesAndThenSlowlyMore(t *testing.T) {
	m := even(t, 6, 9000, 0)
	m.join(4)
	m.Ration.NoteStarved(m.now)
	if most := m.beginLate(tick, time.Second); most != leastWindow {
		t.Errorf("at first %d moves are pending", most)
	}
	if most := m.beginLate(tick, 10*time.Second); most != leastWindow+10 {
		t.Errorf("ten seconds later %d are", most)
	}
}

func TestNoReplicaLeavesASlowNodeWhileManyAreSlow(t *testing.T) {
	m := even(t, 20, 3000, 1<<20)
	for _, replica := range m.ranges[1].Desc.Replicas {
		m.set(replica.Node, func(n *Node) { n.Slow = true })
	}
	m.run(2 * longSlowAfter)
	if m.moves > 0 {
		t.Errorf("%d replicas have moved", m.moves)
	}
}

func TestSmallRangesUnderLoadBeginWithFewMovesAndYieldSooner(t *testing.T) {
	for bytes, want := range map[int64][2]int{1 << 10: {firstWindow, leastWindow}, 2 * pacedBytes: {mostWindow, mostWindow}} {
		const joining = 8
		m := even(t, 14, 20_000, bytes)
		for _, r := range m.ranges[1:] {
			r.ReadsPerS = 10
			m.SetRange(m.now, *r)
		}
		m.run(time.Minute)
		m.join(joining)
		first, late := m.beginLate(tick, tick), m.beginLate(4*tick, 4*time.Second)
		if got := [2]int{first / joining, late / joining}; got != want {
			t.Errorf("with ranges of %d bytes, a node gets %v moves at first and once they are late, want %v", bytes, got, want)
		}
	}
}

func TestLatenessDoesNotStopMovesThatTheReceiverPaces(t *testing.T) {
	m := even(t, 6, 9000, 600<<10)
	m.join(4)
	if most := m.beginLate(time.Second, 10*time.Second); most != 4*keptWindow {
		t.Errorf("while moves begin late, %d are pending", most)
	}
}
