package bench

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/bench/tally"
	"github.com/drover-kv/drover/internal/testing/workload"
)

func TestAFaultExcusesNoLateAnswer(t *testing.T) {
	for name, tc := range map[string]struct {
		faults string
		class  workload.Class
		took   time.Duration
		passes bool
	}{
		"in time":              {"1010 1020 kill n1", workload.Write, 4900 * time.Millisecond, true},
		"a late write":         {"1010 1020 kill n1", workload.Write, 5100 * time.Millisecond, false},
		"a late read":          {"1010 1020 kill n1", workload.Read, 5100 * time.Millisecond, false},
		"late, between faults": {"1001 1002 a\n1030 1040 b\n", workload.HotWrite, 5100 * time.Millisecond, false},
		"after the moves":      {"1100 1120 kill n1", workload.Write, time.Millisecond, false},
	} {
		recorder, op := tally.NewRecorder(time.Unix(1000, 0), 1), &workload.Op{Class: tc.class, Due: 12 * time.Second}
		recorder.Begin(op)
		recorder.End(op, op.Due, op.Due+tc.took, false)
		r := &Report{Change: Change{Began: 1000, Ended: 1100}, series: recorder.Series(0)}
		faults, err := ParseFaults(tc.faults)
		r.JudgeFaults(faults)
		if err != nil || (r.Err() == nil) != tc.passes {
			t.Errorf("%s: %v, %v", name, err, r.Err())
		}
	}
}

func FuzzParseFaults(f *testing.F) {
	for _, seed := range []string{"1 2 kill n1\n\n", "2 1 x", "1 2", "x"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		faults, _ := ParseFaults(text)
		for _, f := range faults {
			if f.Name == "" || f.to <= f.from {
				t.Errorf("accepted %+v", f)
			}
		}
	})
}
