package placement

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// Such a move would only be abandoned, after a long wait.
func TestNoRepairIsOrderedAcrossALinkThatIsKnownToBeBroken(t *testing.T) {
	for _, nodes := range []int{4, 5} {
		m := even(t, nodes, 100, 1<<20)
		m.SetVerdicts(1, ranges.NodeVerdicts{{Node: 4, Verdict: health.Unreachable}})
		m.set(3, func(n *Node) { n.Health = Dead })
		m.run(time.Minute)
		for _, o := range m.history {
			if o.Kind == Move && o.Via == 1 && o.To == 4 {
				t.Fatalf("with %d nodes, n1 cannot reach n4, and was sent: %v", nodes, o)
			}
		}
		if left := m.Totals(3).Replicas; left > 0 {
			t.Errorf("with %d nodes, %d replicas were not repaired", nodes, left)
		}
	}
}
