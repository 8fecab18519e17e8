package router

import (
	"context"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A clockAsk is the sending of wire.AskClock ahead of a write. It can apply nothing. It takes the
// credit that the write was given, and hands that on, so that the write waits for credit only once.
type clockAsk struct {
	call    *call
	home    *rangeState
	target  target
	sent    clock.Time
	settled bool
}

// needsStamp reports whether the call's next attempt gets a new stamp.
func (c *call) needsStamp() bool {
	if c.chained != nil {
		return c.chained.chain.NeedsStamp(c.home.id)
	}
	return c.open == 0 && c.req.Op.Remembered()
}

// askClock leaves the call waiting for a reading of its range's clock. Unlocks.
func (c *call) askClock(t target) {
	ask := &clockAsk{call: c, home: c.home, target: t, sent: clock.Now()}
	req := wire.AskClock(c.home.id, c.req.Key)
	req.Options.Flags |= c.req.Options.Flags & wire.ForRestore
	req.Forward, req.Since = t.forward, ask.sent
	claim := c.claim()
	claim.Prelude = true
	if err := t.conn.SendCosting(claim, &req, c.until, ask); err != nil {
		c.retryUnsent(t.conn, err)
		return
	}
	c.asked = true
	c.mu.Unlock()
}

// Unanswered implements transport.Waiter.
func (a *clockAsk) Unanswered() { a.conclude(&wire.Response{Code: wire.Unknown}, false) }

// Answered implements transport.Waiter. A reading does not show that the range takes writes, so it ends no backoff.
func (a *clockAsk) Answered(resp wire.Response) {
	if resp.Code.Final() {
		a.conclude(&resp, false)
		return
	}
	freed, news := a.home.hear(a.target, &resp)
	a.conclude(&resp, news)
	resumeAll(freed)
}

func (a *clockAsk) conclude(resp *wire.Response, news bool) {
	c := a.call
	if !c.lock() {
		return
	}
	if a.settled {
		if resp.Code.Final() && !resp.Code.Rejected() && a.serves(c.home) { // On a slow link, another question would be answered late too.
			a.tell(resp)
			c.told = a
		}
		c.mu.Unlock()
		return
	}
	a.settled = true
	if !resp.Code.Final() {
		c.refused(a.target, resp, news)
		return
	}
	if resp.Code.Rejected() && c.chained == nil {
		c.finish(*resp, nil) // A cluster that gives no reading is too old, and could apply the write twice.
		return
	}
	a.tell(resp)
	if now := clock.Now(); c.until.Sub(now) < min(now.Sub(a.sent), c.spare) {
		c.fail(context.DeadlineExceeded) // A write sent with no time for its answer would end as unknown.
		return
	}
	c.sendOrBook(a.target)
}

// serves reports whether a late answer to a, which may be nil, will still do for a write to home.
func (a *clockAsk) serves(home *rangeState) bool {
	return a != nil && a.home == home && clock.Now().Sub(a.sent) < refusalTimeout
}

func (a *clockAsk) tell(resp *wire.Response) {
	a.home.mu.Lock()
	defer a.home.mu.Unlock()
	a.home.stamper.Told(resp, a.sent)
}

// stamp returns the stamp of a write that is first sent at now.
func (s *rangeState) stamp(now clock.Time) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stamper.Stamp(now)
}

// mustAskClock reports whether the range's clock must be read before the call's write goes to t.
func (c *call) mustAskClock(t target) bool {
	c.home.mu.Lock()
	due, listed := c.home.stamper.Due(c.since), c.home.stamper.Listed()
	c.home.mu.Unlock()
	return (due || listed) && !c.told.serves(c.home) && c.stampFromLeads(t, due)
}

// hearClock takes the answer to a write that was sent no sooner than sent.
func (s *rangeState) hearClock(resp *wire.Response, sent clock.Time) {
	if resp.Clock != 0 || resp.Code == wire.Forgotten {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.stamper.Hear(resp, sent)
	}
}
