package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/drover-kv/drover/internal/testing/bench/hoststat"
	"github.com/drover-kv/drover/internal/testing/bench/load"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
)

// A Report is the outcome of a run. Scripts read its JSON, so fields may be added
// but not renamed.
type Report struct {
	Run      string  `json:"run"`
	Commit   string  `json:"commit"`
	Seed     uint64  `json:"seed"`
	TLS      bool    `json:"tls,omitempty"`
	Frontend string  `json:"door,omitempty"`
	Machine  Machine `json:"machine,omitzero"`
	Change

	WritesPerS float64 `json:"writes_per_s"` // Offered, and so also answered unless Failed.
	ReadsPerS  float64 `json:"reads_per_s"`
	Failed     int64   `json:"failed"`
	Refusals   int64   `json:"refusals"` // As overload. Only the load's retries kept them from being failures.
	Violations int     `json:"violations"`
	Undecided  int     `json:"undecided,omitempty"` // Violations that are only a check that ran out of time.
	SharedKeys int     `json:"porcupine_keys"`
	SharedOps  int     `json:"porcupine_ops"`

	Generator Generator `json:"generator,omitzero"`

	MovesBefore     int          `json:"moves_before,omitempty"` // Any make "before" look worse than it is.
	CPUBefore       CPU          `json:"cpu_before,omitzero"`
	CPUPerRequestUs float64      `json:"cpu_us_per_request,omitempty"` // Of all nodes together, in Before.
	Disks           []DiskCost   `json:"disks,omitempty"`
	Figures         Figures      `json:"figures,omitempty"`
	Mix             []Strand     `json:"mix,omitempty"`
	Faults          []*Fault     `json:"faults,omitempty"`
	Phases          []*Phase     `json:"phases,omitempty"`
	SlowSeconds     *SlowSeconds `json:"slow_seconds,omitempty"`

	// Floor is what tools/floor measured on the same machines, if the report was told.
	Floor struct {
		WriteP99Ms float64 `json:"write_p99_ms"`
		ReadP99Ms  float64 `json:"read_p99_ms"`
	} `json:"floor,omitzero"`

	// windows.go defines these.
	ColdStart  tally.Window `json:"cold_start,omitzero"`
	NineTenths tally.Window `json:"until_nine_tenths,omitzero"`
	UntilEven  tally.Window `json:"until_even,omitzero"`
	Before     tally.Window `json:"before,omitzero"`
	During     tally.Window `json:"during,omitzero"`

	after      tally.Window
	oneMachine bool

	io IOSeries

	// For SavePage.
	series     tally.Series
	steadyFrom int64
	holdings   Holdings

	// For series.csv. Only a run on one machine has them.
	host      hoststat.Series
	logSyncMs map[int64]float64
}

// Figures are a run's own numbers, by name.
type Figures map[string]float64

// A Fault is the stretch of a run from a deliberate fault until its repair.
// Requests may fail in it without failing the run.
type Fault struct {
	Name    string  `json:"name"`
	Figures Figures `json:"figures"`

	// Unix times: from calm on nothing happened, until from. The fault itself
	// ended at healed, which is zero if it never did.
	calm, from, healed, to int64
	// If set, write p99 from healed until then is compared with that before all faults.
	watched int64

	backWithin float64 // The multiple of the usual write p99 that counts as back. Zero for twice.
}

// measure adds what clients saw, and returns how many of their requests failed.
func (f *Fault) measure(series tally.Series) (failed int64) {
	w := series.Window(f.from, f.to)
	f.Figures["failed"], f.Figures["write_p99_ms"], f.Figures["longest_stall_ms"] = float64(w.Failed), w.WriteP99Ms, w.StallMs
	if f.healed == 0 {
		return w.Failed
	}
	// Write p99 is back when it stays near the usual for three seconds.
	const stretch, never = 3, -1
	usual := series.Window(f.calm, f.from).WriteP99Ms
	f.Figures["p99_back_s"], f.Figures["usual_p99_ms"] = never, usual
	f.Figures["p99_after_5s_ms"] = series.Window(f.from+5, f.healed).WriteP99Ms
	for unix, good := f.from, int64(0); unix < f.healed && good < stretch; unix++ {
		good++
		if series.Window(unix, unix+1).WriteP99Ms > cmp.Or(f.backWithin, 2)*usual {
			good = 0
		} else if good == stretch {
			f.Figures["p99_back_s"] = float64(unix + 1 - stretch - f.from)
		}
	}
	return w.Failed
}

// setChange takes c in, if there is one.
func (r *Report) setChange(c *Change) {
	if c != nil {
		problems, misses := slices.Concat(r.Problems, c.Problems), slices.Concat(r.Misses, c.Misses)
		r.Change = *c
		r.Problems, r.Misses = problems, misses
	}
}

// addLoads merges the load machines' results. The load is timed from steadyFrom.
// The change, the holdings and CPUBefore must be in r already.
func (r *Report) addLoads(steadyFrom int64, results ...*load.Result) {
	series, firstFailure := mergeSeries(results), ""
	for _, result := range results {
		r.WritesPerS += result.Rates.Writes
		r.ReadsPerS += result.Rates.Reads
		r.Violations += result.Violations
		r.Refusals += result.Refusals
		r.Undecided += result.Undecided
		r.Generator.Add(result.Garbage)
		r.SharedKeys += result.SharedKeys
		r.SharedOps += result.SharedOps
		r.Problems = append(r.Problems, result.Problems...)
		firstFailure = cmp.Or(firstFailure, result.FirstFailure)
	}
	r.series, r.steadyFrom = series, steadyFrom
	first, end := series.Bounds()
	whole := series.Window(first, end)
	r.Failed, r.Generator.Dropped = whole.Failed, whole.Dropped
	r.Generator.Requests = whole.Seconds * int64(whole.WritesPerS+whole.ReadsPerS+whole.RefusedPerS)
	r.cutWindows()
	r.cutDiskCosts()
	if r.Even && len(r.Figures)+len(r.Faults) == 0 && r.HeldSeconds >= 2 {
		r.after = series.Window(r.Ended, min(end, r.Ended+int64(r.HeldSeconds)))
	}
	unexcused := r.Failed
	for _, f := range r.Faults {
		if f.from >= end {
			continue // The load had stopped.
		}
		if failed := f.measure(series); f.Name != gracefulStop {
			unexcused -= failed
		}
		if f.watched != 0 && r.Before.WriteP99Ms > 0 {
			f.Figures["p99_after_over_before"] = tally.Round(series.Window(f.healed, f.watched).WriteP99Ms / r.Before.WriteP99Ms)
		}
	}
	if unexcused > 0 {
		r.Misses = append(r.Misses, fmt.Sprintf("%d requests failed with no fault to explain it; the run's first failure: %s", unexcused, firstFailure))
	}
}

func mergeSeries(results []*load.Result) tally.Series {
	series := tally.Series{}
	for _, result := range results {
		series.Merge(result.Series)
	}
	return series
}

// Err returns nil if the run has neither problems nor misses.
func (r *Report) Err() error { return verdict(r.Run, r.Problems, r.Misses) }

// Print writes the report for people.
func (r *Report) Print(w io.Writer) {
	fmt.Fprintf(w, "\n%s at %s, seed %d", r.Run, r.Commit, r.Seed)
	if r.Ranges > 0 {
		fmt.Fprintf(w, ": %d to %d nodes, %d ranges, %.2f GB", r.Nodes[0], r.Nodes[1], r.Ranges, float64(r.Bytes)/1e9)
	}
	r.Machine.print(w)
	fmt.Fprint(w, "\n\n")
	if len(r.Phases) > 0 {
		printPhases(w, r.Phases)
	} else if r.Before.Seconds > 0 {
		r.printWindows(w)
	}
	r.printAside(w)
	r.printDiskCosts(w)
	if r.Began != 0 {
		r.printChange(w)
	}
	if len(r.Figures) > 0 {
		fmt.Fprintf(w, "%v\n", r.Figures)
	}
	for _, f := range r.Faults {
		fmt.Fprintf(w, "%s: %v\n", f.Name, f.Figures)
	}
	if r.SharedKeys > 0 {
		readBack := " all data read back,"
		if len(r.Problems) > 0 { // One of which may be that it was not.
			readBack = ""
		}
		fmt.Fprintf(w, "%d requests failed. %d violations, with every answer checked,%s and %d operations on %d keys through Porcupine.\n",
			r.Failed, r.Violations, readBack, r.SharedOps, r.SharedKeys)
	}
	if r.Refusals > 0 {
		fmt.Fprintf(w, "%d times a request was refused as overload, and the load tried it again.\n", r.Refusals)
	}
	if r.Undecided > 0 {
		fmt.Fprintf(w, "%d of the violations are keys that Porcupine could not decide in time, and may be innocent.\n", r.Undecided)
	}
	for _, problem := range r.Problems {
		fmt.Fprintf(w, "PROBLEM: %s\n", problem)
	}
	printMisses(w, r.Misses)
}

// Summary returns the main figures of a change under load in one short line, or nothing for any other run.
// Judge must come first.
func (r *Report) Summary() string {
	if r.Began == 0 || r.Before.Seconds == 0 {
		return ""
	}
	outcome, even := "passed", fmt.Sprint(r.SecondsToEven)
	switch {
	case len(r.Problems) > 0:
		outcome = "did not pass"
	case r.generatorLimit() != "":
		outcome = "was limited by its load generator"
	case len(r.Misses) > 0:
		outcome = ErrMissed.Error()
	}
	if !r.Even {
		even = "never"
	}
	latencies := func(name string, w tally.Window) string {
		return fmt.Sprintf("%[1]s_write_p50=%[2]v %[1]s_write_p99=%[3]v %[1]s_read_p50=%[4]v %[1]s_read_p99=%[5]v", name, w.WriteP50Ms, w.WriteP99Ms, w.ReadP50Ms, w.ReadP99Ms)
	}
	return fmt.Sprintf("%s %s: cpu_us=%v even_s=%s failed=%d refused=%d wrong=%d; in ms: %s %s stall=%v lag_p99=%v",
		r.Run, outcome, r.CPUPerRequestUs, even, r.Failed, r.Refusals, r.Violations+r.Mismatches,
		latencies("before", r.Before), latencies("during", r.During), max(r.Before.StallMs, r.During.StallMs), r.lagP99Ms())
}

func (r *Report) printWindows(w io.Writer) {
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(t, "ms\tseconds\twrites/s\treads/s\twrite p50\tp99\tmedian second's\tp99.9\tmax\tworst 10 s\thot p99\tread p50\tp99\tstall\tlag p99\t")
	names := []string{"first 30 s", "before", "until 9/10 moved", "until even", "after"}
	if r.NineTenths.Seconds == 0 {
		names[3] = "during"
	}
	for i, x := range []tally.Window{r.ColdStart, r.Before, r.NineTenths, r.UntilEven, r.after} {
		if x.Seconds > 0 {
			fmt.Fprintf(t, "%s\t%d\t%.0f\t%.0f\t%v\t%v\t%v\t%v\t%v\t%v\t%v\t%v\t%v\t%v\t%v\t\n", names[i],
				x.Seconds, x.WritesPerS, x.ReadsPerS, x.WriteP50Ms, x.WriteP99Ms, x.MedianSecondMs, x.WriteP999Ms, x.WriteMaxMs,
				x.Worst10sMs, x.HotP99Ms, x.ReadP50Ms, x.ReadP99Ms, x.StallMs, x.LagP99Ms)
		}
	}
	t.Flush()
	fmt.Fprintln(w)
	r.printGenerator(w)
	if r.ColdStart.Seconds > 0 {
		fmt.Fprintf(w, "Write p99 in the first 30 s of load: %v ms, %.2f times the steady one.\n", r.ColdStart.WriteP99Ms, r.coldOverSteady())
	}
	if r.CPUPerRequestUs > 0 {
		fmt.Fprintf(w, "The nodes' CPU for a request, before: %v µs.\n", r.CPUPerRequestUs)
	}
	r.SlowSeconds.print(w)
}

func (r *Report) printChange(w io.Writer) {
	if r.Before.WriteP99Ms > 0 {
		fmt.Fprintf(w, "Write p99 during the change: %v ms, %.2f times that before.\n", r.During.WriteP99Ms, r.During.WriteP99Ms/r.Before.WriteP99Ms)
	}
	if r.Even {
		fmt.Fprintf(w, "Even after %v s and %d moves (%d abandoned; the least possible is %d), then %d more in %.0f s.\n",
			r.SecondsToEven, r.Moves, r.Abandoned, r.LeastMoves, r.FurtherMoves, r.HeldSeconds)
	}
	if r.CalledSlow > 0 {
		fmt.Fprintf(w, "%d times a node was called slow.\n", r.CalledSlow)
	}
	for _, excuse := range r.Excused {
		fmt.Fprintf(w, "Excused from being even: %s.\n", excuse)
	}
	if r.FirstEven > 0 && r.FirstEven < r.SecondsToEven {
		fmt.Fprintf(w, "It was first even after %v s, but did not stay so.\n", r.FirstEven)
	}
	r.Relief.print(w)
	r.Control.print(w)
	if r.MovesBefore > 0 {
		fmt.Fprintf(w, "%d moves ran before the change.\n", r.MovesBefore)
	}
	if r.NewNodeMBPerS > 0 {
		fmt.Fprintf(w, "Each new node took in %v MB/s.\n", r.NewNodeMBPerS)
	}
	for i, cpu := range []CPU{r.CPUBefore, r.CPUDuring, r.CPUAfter} {
		if len(cpu.Cores) > 0 {
			fmt.Fprintf(w, "Cores per node %s: %s", []string{"before", "during", "after"}[i], cpu.list())
			if cpu.Imbalance > 0 {
				fmt.Fprintf(w, "; busiest/mean %v without the hot range's", cpu.Imbalance)
			}
			fmt.Fprintln(w)
		}
	}
}

func (f Figures) String() string {
	var texts []string
	for _, name := range slices.Sorted(maps.Keys(f)) {
		texts = append(texts, fmt.Sprintf("%s %v", name, f[name]))
	}
	return strings.Join(texts, ", ")
}
