package rawio

import "time"

const (
	// pacedQueue is about how long the bytes of one paced Socket keep other packets waiting at the narrowest link.
	// It must be longer than the time between flushes, or the window could not grow.
	pacedQueue = 2 * time.Millisecond

	leastWindow = 128 << 10
)

// A Pacer flushes a Socket that shares its path with more urgent ones. TCP alone fills the queue of the narrowest link, so a Pacer
// gives the kernel only as much as has been delivered in the last two round trips and pacedQueue. The zero Pacer is ready for use.
type Pacer struct {
	window      float64
	undelivered int       // After the last flush,
	flushedAt   time.Time // if that left something unsent.
}

// Flush is Socket.Flush. While that leaves anything unsent, call it again within a millisecond or so.
func (p *Pacer) Flush(s *Socket) error {
	undelivered, trip, known := pathOf(s.fd)
	if !known {
		return s.Flush()
	}
	now, unsent := time.Now(), s.Unsent()
	err := s.send(write, p.room(now, undelivered, trip))
	p.undelivered, p.flushedAt = undelivered+unsent-s.Unsent(), now
	if s.Unsent() == 0 {
		p.flushedAt = time.Time{} // An idle path says nothing of its rate.
	}
	return err
}

// room returns how much more the kernel may have.
func (p *Pacer) room(now time.Time, undelivered int, trip time.Duration) int {
	if span := pacedQueue + 2*trip; !p.flushedAt.IsZero() {
		p.window = p.window*float64(span)/float64(span+now.Sub(p.flushedAt)) + float64(p.undelivered-undelivered)
	}
	p.window = max(p.window, leastWindow)
	return max(int(p.window)-undelivered, 0)
}
