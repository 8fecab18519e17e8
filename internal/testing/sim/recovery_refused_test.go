package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
)

// The only survivor led, logged a write, and heard nothing more. The others have either confirmed that write, or gone on
// without it. Its log is the same in both cases, so a recovery keeps the write in both, and must list its key.
// See journal/bugs/recover-brings-back-a-refused-write.md.
func TestARecoveryListsAWriteThatItCannotKnowToBeOverruled(t *testing.T) {
	var logs [][]string
	for _, history := range []struct{ cut, read string }{
		{"drop to=n1 range=r2", "get k: ok new\n"},
		{"isolate n1", "get k: ok old\n"},
	} {
		s := newScript(t, plainProfile(5))
		s.run("put k old\nwait 2s\nplan-unwell dead-after=1h paused\nwait 2s\n" + history.cut + "\nput k new at=n1 same-client\nkill n1")
		if got := s.run("wait 70s\nget k"); got != history.read {
			t.Fatalf("after %q, %s", history.cut, got)
		}
		report := s.recoverWithout(func() {
			s.run("heal")
			logs = append(logs, s.node(1).process.outline(ranges.FirstRange))
		}, 2, 3)
		if got := s.run("get k"); got != "get k: ok new\n" {
			t.Errorf("after %q and a recovery, %s", history.cut, got)
		}
		if listing(report, "k") == nil {
			t.Errorf("after %q, k is not in %+v", history.cut, report.Spans)
		}
	}
	if !slices.Equal(logs[0], logs[1]) {
		t.Errorf("the survivor could tell the two apart:\n%q\n%q", logs[0], logs[1])
	}
}

// outline describes what p's log holds of a range.
func (p *process) outline(id ranges.RangeID) []string {
	g := p.log.Lookup(id)
	lines := []string{fmt.Sprintf("%+v", g.State())}
	for _, e := range p.entries(g, g.Truncated()+1, g.Last()+1) {
		lines = append(lines, fmt.Sprintf("%d/%d %x", e.GetTerm(), e.GetIndex(), e.Data))
	}
	return lines
}

// listing returns the span by which a recovery has told its operator that key may be wrong, or nil.
func listing(report api.Recovery, key string) *api.DeadSpan {
	if i := slices.IndexFunc(report.Spans, func(s api.DeadSpan) bool { return s.Span().Contains([]byte(key)) }); i >= 0 {
		return &report.Spans[i]
	}
	return nil
}
