package router

import (
	"github.com/drover-kv/drover/internal/clock"
)

// This file decides what becomes of a call for which there is no room: the brake
// says whether it is refused, or waits in a lobby.

// sendIfRoom is send, unless overload stands in the way. via is whose connection t has.
// A write that may have applied is always sent, since its outcome is owed. Unlocks.
func (c *call) sendIfRoom(t target, via *node) {
	unsent := c.first.call == nil
	behindOthers := unsent && !c.waited && via.lobby.length.Load() > 0
	if c.mayApply() || c.slowed || !behindOthers && t.conn.Admits() {
		c.send(t)
		return
	}
	c.home.noteOverload()
	switch {
	case c.router.brake.refuses(&c.req, clock.Now()):
		c.shed(errShed)
	case unsent:
		c.setback = errShed
		c.wait(&via.lobby, via)
	default:
		c.send(t)
	}
}

// turnAway is for a new call for which there is no room. The connection that it would
// have taken is told, since its backlog has now stopped growing by itself. Unlocks.
func (c *call) turnAway(l *lobby, full room) {
	if home, ok := c.router.table.find(c.req.Key, c.system); ok && home.knownLeader() != 0 {
		if conn := c.router.nodes.get(home.knownLeader()).connected(); conn != nil {
			conn.Press()
		}
	}
	if c.router.brake.refuses(&c.req, clock.Now()) {
		c.fail(ErrOverloaded)
	} else {
		c.wait(l, full)
	}
}

// shed ends a call that the brake lets overload refuse, since retries would only add
// to it. It is not for a write that may have applied, whose outcome is owed. Unlocks.
func (c *call) shed(setback error) {
	c.setback = setback
	c.fail(ErrOverloaded)
}
