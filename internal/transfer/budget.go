package transfer

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/transfer/pace"
)

// burst is how much unspent time a budget saves up: enough to make up for a late
// timer, too little to build a queue on the link.
const burst = 4 * time.Millisecond

// A budget hands out one direction's bytes evenly over time. When streams
// compete, each priority gets four times the share of the one below. Strict
// order would let a long repair starve a move that is already pinning a log.
type budget struct {
	mu      sync.Mutex
	rate    pace.Rate
	balance float64 // Bytes. A claim is met whenever this is not negative.
	updated time.Time
	spent   float64
	claims  []*claim // By turn.
	turn    uint64   // Of the claim last met.
	timer   *time.Timer
}

type claim struct {
	bytes int
	turn  uint64
	met   chan struct{}
}

// spend waits until bytes may be moved, and calls meanwhile every KeepAlive.
// A rescue is only counted: the pace guards latency, and its range is down.
func (b *budget) spend(ctx context.Context, bytes int, priority ranges.Priority, meanwhile func() error) error {
	if priority == ranges.Rescue {
		b.change(func() { b.spent += float64(bytes) })
		return nil
	}
	c := &claim{bytes: bytes, met: make(chan struct{})}
	b.change(func() {
		c.turn = b.turn + 1<<(2*(ranges.Repair-priority))
		i := len(b.claims)
		for i > 0 && b.claims[i-1].turn > c.turn {
			i--
		}
		b.claims = slices.Insert(b.claims, i, c)
	})
	_, err := await(ctx, c.met, meanwhile)
	if err != nil {
		b.change(func() {
			if i := slices.Index(b.claims, c); i >= 0 {
				b.claims = slices.Delete(b.claims, i, i+1)
			} else {
				b.debit(-bytes)
			}
		})
	}
	return err
}

// refund returns bytes that were granted but never sent.
func (b *budget) refund(bytes int) { b.change(func() { b.debit(-bytes) }) }

func (b *budget) setRate(rate pace.Rate) { b.change(func() { b.rate = rate }) }

// takeSpent returns the bytes spent since the last call.
func (b *budget) takeSpent() (spent float64) {
	b.change(func() { spent, b.spent = max(b.spent, 0), 0 })
	return spent
}

func (b *budget) debit(bytes int) {
	b.balance -= float64(bytes)
	b.spent += float64(bytes)
}

// change brings the balance up to date, runs f, and meets the claims that it can.
func (b *budget) change(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now, rate := time.Now(), float64(b.rate)
	if limit := rate * burst.Seconds(); b.balance < limit {
		b.balance = min(b.balance+rate*now.Sub(b.updated).Seconds(), limit)
	}
	b.updated = now
	f()
	for len(b.claims) > 0 && b.balance >= 0 {
		c := b.claims[0]
		b.claims, b.turn = slices.Delete(b.claims, 0, 1), c.turn
		b.debit(c.bytes)
		close(c.met)
	}
	if len(b.claims) == 0 {
		return
	}
	wait := time.Duration(-b.balance/float64(b.rate)*float64(time.Second)) + time.Microsecond
	if b.timer == nil {
		b.timer = time.AfterFunc(wait, func() { b.change(func() {}) })
	} else {
		b.timer.Reset(wait)
	}
}
