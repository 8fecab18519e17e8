package transport

import (
	"sync"
	"time"
)

const (
	// A process's clients send this often in a least round trip, which is the one
	// measure that there is of how dear a packet is. A trip longer than farTrip
	// tells only of distance.
	turnsPerTrip = 20
	farTrip      = time.Millisecond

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
func (t *turns) take(now, leastTrip time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.last = min(max(t.last, now)+min(leastTrip, farTrip)/turnsPerTrip, now+maxTurnWait)
	return t.last
}
