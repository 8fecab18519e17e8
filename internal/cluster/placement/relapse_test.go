package placement

import (
	"testing"
	"time"
)

// A node that is slow only while it leads must not be tried again at the same short intervals.
func TestEachRelapseKeepsLeadersAwayForLonger(t *testing.T) {
	m := even(t, 6, 600, 1<<20)
	wait := func() (waited time.Duration) {
		m.set(3, func(n *Node) { n.Slow = true })
		m.run(2 * time.Second)
		m.set(3, func(n *Node) { n.Slow = false })
		for ; m.Totals(3).Leaders == 0 && waited < time.Hour; waited += time.Second {
			m.run(time.Second)
		}
		return waited
	}
	first, second, third := wait(), wait(), wait()
	if second < first*3/2 || third < second*3/2 {
		t.Errorf("it waited %v, %v and %v", first, second, third)
	}
	m.run(5 * time.Minute)
	if again := wait(); again > first {
		t.Errorf("after five good minutes it waited %v, and at first %v", again, first)
	}
}
