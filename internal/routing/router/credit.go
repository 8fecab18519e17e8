package router

import (
	"context"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/net/admission"
	"github.com/drover-kv/drover/internal/net/transport"
)

// A creditWait is a call's state in admission control. The call's lock guards it.
type creditWait struct {
	party    admission.Party // For which the call is made.
	since    clock.Time      // When the call joined a connection's queue.
	admitted *transport.Conn // The connection that has just given the call credit.
	urgent   bool            // The call was undecided when it last asked for credit.
}

// claim estimates the work that the call's request makes. The call must have a home.
func (c *call) claim() admission.Claim {
	answer := c.home.answerBytes(&c.req) + c.router.oldValueBytes(&c.req)
	claim := admission.ClaimOf(c.credit.party, &c.req, answer)
	claim.Flow = admission.FlowOf(c.credit.party, c.home.id) // A Command's request names no range until it is sent.
	if c.credit.urgent {
		claim.Flow = claim.Flow.Urgent()
	}
	return claim
}

// sendWithCredit sends the call, or leaves it waiting for credit. A write that may have
// applied waits ahead of the others and is never refused, since its caller must learn the outcome. Unlocks.
func (c *call) sendWithCredit(t target) {
	admitted := c.credit.admitted == t.conn
	c.credit.admitted, c.credit.urgent = nil, c.mayApply()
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
		c.leaveRange() // Otherwise the range would see a session for each call that has waited.
	}
	c.credit.since = clock.Now()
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
		c.lastErr = errNoCredit
		c.fail(context.DeadlineExceeded)
		return
	}
	c.credit.admitted = conn
	c.attempt()
}

// Refused implements transport.Applicant. A Command queues again while it has the time.
func (c *call) Refused() {
	switch {
	case !c.lock():
	case c.chained != nil && c.until.Sub(clock.Now()) > 3*admission.MaxWait:
		c.attempt()
	default:
		c.fail(ErrOverloaded)
	}
}
