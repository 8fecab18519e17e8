package admission

import (
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

// This file is the part of a Ledger that divides the CPU between reads and writes. A read from memory is answered at once, so it
// is never late, and earns the credit for the next. In a deep overload reads would take all the time that the loops need.

const (
	// Writes that are late lack CPU if Load.BusyLoops is at least this. Otherwise they wait for a disk or a follower.
	restless = 0.75

	// longestReads is the most that one batch counts for. Any more was a pause of the process.
	longestReads = 2 * Tick
)

type readTurns struct {
	cores int        // Zero while reads need no turns.
	until clock.Time // Those that have been given last so long.

	took, count float64 // Of recent reads.
}

// review ends a Period.
func (t *readTurns) review(writesAreLate bool, load Load) {
	t.cores, t.took, t.count = 0, t.took*3/4, t.count*3/4
	if writesAreLate && load.BusyLoops >= restless {
		t.cores = load.Cores
	}
}

// PacesReads reports whether reads need a ReadTurn.
func (l *Ledger[T]) PacesReads() bool { return l.reads.cores > 0 }

// ReadTurn returns how long so many of c's reads must wait. Its credit then slows it, and bounds that wait.
// A connection that takes less than an equal part waits for no other.
func (l *Ledger[T]) ReadTurn(c *Client, reads int) time.Duration {
	t := &l.reads
	if t.cores == 0 || t.count < 1 {
		return 0
	}
	length := time.Duration(t.took / t.count * float64(reads*readShare) / float64(t.cores))
	saved := l.now.Add(-Horizon)
	t.until = min(max(t.until, saved).Add(length), l.now.Add(MaxWait))
	if c.readUntil <= l.now {
		c.readUntil = max(c.readUntil, saved).Add(length * time.Duration(l.credit.pools[Reads].rivals(c.Party)))
		return 0
	}
	c.readUntil = max(c.readUntil, t.until)
	return max(t.until.Sub(l.now), 0)
}

// ReadsTook notes how long it took to serve so many, once they had their turn.
func (l *Ledger[T]) ReadsTook(reads int, took time.Duration) {
	l.reads.took += float64(min(took, longestReads))
	l.reads.count += float64(reads)
}
