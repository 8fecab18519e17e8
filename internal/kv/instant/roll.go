package instant

import (
	"sync"

	"github.com/drover-kv/drover/internal/base/mutant"
)

// A Roll counts the nodes' answers to a hold. Its closing is the instant, and no release may be sent before. Any goroutine may use it.
type Roll struct {
	mu      sync.Mutex
	awaited int
	closed  chan struct{}
}

// NewRoll returns one that closes by itself when so many nodes have answered.
func NewRoll(nodes int) *Roll { return &Roll{awaited: nodes, closed: make(chan struct{})} }

// Answer takes a node's answer, and reports whether it has come in time to count.
func (r *Roll) Answer() bool { return r.strike(1) || mutant.On("instant-counts-late-node") }

// Close gives up on the nodes that have not answered.
func (r *Roll) Close() { r.strike(1 << 30) }

// Closed is closed with the roll.
func (r *Roll) Closed() <-chan struct{} { return r.closed }

func (r *Roll) strike(nodes int) (wasOpen bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	wasOpen, r.awaited = r.awaited > 0, max(r.awaited-nodes, 0)
	if wasOpen && r.awaited == 0 {
		close(r.closed)
	}
	return wasOpen
}
