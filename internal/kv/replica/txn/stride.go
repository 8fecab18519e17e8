package txn

import (
	"slices"

	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

// strideShare is the most of the parts that are left that one stride takes.
const strideShare = 4

// A stride is the parts that an attempt sends at once, when it locks its keys in order. Only a part that goes alone may wait
// for a lock, but thousands that went alone would take longer than any client waits. So strides double until one meets a lock.
// The attempt then keeps what lies below that, frees the rest, and goes on with one part.
type stride struct {
	length  int
	ballots []*ballot // In the order of their keys. None has been counted.
}

// begin returns how many of the parts that are left the next stride may have.
func (s *stride) begin(left int) int {
	s.length = max(min(2*s.length, left/strideShare, maxOpenPrepares), 1)
	return s.length
}

// endStride follows the last vote of a stride.
func (co *coordinator) endStride(a *attempt) {
	ballots, later := a.stride.ballots, a.unsent
	a.stride.ballots, a.unsent = nil, nil
	counting := true
	for _, b := range ballots {
		if counting && b.vote.Verdict == intent.Conflict && len(ballots) > 1 {
			counting, a.stride.length = false, 0
		}
		if counting {
			counting = a.count(b)
		} else if b.vote.Ticket != "" && mutant.On("stride-keeps-higher-keys") {
			a.changing = append(a.changing, b.hold)
		} else {
			co.release(b)
			a.unsent = append(a.unsent, b.part)
		}
	}
	a.unsent = slices.Insert(later, 0, a.unsent...)
}
