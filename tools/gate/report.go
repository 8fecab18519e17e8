package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
)

// skippedTest matches the output of a job that is one test, run with -v, which skipped itself.
var skippedTest = regexp.MustCompile(`(?m)^--- SKIP: .*\nPASS\n\z`)

// A report prints a line as each job ends. What matters most comes last, since a long log is read from its end.
type report struct {
	out       io.Writer
	began     time.Time
	verbose   bool
	knownBugs string // The file that package knownbug writes to.
	results   []result
}

func (r result) verdict() string {
	switch {
	case errors.Is(r.err, errNotRun):
		return "NOT RUN"
	case r.err != nil:
		return "FAILED"
	case skippedTest.Match(r.output):
		return "skipped"
	}
	return "passed"
}

func (r result) String() string {
	seconds := max(r.took.Seconds(), 0.001)
	had := "idle"
	if len(r.cores) > 0 {
		had = fmt.Sprint("of ", len(r.cores))
	}
	return fmt.Sprintf("%-7s %5s, %3.1f %s cores, %3.0f MB/s, sync %3d ms  %s", r.verdict(), minutes(r.took),
		r.cpu.Seconds()/seconds, had, float64(r.written)/1e6/seconds, r.slowSync.Milliseconds(), r.job.name)
}

func minutes(d time.Duration) string {
	return fmt.Sprintf("%d:%02d", d/time.Minute, d%time.Minute/time.Second)
}

func (p *report) add(r result) {
	p.results = append(p.results, r)
	fmt.Fprintf(p.out, "[%5s] %v\n", minutes(time.Since(p.began)), r)
}

// finish prints the summary, and returns how many jobs failed or were not run.
func (p *report) finish(cores int) (failures int) {
	var held, busy time.Duration
	with := map[string][]result{}
	slices.SortFunc(p.results, func(a, b result) int { return cmp.Compare(b.took, a.took) })
	for _, r := range p.results {
		held, busy = held+r.took*time.Duration(len(r.cores)), busy+r.cpu
		with[r.verdict()] = append(with[r.verdict()], r)
		if r.verdict() == "skipped" || r.err == nil && (r.job.show || p.verbose) {
			fmt.Fprintf(p.out, "\n== %s\n%s", r.job.name, r.output)
		}
	}
	if text, err := os.ReadFile(p.knownBugs); err == nil {
		fmt.Fprintf(p.out, "\n== Known bugs\n%s", strings.Join(slices.Compact(slices.Sorted(strings.Lines(string(text)))), ""))
	}
	fmt.Fprintln(p.out, "\n== The longest jobs")
	for _, r := range p.results[:min(10, len(p.results))] {
		fmt.Fprintln(p.out, r)
	}
	printUses(p.out, p.results)
	for _, r := range with["FAILED"] {
		fmt.Fprintf(p.out, "\n== FAILED %s: %v\n$ %s\n%s", r.job.name, r.err, r.job.command, r.output)
	}

	fmt.Fprintf(p.out, "\n== %s on %d cores. Jobs held %.0f core-minutes, and used %.0f\n", minutes(time.Since(p.began)), cores, held.Minutes(), busy.Minutes())
	if left := with["NOT RUN"]; len(left) > 0 {
		fmt.Fprintf(p.out, "%d jobs did not run. %s was %v\n", len(left), left[0].job.name, left[0].err)
	}
	for _, r := range with["FAILED"] {
		fmt.Fprintf(p.out, "%v, which left %s\n", r, r.dir)
	}
	failures = len(with["FAILED"]) + len(with["NOT RUN"])
	fmt.Fprintf(p.out, "%d passed, %d failed, %d skipped\n", len(with["passed"]), failures, len(with["skipped"]))
	return failures
}
