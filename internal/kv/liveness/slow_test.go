package liveness

import (
	"testing"

	"github.com/drover-kv/drover/internal/base/health"
)

func TestPeersThatShareLittleAreNotMost(t *testing.T) {
	for shared, want := range map[int]bool{5: false, 100: true} {
		var tracker Tracker
		for i := range 5 {
			p := &Peer{shared: 100}
			if i < 3 {
				p.shared, p.last.Finds = shared, health.Backlogged
			}
			tracker.order = append(tracker.order, p)
			tracker.subjects = append(tracker.subjects, health.Subject{Weight: p.shared})
		}
		if got := tracker.ShunnedByMost(); got != want {
			t.Errorf("with three of five peers that share %d ranges each, shunned by most is %v", shared, got)
		}
	}
}
