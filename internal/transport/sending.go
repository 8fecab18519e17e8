package transport

import (
	"math"

	"github.com/drover-kv/drover/internal/transport/metronome"
)

// This file decides when a Conn's requests leave, and on which goroutine. Waking
// the writer usually means waking a thread, which costs more than the send. So a
// goroutine that is about to wait anyway does the send itself, if it cannot block.

// schedule sees to it that what is queued leaves, if need be after maxLinger or
// in the metronome's next round. It reports whether that should be now. mu must be held.
func (c *Conn) schedule() (due bool) {
	if c.pacer.queued > 0 && !c.pacer.large() && c.out.spacer.leaveToRound() {
		return false
	}
	due = c.pacer.due(len(c.pending))
	if !due && c.pacer.queued > 0 && !c.lingering {
		c.lingering = true
		c.linger.Reset(maxLinger)
	}
	return due
}

// Flush sends what is queued, unless the pacer holds it. It never blocks.
func (c *Conn) Flush() {
	c.mu.Lock()
	due, large := c.schedule(), c.pacer.large()
	c.mu.Unlock()
	if due && large {
		c.out.kick()
	} else if due {
		c.out.offer()
	}
}

// takeQueued is how the outbox takes its next write, so that the pacer knows.
func (c *Conn) takeQueued() *frames {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lingering {
		c.lingering = false
		c.linger.Stop()
	}
	if c.out.spacer.crowded && c.pacer.queued > 0 {
		c.out.put(itemCrowded, 0, math.MaxInt, noBody)
	}
	f := c.out.takeQueued()
	if f != nil {
		c.pacer.sent()
	}
	return f
}

// SetMetronome lets m hold back the requests that are queued from now on.
func (c *Conn) SetMetronome(m *metronome.Metronome) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.out.spacer.rounds = m.Sender(metronome.Requests, c.out.offer)
}

// A Bracket is told before and after the Waiters of answers that came together,
// so that they can leave to the end what is better done once for all. Neither
// method may block.
type Bracket interface {
	Open()
	Close()
}

// SetBracket has b told of the answers that come from now on.
func (c *Conn) SetBracket(b Bracket) { c.bracket.Store(&b) }
