package shelf

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/drover-kv/drover/internal/base/cores"
	"github.com/drover-kv/drover/internal/base/wake"
)

const (
	// leastFoldRate is in bytes read and written in a second, of which a third is written.
	leastFoldRate = 48 << 20
	// intakeMemory is how long the rate of spills is averaged over.
	intakeMemory = 2 * time.Second

	// From this pressure on, writers may have unbrakedRate, which halves with each halvingPressure more.
	brakingFrom     = 1.5
	unbrakedRate    = 1 << 30
	halvingPressure = 0.125
	leastWriteRate  = 256 << 10

	troublePause = time.Second
	surveyGap    = 5 * time.Second
	retryPeriod  = time.Minute
)

// pressure is that of Stats, and that of the files which wait to go.
func (s *Store) pressure() float64 {
	stats := s.stats.Load()
	dead := max(stats.RetiredBytes+s.dir.doomedBytes.Load()-stats.trayRoom/2, 0)
	return stats.Pressure + float64(dead)/float64(stats.trayRoom)
}

// Braking returns how far folds and deletions are behind. Above 1, Delay slows writers. It never waits.
func (s *Store) Braking() float64 { return s.pressure() / brakingFrom }

// Delay returns how long to wait after writing so many bytes. It is zero while folds and deletions keep up,
// and grows smoothly when they do not, so a bulk load settles at their speed. It never stops writers.
func (s *Store) Delay(bytes int64) time.Duration {
	pressure := s.pressure()
	if pressure <= brakingFrom {
		return 0
	}
	allowed := max(unbrakedRate*math.Exp2((brakingFrom-pressure)/halvingPressure), leastWriteRate)
	return time.Duration(float64(bytes) / allowed * float64(time.Second))
}

// foldRate returns how many bytes folds should read and write in a second, while spills write intake.
func foldRate(stats *Stats, intake float64) float64 {
	// A tray is cleared at twice the mean size. Its shelves' bases are then read and written, and it is read.
	perByte := 1 + max(float64(stats.BaseBytes)/float64(max(stats.TrayBytes, stats.trayRoom/16)), 1)
	rate := max(intake*perByte, leastFoldRate) * math.Pow(min(max(stats.Pressure, 0.9), 4), 6)
	if stats.Mood == Thrifty {
		return max(rate, thriftyFoldRate)
	}
	return rate
}

// A pacer spreads the work of folds evenly over time.
type pacer struct {
	s       *Store
	limiter *rate.Limiter
	at      time.Time
	spilled int64
	intake  float64
	owed    int64
}

func (p *pacer) pause(ctx context.Context, bytes int64) error {
	for p.owed += bytes; p.owed >= extentBytes; p.owed -= extentBytes {
		stats, now := p.s.stats.Load(), time.Now()
		kept := math.Exp(-float64(now.Sub(p.at)) / float64(intakeMemory))
		if elapsed := now.Sub(p.at).Seconds(); elapsed > 0 {
			p.intake = kept*p.intake + (1-kept)*float64(stats.SpilledBytes-p.spilled)/elapsed
			p.at, p.spilled = now, stats.SpilledBytes
		}
		p.limiter.SetLimitAt(now, rate.Limit(foldRate(stats, p.intake)))
		cores.Share()
		if !sleep(ctx, p.limiter.ReserveN(now, extentBytes).DelayFrom(now)) {
			break
		}
	}
	return ctx.Err()
}

// sleep reports whether ctx is still alive.
func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Run surveys, folds and deletes files until ctx ends. Without it, or Tidy and Sweep, a store that is only read changes nothing on its disk.
func (s *Store) Run(ctx context.Context) {
	// The burst makes up for sleeps that last too long.
	p := pacer{s: s, limiter: rate.NewLimiter(leastFoldRate, 4*extentBytes), at: time.Now(), spilled: s.Stats().SpilledBytes}
	pause := func(bytes int64) error { return p.pause(ctx, bytes) }
	var workers sync.WaitGroup
	workers.Go(func() { s.work(ctx, s.choreWanted, func() (bool, error) { return s.Tidy(pause) }) })
	workers.Go(func() {
		s.work(ctx, s.dir.sweepWanted, func() (bool, error) { return false, s.dir.sweep(func() bool { return ctx.Err() != nil }) })
	})
	workers.Go(func() { s.surveyFor(ctx) })
	for sleep(ctx, retryPeriod) {
		_ = s.Retry() // It fails only once the store has, which the first worker reports.
	}
	workers.Wait()
}

// Busy reports whether Run has work at hand.
func (s *Store) Busy() bool {
	if s.surveying.Load() || !s.tidying.TryLock() {
		return true
	}
	defer s.tidying.Unlock()
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.failure == nil && s.hasChores(s.currentStats()) || s.dir.doomedBytes.Load() > 0
}

// work calls step whenever it is wanted, or says that there is more to do.
func (s *Store) work(ctx context.Context, wanted wake.Signal, step func() (more bool, err error)) {
	for ctx.Err() == nil {
		more, err := step()
		if err != nil && ctx.Err() == nil {
			pause := s.opts.TroublePause
			if _, noted := errors.AsType[*ReadError](err); noted {
				pause /= 100 // The fold has told of it, and the next step passes over what cannot be read.
			} else {
				s.opts.OnTrouble(err)
			}
			sleep(ctx, pause)
		} else if !more {
			select {
			case <-wanted:
			case <-ctx.Done():
			}
		}
	}
}
