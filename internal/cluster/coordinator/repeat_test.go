package coordinator

import (
	"fmt"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/report"
)

func TestWhatIsReportedTwiceCountsOnce(t *testing.T) {
	r := newRig(t)
	send := func(run report.Run, vitals, first, last uint64) {
		rep := report.Report{Node: 2, Run: run, Numbers: report.Numbers{FirstEvent: first, Vitals: vitals}, Vitals: &report.Vitals{Failures: api.Failures{Unavailable: 1}}}
		for i := first; i <= last; i++ {
			rep.Events = append(rep.Events, api.Event{Kind: api.EventSplit, Range: ranges.FirstRange, Reason: fmt.Sprint(i)})
		}
		r.Report(rep)
	}
	send(1, 1, 1, 2)
	send(1, 1, 1, 2) // By a detour.
	send(1, 2, 1, 4) // By the reporter, with more.
	send(1, 2, 1, 1) // With less, since the last one took too long.
	send(1, 3, 7, 7) // After a report that was dropped.
	send(2, 1, 1, 1) // After a restart.
	var got string
	for _, e := range r.History.Events(api.EventQuery{Range: ranges.FirstRange}) {
		if e.Kind == api.EventSplit {
			got += e.Reason
		}
	}
	if got != "123471" || r.failures.Unavailable != 4 {
		t.Errorf("the events are %s, and %d failures are counted", got, r.failures.Unavailable)
	}
}
