package health

import (
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

// A Condition turns frequent observations of a node into a verdict. Trouble must last for
// Limit to count. It lasts until there has been none for Recovery, so a disk that stalls
// again after each sync counts as stalled. The zero Condition is OK.
type Condition struct {
	began, seen clock.Time // The first and last observations of the current trouble; zero if none.
	verdict     Verdict
}

// Observe takes in what seems wrong with the node now, or OK, and returns the verdict.
func (c *Condition) Observe(now clock.Time, trouble Verdict) Verdict {
	if trouble == OK {
		if now.Sub(c.seen) >= Recovery {
			*c = Condition{}
		}
		return c.verdict
	}
	if c.began == 0 {
		c.began = now
	}
	c.seen = now
	if now.Sub(c.began) >= Limit {
		c.verdict = trouble
	}
	return c.verdict
}

// Verdict returns what Observe last did.
func (c *Condition) Verdict() Verdict { return c.verdict }

// Convicts reports whether enough of a node's peers find fault with it for that to be a fact
// about the node, and not about one link or one observer.
func Convicts(observers, peers int) bool { return observers >= 2 && 2*observers > peers }

const (
	firstBackoff   = 10 * time.Second
	longestBackoff = 8 * firstBackoff
)

// A Backoff is a time for which a node does not try again what has held up writes, such as
// leading when its followers did not acknowledge its entries. Only another try can show that
// the cause is gone, so the time doubles while tries keep failing.
type Backoff struct {
	until  clock.Time
	length time.Duration
}

// Begin starts the time.
func (b *Backoff) Begin(now clock.Time) {
	if now.Sub(b.until) > longestBackoff {
		b.length = 0
	}
	b.length = min(max(2*b.length, firstBackoff), longestBackoff)
	b.until = now.Add(b.length)
}

// Holds reports whether the time is still running.
func (b *Backoff) Holds(now clock.Time) bool { return now < b.until }
