package node

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wake"
)

const (
	// Each node numbers ranges in a block of its own, so splits need no one else.
	rangeIDsPerNode = 1_000_000_000

	// rangeIDsAhead are reserved at a time. A restart skips what is left of them.
	rangeIDsAhead = 10_000
)

// rangeIDs gives out IDs without waiting for the disk.
//
// Invariant: every number given out is below one that is durable, and a boot
// starts from that. TestRangeIDsStayBelowWhatIsDurable checks the first half.
type rangeIDs struct {
	node ranges.NodeID
	low  wake.Signal // Signals that it is time to reserve more.

	mu             sync.Mutex
	next, reserved uint64
}

func newRangeIDs(node ranges.NodeID, next, reserved uint64) *rangeIDs {
	return &rangeIDs{node: node, next: next, reserved: reserved, low: wake.NewSignal()}
}

// firstRangeID returns the number from which a boot gives out IDs. The original of a copied directory may have given out
// those that follow reserved, and so may another copy. So a copy leaps, by a random share of what is left.
// A copy of blocks looks like any restart, so those leap too, but by less.
func firstRangeID(reserved uint64, copied bool) uint64 {
	if !copied {
		return reserved + rand.N(min(reserved, rangeIDsAhead)+1)
	}
	leap := (rangeIDsPerNode - min(reserved, rangeIDsPerNode)) / 2000
	return reserved + leap + rand.N(leap+1)
}

func (r *rangeIDs) take(n int) (first ranges.RangeID, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	ok = r.next+uint64(n) <= min(r.reserved, rangeIDsPerNode)
	if ok {
		first = ranges.RangeID(uint64(r.node)*rangeIDsPerNode + r.next)
		r.next += uint64(n)
	}
	if r.reserved-r.next < rangeIDsAhead/2 {
		r.low.Raise()
	}
	return first, ok
}

// refill reserves ahead until ctx ends. If save fails, the next take asks again.
func (r *rangeIDs) refill(ctx context.Context, save func(reserved uint64) error) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.low:
		}
		r.mu.Lock()
		reserved := r.next + rangeIDsAhead
		r.mu.Unlock()
		if save(reserved) == nil {
			r.mu.Lock()
			r.reserved = reserved
			r.mu.Unlock()
		}
	}
}
