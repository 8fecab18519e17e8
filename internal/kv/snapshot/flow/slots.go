package flow

import (
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// A small snapshot spends most of its time on round trips and syncs, so
// several run at once. Large ones share the budget: more of them would each
// take longer, and each keeps its range's log from being truncated. But with
// only two, one slow sender often held both, and the receiver stood idle.
const (
	MaxStreams      = 8
	MaxLargeStreams = 3
	largeBytes      = 16 << 20
)

// Slots limits how many streams run at once. A stream counts only against those
// of its own priority or lower, so a repair never waits for a slow rebalance.
type Slots struct {
	holders []*Slot
	queue   []*Slot // By priority, then by arrival.
}

// A Slot is one stream's place in the queue, or among those that run.
type Slot struct {
	priority ranges.Priority
	large    bool
	granted  func()
}

// Request joins the queue, and has granted called when the stream may run. Granted
// or not, the slot must be released.
func (s *Slots) Request(priority ranges.Priority, bytes int64, granted func()) *Slot {
	wanted := &Slot{priority, bytes > largeBytes, granted}
	i := len(s.queue)
	for i > 0 && s.queue[i-1].priority < priority {
		i--
	}
	s.queue = slices.Insert(s.queue, i, wanted)
	s.grant()
	return wanted
}

// Release gives up a slot, or a place in the queue.
func (s *Slots) Release(done *Slot) {
	isDone := func(other *Slot) bool { return other == done }
	s.holders, s.queue = slices.DeleteFunc(s.holders, isDone), slices.DeleteFunc(s.queue, isDone)
	s.grant()
}

func (s *Slots) grant() {
	s.queue = slices.DeleteFunc(s.queue, func(wanted *Slot) bool {
		if !s.fits(wanted) {
			return false
		}
		s.holders = append(s.holders, wanted)
		wanted.granted()
		return true
	})
}

func (s *Slots) fits(wanted *Slot) bool {
	streams, large := 0, 0
	for _, held := range s.holders {
		if held.priority >= wanted.priority {
			streams++
			if held.large {
				large++
			}
		}
	}
	return streams < MaxStreams && (!wanted.large || large < MaxLargeStreams)
}
