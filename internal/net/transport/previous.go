package transport

import (
	"math"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
)

// This file serves nodes of 0.4.0 that read under leases. It goes with that version.

// putClock answers an itemClock.
func (c *servedConn) putClock(id uint64) {
	c.answered = true
	c.out.put(itemClock, id, math.MaxInt, func(b []byte) []byte {
		return codec.AppendInt(codec.AppendUint(b, clock.ThisMachine()), clock.Now())
	})
}
