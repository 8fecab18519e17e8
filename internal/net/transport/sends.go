package transport

import (
	"slices"
	"sync"
)

const (
	// Up to inlineSends cost their caller less than it would to wait for another thread.
	inlineSends = 8

	// A loop that has time until its next beat makes up to unhurriedSends, and so wakes no thread.
	unhurriedSends = 64

	// Beyond that, each goroutine makes this many, so that they go side by side.
	sendsPerGoroutine = 32
)

// Sends notes the connections for which answers have been queued, so that each is written
// once for all of them. The zero Sends is ready for use, by any goroutines.
type Sends struct {
	mu  sync.Mutex
	due []*outbox
}

func (s *Sends) add(o *outbox) {
	if within, ok := o.socket.(*stream); ok {
		within.scheduleSend() // The answers leave with the round's messages.
	} else if o.listed.Load() != s {
		s.mu.Lock()
		defer s.mu.Unlock()
		o.listed.Store(s)
		s.due = append(s.due, o)
	}
}

// Offer sends the answers. It never blocks. A caller in a hurry leaves all but a few sends to other goroutines.
func (s *Sends) Offer(hurried bool) {
	var room [unhurriedSends]*outbox
	var many []*outbox
	few := room[:]
	if hurried {
		few = room[:inlineSends]
	}
	s.mu.Lock()
	for _, o := range s.due {
		o.listed.CompareAndSwap(s, nil)
	}
	n := copy(few, s.due)
	if n < len(s.due) {
		n, many = 0, slices.Clone(s.due)
	}
	clear(s.due)
	s.due = s.due[:0]
	s.mu.Unlock()

	offerAll(few[:n])
	for part := range slices.Chunk(many, sendsPerGoroutine) {
		go offerAll(part)
	}
}

func offerAll(due []*outbox) {
	for _, o := range due {
		o.offer()
	}
}
