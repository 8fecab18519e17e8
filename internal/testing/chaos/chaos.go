// Package chaos runs real node processes under load while ranges split and move
// and nodes come and go, injects faults drawn from a seed, and then holds what
// clients saw against each of Drover's promises.
//
// A seed fixes the faults, their order and their length, and the requests. It
// cannot fix how processes interleave: for an exact replay, use the simulator.
//
// A check that had nothing to judge is never reported as passed. In a run with all kinds
// of fault it is a failure, since such a run ends with faults that give every check some work.
package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/testing/lincheck"
)

// Options describe a run.
type Options struct {
	Seed   uint64
	For    time.Duration // How long new faults keep coming.
	Faults []string      // Which of FaultNames to inject; if empty, all of them and a finale.
	Flags  []string      // More flags for every node.
	Layout string        // See localcluster.Options.
	Binary string        // The drover-lab program; this one if empty.
	Dir    string        // Where the run's own directory goes; the temporary one if empty.
	Keep   bool          // Leave the evidence of a run that passes, too.
	Log    io.Writer     // Is told of each fault as it happens.

	// UpgradeFrom is the drover-lab program of an earlier version. If it is set, the cluster begins
	// with that, and the run lasts at least until it has been upgraded. See upgrade.
	UpgradeFrom string

	// AnswerWithin is how long a range with a majority may be silent. It is the
	// promised 5 s unless set, which only a machine too busy to keep time needs.
	AnswerWithin time.Duration

	// MayOverload is for such a machine too, in a run without a finale. Balancing waits in an overload. So if that
	// is all that keeps the cluster from healing, the load stops, and it must then get even.
	MayOverload bool
}

func (o *Options) hasFinale() bool { return len(o.Faults) == 0 }

// A runLog keeps a run's clock, its story and its violations.
type runLog struct {
	began time.Time
	out   io.Writer

	mu         sync.Mutex
	story      []string
	violations []Violation
}

func (j *runLog) now() time.Duration { return time.Since(j.began) }

func (j *runLog) note(format string, args ...any) {
	j.mu.Lock()
	defer j.mu.Unlock()
	line := fmt.Sprintf("%7.1fs  %s", j.now().Seconds(), fmt.Sprintf(format, args...))
	j.story = append(j.story, time.Now().Format("15:04:05.000 ")+line)
	fmt.Fprintln(j.out, line)
}

// violate records that p was broken between from and now.
func (j *runLog) violate(p Promise, from time.Duration, format string, args ...any) {
	j.record(Violation{p, from, j.now(), fmt.Sprintf(format, args...)})
}

func (j *runLog) record(violations ...Violation) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.violations = append(j.violations, violations...)
}

func (j *runLog) failed() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return len(j.violations) > 0
}

// A run is everything that lasts from the first fault to the verdict.
type run struct {
	replication replication

	*world
	opts    Options
	load    *load
	upgrade upgrade
	result  Result
}

// Run makes one run. An error means that no verdict was reached.
func Run(ctx context.Context, opts Options) (Result, error) {
	deck, err := chooseFaults(opts.Faults)
	if err != nil {
		return Result{}, err
	}
	opts.AnswerWithin = cmp.Or(opts.AnswerWithin, 5*time.Second)
	dir, err := os.MkdirTemp(opts.Dir, fmt.Sprintf("drover-chaos-%d-", opts.Seed))
	if err != nil {
		return Result{}, err
	}
	record, err := lincheck.Create(filepath.Join(dir, historyFile))
	if err != nil {
		return Result{}, err
	}
	r := &run{opts: opts, result: Result{Seed: opts.Seed}}
	r.world, err = newWorld(opts, dir)
	if err == nil {
		err = errors.Join(r.play(ctx, deck, record), ctx.Err(), r.close())
	}
	var ops []lincheck.Op
	if err = errors.Join(err, record.Close()); err == nil {
		ops, err = lincheck.Load(filepath.Join(dir, historyFile))
	}
	if ctx.Err() != nil && !opts.Keep {
		return Result{}, errors.Join(ctx.Err(), os.RemoveAll(dir))
	} else if err != nil {
		return Result{}, fmt.Errorf("%w (the history and the nodes' logs are in %s)", err, dir)
	}
	findings := r.judge(ops)
	r.result.Violations = r.violations
	if !r.failed() && !opts.Keep {
		return r.result, os.RemoveAll(dir)
	}
	r.result.Evidence = dir
	return r.result, r.leaveEvidence(dir, findings)
}

// play bootstraps the cluster, troubles it, and lets it heal.
func (r *run) play(ctx context.Context, deck []fault, record *lincheck.File) (err error) {
	r.prepareUpgrade()
	if err := r.bootstrap(ctx); err != nil {
		return err
	}
	r.load, err = startLoad(ctx, r.world, record, r.random(streamLoad), r.opts.UpgradeFrom != "")
	if err != nil {
		return err
	}
	defer r.load.close()
	stopChurn := r.startChurn(ctx)
	err = r.injectFaults(ctx, deck)
	stopChurn()
	if err != nil {
		return err
	}
	if err := r.heal(ctx); err != nil {
		return err
	}
	r.load.upgraded.Store(true)
	if r.opts.hasFinale() && !r.failed() {
		if err := r.finale(ctx); err != nil {
			return err
		}
	}
	r.load.stop()
	r.verify(ctx)
	r.load.readEverything(ctx)
	r.judgeTransactions(ctx)
	r.judgeMessages(ctx)
	r.judgeQueues(ctx)
	return nil
}

// judge makes the checks that need the whole record.
func (r *run) judge(ops []lincheck.Op) []lincheck.Finding {
	r.note("checking %d requests", len(ops))
	findings := r.result.judgeHistory(ops, r.load.final, CheckTimeout)
	r.record(r.result.Violations...)
	r.note("checked each key's history")
	r.record(r.trace.check(r.load.served)...)
	late, expired := checkExpiry(ops, r.trace.elections)
	r.record(late...)
	r.result.ExpiredKeys = expired
	a := availability{scenes: r.scenes, trace: r.trace, within: r.opts.AnswerWithin}
	for _, p := range r.load.probes {
		r.record(a.check(p)...)
	}
	for _, p := range r.load.knocks {
		r.record(a.checkRefusals(p)...)
	}
	r.record(a.checkClaims(r.load.refusals)...)
	untruths, judged := checkStatus(r.load.probes, r.load.healthy, func(key string, during period) bool { return r.trace.wrote(ops, key, during) })
	r.record(untruths...)
	r.result.LongSilences, r.result.HealthyStatuses = judged, len(r.load.healthy)
	r.result.LongestSilenceDespiteMajority, r.result.WithoutMajority = a.longest, a.withoutMajority
	r.result.DirectReads, r.result.CutOffRefusals = len(r.load.served), a.cutOffRefusals
	r.trace.count(&r.result)
	if r.result.Elections == 0 || r.result.DirectReads == 0 {
		r.violate(Fenced, 0, "not checked: no node reported an election, or none answered a direct read")
	}
	if r.opts.hasFinale() && !r.failed() {
		for _, p := range Promises {
			if !r.result.judged(p) {
				r.violate(p, 0, "not checked: the run gave this check nothing to judge")
			}
		}
	}
	return findings
}

// Each activity draws from a stream of its own, so that what one happens to
// find does not change what the others do.
const (
	streamLoad = iota
	streamDeck
	streamSplits
	streamMovers  // And up, one for each.
	streamFinale  = 998
	streamUpgrade = 999
	streamFaults  = 1000 // And up, one for each.
)

func (r *run) random(stream int) *rand.Rand {
	return rand.New(rand.NewPCG(r.opts.Seed, uint64(stream)))
}

func between(rng *rand.Rand, lo, hi time.Duration) time.Duration {
	return lo + time.Duration(rng.Int64N(int64(hi-lo)))
}
