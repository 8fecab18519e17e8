// Package poll lets one goroutine wait for many descriptors, without Go's scheduler.
//
// The runtime wakes a thread whenever bytes arrive on a socket that it watches. A node's
// event loop would rather let bytes gather, and read them all at the start of its next
// round. So it takes its sockets away from the runtime, and watches them with a Poller.
//
// Other goroutines wake the loop through a Signal. Only one goroutine may wait for a Poller, but others may
// meanwhile call its Add, Remove and Peek.
package poll

import (
	"runtime"
	"time"
)

// longWait is the mean wait from which a Poller parks its goroutine. Otherwise it blocks its thread, and keeps its processor.
//
// That is the quickest way to be woken, and the cheapest. If the runtime were told of the wait, its monitor would take the
// processor away every 10 ms, and then look around fifty times. But while a processor is held the monitor never sleeps for
// longer than that, which would be most of what an idle node does. See journal/decisions/staying-awake.md.
const longWait = 2 * time.Millisecond

// meanOf is about how many waits the mean is of. So one wait of that many times longWait makes the next one park.
const meanOf = 16

// A Poller reports which of its descriptors can be read.
type Poller struct {
	set
	ready    []int
	meanWait time.Duration
	parked   bool // In its last wait.
}

// New returns a Poller that watches nothing.
func New() (*Poller, error) {
	p := new(Poller)
	return p, p.open()
}

// Wait returns the descriptors that have input, or have been closed at the other end.
// If there is none it waits for one, for up to timeout, which may be rounded up to a
// millisecond. It may return early. The result lasts until the next call.
//
// The process needs a processor to spare for the caller.
func (p *Poller) Wait(timeout time.Duration) []int {
	p.ready = p.appendReady(p.ready[:0], 0)
	if len(p.ready) > 0 || timeout <= 0 {
		return p.ready
	}
	began, parks := time.Now(), p.meanWait >= longWait && timeout >= time.Millisecond
	if p.parked && !parks {
		LeaveWatch()
	}
	switch {
	case parks:
		p.ready = p.appendReadyParked(p.ready, millis(min(timeout, time.Minute)))
	case timeout < time.Millisecond:
		p.ready = p.appendReadySoon(p.ready, timeout)
	default:
		p.ready = p.appendReady(p.ready, millis(min(timeout, meanOf*longWait)))
	}
	p.parked = parks
	p.meanWait += (time.Since(began) - p.meanWait) / meanOf
	return p.ready
}

func millis(d time.Duration) int { return int((d + time.Millisecond - 1) / time.Millisecond) }

// LeaveWatch is for a goroutine that a descriptor has woken, and that will now keep its thread for long.
//
// One idle thread of the runtime watches all sockets and timers. It runs the goroutine that it wakes itself, and calls no other to
// take over the watch. Clients' requests would lie unread for up to 10 ms, however many cores are idle.
func LeaveWatch() { runtime.Gosched() }

// Nap returns after d, which should be a few milliseconds at most, since the goroutine keeps its processor. It may return early.
func Nap(d time.Duration) { awaitInput(-1, d) }
