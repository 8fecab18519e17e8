// Package poll lets one goroutine wait for many descriptors, without Go's scheduler.
//
// The runtime wakes a thread whenever bytes arrive on a socket that it watches. A node's
// event loop would rather let bytes gather, and read them all at the start of its next
// round. So it takes its sockets away from the runtime, and watches them with a Poller.
//
// Other goroutines wake the loop through a Signal. All else is for the loop alone.
package poll

import "time"

// A Poller reports which of its descriptors can be read.
type Poller struct {
	set
	ready []int
}

// New returns a Poller that watches nothing.
func New() (*Poller, error) {
	p := new(Poller)
	return p, p.open()
}

// Wait returns the descriptors that have input, or have been closed at the other end.
// If there is none it waits for one, for up to timeout, which is rounded up to a
// millisecond. It may return early. The result lasts until the next call.
func (p *Poller) Wait(timeout time.Duration) []int {
	p.ready = p.appendReady(p.ready[:0], 0)
	if len(p.ready) == 0 && timeout > 0 {
		p.ready = p.appendReady(p.ready, int((min(timeout, time.Minute)+time.Millisecond-1)/time.Millisecond))
	}
	return p.ready
}
