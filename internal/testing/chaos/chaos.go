// Package chaos runs real node processes under load while ranges split and move
// and nodes come and go, injects faults drawn from a seed, and then holds what
// clients saw against each of Drover's promises.
//
// A seed fixes the faults, their order and their length, and the requests. It
// cannot fix how processes interleave: for an exact replay, use the simulator.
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
	Faults []string      // Which of FaultNames to inject; all if empty.
	Flags  []string      // More flags for every node.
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
}

// A journal keeps a run's clock, its story and its violations.
type journal struct {
	began time.Time
	out   io.Writer

	mu         sync.Mutex
	story      []string
	violations []Violation
}

func (j *journal) now() time.Duration { return time.Since(j.began) }

func (j *journal) note(format string, args ...any) {
	j.mu.Lock()
	defer j.mu.Unlock()
	line := fmt.Sprintf("%7.1fs  %s", j.now().Seconds(), fmt.Sprintf(format, args...))
	j.story = append(j.story, time.Now().Format("15:04:05.000 ")+line)
	fmt.Fprintln(j.out, line)
}

// violate records that p was broken between from and now.
func (j *journal) violate(p Promise, from time.Duration, format string, args ...any) {
	j.record(Violation{p, from, j.now(), fmt.Sprintf(format, args...)})
}

func (j *journal) record(violations ...Violation) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.violations = append(j.violations, violations...)
}

func (j *journal) failed() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return len(j.violations) > 0
}

// A run is everything that lasts from the first fault to the verdict.
type run struct {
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
	if err := r.found(ctx); err != nil {
		return err
	}
	r.load, err = startLoad(ctx, r.world, record, r.random(streamLoad))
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
	r.load.stop()
	r.verify(ctx)
	r.load.readEverything(ctx)
	return nil
}

// judge makes the checks that need the whole record.
func (r *run) judge(ops []lincheck.Op) []lincheck.Finding {
	r.note("checking %d requests", len(ops))
	findings := r.result.judgeHistory(ops, r.load.final, CheckTimeout)
	r.record(r.result.Violations...)
	r.note("checked each key's history")
	r.record(r.trace.check(r.load.served)...)
	r.record(r.upgrade.checkGate(ops)...)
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
	untruths, judged := checkStatus(r.load.probes, r.load.healthy)
	r.record(untruths...)
	r.result.LongSilences, r.result.HealthyStatuses = judged, len(r.load.healthy)
	r.result.LongestSilenceDespiteMajority, r.result.HopelessRequests = a.longest, a.hopeless
	r.result.DirectReads = len(r.load.served)
	r.trace.count(&r.result)
	if r.result.Elections == 0 || r.result.DirectReads == 0 {
		r.violate(Fenced, 0, "not checked: no node reported an election, or none answered a direct read")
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
	streamUpgrade = 999
	streamFaults  = 1000 // And up, one for each.
)

func (r *run) random(stream int) *rand.Rand {
	return rand.New(rand.NewPCG(r.opts.Seed, uint64(stream)))
}

func between(rng *rand.Rand, lo, hi time.Duration) time.Duration {
	return lo + time.Duration(rng.Int64N(int64(hi-lo)))
}
