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
