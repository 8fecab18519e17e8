package control

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/cluster/report"
	"github.com/drover-kv/drover/internal/cluster/reporter"
)

func TestReportsAreRarerInALargeClusterAndWhileThePlannerIsLate(t *testing.T) {
	const ms, distance = time.Millisecond, 100 * time.Millisecond
	for _, c := range []struct {
		members    int
		late, want time.Duration
	}{{10, 300 * ms, reporter.ReportGap}, {80, 0, reporter.ReportGap}, {80, 50 * ms, 200 * ms}, {1000, 0, 500 * ms}, {1000, time.Second, report.Interval}} {
		var p reportPace
		if gap := p.gap(1, distance, c.members); gap != 0 {
			t.Errorf("a survey waits for %v", gap)
		}
		if gap := max(p.gap(1, distance+c.late, c.members), reporter.ReportGap); gap != c.want {
			t.Errorf("%+v: the gap is %v", c, gap)
		}
	}
}

func TestAReportThatWasGivenUpIsNotTakenIn(t *testing.T) {
	a := NewAgent(Config{Log: slog.New(slog.DiscardHandler)})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := a.takeReport(nil, ctx, report.Report{}); !errors.Is(err, context.Canceled) {
		t.Errorf("it reached the coordinator: %v", err)
	}
}
