package bench

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/drover-kv/drover/internal/testing/bench/tally"
)

// This file holds each run's limits: those that one run can judge without
// another commit beside it. They are limits on wall-clock speed, so only
// the bench command applies them. The demo and the tests do not.

// ErrMissed is the verdict on a run whose answers were right, but which missed a limit.
var ErrMissed = errors.New("missed its limits")

func verdict(run string, problems, misses []string) error {
	switch {
	case len(problems) > 0:
		first, _, _ := strings.Cut(problems[0], "\n")
		return fmt.Errorf("%s did not pass: %s", run, first)
	case len(misses) > 0:
		return fmt.Errorf("%s %w: %s", run, ErrMissed, strings.Join(misses, "; "))
	}
	return nil
}

func printMisses(w io.Writer, misses []string) {
	for _, miss := range misses {
		fmt.Fprintf(w, "MISSED: %s\n", miss)
	}
}

// limits collects a sentence for each figure that is beyond its limit.
type limits struct{ misses []string }

func (l *limits) atMost(name string, figure, limit float64) {
	if figure > limit {
		l.misses = append(l.misses, fmt.Sprintf("%s is %v, over the limit of %v", name, tally.Round(figure), tally.Round(limit)))
	}
}

func (l *limits) atLeast(name string, figure, limit float64) {
	if figure < limit {
		l.misses = append(l.misses, fmt.Sprintf("%s is %v, under the limit of %v", name, tally.Round(figure), limit))
	}
}

// Judge adds to Misses the limits of r.Run that the run did not keep. Failed requests,
// and a cluster that never got even, are there already.
func (r *Report) Judge() {
	l := limits{r.Misses}
	if how := r.generatorLimit(); how != "" {
		l.misses = append(l.misses, "the load generator was the limit: "+how)
	}
	switch r.Run {
	case "grow":
		r.judgeChange(&l, 250)
		r.judgeGrowth(&l, 100)
		l.atMost("write p99 in the first 30 s of load ÷ before", r.coldOverSteady(), 2)
		// The other ways to send the load are judged against a plain run, not by these.
		if r.Frontend != FrontendRedis && !r.TLS && len(r.Mix) == 0 {
			l.atMost("write p99 in the worst 10 s (ms)", r.During.Worst10sMs, 12)
			l.atMost("write p99 on the hot range (ms)", r.During.HotP99Ms, 12)
			l.atMost("write p99.9 (ms)", r.During.WriteP999Ms, 20)
		}
	case "full":
		r.judgeBesideFloor(&l)
		r.judgeChange(&l, 2000)
		r.judgeGrowth(&l, 240)
	case "quarter":
		r.judgeBesideFloor(&l)
		l.atMost("the time until even (s)", r.SecondsToEven, 120)
		r.judgeMoves(&l, 1.05)
	case "crowd":
		r.judgeCrowd(&l)
	case "zones":
		r.judgeMoves(&l, 1.3)
	case "thousand":
		r.judgeThousand(&l)
	case "flood":
		r.judgeChange(&l, 2000)
		r.judgeLastTenth(&l)
		l.atLeast("the rate into a new node (MB/s)", r.NewNodeMBPerS, 70)
	case "relief":
		l.atLeast("the least busy node's requests ÷ the mean", r.Relief.Least, 0.8)
		l.atMost("the busiest node's requests ÷ the mean", r.Relief.Most, 1.2)
		l.atMost("the time until the new nodes had half their requests ÷ until even", r.Relief.SecondsToHalf/r.SecondsToEven, 0.25)
		r.judgeMoves(&l, 1.05)
	case "deep":
		r.judgeChange(&l, 2000)
		l.atMost("read p99 (ms)", max(r.Before.ReadP99Ms, r.During.ReadP99Ms), 40)
		l.atMost("the number of refusals", float64(r.Refusals), 0)
		l.atLeast("the rate into a new node (MB/s)", r.NewNodeMBPerS, 100)
	case "shrink":
		r.judgeChange(&l, 250)
	case "chase":
		l.atMost("the longest stall (ms)", r.During.StallMs, 250)
		l.atMost("write p99 on the hot range (ms)", r.During.HotP99Ms, 8)
		l.atMost("the number of snapshots for each moved replica", r.Figures["snapshots_per_replica"], 1)
		l.atMost("the retained log (MB)", r.Figures["retained_log_mb"], 1000)
	case "hotkey":
		l.atMost("other keys' write p99 with the counter ÷ without it", r.During.WriteP99Ms/r.Before.WriteP99Ms, 1.5)
	case "failover":
		r.judgeOutages(&l)
	case "starve":
		r.judgeStarving(&l)
	case "stutter":
		r.judgeStuttering(&l)
	case "surge":
		r.judgeSurge(&l)
	case "idle":
		l.atMost("a node's CPU (%)", r.Figures["cpu_percent_per_node"], 2)
		l.atMost("a replica's memory (KB)", r.Figures["memory_kb_per_replica"], 10)
		l.atMost("the rate of messages ÷ that with a tenth of the ranges", r.Figures["messages_over_a_tenth"], 1.1)
	}
	r.Misses = l.misses
}

// judgeChange judges what clients saw while replicas moved.
func (r *Report) judgeChange(l *limits, maxStallMs float64) {
	name, steady := "write p99 during ÷ before", r.Before.WriteP99Ms
	// More nodes cost one machine more even when nothing moves.
	if r.oneMachine && r.after.WriteP99Ms > steady {
		name, steady = "write p99 during ÷ after", r.after.WriteP99Ms
	}
	if steady > 0 {
		l.atMost(name, r.During.WriteP99Ms/steady, 1.4)
	}
	l.atMost("the longest stall (ms)", r.During.StallMs, maxStallMs)
}

// judgeGrowth judges how directly a cluster that gained nodes got even.
func (r *Report) judgeGrowth(l *limits, maxSeconds float64) {
	l.atMost("the time until even (s)", r.SecondsToEven, maxSeconds)
	r.judgeLastTenth(l)
	if least := float64(r.LeastMoves); least > 0 {
		r.judgeMoves(l, 1.05)
		l.atMost("the number of moves after even ÷ the least possible", float64(r.FurtherMoves)/least, 0.01)
	}
}

// judgeBesideFloor counts the cold start too, for refusals and for the slowest request.
func (r *Report) judgeBesideFloor(l *limits) {
	if r.Floor.WriteP99Ms > 0 && r.Floor.ReadP99Ms > 0 {
		l.atMost("write p99 during ÷ the floor's", r.During.WriteP99Ms/r.Floor.WriteP99Ms, 2)
		l.atMost("read p99 during ÷ the floor's", r.During.ReadP99Ms/r.Floor.ReadP99Ms, 1.5)
	} else {
		l.misses = append(l.misses, "the latencies were not compared with the floor's: see --floor-write-p99 and --floor-read-p99")
	}
	l.atMost("the number of refusals", float64(r.Refusals), 0)
	l.atMost("the slowest request (ms)", r.series.SlowestMs(r.series.Bounds()), 1000)
	l.atMost("the number of times that a node was called slow", float64(r.CalledSlow), 5)
}

func (r *Report) judgeMoves(l *limits, limit float64) {
	l.atMost("the number of moves ÷ the least possible", float64(r.Moves)/float64(max(r.LeastMoves, 1)), limit)
}

// judgeThousand leaves latency alone, since the nodes share their machines.
func (r *Report) judgeThousand(l *limits) {
	l.atMost("the time until even (s)", r.SecondsToEven, 1200)
	if r.oneMachine {
		r.judgeStorms(l)
		return
	}
	l.atMost("a node's control traffic once even ÷ that in the smaller cluster", r.Control.Ratio.After, 2)
	l.atMost("the number of excuses from being even ÷ the nodes", float64(len(r.Excused))/float64(max(r.Nodes[1], 1)), 0.05)
	if r.Control.Ratio.After == 0 {
		l.misses = append(l.misses, "the control traffic was not compared with that of a smaller cluster: see --beside")
	}
	if len(r.Faults) == 0 {
		l.misses = append(l.misses, "the planner was not killed: see --faults")
	}
}

// judgeLastTenth misses a growth that ends in a crawl. One of under half a minute is not
// judged, since a few seconds of deleting and reporting end every growth.
func (r *Report) judgeLastTenth(l *limits) {
	if most, all := float64(r.NineTenths.Seconds), float64(r.UntilEven.Seconds); most > 0 && all >= 30 {
		l.atMost("the time for the last tenth of the moves ÷ until even", 1-most/all, 1.0/3)
	}
}

func (r *Report) judgeOutages(l *limits) {
	for _, f := range r.Faults {
		switch f.Name {
		case gracefulStop:
			l.atMost("the longest stall in a graceful restart (ms)", f.Figures["longest_stall_ms"], 250)
			l.atMost("write p99 in the minute after a graceful restart ÷ before", f.Figures["p99_after_over_before"], 1.5)
		case slowDiskOutage:
			// Its ranges never stop answering.
		default:
			l.atMost(fmt.Sprintf("the time until every range answered after %q (s)", f.Name), f.Figures["all_answer_s"], silenceLimit(f.Name))
		}
	}
}

// silenceLimit is in seconds. Only a killed node's machine says that it has gone.
func silenceLimit(fault string) float64 {
	if strings.HasPrefix(fault, "kill") {
		return 0.5
	}
	return 1.5
}

// Judge adds to Misses the limits that the run did not keep. All but that on stalls need a peer.
func (p *PeakReport) Judge() {
	var l limits
	for _, step := range slices.Concat(p.Drover.Writes, p.Drover.Reads) {
		if step.Stalled {
			l.misses = append(l.misses, fmt.Sprintf("%d callers got no answer for a whole step", step.Callers))
		}
	}
	l.atMost("the CPU for a write ÷ Valkey's", p.WriteCPUOverValkey, 1)
	l.atMost("a lone caller's write p50 ÷ Valkey's", p.LoneP50OverValkey, 1)
	l.atMost("a lone caller's write p99 ÷ Valkey's", p.LoneP99OverValkey, 1.5)
	if p.Etcd != nil {
		p.judgeBesideEtcd(&l)
	}
	p.Misses = l.misses
}

func (p *PeakReport) judgeBesideEtcd(l *limits) {
	l.atLeast("the best rate of writes ÷ etcd's", p.WritesOverEtcd, 15)
	l.atLeast("the best rate of reads ÷ etcd's", p.ReadsOverEtcd, 13)
	for _, ours := range p.Drover.Writes {
		for _, theirs := range p.Etcd.Writes {
			if ours.Callers == 1024 && theirs.Callers == 1024 {
				l.atLeast("the rate of writes from 1,024 callers ÷ etcd's", ours.PerS/theirs.PerS, 2.5)
			}
		}
	}
}
