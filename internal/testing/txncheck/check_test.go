package txncheck

import (
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
)

// record takes steps such as "a+1," for an append, and "a=1,2," for a read.
func record(fate Fate, call, ret time.Duration, steps ...string) Record {
	r := Record{Fate: fate, Call: call, Return: ret}
	for _, step := range steps {
		op, at := wire.Get, strings.IndexAny(step, "+=")
		if step[at] == '+' {
			op = wire.Append
		}
		r.Steps = append(r.Steps, wire.Step{Op: op, Key: []byte(step[:at]), Value: []byte(step[at+1:])})
		if fate == Applied {
			r.Outcomes = append(r.Outcomes, wire.Outcome{Value: []byte(step[at+1:]), Number: 2})
		}
	}
	return r
}

func TestCheckFindsEachAnomaly(t *testing.T) {
	both := record(Applied, 1, 4, "a+1,", "b+2,")
	behind := record(Unknown, 1, 2, "a+2,")
	behind.Behind = []byte("1,")
	for name, c := range map[string]struct {
		a, b, complaint string
		records         []Record
	}{
		"sound":              {"1,", "2,", "", []Record{both, record(Applied, 2, 3, "a=", "b="), record(Unknown, 1, 2, "a+3,")}},
		"torn":               {"1,", "", "torn", []Record{record(Unknown, 1, 2, "a+1,", "b+2,")}},
		"lost":               {"", "", "lost", []Record{both}},
		"twice":              {"1,1,", "2,", "twice", []Record{both}},
		"refused":            {"1,", "", "was told", []Record{record(NotApplied, 1, 2, "a+1,")}},
		"half seen":          {"1,", "2,", "must come before", []Record{both, record(Applied, 2, 3, "a=1,", "b=")}},
		"stale":              {"1,", "2,", "must come before", []Record{both, record(Applied, 5, 6, "b=")}},
		"half seen by gets":  {"1,", "2,", "must come before", []Record{record(Unknown, 0, 0, "a+1,", "b+2,"), record(Applied, 1, 2, "a=1,"), record(Applied, 3, 4, "b=")}},
		"write skew":         {"1,", "2,", "must come before", []Record{record(Applied, 1, 2, "b=", "a+1,"), record(Applied, 1, 2, "a=", "b+2,")}},
		"passed":             {"2,1,", "", "in its pipeline", []Record{record(Unknown, 1, 2, "a+1,"), behind}},
		"dirty":              {"", "", "never was", []Record{record(Applied, 1, 2, "a=1,")}},
		"money from nowhere": {"", "", "total of 1", []Record{record(Applied, 1, 2, "x:account=5", "y:account=-4")}},
	} {
		err := Check(c.records, map[string][]byte{"a": []byte(c.a), "b": []byte(c.b)}, 2)
		if (err == nil) != (c.complaint == "") || err != nil && !strings.Contains(err.Error(), c.complaint) {
			t.Errorf("%s: got %v, want %q", name, err, c.complaint)
		}
	}
}
