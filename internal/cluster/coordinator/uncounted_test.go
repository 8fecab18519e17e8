package coordinator

import (
	"testing"

	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/report"
)

func TestARepeatFromBeforeARestartCountsNoEventAgain(t *testing.T) {
	var n node
	for i, c := range []struct {
		run  report.Run
		want int
	}{{7, 1}, {3, 1}, {7, 0}, {3, 0}, {5, 1}} {
		r := &report.Report{Run: c.run, Events: make([]api.Event, 1), Numbers: report.Numbers{FirstEvent: 1}}
		n.hear(1, r, 1)
		if events, _ := n.uncounted(r); len(events) != c.want {
			t.Errorf("report %d, of run %d, brings %d events", i, c.run, len(events))
		}
	}
}
