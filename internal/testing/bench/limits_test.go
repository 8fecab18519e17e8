package bench

import (
	"errors"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/testing/bench/peak"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
)

func TestJudge(t *testing.T) {
	full := func(r *Report) { r.Run, r.SecondsToEven, r.Floor.WriteP99Ms, r.Floor.ReadP99Ms = "full", 132, 8, 8 }
	for name, tc := range map[string]struct {
		want  string
		spoil func(*Report)
	}{
		"within every limit":                {"", func(*Report) {}},
		"a generator that is a little late": {"", func(r *Report) { r.During.LagP99Ms = 3 }},
		"a generator that makes the tail":   {"generator was the limit: it was 5 ms late", func(r *Report) { r.Before.LagP99Ms = 5 }},
		"a generator that drops requests":   {"generator was the limit: it fell behind, and dropped 7", func(r *Report) { r.Generator.Dropped = 7 }},
		"a stall":                           {"the longest stall (ms) is 1081, over the limit of 250", func(r *Report) { r.During.StallMs = 1081 }},
		"p99 doubles":                       {"during ÷ before is 2,", func(r *Report) { r.Before.WriteP99Ms = 4 }},
		"p99 doubles for good, on one machine": {"", func(r *Report) {
			r.Before.WriteP99Ms, r.after.WriteP99Ms, r.oneMachine = 4, 7, true
		}},
		"p99 doubles for good, on many": {"during ÷ before", func(r *Report) { r.Before.WriteP99Ms, r.after.WriteP99Ms = 4, 7 }},
		"a bad spell":                   {"worst 10 s", func(r *Report) { r.During.Worst10sMs = 393 }},
		"slow to get even":              {"until even", func(r *Report) { r.SecondsToEven = 132 }},
		"as slow, at full size":         {"", full},
		"a crawl at the end":            {"last tenth", func(r *Report) { r.NineTenths.Seconds, r.UntilEven.Seconds = 40, 80 }},
		"needless moves":                {"moves ÷ the least", func(r *Report) { r.Moves = 1100 }},
		"restless":                      {"after even", func(r *Report) { r.FurtherMoves = 20 }},
		"a slow flood":                  {"is 38, under the limit of 70", func(r *Report) { r.Run, r.NewNodeMBPerS = "flood", 38 }},
		"a busy key that harms others":  {"with the counter ÷ without it is 2,", func(r *Report) { r.Run, r.Before.WriteP99Ms = "hotkey", 4 }},
		"a starved node that keeps mattering": {`never came back in "stop-25, old"`, func(r *Report) {
			r.Run, r.Faults = "starve", []*Fault{{Name: "stop-25, old", Figures: Figures{"p99_back_s": -1}}}
		}},
		"a crowd that asks first": {"extra round trip (%) is 71,", func(r *Report) {
			r.Run, r.Figures = "crowd", Figures{"clients": 1000, "extra_trip_percent": 71, "p99_over_few_clients": 1.5}
		}},
		"a slow crowd": {"that of 4 clients is 4,", func(r *Report) {
			r.Run, r.Figures = "crowd", Figures{"clients": 1000}
			r.CompareCrowd(&Report{During: tally.Window{WriteP99Ms: 2}})
		}},
		"a crowd beside another load": {"was not compared", func(r *Report) {
			r.Run, r.Figures = "crowd", Figures{"clients": 1000}
			r.CompareCrowd(&Report{WritesPerS: 5, During: tally.Window{WriteP99Ms: 8}})
		}},
		"a zone that is rebuilt twice": {"the least possible is 2.7,", func(r *Report) { r.Run, r.Moves = "zones", 2700 }},
		"quarter without the floor":    {"not compared with the floor's", func(r *Report) { r.Run = "quarter" }},
		"quarter far over the floor": {"write p99 during ÷ the floor's is 4,", func(r *Report) {
			r.Run, r.Floor.WriteP99Ms, r.Floor.ReadP99Ms = "quarter", 2, 1
		}},
		"p99 doubles, at full size": {"during ÷ before is 2,", func(r *Report) { full(r); r.Before.WriteP99Ms = 4 }},
		"a crawl, at full size":     {"last tenth", func(r *Report) { full(r); r.NineTenths.Seconds, r.UntilEven.Seconds = 40, 80 }},
		"restless, at full size":    {"after even", func(r *Report) { full(r); r.FurtherMoves = 20 }},
		"a slow failover": {`after "kill"`, func(r *Report) {
			r.Run, r.Faults = "failover", []*Fault{{Name: "kill", Figures: Figures{"all_answer_s": 2.5}}}
		}},
	} {
		r := &Report{
			Run: "grow", Change: Change{Even: true, SecondsToEven: 80, Moves: 1000, LeastMoves: 1000},
			Before: tally.Window{WriteP99Ms: 7}, During: tally.Window{WriteP99Ms: 8, Worst10sMs: 9, StallMs: 50},
		}
		tc.spoil(r)
		if err := r.Err(); err != nil {
			t.Errorf("%s: before it is judged, the run fails with %v", name, err)
		}
		r.Judge()
		switch err := r.Err(); {
		case tc.want == "" && err != nil:
			t.Errorf("%s: got %v", name, err)
		case tc.want != "" && (!errors.Is(err, ErrMissed) || len(r.Misses) != 1 || !strings.Contains(err.Error(), tc.want)):
			t.Errorf("%s: got %v, want one miss with %q", name, err, tc.want)
		}
	}
}

func TestAWrongAnswerIsMoreThanAMiss(t *testing.T) {
	r := &Report{Run: "grow", Change: Change{Problems: []string{"a stale read"}, Misses: []string{"a stall"}}}
	if err := r.Err(); err == nil || errors.Is(err, ErrMissed) {
		t.Errorf("got %v", err)
	}
}

func TestAStepWithoutAnAnswerMissesThePeaksLimits(t *testing.T) {
	for _, stalled := range []bool{false, true} {
		p := PeakReport{Drover: &peak.Outcome{Reads: peak.Steps{{Callers: 8, Stalled: stalled}}}}
		p.Judge()
		if (len(p.Misses) > 0) != stalled {
			t.Errorf("stalled is %v, and the misses are %q", stalled, p.Misses)
		}
	}
}
