package wire

import "testing"

func TestOnlyAFenceFences(t *testing.T) {
	for g := range Gate(1000) {
		whole, fence := g.Reclosed(0), g.Fenced(0)
		if !whole.Closed() || whole.Fences() || whole <= g || !fence.Closed() || !fence.Fences() || fence <= g || fence.Opened(0).Fences() {
			t.Errorf("after gate %d, all ranges are closed by %d, and a prefix by %d", g, whole, fence)
		}
	}
}
