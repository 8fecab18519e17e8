package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/drover-kv/drover/internal/bench/tally"
)

const (
	// The search for the peak raises the rate by climb for each step, until less
	// than keepingUp of it is served, and no more than at the step before. The first
	// node to refuse leaves room in the others, so that alone would flatter the result.
	climb     = 1.2
	keepingUp = 0.95
	stepTime  = 5 * time.Second
)

// A Phase is a stretch of the overload run at one rate.
type Phase struct {
	Name        string  `json:"name"`
	OfferedPerS float64 `json:"offered_per_s"`
	// Answers that came during the phase, whenever they were due.
	WritesPerS float64      `json:"served_writes_per_s"`
	ReadsPerS  float64      `json:"served_reads_per_s"`
	Due        tally.Window `json:"due"` // What became of the requests that were due in it.

	from, to int64 // Unix times.
}

func (p Phase) served() float64 { return p.WritesPerS + p.ReadsPerS }

// overload finds the peak, and then offers half of it, twice it, and half again.
// The mix of requests stays the same, and those that are refused are not repeated.
func (r *rig) overload(ctx context.Context, report *Report) error {
	if err := r.fill(ctx); err != nil {
		return err
	}
	// On shared cores it is the load that falls behind, and the nodes never see it.
	var pids []int
	for _, n := range r.cluster.Nodes() {
		pids = append(pids, n.PID())
	}
	undo, err := divideCores(pids)
	defer undo()
	if err != nil {
		return err
	}
	r.loop = r.driver.Start(r.spec.Rates)
	r.followLoad(r.loop)
	r.steadyFrom = time.Now().Add(warmUp).Unix()
	if err := r.pass(ctx, "warming up", warmUp); err != nil {
		return err
	}
	defer r.describePhases(report)
	peak, err := r.findPeak(ctx, report)
	if err != nil {
		return err
	}
	return r.surge(ctx, report, peak)
}

func (r *rig) describePhases(report *Report) {
	series := r.loop.Stop()
	for i := range report.Phases {
		p := &report.Phases[i]
		p.Due = series.Window(p.from, p.to)
	}
}

func (r *rig) surge(ctx context.Context, report *Report, peak Phase) error {
	if _, err := r.offer(ctx, report, "resting", peak.served()/2, stepTime); err != nil {
		return err
	}
	calm, err := r.offer(ctx, report, "half", peak.served()/2, stepTime)
	if err != nil {
		return err
	}

	watching, cancel := context.WithCancel(ctx)
	defer cancel()
	elections, changes, memory := r.counter(ctx, metricElections), r.counter(ctx, metricDeposed), r.peak(watching, metricMemory)
	r.profile(ctx, "during", stepTime, r.spec.Before-stepTime)
	surge, err := r.offer(ctx, report, "twice", 2*peak.served(), r.spec.Before)
	if err != nil {
		return err
	}
	fall, err := r.offer(ctx, report, "half again", peak.served()/2, 3*stepTime)
	if err != nil {
		return err
	}
	cancel()
	elected, err := elections()
	changed, changesErr := changes()
	resident, memoryErr := memory()
	budgets, budgetErr := r.gauge(ctx, metricBudget)
	if err := cmp.Or(err, changesErr, memoryErr, budgetErr); err != nil {
		return err
	}

	series := r.loop.Stop()
	if lag := series.Window(surge.from, surge.to).LagP99Ms; lag > 1000 {
		report.Problems = append(report.Problems, fmt.Sprintf("the load fell %v ms behind, so twice the peak was not offered", lag))
	}
	report.Figures = Figures{
		"peak_per_s": peak.served(), "kept": tally.Round(surge.served() / peak.served()),
		"kept_writes": tally.Round(surge.WritesPerS / peak.WritesPerS),
		"elections":   elected, "leader_changes": changed,
		"memory_over_budget": tally.Round(resident / slices.Max(slices.Collect(maps.Values(budgets)))),
		"recovered_s":        recovery(series, calm, fall),
	}
	return nil
}

// findPeak returns the step in which the most was served.
func (r *rig) findPeak(ctx context.Context, report *Report) (peak Phase, _ error) {
	for rate := r.spec.Rates.Total(); ; rate *= climb {
		step, err := r.offer(ctx, report, "climbing", rate, stepTime)
		if err != nil {
			return peak, err
		}
		behind := step.served() < keepingUp*rate
		if behind && peak.served() == 0 {
			return peak, errors.New("the first step was already too much; start lower, with --scale")
		}
		if step.served() > peak.served() {
			peak = step
		} else if behind {
			return peak, nil
		}
	}
}

// offer runs one phase. It returns just before the phase ends, for the next to follow on.
func (r *rig) offer(ctx context.Context, report *Report, name string, perS float64, length time.Duration) (Phase, error) {
	const handOver = 500 * time.Millisecond
	began := r.loop.Offer(r.spec.Rates.Times(perS / r.spec.Rates.Total()))
	if err := sleepUntil(ctx, began); err != nil {
		return Phase{}, err
	}
	writes, reads := r.loop.Served()
	counting := time.Now()
	err := r.pass(ctx, fmt.Sprintf("%s: %.0f a second", name, perS), time.Until(began.Add(length-handOver)))
	moreWrites, moreReads := r.loop.Served()
	seconds := time.Since(counting).Seconds()
	p := Phase{
		Name: name, OfferedPerS: math.Round(perS), from: began.Unix(), to: began.Add(length).Unix(),
		WritesPerS: math.Round(float64(moreWrites-writes) / seconds), ReadsPerS: math.Round(float64(moreReads-reads) / seconds),
	}
	report.Phases = append(report.Phases, p)
	return p, err
}

// recovery returns how many seconds into fall it took until, for three on end,
// nothing was refused and write p99 was within twice that of calm; -1 for never.
func recovery(series tally.Series, calm, fall Phase) float64 {
	const stretch = 3
	usual := series.Window(calm.from, calm.to).WriteP99Ms
	for unix, good := fall.from, int64(0); unix < fall.to; unix++ {
		if w := series.Window(unix, unix+1); w.RefusedPerS > 0 || w.Failed > 0 || w.WriteP99Ms > 2*usual {
			good = 0
		} else if good++; good == stretch {
			return float64(unix + 1 - stretch - fall.from)
		}
	}
	return -1
}

func printPhases(w io.Writer, phases []Phase) {
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(t, "ms\toffered/s\tserved/s\twrites/s\trefused/s\tfailed\twrite p50\tp99\tread p50\tp99\trefusal p99\tlag p99\t")
	for _, p := range phases {
		x := p.Due
		fmt.Fprintf(t, "%s\t%.0f\t%.0f\t%.0f\t%.0f\t%d\t%v\t%v\t%v\t%v\t%v\t%v\t\n", p.Name, p.OfferedPerS, p.served(), p.WritesPerS,
			x.RefusedPerS, x.Failed, x.WriteP50Ms, x.WriteP99Ms, x.ReadP50Ms, x.ReadP99Ms, x.RefusalP99Ms, x.LagP99Ms)
	}
	t.Flush()
	fmt.Fprintln(w, "\nRefusals are timed from when they were due, so they hold the load generator's own lag.")
}
