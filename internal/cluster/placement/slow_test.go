package placement

import (
	"testing"
	"time"
)

func TestOneOfTwoSlowReplicasMoves(t *testing.T) {
	m := even(t, 6, 600, 1<<20)
	shared := func() (ranges int) {
		for _, s := range m.Planner.ranges {
			if s.nodes.has(m.byID[2]) && s.nodes.has(m.byID[3]) {
				ranges++
			}
		}
		return ranges
	}
	before := shared()
	m.set(2, func(n *Node) { n.Slow = true })
	m.run(10 * time.Second)
	if m.moves > 0 || before == 0 {
		t.Fatalf("%d moves for one slow node, which shares %d ranges with the other", m.moves, before)
	}
	m.set(3, func(n *Node) { n.Slow = true })
	m.run(25 * time.Second)
	if shared() > 0 || m.moves != before {
		t.Errorf("after %d moves, %d of %d ranges still have two slow replicas", m.moves, shared(), before)
	}
}
