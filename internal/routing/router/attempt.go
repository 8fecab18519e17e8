package router

import (
	"context"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// An attempt is one sending of a call's request.
type attempt struct {
	call    *call
	home    *rangeState
	target  target
	since   clock.Time
	moves   int  // The value of call.moves when the attempt was sent.
	settled bool // The call has moved on, so only a final answer still matters.
}

// Unanswered implements transport.Waiter. The attempt stays open.
func (a *attempt) Unanswered() {
	c := a.call
	if !c.lock() {
		return
	}
	if a.settled {
		c.mu.Unlock()
		return
	}
	a.settled, c.refuser = true, refuser{node: a.target.node.id}
	c.retry(refusal{node: c.refuser.node, id: a.home.id, code: wire.Unknown}, true)
}

// Answered implements transport.Waiter.
func (a *attempt) Answered(resp wire.Response) {
	a.home.hearClock(&resp, a.since)
	freed, news := a.home.hear(a.target, &resp)
	if a.call.lock() {
		a.conclude(resp, news)
	}
	resumeAll(freed)
}

// hear updates the cached routes and the range's average row size from an answer. It returns what learn does.
func (s *rangeState) hear(from target, resp *wire.Response) (freed []*call, news bool) {
	if resp.Route != nil && resp.Route.Desc.ID != s.id {
		s.router.table.add(*resp.Route) // The range that a split gave the key to.
	}
	s.weigh(resp)
	return s.learn(from, resp)
}

// conclude acts on the attempt's answer. Unlocks.
func (a *attempt) conclude(resp wire.Response, news bool) {
	c := a.call
	switch {
	case a.moves != c.moves: // It is known not to apply, and is no longer counted.
		c.mu.Unlock()
		return
	case resp.Code == wire.ValueLost:
		a.lostValue()
		return
	case resp.Code == wire.Moved && !a.settled:
		c.open = 0
		c.moves++
	case resp.Code != wire.Unknown:
		c.open--
	}
	if c.open < 0 {
		panic("router: a call has more answers than attempts")
	}
	if resp.Code.Final() && !(resp.Code.Rejected() && c.mayApply()) {
		c.finish(resp, nil)
		return
	}
	if a.settled {
		c.mu.Unlock()
		return
	}
	a.settled = true
	c.refused(a.target, &resp, news)
}

// lostValue follows the news that the request has applied, and that its answer is gone. Unlocks.
func (a *attempt) lostValue() {
	switch c := a.call; {
	case !c.req.OnlyReads(): // The attempt stays open.
		c.lastErr = errValueLost
		c.fail(nil)
	case a.settled: // The next attempt will hear it too.
		c.mu.Unlock()
	default: // It starts afresh, under a new ID.
		a.settled, c.open, c.moves = true, 0, c.moves+1
		c.req.ID = c.home.adopt(true)
		c.home.leave(wire.WriteID{})
		c.retry(errValueLost, false)
	}
}

// refused decides what follows the latest attempt, which has brought no outcome. Unlocks.
func (c *call) refused(by target, resp *wire.Response, news bool) {
	var named ranges.NodeID // As the leader.
	if resp.Code == wire.NotLeader && resp.Route != nil {
		named = resp.Route.Leader
	}
	follows := by.guess && !by.forward && named != 0 && named != by.node.id
	c.refuser = refuser{node: by.node.id, canForward: follows || by.forward && (resp.RoomNeeded() > 0 || resp.OffersReply())}
	why := refusal{node: by.node.id, id: c.home.id, code: resp.Code, detail: resp.Detail}
	if news {
		c.hops = 0
	}
	switch {
	case resp.Code == wire.DiskFull && !c.awaitsRoom():
		// The range answers, so calls that have backed off need wait no longer.
		freed := c.home.release(freedPerAnswer)
		c.lastErr = why
		c.fail(nil)
		resumeAll(freed)
	case resp.Code.Rejected(), resp.Code == wire.Forgotten && c.mayApply():
		c.lastErr = why
		c.fail(nil)
	case resp.Code == wire.Expired && clock.Now() >= c.until:
		c.fail(context.DeadlineExceeded) // The machine slept, and the alarm with it.
	case resp.Code == wire.Overloaded, resp.Code == wire.DiskFull:
		c.retry(why, false)
	case named == by.node.id:
		c.retry(why, false) // The node has been elected, and is about to serve.
	default:
		c.retry(why, true)
	}
}
