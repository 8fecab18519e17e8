package router

import (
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
	probing  bool            // The range's backoff has just let the call go.
	exempt   bool            // The latest attempt is a scout or a retry at a silent range, and takes no credit.

	bound atomic.Pointer[rangeState] // Where the call was going when it joined a queue. It may be read without the lock.
}

// cost estimates the work that the call's request makes. The call must have a home.
func (c *call) cost() admission.Cost {
	if c.credit.exempt {
		return 0
	}
	answer := c.home.answerBytes(&c.req) + c.router.oldValues.expected(&c.req)
	if c.req.Op == wire.Get && c.chained != nil {
		answer = max(answer, int(c.chained.answerBytes))
	}
	return admission.CostOf(c.req.Op.Writes(), c.req.Size()+answer)
}

// sendWithCredit sends the call, or leaves it waiting for credit. A write that may have
// applied waits ahead of the others and is never refused, since its caller must learn the outcome.
//
// Calls for a range that is silent while its node serves others promptly would soon hold all the credit
// that the node's other ranges need. So its retries take none, and its new calls wait in the range's queue,
// from which the backoff lets one go at a time. So do those that had been waiting for credit. No new call of its
// is sent without credit, since the ranges of a node that is merely busy can seem silent too.
//
// If the range has taken all the credit first, only a scout can show that the node serves others. Unlocks.
func (c *call) sendWithCredit(t target) {
	admitted, probing := c.credit.admitted == t.conn, c.credit.probing
	c.credit.admitted, c.credit.probing = nil, false
	now := c.since
	if c.lastErr != nil {
		now = clock.Now() // Otherwise the call has only just begun.
	}
	silent, isNew := c.home.silentOn(t.conn, now), c.first.call == nil
	c.credit.exempt = silent && !isNew
	switch {
	case silent && isNew && !probing:
		c.retry(errSilentRange, false)
		return
	case c.lastErr == errSilentRange && t.conn.FindsStale(c.began, now):
		c.lastErr = errNoCredit
		c.fail(ErrOverloaded)
		return
	}
	hasCredit := admitted || t.conn.HasCredit()
	if !hasCredit && c.home.owedSince.Load() == 0 {
		c.credit.exempt = t.conn.Scout(now)
	}
	if hasCredit || c.credit.exempt {
		c.home.awaitAnswer(now)
		c.send(t)
		return
	}
	c.credit.probing = probing // It is still the range's probe when it is admitted.
	c.awaitCredit(t, now)
}

// awaitCredit queues the call at t's connection, or sends it if there is credit after all. Unlocks.
func (c *call) awaitCredit(t target, now clock.Time) {
	if c.mayApply() {
		if t.conn.AwaitFirstCredit(c, c.cost()) {
			c.credit.since = now // A late answer may decide the write meanwhile.
			c.mu.Unlock()
		} else {
			c.send(t)
		}
		return
	}
	c.credit.bound.Store(c.home)
	queued, err := t.conn.AwaitCredit(c.credit.party, c, c.cost(), now)
	if err != nil {
		c.lastErr = errNoCredit
		c.fail(ErrOverloaded)
		return
	}
	if !queued {
		c.send(t)
		return
	}
	c.credit.since, c.lastErr = now, errNoCredit
	c.home.noteOverload()
	c.leaveRange() // Otherwise the range would see a session for each call that has waited.
	c.mu.Unlock()
}

// Admitted implements transport.Applicant. A write that has spent most of its time waiting
// is refused after all: if its deadline found it in flight, it would end as unknown.
func (c *call) Admitted(conn *transport.Conn) {
	if !c.lock() {
		return
	}
	now := clock.Now()
	if c.req.Op.Writes() && !c.mayApply() && c.until.Sub(now) < now.Sub(c.credit.since) {
		c.fail(ErrOverloaded)
		return
	}
	c.credit.admitted = conn
	c.attempt()
}

// MayScout implements transport.Applicant.
func (c *call) MayScout() bool { return !c.ended.Load() && c.credit.bound.Load().owedSince.Load() == 0 }

// Refused implements transport.Applicant. The caller of a key queue would rather be slowed
// than refused, so its call queues again if another wait would leave it most of its time.
func (c *call) Refused() {
	switch {
	case !c.lock():
	case c.chained != nil && c.until.Sub(clock.Now()) > 3*admission.MaxWait:
		c.attempt()
	default:
		c.fail(ErrOverloaded)
	}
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
