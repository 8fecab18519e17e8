package pace

import (
	"math"
	"time"
)

const (
	// Small moves may lengthen the delay by this factor, or by leeway if that is more. Clients' writes wait in the same queues.
	// No delay is long in itself, since a busy node that is well gathers its work for some milliseconds.
	tolerated, leeway = 1.25, 1500 * time.Microsecond

	// Beyond this delay the pace is the steady one, whatever is usual. Haste is not to add to an overload.
	harmful = 100 * time.Millisecond

	// The usual delay is the mean of this many windows at the steady pace. It is forgotten after longRest without a move.
	lessons, longRest = 6, 40

	// A window changes the pace by this power of how far its delay is off, within bounds. A delay shows three windows late, so a faster one would overshoot.
	mostRise, mostFall = 1.15, 0.8
	damping            = 0.25
)

// A haste is how much faster than steadySnapshots small snapshots may arrive. What they cost clients depends on the machines and
// on their load, and no constant fits. So a node notes the delay at the steady pace, and speeds up for as long as it stays near that.
//
// Only the gain is learned. If the delay rises for another cause, the pace returns to the steady one, and the node takes the new delay for the usual.
type haste struct {
	gained float64 // Snapshots a second.
	usual  float64 // The delay at the steady pace.
	seen   int     // The windows that usual rests on, up to lessons.
	rested int
}

// step takes a window's delay, which is zero if no move was timed, how many snapshots a second it began,
// and by what factor the bytes that arrived could have been more.
func (h *haste) step(delay time.Duration, began, roomForBytes float64, queueStands bool) {
	if delay == 0 {
		h.rested++
		if h.rested >= longRest {
			*h = haste{}
		}
		return
	}
	h.rested = 0
	if h.gained == 0 {
		h.seen = min(h.seen+1, lessons)
		h.usual += (float64(min(delay, 2*harmful)) - h.usual) / float64(h.seen)
	}
	allowed := min(max(tolerated*h.usual, h.usual+float64(leeway)), float64(harmful))
	change := max(min(math.Pow(allowed/float64(delay), damping), roomForBytes, mostRise), mostFall)
	if queueStands {
		change = mostFall
	}
	switch rate := steadySnapshots + h.gained; {
	case h.gained > 0 && rate*change <= steadySnapshots:
		*h = haste{}
	case change < 1 || h.seen == lessons && began > rate*2/3: // A pace that is not used proves nothing.
		h.gained = min(max(rate*change, steadySnapshots), idleSpeed*steadySnapshots) - steadySnapshots
	}
}
