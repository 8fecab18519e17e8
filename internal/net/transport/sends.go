package transport

import "slices"

const (
	// Up to inlineSends cost their caller less than it would to wait for another thread.
	inlineSends = 8

	// Beyond that, each goroutine makes this many, so that they go side by side.
	sendsPerGoroutine = 32
)

// Sends notes the connections for which answers have been queued, so that each is written
// once for all of them. The zero Sends is ready for use, by one goroutine at a time.
type Sends struct{ due []*outbox }

func (s *Sends) add(o *outbox) {
	if within, ok := o.socket.(*stream); ok {
		within.scheduleSend() // The answers leave with the round's messages.
	} else if o.listed.Load() != s {
		o.listed.Store(s)
		s.due = append(s.due, o)
	}
}

// Offer sends the answers. It never blocks, and leaves all but a few sends to other goroutines.
func (s *Sends) Offer() {
	for _, o := range s.due {
		o.listed.CompareAndSwap(s, nil)
	}
	if len(s.due) <= inlineSends {
		offerAll(s.due)
	} else {
		for part := range slices.Chunk(slices.Clone(s.due), sendsPerGoroutine) {
			go offerAll(part)
		}
	}
	clear(s.due)
	s.due = s.due[:0]
}

func offerAll(due []*outbox) {
	for _, o := range due {
		o.offer()
	}
}
