package placement

import (
	"fmt"
	"testing"
	"time"
)

func TestFiveReplicasAndBack(t *testing.T) {
	for _, c := range []struct {
		nodes, ofFive, ofThree int // The last two are the most replicas in one zone.
		zones                  []string
	}{
		{5, 5, 3, nil},
		{9, 2, 1, []string{"a", "b", "c"}},
		{10, 1, 1, []string{"a", "b", "c", "d", "e"}},
		{8, 2, 1, []string{"a", "a", "b", "c"}},
		{5, 3, 1, []string{"a", "a", "a", "b", "c"}},
		{48, 2, 1, []string{"a", "b", "c"}},
	} {
		t.Run(fmt.Sprint(c.nodes, c.zones), func(t *testing.T) {
			const count = 1200
			m := even(t, c.nodes, count, 1<<20, c.zones...)
			for _, step := range [][2]int{{5, c.ofFive}, {3, c.ofThree}} {
				before := m.moves
				m.SetCopies(step[0])
				m.run(2 * tick)
				m.replacePlanner()
				m.settle(10 * time.Minute)
				m.wantZonesApart(step[1])
				t.Logf("%d replicas: %d moves, peers %v", step[0], m.moves-before, m.peerCounts())
				if moves := m.moves - before; moves > 2*count*12/10 {
					t.Errorf("%d moves led to %d replicas, where %d would do", moves, step[0], 2*count)
				}
			}
		})
	}
}

func TestFiveReplicasGrowAndOutliveTwoNodes(t *testing.T) {
	m := even(t, 9, 600, 1<<20, "a", "b", "c")
	m.SetCopies(5)
	m.trouble = 0.1
	m.join(6, "a", "b", "c")
	m.settle(30 * time.Minute)
	m.wantEven()
	m.set(1, dead)
	m.set(2, dead)
	m.step()
	if m.Summary().Unavailable > 0 {
		t.Errorf("two lost nodes leave %+v", m.Summary())
	}
	m.settle(30 * time.Minute)
	m.wantZonesApart(2)
}

func TestLostReplicasAreTheFirstToBeRemoved(t *testing.T) {
	m := even(t, 5, 100, 1<<20)
	m.SetCopies(5)
	m.settle(time.Minute)
	if err := m.CanDrain(1); err == nil {
		t.Error("one of five nodes may be drained of five replicas")
	}
	m.set(1, dead)
	m.set(2, dead)
	before := m.moves
	m.SetCopies(3)
	m.settle(time.Minute)
	m.wantZonesApart(3)
	if moves := m.moves - before; moves != 2*len(m.ranges) {
		t.Errorf("%d moves for %d ranges", moves, len(m.ranges))
	}
}
