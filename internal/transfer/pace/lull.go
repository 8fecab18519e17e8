package pace

import (
	"cmp"
	"time"
)

const (
	// Lulls go by the wall clock so that nodes take them together, since each feels
	// the others' moves. Nothing else rests on that.
	lullEvery        = 12 * time.Second
	lullLength       = 1500 * time.Millisecond
	lullRate    Rate = 1 << 20
	heldWindows      = 12 // Of latency above the limit, at a low rate, since the last lull.

	// After this many windows of moves beside writes, normal is old. Moves take load off a
	// node, and by its old normal they would be allowed to use up all that they had gained.
	movingWindows = 32

	// A lull with fewer windows of writes than this is only averaged in.
	leastWindows = 4

	// A lull that changes normal by this much is followed by another. It may have met
	// a passing bad spell, and a node that is no longer held down would never find out.
	doubt = 1.1
)

// A lull is a short spell in which a node all but stops moving data, to see whether
// moves are the cause of its latency. Its latencies are those of writes.
type lull struct {
	on      bool // The window under way is part of one.
	held    int  // See heldWindows.
	moving  int  // See movingWindows.
	doubted bool // See doubt.

	was               time.Duration // The node's own normal when it began.
	quickest, slowest time.Duration // Of its windows,
	windows           int           // which are so many.
}

// observe takes the latency of a window in which moves cost nothing.
func (l *lull) observe(latency time.Duration) {
	if l.on && latency > 0 {
		l.quickest, l.slowest = min(cmp.Or(l.quickest, latency), latency), max(l.slowest, latency)
		l.windows++
	}
}

// advance begins or ends a lull if it is time, and returns what the node's own normal
// is to be.
func (l *lull) advance(w Window, own, peers time.Duration) time.Duration {
	due := w.End.Round(Period).UnixNano()%int64(lullEvery) < int64(lullLength)
	switch {
	case due && !l.on && (l.doubted || l.held >= heldWindows || l.moving >= movingWindows):
		*l = lull{on: true, was: own}
	case due:
		l.held, l.moving = 0, 0
	case l.on:
		l.on = false
		// Large snapshots pin logs through every lull, so they are given no second one.
		if l.windows >= leastWindows && !w.Large {
			// A mean takes several lulls to follow a machine that has changed. But a normal
			// that every window was above, or below, is no matter of noise.
			own = min(max(own, l.quickest), l.slowest)
			was, is := max(l.was, peers), max(own, peers)
			l.doubted = is > scale(was, doubt) || was > scale(is, doubt)
		}
	}
	return own
}
