package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
)

const (
	statements  = "statements"
	locks       = "locks"
	allocations = "allocations"
	socketCalls = "socket-calls"
	packets     = "packets"
	sleeps      = "sleeps"
)

var measures = []string{statements, locks, allocations, socketCalls, packets, sleeps}

// A margin is how far a count may be from the expected one: a share of it, and a little more for counts near zero.
type margin struct{ share, plus float64 }

var margins = map[string]margin{
	statements:  {0.10, 0},
	locks:       {0.15, 0.3},
	allocations: {0.15, 0.5},
	socketCalls: {0.40, 0.05},
	packets:     {0.40, 0.05},
	sleeps:      {1.00, 0.05},
}

// judge prints each count beside the expected one, and reports whether none has risen.
func judge(out io.Writer, got *outcome, want map[string]counts) (ok bool) {
	var risen, fallen int
	const row = "%-13s %-13s %9s %9s %9s %9s %9s  %s\n"
	fmt.Fprintf(out, row, "phase", "count", "expected", "least", "median", "most", "allowed", "")
	for _, p := range phases {
		for _, name := range measures {
			seen := sorted(got.rounds[p.name], name)
			if len(seen) == 0 {
				continue
			}
			expected, verdict := want[p.name][name], ""
			slack := p.leeway * (expected*margins[name].share + margins[name].plus)
			least, most, allowed := seen[0], seen[len(seen)-1], expected+slack+got.timers(p, name)
			switch {
			case p.writes && !got.inMemory:
				verdict = "not judged: it follows the disk"
			case least > allowed: // A change of the code is in every round. An election or a compaction is not.
				verdict = "RISEN"
				risen++
			case most < expected-min(slack, expected/2+margins[name].plus):
				verdict = "fallen"
				fallen++
			}
			fmt.Fprintf(out, row, p.name, name, figure(expected), figure(least), figure(median(seen)), figure(most), figure(allowed), verdict)
		}
	}
	if fallen > 0 {
		fmt.Fprintf(out, "%d counts have fallen. If a change did that, keep the gain: run `go run ./tools/cost -update`.\n", fallen)
	}
	return risen == 0
}

// timers returns what the cluster would have done at rest, in the time of one request. A slow machine sees more of that.
func (o *outcome) timers(p phase, name string) float64 {
	quickest := slices.MinFunc(o.rounds[p.name], func(a, b reading) int { return cmp.Compare(a.seconds, b.seconds) })
	return o.resting.counts[name] / o.resting.seconds * quickest.seconds
}

// sorted returns a measure's count in each round that has it.
func sorted(rounds []reading, name string) (seen []float64) {
	for _, r := range rounds {
		if n, ok := r.counts[name]; ok {
			seen = append(seen, n)
		}
	}
	slices.Sort(seen)
	return seen
}

func median(sorted []float64) float64 { return sorted[len(sorted)/2] }

func figure(n float64) string {
	if n >= 100 {
		return fmt.Sprintf("%.0f", n)
	}
	return fmt.Sprintf("%.2f", n)
}

// parseExpected reads lines of a phase, a measure and its count.
func parseExpected(text string) (map[string]counts, error) {
	want := map[string]counts{}
	for line := range strings.Lines(text) {
		fields := strings.Fields(line)
		if len(fields) == 0 || fields[0] == "#" {
			continue
		} else if len(fields) != 3 {
			return nil, fmt.Errorf("%q: want PHASE MEASURE COUNT", line)
		}
		n, err := strconv.ParseFloat(fields[2], 64)
		if err != nil {
			return nil, err
		}
		if want[fields[0]] == nil {
			want[fields[0]] = counts{}
		}
		want[fields[0]][fields[1]] = n
	}
	return want, nil
}

// formatExpected has the median of each count, or the old figure for one that could not be counted here.
func formatExpected(got *outcome, old map[string]counts) string {
	var text strings.Builder
	text.WriteString("# What one request or move costs all nodes together. `go run ./tools/cost -update` writes this.\n# A commit that raises a count says why.\n")
	for _, p := range phases {
		text.WriteString("\n")
		for _, name := range measures {
			n, known := old[p.name][name]
			if seen := sorted(got.rounds[p.name], name); len(seen) > 0 {
				n, known = median(seen), true
			}
			if known {
				fmt.Fprintf(&text, "%-13s %-13s %9s\n", p.name, name, figure(n))
			}
		}
	}
	return text.String()
}
