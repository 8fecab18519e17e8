package recovery

import (
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/recovery/plan"
)

func TestOnlyNewsOfDeadKeysIsProgress(t *testing.T) {
	works := func(id ranges.RangeID, start, end string) probeResult {
		return probeResult{Working: []*ranges.Descriptor{{ID: id, Span: ranges.Span{Start: start, End: end}}}}
	}
	receives := func(id ranges.RangeID) probeResult { return probeResult{Receiving: []ranges.RangeID{id}} }
	s := &diagnosis{working: map[ranges.RangeID]*ranges.Descriptor{}}
	for _, pass := range []struct {
		what     string
		result   probeResult
		progress bool
	}{
		{"a range commits", works(3, "m", ""), true},
		{"a part of it commits", works(4, "p", ""), false},
		{"a snapshot of another part arrives", receives(5), false},
		{"that part commits", works(5, "x", ""), false},
		{"a snapshot of a dead range begins", receives(2), false},
		{"it goes on", receives(2), true},
		{"that range commits", works(2, "", "f"), true},
		{"the system range commits", works(ranges.SystemRange, "", ""), true},
		{"nothing happens", probeResult{}, false},
	} {
		if got := s.learn([]probeResult{pass.result}); got != pass.progress {
			t.Errorf("%s: progress is %v", pass.what, got)
		}
		s.dead.Spans = nil // As when only the system range is recovered.
	}
}

func TestTheReportSaysWhatInterruptedRecoveriesDidToEachKey(t *testing.T) {
	span := func(start, end api.Key, remedy api.Remedy, leftover bool) api.DeadSpan {
		return api.DeadSpan{KeySpan: api.KeySpan{Start: start, End: end}, Remedy: remedy, Leftover: leftover}
	}
	r := &run{census: &census{Census: plan.Census{Members: &membership.List{}}, survivors: []nodeInfo{
		{Unrecorded: map[ranges.Recovery][]api.DeadSpan{1: {span("", "m", api.Emptied, false), span("m", "p", api.Rebuilt, false)}}},
		{Unrecorded: map[ranges.Recovery][]api.DeadSpan{2: {span("c", "f", api.Rebuilt, true)}}}, // The first had not got to these.
	}}}
	report := r.report(&diagnosis{
		fences: ranges.Fences{{Recovery: 1, Spans: ranges.Spans{{End: "x"}}}, {Recovery: 2, Spans: ranges.Spans{{Start: "c", End: "f"}}}},
		dead:   ranges.Fence{Spans: ranges.Spans{{Start: "k", End: "m"}}},
	})
	want := []api.DeadSpan{
		span("", "c", api.Emptied, false), span("c", "f", api.Rebuilt, true), span("f", "k", api.Emptied, false),
		span("m", "p", api.Rebuilt, false), span("p", "x", api.Rebuilt, false),
	}
	if !slices.Equal(report.Interrupted, want) || report.Emptied != 2 || report.Rebuilt != 3 {
		t.Errorf("the report is %+v", report)
	}
}
