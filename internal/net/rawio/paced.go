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

// A PacedWriter does as much for a Conn, and blocks meanwhile. It is not safe for concurrent use.
type PacedWriter struct {
	Conn  *Conn
	pacer Pacer
}

// Write leaves a long path to TCP, since a queue adds little there, and also one that takes nothing.
func (w *PacedWriter) Write(b []byte) (written int, err error) {
	p, movedAt := &w.pacer, time.Now()
	for written < len(b) && err == nil {
		now, n := time.Now(), len(b)-written
		_ = w.Conn.raw.Control(func(fd uintptr) { // If that fails, so does the write.
			undelivered, trip, known := pathOf(int(fd))
			if undelivered == 0 && written == 0 {
				p.flushedAt = time.Time{}
			}
			if known && trip < pacedQueue && now.Sub(movedAt) < 10*pacedQueue {
				n = min(n, p.room(now, undelivered, trip))
			}
			p.undelivered, p.flushedAt = undelivered+n, now
		})
		if n == 0 {
			time.Sleep(pacedQueue / 8)
			continue
		}
		n, err = w.Conn.Write(b[written : written+n])
		written, movedAt = written+n, now
	}
	return written, err
}
