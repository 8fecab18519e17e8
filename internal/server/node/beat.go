package node

import (
	"sync/atomic"
	"time"
)

const (
	// A beat lasts for this part of a round trip between loops. One that would be under shortestBeat saves too little, and one over longestBeat costs too much.
	beatsPerTrip              = 3
	shortestBeat, longestBeat = time.Millisecond, 2 * time.Millisecond

	// It is kept only if so many of peers' messages gather in it. That takes over 30 writes in flight, so a few callers who wait never meet one.
	messagesWorthABeat = 20

	// It is chosen anew after each beatLook.
	beatLook = 50 * time.Millisecond

	// Each probe moves the usual round trip by one part in tripSteps.
	tripSteps = 32
)

// A beat has a node make its rounds at fixed times, with one send on each connection. Nothing wakes the loop in between.
// Much of a request's cost is that of wake-ups and packets, which it then shares with many others.
//
// But a write waits for about three beats. So the length follows the time that a probe takes to a peer's loop and back, which is
// long where packets are dear or CPU is short. A node with near peers and CPU to spare keeps none. See journal/decisions/the-beat.md and longer-beats.md.
type beat struct {
	fixed time.Duration // See Platform.Beat.

	length   atomic.Int64 // A time.Duration. Zero for none.
	trip     atomic.Int64 // A time.Duration: about the median of recent probes.
	messages atomic.Int64 // In this look.

	since time.Duration // When this look began, for the first loop only. See sinceStart.
}

// Length returns zero while there is no beat. Any goroutine may call it.
func (b *beat) Length() time.Duration { return time.Duration(b.length.Load()) }

// hearProbe takes the round trip of one. It steps towards that, so that a stall or one distant peer counts for little.
func (b *beat) hearProbe(took time.Duration) {
	usual := max(time.Duration(b.trip.Load()), shortestBeat)
	if took > usual {
		usual = min(usual+usual/tripSteps, 2*beatsPerTrip*longestBeat)
	} else {
		usual -= usual / (tripSteps + 1)
	}
	b.trip.Store(int64(usual))
}

// renew precedes each round of the first loop, and returns Length.
func (b *beat) renew(began time.Duration) time.Duration {
	if span := began - b.since; span >= beatLook {
		b.since = began
		b.length.Store(int64(b.choose(b.messages.Swap(0), span)))
	}
	return b.Length()
}

func (b *beat) choose(messages int64, span time.Duration) time.Duration {
	length := min(time.Duration(b.trip.Load())/beatsPerTrip, longestBeat)
	switch {
	case b.fixed != 0:
		return max(b.fixed, 0)
	case length < shortestBeat || time.Duration(messages)*length < messagesWorthABeat*span:
		return 0
	}
	return length
}
