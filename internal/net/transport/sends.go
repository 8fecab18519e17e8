package transport

import (
	"slices"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

const (
	// Up to inlineSends cost their caller less than it would to wait for another thread.
	inlineSends = 8

	// A loop that has time until its next beat makes up to unhurriedSends, and so wakes no thread.
	unhurriedSends = 64

	// Beyond that, each goroutine makes this many, so that they go side by side.
	sendsPerGoroutine = 32

	// A loop that keeps a beat leaves a connection alone for restBeats after any send on it.
	restBeats = 2
)

// Sends notes the connections for which answers have been queued, so that each is written
// once for all of them. The zero Sends is ready for use, by any goroutines.
//
// A node keeps a beat where packets are dear. Nearly each frame from a busy client is answered at once, for the sake of its
// reads, so other answers then ride with those. A connection that has been quiet waits for nothing. See journal/decisions/riding.md.
type Sends struct {
	mu      sync.Mutex
	due     []*outbox
	beating bool // Another Offer will come unasked.
}

func (s *Sends) add(o *outbox) {
	if within, ok := o.socket.(*stream); ok {
		within.scheduleSend() // The answers leave with the round's messages.
	} else if o.listed.Load() != s {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.list(o)
	}
}

func (s *Sends) list(o *outbox) {
	if o.listed.Swap(s) != s {
		s.due = append(s.due, o)
	}
}

// takes is add for a caller that is no loop. It does nothing, and reports false, unless there is a beat. s may be nil.
func (s *Sends) takes(o *outbox) bool {
	if _, within := o.socket.(*stream); s == nil || within {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.beating {
		s.list(o)
	}
	return s.beating
}

// Offer sends the answers that are due. It never blocks. Unless beat is zero, the caller must call it again within about that time.
// Without a beat it is in a hurry, and leaves all but a few sends to other goroutines.
func (s *Sends) Offer(beat time.Duration) {
	var room [unhurriedSends]*outbox
	due, inline, restsSince := room[:0], inlineSends, clock.Never
	if beat != 0 {
		inline, restsSince = unhurriedSends, clock.Now().Add(-restBeats*beat)
	}
	s.mu.Lock()
	s.beating = beat != 0
	resting := s.due[:0]
	for _, o := range s.due {
		if o.sentAfter(restsSince) {
			resting = append(resting, o)
		} else {
			o.listed.CompareAndSwap(s, nil)
			due = append(due, o)
		}
	}
	clear(s.due[len(resting):])
	s.due = resting
	s.mu.Unlock()

	if len(due) <= inline {
		offerAll(due)
		return
	}
	for part := range slices.Chunk(slices.Clone(due), sendsPerGoroutine) {
		go offerAll(part)
	}
}

func offerAll(due []*outbox) {
	for _, o := range due {
		o.offer()
	}
}
