package resp

import (
	"errors"
	"time"
)

// This file has how a connection ends when that is the node's choice: at shutdown, or when it is evicted.
// ioredis and redis-rb connect again in silence, and go on with a transaction whose WATCH is gone. So a connection
// that is midway, between WATCH or MULTI and its EXEC, gets time to finish. See journal/bugs/restart-drops-a-watch.md.

var errLeaving = errors.New("the node is closing the connection")

func (c *conn) leaving() bool { return c.ctx.Err() != nil || c.pipe.account.Dismissed() }

// noteMidway follows the building of each command, and reports whether that may be answered. A connection that is leaving begins
// nothing that would keep it. A MULTI may begin if more has been read behind it, since its library would resend all of a pipeline that is cut.
func (c *conn) noteMidway(followed bool) (answer bool) {
	midway := c.transaction != nil || len(c.watches) > 0
	if midway == c.pipe.account.Midway() {
		return true
	}
	c.pipe.account.SetMidway(midway) // First: whoever has it leave looks at this last.
	return !midway || !c.leaving() || len(c.watches) == 0 && followed
}

// beginShutdown stops the reading of the socket: at once, or after a command's time if the connection is midway. The commands that have
// been read are carried out, but none starts once they are due. Writing stops when the node must go.
func (c *conn) beginShutdown() {
	s, account := c.server, c.pipe.account
	var grace time.Duration
	if account.Midway() {
		grace = s.budget
	}
	time.AfterFunc(grace, func() {
		c.overdue.Store(true)
		c.raw.SetReadDeadline(time.Now())
	})
	due := grace + s.budget + lingerTime
	time.AfterFunc(due, c.pipe.close)
	time.AfterFunc(max(due, time.Until(s.StopBy())), func() {
		c.raw.Close()
		account.Close() // It ends any wait for room.
	})
}
