package coordinator

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
)

func TestKeysThatNoRangeHoldsAreUnavailable(t *testing.T) {
	r := newRig(t)
	r.must(r.RecordRecovery(t.Context(), RecoveryEnd{
		Bar: ranges.Bar{Recovery: 1, Survivors: []ranges.NodeID{1, 2, 3}, Below: 4}, Record: api.RecoveryRecord{Number: 1},
	}))
	expect := func(when string, want ...api.KeySpan) {
		t.Helper()
		gaps, err := r.Gaps(t.Context(), api.RangeQuery{})
		r.must(err)
		if s := r.status(); !slices.Equal(gaps, want) || s.Unavailable != len(want) {
			t.Errorf("%s: %d unavailable, and the gaps are %+v", when, s.Unavailable, gaps)
		}
	}
	parts, err := ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3).Split([]string{"f", "m"}, 3)
	r.must(err)
	r.reports[2].Routes = []ranges.Route{{Desc: parts[0], Leader: 2, Term: 1}, {Desc: parts[2], Leader: 2, Term: 1}}
	r.pass(time.Second)
	expect("just after a split")
	r.pass(health.Limit + time.Second)
	expect("once nobody has reported a part", api.KeySpan{Start: "f", End: "m"})
	r.reports[2].Routes = append(r.reports[2].Routes, ranges.Route{Desc: parts[1], Leader: 2, Term: 1})
	r.pass(time.Second)
	expect("once it is reported")
}

func TestKeysThatNobodyReportsAreListedWithoutARecovery(t *testing.T) {
	r := newRig(t)
	parts, err := ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3).Split([]string{"f", "m"}, 3)
	r.must(err)
	r.reports[2].Routes = []ranges.Route{{Desc: parts[0], Leader: 2, Term: 1}, {Desc: parts[2], Leader: 2, Term: 1}}
	r.pass(health.Limit + 2*time.Second)
	gaps, err := r.Gaps(t.Context(), api.RangeQuery{})
	r.must(err)
	if len(gaps) == 0 {
		t.Error("no gap is listed")
	}
}

// A status holds the planner's lock. If it looked at every range, a few programs that poll would keep out the reports
// that close the gap.
func TestAGapDoesNotMakeStatusLookAtEveryRange(t *testing.T) {
	cost := func(n int) uint64 {
		r := newRig(t)
		keys := make([]string, n)
		for i := range keys {
			keys[i] = fmt.Sprintf("%06d", i)
		}
		parts, err := ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3).Split(keys, 3)
		r.must(err)
		r.reports[2].Routes = nil
		for _, d := range slices.Delete(parts, n/2, n/2+1) {
			r.reports[2].Routes = append(r.reports[2].Routes, ranges.Route{Desc: d, Leader: 2, Term: 1})
		}
		r.pass(health.Limit + 2*time.Second)
		gaps, err := r.Gaps(t.Context(), api.RangeQuery{})
		r.must(err)
		if want := (api.KeySpan{Start: api.Key(keys[n/2-1]), End: api.Key(keys[n/2])}); !slices.Equal(gaps, []api.KeySpan{want}) {
			t.Errorf("among %d ranges the gaps are %+v", n, gaps)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		r.status()
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if few, many := cost(10), cost(5000); many > few+50_000 {
		t.Errorf("a status allocates %d bytes with 10 ranges, and %d with 5,000", few, many)
	}
}
