package transport

import (
	"sync"
	"time"
)

const (
	// turnsPerTrip is how often a process's clients send in a round trip, and so about
	// how many of their sends are on the way at once. If packets queue, turns slow down.
	turnsPerTrip = 45

	// maxTurnWait bounds the wait, however many connections there are.
	maxTurnWait = 8 * time.Millisecond
)

// turns shares a budget of sends among connections. Each keeps its own sends a round
// trip apart, but with enough of them that is still more than the machine's network
// can take, and requests wait in its queue, where waiting makes no batch larger.
// While there is budget to spare, a turn comes before the connection's own gap ends.
type turns struct {
	mu   sync.Mutex
	last time.Duration // The latest turn given out, since started.
}

// clientTurns is for every Conn, since they all share one machine.
var clientTurns turns

// take returns when a connection that is sending now may next do so.
func (t *turns) take(now, trip time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.last = min(max(t.last, now)+trip/turnsPerTrip, now+maxTurnWait)
	return t.last
}
