package bench

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// This file judges a run on someone else's cluster, into which they put faults.
// The faults must leave every range a majority, so none of them excuses anything.

// answerWithin is how soon a range that has a majority must answer.
const answerWithin = 5 * time.Second

// ParseFaults reads a line for each fault: the Unix times from which and until
// which it is to be measured, and its name.
func ParseFaults(text string) (faults []*Fault, err error) {
	for line := range strings.Lines(text) {
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		f := &Fault{Name: strings.Join(words[min(2, len(words)):], " "), Figures: Figures{}}
		if f.Name != "" {
			f.from, _ = strconv.ParseInt(words[0], 10, 64)
			f.to, _ = strconv.ParseInt(words[1], 10, 64)
		}
		if f.from <= 0 || f.to <= f.from {
			return nil, fmt.Errorf("%q is not a fault, such as \"1800000000 1800000030 pause n7\"", strings.TrimSpace(line))
		}
		faults = append(faults, f)
	}
	return faults, nil
}

// JudgeFaults adds what clients saw in each fault to a report from Merge. It is a
// problem if any request of the whole run was late, or a fault missed the moves.
func (r *Report) JudgeFaults(faults []*Fault) {
	for _, f := range faults {
		f.measure(r.series)
		f.Figures["at_s"], f.Figures["slowest_request_ms"] = float64(f.from-r.Began), r.series.SlowestMs(f.from, f.to)
		if f.from < r.Began || f.from >= r.Ended {
			r.Problems = append(r.Problems, fmt.Sprintf("%q did not begin while the cluster changed", f.Name))
		}
	}
	slowest := r.series.SlowestMs(r.series.Bounds())
	r.Faults, r.Figures = faults, Figures{"slowest_request_ms": slowest}
	if slowest > float64(answerWithin.Milliseconds()) {
		r.Problems = append(r.Problems, fmt.Sprintf("a request took %v ms, and a range with a majority must answer within %v", slowest, answerWithin))
	}
}
