package router

import (
	"context"
	"sync/atomic"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
	"github.com/drover-kv/drover/internal/net/transport"
)

// A creditWait is a call's state in admission control. The call's lock guards it.
type creditWait struct {
	party    admission.Party // For which the call is made.
	since    clock.Time      // When the call joined a connection's queue.
	admitted *transport.Conn // The connection that has just given the call credit.
	again    bool            // It is joining that queue again, and the same wait goes on.
	urgent   bool            // The call was undecided when it last asked for credit.
}

// claim estimates the work that the call's request makes. The call must have a home.
func (c *call) claim() admission.Claim {
	answer := c.home.answerBytes(&c.req) + c.router.oldValueBytes(&c.req)
	if c.req.Op == wire.Get && c.chained != nil {
		answer = max(answer, int(c.chained.answerBytes))
	}
	claim := admission.ClaimOf(c.credit.party, &c.req, answer)
	claim.Flow = admission.FlowOf(c.credit.party, c.home.id) // A key queue's request names no range until it is sent.
	if c.credit.urgent {
		claim.Flow = claim.Flow.Urgent()
	}
	return claim
}

// sendWithCredit sends the call, or leaves it waiting for credit. A write that may have
// applied waits ahead of the others and is never refused, since its caller must learn the outcome. Unlocks.
func (c *call) sendWithCredit(t target) {
	admitted, again := c.credit.admitted == t.conn, c.credit.again
	c.credit.admitted, c.credit.again, c.credit.urgent = nil, false, c.mayApply()
	if admitted {
		c.send(t)
		return
	}
	switch queued, err := t.conn.AwaitCredit(c, c.claim()); {
	case err != nil:
		c.lastErr = errNoCredit
		c.fail(ErrOverloaded)
		return
	case !queued:
		c.send(t)
		return
	case !c.mayApply():
		c.lastErr = errNoCredit
		c.home.noteOverload()
		if c.home.unavailable.Load() {
			c.releaseCaller()
		}
		c.leaveRange() // Otherwise the range would see a session for each call that has waited.
	}
	if !again {
		c.credit.since = clock.Now()
	}
	c.mu.Unlock()
}

// Admitted implements transport.Applicant. A write that has spent most of its time waiting
// is refused after all: if its deadline found it in flight, it would end as unknown.
func (c *call) Admitted(conn *transport.Conn) {
	if !c.lock() {
		return
	}
	now := clock.Now()
	c.followPipeline()
	if c.req.Op.Writes() && !c.mayApply() && c.until.Sub(now) < now.Sub(c.credit.since) {
		c.lastErr = errNoCredit
		c.fail(context.DeadlineExceeded)
		return
	}
	c.credit.admitted = conn
	c.attempt()
}

// Refused implements transport.Applicant. A command that waits behind others of its pipeline queues again,
// since it would have been no worse off unread.
func (c *call) Refused() {
	switch {
	case !c.lock():
	case c.followPipeline():
		c.credit.again = true
		c.attempt()
	case c.chained != nil && c.until.Sub(clock.Now()) > 3*admission.MaxWait:
		c.attempt()
	default:
		c.fail(ErrOverloaded)
	}
}

// followPipeline gives a command that waits for credit its time anew, if an earlier one has succeeded meanwhile.
// It reports whether any is still open.
func (c *call) followPipeline() (behind bool) {
	if c.chained == nil || c.mayApply() {
		return false
	}
	head := c.chained.chain.Head()
	pipeline, ok := head.To.(Pipelined)
	if !ok || !head.Waiting() {
		return false
	}
	behind, progress := pipeline.Behind()
	if c.credit.since < progress && progress <= c.until { // A later answer has waited out a pause of this process.
		head.Deadline = max(head.Deadline, progress.Add(c.chained.timeout))
		c.until, c.credit.since = head.Deadline, progress
	}
	return behind
}

// backpressure makes the caller who pushed to an empty KeyQueue wait until that call is sent. The
// call may first wait for a route, a dial or a ping, and only then for credit. A caller that went
// on meanwhile would put its whole pipeline in the queue for credit at once, and see it refused.
//
// The caller is also let go when the call meets trouble, which must not delay other ranges.
// The call's lock guards these fields.
type backpressure struct {
	released atomic.Bool   // It may be read without the lock.
	over     chan struct{} // Closed on release. Nil unless the caller waits.
}

// releaseCaller lets the caller who started the call's key queue go on. The lock must be held.
func (c *call) releaseCaller() {
	if c.chained == nil || c.chained.backpressure.released.Load() {
		return
	}
	c.chained.backpressure.released.Store(true)
	if over := c.chained.backpressure.over; over != nil {
		close(over)
	}
}

// callerWait returns nil, or a channel that releaseCaller closes.
func (c *chainCall) callerWait() <-chan struct{} {
	if c.backpressure.released.Load() || !c.lock() {
		return nil
	}
	defer c.mu.Unlock()
	if !c.backpressure.released.Load() {
		c.backpressure.over = make(chan struct{})
	}
	return c.backpressure.over
}
