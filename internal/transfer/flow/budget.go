package flow

import (
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/transfer/pace"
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

// A Budget hands out one direction's chunks evenly over time. When streams
// compete, each priority gets four times the share of the one below. Strict
// order would let a long repair starve a move that is already pinning a log.
type Budget struct {
	rate    pace.Rate
	balance float64 // Bytes. A claim is met whenever this is not negative.
	updated time.Time
	spent   float64
	claims  []*Claim // By turn.
	turn    uint64   // Of the claim last met.
}

// A Claim is a request to move one chunk.
type Claim struct {
	turn uint64
	met  func()
}

// Claim asks for one chunk, and has met called when it may be moved. A rescue is only
// counted, and met at once: the pace guards latency, and a rescue matters more.
func (b *Budget) Claim(priority ranges.Priority, met func()) *Claim {
	c := &Claim{met: met}
	if priority == ranges.Rescue {
		b.spent += ChunkBytes
		met()
		return c
	}
	c.turn = b.turn + 1<<(2*(ranges.Repair-priority))
	i := len(b.claims)
	for i > 0 && b.claims[i-1].turn > c.turn {
		i--
	}
	b.claims = slices.Insert(b.claims, i, c)
	return c
}

// Withdraw drops a claim, and reports whether it was still waiting.
func (b *Budget) Withdraw(c *Claim) bool {
	i := slices.Index(b.claims, c)
	if i >= 0 {
		b.claims = slices.Delete(b.claims, i, i+1)
	}
	return i >= 0
}

// Refund takes back chunks whose claims were met, but which were never moved.
func (b *Budget) Refund(priority ranges.Priority, chunks int) {
	if priority != ranges.Rescue {
		b.debit(-chunks)
	}
}

// takeSpent returns the bytes spent since the last call.
func (b *Budget) takeSpent() float64 {
	spent := max(b.spent, 0)
	b.spent = 0
	return spent
}

func (b *Budget) debit(chunks int) {
	b.balance -= float64(chunks * ChunkBytes)
	b.spent += float64(chunks * ChunkBytes)
}

// advance brings the balance up to date, and meets the claims that it can. It returns
// how long the next one has to wait, or zero if there is none.
func (b *Budget) advance(now time.Time) time.Duration {
	rate := float64(b.rate)
	if limit := rate * burst.Seconds(); b.balance < limit {
		b.balance = min(b.balance+rate*now.Sub(b.updated).Seconds(), limit)
	}
	b.updated = now
	for len(b.claims) > 0 && b.balance >= 0 {
		c := b.claims[0]
		b.claims, b.turn = slices.Delete(b.claims, 0, 1), c.turn
		b.debit(1)
		c.met()
	}
	if len(b.claims) == 0 {
		return 0
	}
	return time.Duration(-b.balance/rate*float64(time.Second)) + time.Microsecond
}
