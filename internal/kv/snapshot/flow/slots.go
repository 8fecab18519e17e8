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

	// maxHolders also counts the snapshots that are whole, and only wait to be committed. They hold no memory, and use no link.
	maxHolders = 3 * MaxStreams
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
	whole    bool // Its stream has ended.
	granted  func()
}

// Request joins the queue, and has granted called when the stream may run. Granted
// or not, the slot must be released.
func (s *Slots) Request(priority ranges.Priority, bytes int64, granted func()) *Slot {
	wanted := &Slot{priority: priority, large: bytes > largeBytes, granted: granted}
	i := len(s.queue)
	for i > 0 && s.queue[i-1].priority < priority {
		i--
	}
	s.queue = slices.Insert(s.queue, i, wanted)
	s.grant()
	return wanted
}

// endStream lets the next stream run, although the slot is still held.
func (s *Slots) endStream(slot *Slot) {
	slot.whole = true
	s.grant()
}

func (s *Slots) streaming() bool {
	return slices.ContainsFunc(s.holders, func(held *Slot) bool { return !held.whole })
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
	holders, streams, large := 0, 0, 0
	for _, held := range s.holders {
		if held.priority < wanted.priority {
			continue
		}
		holders++
		if !held.whole {
			streams++
		}
		if held.large {
			large++
		}
	}
	return holders < maxHolders && streams < MaxStreams && (!wanted.large || large < MaxLargeStreams)
}
