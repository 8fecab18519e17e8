package transfer

import (
	"sync/atomic"
	"time"
)

// Stats are figures for operators. Totals count from New.
type Stats struct {
	RateBytesPerS int64         // The budget in each direction.
	SlowedBy      string        // What is lowering it, if anything.
	WriteLimit    time.Duration // The p99 of writes above which it is lowered.

	Sending   int // Including offers that are waiting.
	Receiving int
	Queued    int // Offers that wait here for a slot.

	Sent          int64
	SendsFailed   int64
	Received      int64
	Refused       int64 // Including snapshots that broke off.
	BytesSent     int64
	BytesReceived int64
}

type counters struct {
	sending, sent, sendsFailed, received, refused, bytesSent, bytesReceived atomic.Int64
}

// Stats never waits.
func (t *Transfers) Stats() Stats {
	large := t.slots.anyLarge()
	t.mu.Lock()
	rate, reason := t.controller.Rate()
	limit := t.controller.WriteLimit(large)
	t.mu.Unlock()
	receiving, queued := t.slots.count()
	c := &t.counters
	return Stats{
		RateBytesPerS: int64(rate), SlowedBy: reason, WriteLimit: limit,
		Sending: int(c.sending.Load()), Receiving: receiving, Queued: queued,
		Sent: c.sent.Load(), SendsFailed: c.sendsFailed.Load(),
		Received: c.received.Load(), Refused: c.refused.Load(),
		BytesSent: c.bytesSent.Load(), BytesReceived: c.bytesReceived.Load(),
	}
}
