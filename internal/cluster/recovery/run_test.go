package recovery

import (
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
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
