package flow

import (
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
)

const (
	// ChunkBytes is the unit in which snapshots are paid for and sent. One chunk holds up
	// other traffic on a 1 Gbit/s link for half a millisecond. Even the smallest snapshot
	// costs syncs, so a short chunk pays in full.
	ChunkBytes = 64 << 10

	// burst is how much unspent time a budget saves up: enough to make up for a late
	// timer, too little to build a queue on the link.
	burst = 4 * time.Millisecond
)

// A Budget is a token bucket. It hands out units, such as one direction's chunks, evenly over time.
// Competing streams share it by weighted fair queueing: each priority gets four times the share of
// the one below. Strict priority would let a long repair starve a move that is already pinning a log.
type Budget struct {
	rate        float64 // Units a second.
	balance     float64 // A claim is met whenever this is not negative.
	updated     time.Time
	spent       float64  // Since the window began.
	use         float64  // The share of the rate that was spent in the last few windows.
	claims      []*Claim // In order of virtual time.
	virtualTime uint64   // Of the claim last met.
}

// A Claim is a request for one unit. Claims are met in order of virtual time, which is further
// ahead for a lower priority.
type Claim struct {
	virtualTime uint64
	met         func()
	due         time.Time // It is met by then, whatever the balance. Zero for most.
}

// Claim asks for one unit, and has met called when it may be used. A rescue is only
// counted, and met at once: the pace guards latency, and a rescue matters more. Any other claim waits no
// longer than patience, unless that is zero, and is then only counted too. See Control.Patience.
func (b *Budget) Claim(priority ranges.Priority, patience time.Duration, met func()) *Claim {
	c := &Claim{met: met}
	if patience > 0 {
		c.due = b.updated.Add(patience)
	}
	if priority == ranges.Rescue {
		b.spent++
		met()
		return c
	}
	c.virtualTime = b.virtualTime + 1<<(2*(ranges.Repair-priority))
	i := len(b.claims)
	for i > 0 && b.claims[i-1].virtualTime > c.virtualTime {
		i--
	}
	b.claims = slices.Insert(b.claims, i, c)
	return c
}

// Take returns how many of so many units may be used at once, without passing a claim.
func (b *Budget) Take(priority ranges.Priority, units int) (taken int) {
	if priority == ranges.Rescue {
		b.spent += float64(units)
		return units
	}
	for ; taken < units && len(b.claims) == 0 && b.balance >= 0; taken++ {
		b.debit(1)
	}
	return taken
}

// Withdraw drops a claim, and reports whether it was still waiting.
func (b *Budget) Withdraw(c *Claim) bool {
	i := slices.Index(b.claims, c)
	if i >= 0 {
		b.claims = slices.Delete(b.claims, i, i+1)
	}
	return i >= 0
}

// Refund takes back units whose claims were met, but which were never used.
func (b *Budget) Refund(priority ranges.Priority, units int) {
	if priority != ranges.Rescue {
		b.debit(-float64(units))
	}
}

// setRate also gives up what was saved beyond the new rate's burst.
func (b *Budget) setRate(rate float64) {
	if rate < b.rate {
		b.balance = min(b.balance, rate*burst.Seconds())
	}
	b.rate = rate
}

// endWindow notes how much of the rate was used, and returns the units a second.
func (b *Budget) endWindow(length time.Duration) (perS float64) {
	perS, b.spent = max(b.spent, 0)/length.Seconds(), 0
	b.use += (min(perS/b.rate, 1) - b.use) / 4
	return perS
}

// limiting reports whether most of the rate is in use, so that a higher one would speed moves up.
func (b *Budget) limiting() bool { return b.use > 0.75 }

func (b *Budget) debit(units float64) {
	b.balance -= units
	b.spent += units
}

// advance brings the balance up to date, and meets the claims that it can. It returns
// how long the next one has to wait, or zero if there is none.
func (b *Budget) advance(now time.Time) time.Duration {
	rate := b.rate
	if limit := rate * burst.Seconds(); b.balance < limit {
		b.balance = min(b.balance+rate*now.Sub(b.updated).Seconds(), limit)
	}
	b.updated = now
	for len(b.claims) > 0 && b.balance >= 0 {
		c := b.claims[0]
		b.claims, b.virtualTime = slices.Delete(b.claims, 0, 1), c.virtualTime
		b.debit(1)
		c.met()
	}
	wait := time.Duration(-b.balance/rate*float64(time.Second)) + time.Microsecond
	b.claims = slices.DeleteFunc(b.claims, func(c *Claim) bool {
		switch {
		case c.due.IsZero():
			return false
		case c.due.After(now):
			wait = min(wait, c.due.Sub(now))
			return false
		}
		b.spent++
		c.met()
		return true
	})
	if len(b.claims) == 0 {
		return 0
	}
	return wait
}
