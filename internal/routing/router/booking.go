package router

import (
	"context"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A booking asks a node for room, ahead of a write that is larger than its connection's portion. It can apply
// nothing. Like a clockAsk, it takes the credit that the write was given, and hands that on.
type booking struct {
	call    *call
	target  target
	sent    clock.Time
	settled bool
}

// sendOrBook makes one attempt, once the node has room for it. Unlocks.
func (c *call) sendOrBook(t target) {
	if c.req.Size() < bulkBytes || !t.conn.MustBook(&c.req) {
		c.sendAttempt(t)
		return
	}
	c.req.Range = c.home.id
	if err := t.conn.Book(c.claim(), &c.req, c.until, &booking{call: c, target: t, sent: clock.Now()}); err != nil {
		c.retryUnsent(t.conn, err)
		return
	}
	c.asked = true
	c.mu.Unlock()
}

// Unanswered implements transport.Waiter.
func (b *booking) Unanswered() { b.Answered(wire.Response{Code: wire.Unknown}) }

// Answered implements transport.Waiter.
func (b *booking) Answered(resp wire.Response) {
	c := b.call
	if !c.lock() {
		return
	}
	settled, now := b.settled, clock.Now()
	b.settled = true
	switch {
	case settled:
		c.mu.Unlock()
	case resp.Code != wire.OK:
		if resp.Code == wire.Overloaded {
			c.home.noteOverload()
		}
		c.refused(b.target, &resp, false)
	case !c.mayApply() && c.until.Sub(now) < min(now.Sub(b.sent), c.spare):
		c.lastErr = errNoCredit
		c.fail(context.DeadlineExceeded) // A write sent with no time for its answer would end as unknown.
	default:
		c.sendAttempt(b.target)
	}
}
