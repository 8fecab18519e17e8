package health

import (
	"time"

	"github.com/drover-kv/drover/internal/clock"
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

const (
	firstAbstention   = 10 * time.Second
	longestAbstention = 8 * firstAbstention
)

// An Abstention is a time for which a node leaves leading to others, because its followers
// did not acknowledge its entries. Only leading again can show that the cause is gone, and
// each failed try holds up writes, so the time doubles while tries keep failing.
type Abstention struct {
	until  clock.Time
	length time.Duration
}

// Begin starts an abstention.
func (a *Abstention) Begin(now clock.Time) {
	if now.Sub(a.until) > longestAbstention {
		a.length = 0
	}
	a.length = min(max(2*a.length, firstAbstention), longestAbstention)
	a.until = now.Add(a.length)
}

// Holds reports whether the node abstains now.
func (a *Abstention) Holds(now clock.Time) bool { return now < a.until }
