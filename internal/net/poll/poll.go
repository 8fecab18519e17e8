// Package poll lets one goroutine wait for many descriptors, without Go's scheduler.
//
// The runtime wakes a thread whenever bytes arrive on a socket that it watches. A node's
// event loop would rather let bytes gather, and read them all at the start of its next
// round. So it takes its sockets away from the runtime, and watches them with a Poller.
//
// Other goroutines wake the loop through a Signal. Only one goroutine may wait for a Poller, but others may
// meanwhile call its Add, Remove and Peek.
package poll

import "time"

// longWait is the mean wait from which a Poller parks its goroutine, and no longer blocks its thread.
//
// Blocking is the quicker way to be woken. But the runtime's monitor must then take the thread's
// processor away, and afterwards it looks around every 20 µs for a millisecond or more. That is
// nothing to a busy node, and would be most of what an idle one does.
const longWait = 2 * time.Millisecond

// A Poller reports which of its descriptors can be read.
type Poller struct {
	set
	ready    []int
	meanWait time.Duration // A moving average over about the last dozen waits.
}

// New returns a Poller that watches nothing.
func New() (*Poller, error) {
	p := new(Poller)
	return p, p.open()
}

// Wait returns the descriptors that have input, or have been closed at the other end.
// If there is none it waits for one, for up to timeout, which may be rounded up to a
// millisecond. It may return early. The result lasts until the next call.
func (p *Poller) Wait(timeout time.Duration) []int {
	p.ready = p.appendReady(p.ready[:0], 0)
	if len(p.ready) > 0 || timeout <= 0 {
		return p.ready
	}
	began, millis := time.Now(), int((min(timeout, time.Minute)+time.Millisecond-1)/time.Millisecond)
	switch {
	case timeout < time.Millisecond:
		p.ready = p.appendReadySoon(p.ready, timeout)
	case p.meanWait >= longWait:
		p.ready = p.appendReadyParked(p.ready, millis)
	default:
		p.ready = p.appendReady(p.ready, millis)
	}
	p.meanWait += (time.Since(began) - p.meanWait) / 16
	return p.ready
}
