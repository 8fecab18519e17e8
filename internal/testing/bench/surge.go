package bench

import "github.com/drover-kv/drover/internal/base/trial"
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

	"github.com/drover-kv/drover/internal/testing/bench/load"
	"github.com/drover-kv/drover/internal/testing/bench/redisload"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/workload"
)

const (
	// The search for the peak raises the rate by climb for each step, until less
	// than keepingUp of it is served, and no more than at the step before. The first
	// node to refuse leaves room in the others, so that alone would flatter the result.
	climb     = 1.2
	keepingUp = 0.95
	stepTime  = 5 * time.Second

	// A surge is this many times the peak.
	mildSurge, severeSurge = 1.6, 10

	// surgeAttempts is how often a surge's callers try a request, as common SDKs do.
	surgeAttempts = 3

	// A pipelining client has as much outstanding on a connection as a node reads of it.
	surgePipelineDepth = 1024

	surgeConnections = 2000 // Closed-loop ones, to the Redis ports.
)

// A Phase is a stretch of the surge run with one load.
type Phase struct {
	Name        string  `json:"name"`
	OfferedPerS float64 `json:"offered_per_s,omitempty"` // Zero for a closed loop.
	// Answers that came during the phase, whenever they were due.
	WritesPerS float64 `json:"served_writes_per_s"`
	ReadsPerS  float64 `json:"served_reads_per_s"`
	// What became of the attempts that began in it. Each attempt is timed by itself.
	Attempts tally.Window `json:"attempts"`

	// These are set for a phase that is beyond the peak.
	Kept          float64 `json:"kept,omitempty"` // Answers ÷ the peak for that kind of client: of writes or of reads, whichever is less.
	AnsweredP99Ms float64 `json:"answered_p99_ms,omitempty"`

	from, to int64 // Unix times.
}

func (p Phase) served() float64 { return p.WritesPerS + p.ReadsPerS }

// servedInMix returns the highest rate of mix of which both the writes and the reads were served.
// Reads are cheap, so in a plain sum more of those would make up for any loss of writes.
func (p Phase) servedInMix(mix workload.Rates) float64 {
	if mix.Writes == 0 || mix.Reads == 0 {
		return p.served()
	}
	return math.Round(mix.Total() * min(p.WritesPerS/mix.Writes, p.ReadsPerS/mix.Reads))
}

// A surgeRun is the state of one run of surge.
type surgeRun struct {
	*rig
	report  *Report
	cores   *coreDivision
	peak    float64 // Requests a second.
	calm    *Phase
	reliefs []relief
}

// A relief is a phase that follows a surge, and one at the same rate from before it.
type relief struct {
	after, calm *Phase
	peakPerS    float64
}

// surge finds the peak of a cluster whose nodes have cores of their own, offers it far more,
// and adds nodes in the midst of that. The mix of requests stays the same.
func (r *rig) surge(ctx context.Context, report *Report) error {
	if err := r.fill(ctx); err != nil {
		return err
	}
	// On shared cores it is the load that falls behind, and the nodes never see it.
	cores, err := divideCores(r.spec.NodesEnd)
	if err != nil {
		return err
	}
	defer cores.undo()
	s := &surgeRun{rig: r, report: report, cores: cores}
	report.Figures = Figures{}
	r.loop = r.driver.Start(r.spec.Rates)
	r.followLoad(r.loop)
	r.steadyFrom = time.Now().Add(warmUp).Unix()
	if err := r.pass(ctx, "warming up", warmUp); err != nil {
		return err
	}
	defer s.describe()
	for _, step := range []func(context.Context) error{s.surgeOnFewCores, s.findOwnPeak, s.surgeOfConnections, s.growOut} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *surgeRun) confine(nodes []*localcluster.Node) error {
	err := s.cores.leaveNodesCores()
	for _, n := range nodes {
		err = errors.Join(err, s.cores.give(n.Index, n.PID()))
	}
	return err
}

// surgeOnFewCores offers native clients' severe surge. A node's core answers more requests than
// several cores of the load can make and retry, so for this the nodes share a few.
func (s *surgeRun) surgeOnFewCores(ctx context.Context) error {
	if s.spec.Frontend == FrontendRedis {
		return nil
	}
	var pids []int
	for _, n := range s.cluster.Nodes() {
		pids = append(pids, n.PID())
	}
	rate := s.spec.Rates.Total() / 3
	if trial.On("wait") {
		_, _ = s.offer(ctx, "resting", rate/2, load.Callers{Attempts: 1}, 30*time.Second)
	}
	if trial.On("low") {
		rate /= 1.728
	}
	if _, err := s.offer(ctx, "resting", rate, load.Callers{Attempts: 1}, time.Second); err != nil {
		return err
	}
	if err := s.cores.squeeze(pids); err != nil {
		return err
	}
	if err := s.findPeak(ctx, rate, "peak_on_few_cores_per_s"); err != nil {
		return err
	}
	if trial.On("few") {
		_ = s.confine(s.cluster.Nodes())
		return errors.New("only the first peak was asked for")
	}
	s.profile(ctx, "ten-times", stepTime, s.spec.Before/2-stepTime)
	return s.endure(ctx, func() error { return s.offerSurge(ctx, "ten times", severeSurge, s.spec.Before/2) })
}

// findOwnPeak gives the nodes cores of their own, and finds the peak with those.
func (s *surgeRun) findOwnPeak(ctx context.Context) error {
	if err := s.confine(s.cluster.Nodes()); err != nil {
		return err
	}
	if s.spec.Frontend == FrontendRedis {
		return s.findPeak(ctx, s.spec.Rates.Total()/2, "peak_per_s")
	}
	return s.findPeak(ctx, s.spec.Rates.Total(), "peak_per_s")
}

// findPeak finds the step in which the most was served, and then what latency is normal.
func (s *surgeRun) findPeak(ctx context.Context, rate float64, figure string) error {
	for s.peak = 0; ; rate *= climb {
		step, err := s.offer(ctx, "climbing", rate, load.Callers{Attempts: 1}, stepTime)
		if err != nil {
			return err
		}
		served := step.servedInMix(s.spec.Rates)
		behind := served < keepingUp*rate
		if behind && s.peak == 0 {
			return errors.New("the first step was already too much; start lower, with --writes, --hot and --reads")
		}
		if served > s.peak {
			s.peak = served
		} else if behind {
			s.report.Figures[figure] = s.peak
			return s.rest(ctx)
		}
	}
}

func (s *surgeRun) rest(ctx context.Context) error {
	if _, err := s.offerHalf(ctx, "resting", stepTime); err != nil {
		return err
	}
	calm, err := s.offerHalf(ctx, "half", stepTime)
	s.calm = calm
	return err
}

// endure counts the elections in a surge, and in the relief that it has follow.
func (s *surgeRun) endure(ctx context.Context, surge func() error) error {
	elections := s.counter(ctx, metricElections)
	err := surge()
	if err == nil {
		err = s.relieve(ctx)
	}
	if err != nil {
		return err
	}
	elected, err := elections()
	s.report.Figures["elections"] += elected
	return err
}

// growOut offers more than the peak, and adds nodes while that lasts.
func (s *surgeRun) growOut(ctx context.Context) error {
	watching, cancel := context.WithCancel(ctx)
	defer cancel()
	elections, memory := s.counter(ctx, metricElections), s.rig.peak(watching, metricMemory)
	s.profile(ctx, "during", stepTime, s.spec.Before-stepTime)
	if err := s.offerSurge(ctx, "1.6 times", mildSurge, s.spec.Before); err != nil {
		return err
	}
	elected, err := elections()
	if err != nil {
		return err
	}
	s.report.Figures["elections"] += elected
	if err := s.join(ctx); err != nil {
		return err
	}
	if err := s.relieve(ctx); err != nil {
		return err
	}
	cancel()
	resident, memoryErr := memory()
	budgets, budgetErr := s.gauge(ctx, metricBudget)
	if err := cmp.Or(memoryErr, budgetErr); err != nil {
		return err
	}
	s.report.Figures["memory_over_budget"] = tally.Round(resident / slices.Max(slices.Collect(maps.Values(budgets))))
	return nil
}

// join adds nodes, and leaves the load as it is until the cluster is even.
func (s *surgeRun) join(ctx context.Context) error {
	from, began, err := s.lookOnTheSecond(ctx)
	if err != nil {
		return err
	}
	var change *Change
	phase, err := s.measure("joining", began, func() error {
		s.stage(fmt.Sprintf("growing from %d to %d nodes", s.spec.Nodes, s.spec.NodesEnd))
		joining, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		joined, err := s.cluster.Add(joining, s.spec.NodesEnd-s.spec.Nodes)
		if err != nil {
			return err
		}
		if err := cmp.Or(s.confine(joined), openFrontends(joining, joined, s.frontends[:min(1, len(s.frontends))]...)); err != nil {
			return err
		}
		change, err = s.follow(ctx, from, began, goal{Timing: Timing{EvenTimeout: s.spec.EvenTimeout}, live: s.spec.NodesEnd})
		return err
	})
	if err != nil {
		return err
	}
	phase.OfferedPerS, phase.Kept = math.Round(mildSurge*s.peak), tally.Round(phase.servedInMix(s.spec.Rates)/s.peak)
	s.report.setChange(change)
	_, err = s.offer(ctx, "1.6 times, grown", phase.OfferedPerS, load.Callers{Attempts: surgeAttempts}, stepTime)
	return err
}

// offerSurge offers a multiple of the peak, from callers who retry at once. There are as
// many callers as a second of the severe surge has requests.
func (s *surgeRun) offerSurge(ctx context.Context, name string, times float64, length time.Duration) error {
	callers := load.Callers{Attempts: surgeAttempts, Count: int64(severeSurge * s.peak)}
	phase, err := s.offer(ctx, name, times*s.peak, callers, length)
	phase.Kept = tally.Round(phase.servedInMix(s.spec.Rates) / s.peak)
	return err
}

func (s *surgeRun) surgeOfConnections(ctx context.Context) error {
	if s.spec.Frontend != FrontendRedis {
		return nil
	}
	return s.endure(ctx, func() error { return s.offerConnections(ctx) })
}

// offerConnections runs a closed loop on ever more connections. The best step is the peak for such clients.
func (s *surgeRun) offerConnections(ctx context.Context) error {
	const depth = 2 // One step's last request may still be open when the next begins.
	pool := redisload.NewPool(surgeConnections/2/s.spec.Nodes, depth, s.cluster.Keys().Dialing())
	s.frontends = append(s.frontends, pool)
	if err := openFrontends(ctx, s.cluster.Nodes(), pool); err != nil {
		return err
	}
	all, best := pool.Pipelines(), 0.0
	for _, stride := range []int{16, 4, 2, 1} {
		var some []load.Sender
		for i := 0; i < len(all); i += stride {
			some = append(some, all[i])
		}
		phase, err := s.hold(ctx, fmt.Sprintf("%d connections", len(some)), s.loop.Close(some, s.spec.Rates), stepTime)
		if err != nil {
			return err
		}
		best = max(best, phase.servedInMix(s.spec.Rates))
		if stride == 1 {
			phase.Kept = tally.Round(phase.servedInMix(s.spec.Rates) / best)
		}
	}
	return nil
}

func (s *surgeRun) relieve(ctx context.Context) error {
	phase, err := s.offerHalf(ctx, "half again", 2*stepTime)
	s.reliefs = append(s.reliefs, relief{phase, s.calm, s.peak})
	return err
}

func (s *surgeRun) offerHalf(ctx context.Context, name string, length time.Duration) (*Phase, error) {
	return s.offer(ctx, name, s.peak/2, load.Callers{Attempts: surgeAttempts}, length)
}

// offer runs one phase of the open loop.
func (s *surgeRun) offer(ctx context.Context, name string, perS float64, callers load.Callers, length time.Duration) (*Phase, error) {
	phase, err := s.hold(ctx, name, s.loop.Offer(s.spec.Rates.Times(perS/s.spec.Rates.Total()), callers), length)
	phase.OfferedPerS = math.Round(perS)
	return phase, err
}

// hold lets a phase go by. It returns just before the phase ends, for the next to follow on.
func (s *surgeRun) hold(ctx context.Context, name string, began time.Time, length time.Duration) (*Phase, error) {
	const handOver = 500 * time.Millisecond
	time.Sleep(time.Until(began))
	return s.measure(name, began, func() error { return s.pass(ctx, name, time.Until(began.Add(length-handOver))) })
}

// measure adds to the report a phase that lasts as long as during does. The phase is never nil.
func (s *surgeRun) measure(name string, began time.Time, during func() error) (*Phase, error) {
	writes, reads := s.loop.Served()
	counting := time.Now()
	err := during()
	moreWrites, moreReads := s.loop.Served()
	seconds := time.Since(counting).Seconds()
	phase := &Phase{
		Name: name, from: began.Unix(), to: time.Now().Unix() + 1,
		WritesPerS: math.Round(float64(moreWrites-writes) / seconds), ReadsPerS: math.Round(float64(moreReads-reads) / seconds),
	}
	s.report.Phases = append(s.report.Phases, phase)
	return phase, err
}

// describe stops the load, and adds what only the whole series can tell.
func (s *surgeRun) describe() {
	series := s.loop.Stop()
	for _, p := range s.report.Phases {
		p.Attempts = series.Window(p.from, p.to)
		if p.Kept > 0 {
			p.AnsweredP99Ms = series.AnsweredP99Ms(p.from, p.to)
		}
		if lag := p.Attempts.LagP99Ms; p.Kept > 0 && lag > 1000 {
			s.report.Misses = append(s.report.Misses, fmt.Sprintf("the load fell %v ms behind in %q", lag, p.Name))
		}
	}
	figures := s.report.Figures
	figures["unknown_writes"] = float64(s.loop.Unknown())
	for _, relief := range s.reliefs {
		recovered := recovery(series, relief.after, relief.calm)
		figures["recovered_after_surge_s"] = max(figures["recovered_after_surge_s"], recovered)
		figures["recovered_s"] = max(figures["recovered_s"], recovered-relief.beyondPeak(series))
	}
}

// beyondPeak returns for how many seconds the surge's retries kept the attempts above the peak.
// The nodes could hold the load only after that.
func (r relief) beyondPeak(series tally.Series) (seconds float64) {
	for unix := r.after.from; unix < r.after.from+surgeAttempts; unix++ {
		if w := series.Window(unix, unix+1); w.WritesPerS+w.ReadsPerS+w.RefusedPerS <= r.peakPerS {
			break
		}
		seconds++
	}
	return seconds
}

// recovery returns how many seconds into relief it took until, for three on end, nothing
// was refused and write p99 was within twice the normal. For never, it is the whole phase.
func recovery(series tally.Series, relief, calm *Phase) float64 {
	const stretch = 3
	normal := series.Window(calm.from, calm.to).WriteP99Ms
	for unix, good := relief.from, int64(0); unix < relief.to; unix++ {
		good++
		if w := series.Window(unix, unix+1); w.RefusedPerS > 0 || w.Failed > 0 || w.WriteP99Ms > 2*normal {
			good = 0
		} else if good == stretch {
			return float64(unix + 1 - stretch - relief.from)
		}
	}
	return float64(relief.to - relief.from)
}

func (r *Report) judgeSurge(l *limits) {
	for _, p := range r.Phases {
		if p.Kept > 0 {
			l.atLeast(fmt.Sprintf("the share of the peak that was answered in %q", p.Name), p.Kept, 0.85)
			l.atMost(fmt.Sprintf("p99 of the answered attempts in %q (ms)", p.Name), p.AnsweredP99Ms, 500)
		}
	}
	l.atMost("the number of writes that ended as unknown", r.Figures["unknown_writes"], 0)
	l.atMost("the number of elections before the join", r.Figures["elections"], 0)
	l.atMost("the time until p99 was normal again (s)", r.Figures["recovered_s"], 3)
	l.atMost("a node's memory ÷ --memory", r.Figures["memory_over_budget"], 1.25)
}

func printPhases(w io.Writer, phases []*Phase) {
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(t, "ms\toffered/s\tserved/s\twrites/s\tkept\trefused/s\tfailed\tanswered p99\twrite p50\tp99\tread p50\tp99\tlag p99\t")
	for _, p := range phases {
		x := p.Attempts
		fmt.Fprintf(t, "%s\t%.0f\t%.0f\t%.0f\t%v\t%.0f\t%d\t%v\t%v\t%v\t%v\t%v\t%v\t\n", p.Name, p.OfferedPerS, p.served(), p.WritesPerS, p.Kept,
			x.RefusedPerS, x.Failed, p.AnsweredP99Ms, x.WriteP50Ms, x.WriteP99Ms, x.ReadP50Ms, x.ReadP99Ms, x.LagP99Ms)
	}
	t.Flush()
	fmt.Fprintln(w, "\nA first attempt is timed from when it was due, so it holds the load generator's own lag.")
}
