package transfer

import (
	"slices"
	"sync"

	"github.com/drover-kv/drover/internal/ranges"
)

const (
	// A small snapshot spends most of its time on round trips and syncs, so
	// several run at once. Large ones share the budget: more of them would each
	// take longer, and each keeps its range's log from being truncated. But with
	// only two, one slow sender often held both, and the receiver stood idle.
	maxStreams      = 8
	maxLargeStreams = 3
	largeBytes      = 16 << 20
)

// slots limits how many streams run at once. A stream counts only against those
// of its own priority or lower, so a repair never waits for a slow rebalance.
type slots struct {
	mu      sync.Mutex
	holders []*slot
	queue   []*slot // By priority, then by arrival.
}

type slot struct {
	priority ranges.Priority
	large    bool
	granted  chan struct{}
}

// request joins the queue. Granted or not, the slot must be released.
func (s *slots) request(priority ranges.Priority, bytes int64) *slot {
	s.mu.Lock()
	defer s.mu.Unlock()
	wanted := &slot{priority, bytes > largeBytes, make(chan struct{})}
	i := len(s.queue)
	for i > 0 && s.queue[i-1].priority < priority {
		i--
	}
	s.queue = slices.Insert(s.queue, i, wanted)
	s.grant()
	return wanted
}

func (s *slots) release(done *slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	isDone := func(other *slot) bool { return other == done }
	s.holders, s.queue = slices.DeleteFunc(s.holders, isDone), slices.DeleteFunc(s.queue, isDone)
	s.grant()
}

func (s *slots) grant() {
	s.queue = slices.DeleteFunc(s.queue, func(wanted *slot) bool {
		if !s.fits(wanted) {
			return false
		}
		s.holders = append(s.holders, wanted)
		close(wanted.granted)
		return true
	})
}

func (s *slots) fits(wanted *slot) bool {
	streams, large := 0, 0
	for _, held := range s.holders {
		if held.priority >= wanted.priority {
			streams++
			if held.large {
				large++
			}
		}
	}
	return streams < maxStreams && (!wanted.large || large < maxLargeStreams)
}

func (s *slots) count() (held, queued int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.holders), len(s.queue)
}

func (s *slots) anyLarge() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.holders, func(held *slot) bool { return held.large })
}
