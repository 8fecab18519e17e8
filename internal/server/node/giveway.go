package node

import (
	"runtime"
	"time"
)

// A node with fewCalls open may have nothing to do: a lone caller's transactions leave it several Resolves to log later.
const fewCalls = 24

// giveWayShare is how many times as long the first loop keeps its thread, as it has lost by giving that up.
const giveWayShare = 100

// givingWay speeds up a peer's request at a node that has nothing else to do. The goroutine that a round wakes for it is next on the
// loop's own thread, which then blocks, and another takes 150 µs to come for it. See journal/measurements/atomicity.md.
type givingWay struct{ notBefore time.Duration } // See sinceStart.

// try follows such a round. It backs off if the loop is kept waiting, as it is when the cores are busy.
func (g *givingWay) try() {
	if began := sinceStart(); began >= g.notBefore {
		runtime.Gosched()
		now := sinceStart()
		g.notBefore = now + giveWayShare*(now-began-roundEvery)
	}
}
