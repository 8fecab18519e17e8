package transport

import (
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
)

const (
	// A connection makes up for each wait for a turn in waitWeight times as long. So the lulls in which
	// sessions are not paced do not clear one that floods.
	waitWeight = 8

	// It floods while it has over floodAfter to make up for, and never has more than floodMemory.
	floodAfter  = 2 * time.Second
	floodMemory = 15 * time.Second
)

// A waitRecord is the time at which a connection will have made up for its waits for turns.
type waitRecord clock.Time

func (w *waitRecord) add(wait time.Duration, now clock.Time) {
	*w = waitRecord(min(max(clock.Time(*w), now).Add(waitWeight*wait), now.Add(floodMemory)))
}

// queue returns where the connection's new sessions take their turns.
func (c *servedConn) queue() wire.Queue {
	switch {
	case c.account.Trusted():
		return wire.NodeQueue
	case c.waited != 0 && clock.Time(c.waited).Sub(clock.Now()) > floodAfter:
		return wire.FloodQueue
	}
	return wire.ClientQueue
}
