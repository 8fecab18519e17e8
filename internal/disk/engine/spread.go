package engine

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// Flushes may write this many times as fast as data comes in, and so may
	// compactions. The least rate is for work that writes did not cause.
	spreadFactor    = 4
	leastSpreadRate = 32 << 20

	// Compaction gets its rate once more for each sublevel past calmSublevels,
	// and for each debtStep that is due.
	calmSublevels = 8
	debtStep      = 2 << 30

	// On top of that, it gets the rate that would write the overdue bytes in this time.
	overdueSeconds = 5

	intakeWindow = 500 * time.Millisecond
)

// A spreader rate-limits flushes and compactions to a little more than the writes need.
// At full speed they come in bursts that take a core and all of a capped disk.
type spreader struct {
	flushes, compactions limiter

	intake   atomic.Int64 // Bytes a second, in the last window.
	taken    int64        // Bytes in this window. Only the committer uses it.
	openedAt time.Time    // When this window began. Only the committer uses it.
}

// A limiter holds the writes of several files to one rate.
type limiter struct {
	mu   sync.Mutex
	free time.Time // When the slices written so far have been paid for.
}

const rewriteCategory vfs.DiskWriteCategory = "pebble-blob-file-rewrite"

// limiterFor returns nil for staged tables, which package snapshot paces.
func (s *spreader) limiterFor(category vfs.DiskWriteCategory) *limiter {
	switch category {
	case "pebble-memtable-flush":
		return &s.flushes
	case "pebble-compaction", rewriteCategory:
		return &s.compactions
	}
	return nil
}

// took notes bytes that have gone into the memtable.
func (s *spreader) took(bytes int64, now time.Time) {
	s.taken += bytes
	if elapsed := now.Sub(s.openedAt); elapsed >= intakeWindow {
		s.intake.Store(int64(float64(s.taken) / elapsed.Seconds()))
		s.taken, s.openedAt = 0, now
	}
}

// rest sleeps after a file has written one slice, for as long as l's rate demands. It does not
// sleep during Open or Close, which wait for compactions; nor is there a Health before Open has
// taken the first sample.
func (db *DB) rest(l *limiter) {
	if l != nil && db.sample.Load() != nil && !db.closing.Load() {
		time.Sleep(db.spreader.delay(l, db.Health(), time.Now()))
	}
}

// delay returns how long l must rest after writing a slice.
func (s *spreader) delay(l *limiter, h Health, now time.Time) time.Duration {
	if h.Stalled {
		return 0
	}
	rate := max(leastSpreadRate, spreadFactor*s.intake.Load())
	if l == &s.compactions {
		rate *= 1 + int64(max(h.Sublevels-calmSublevels, 0)) + h.DebtBytes/debtStep
		rate += h.OverdueBytes / overdueSeconds
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	// The time spent making the slice counts, but an idle limiter saves nothing up.
	l.free = l.free.Add(sliceBytes * time.Second / time.Duration(rate))
	if l.free.Before(now) {
		l.free = now
	}
	return l.free.Sub(now)
}
