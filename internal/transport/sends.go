package transport

import (
	"slices"
	"sync"

	"github.com/drover-kv/drover/internal/rawio"
)

// A sender is a connection's queue. It has a goroutine that may wait for the socket.
type sender interface {
	kick()  // Has that goroutine write the queue.
	offer() // Writes it here if that cannot block, and otherwise kicks.
}

// Sends notes which connections something was queued for, so that each is written
// once, and by whichever goroutine has the time. Offer or Kick must follow.
type Sends struct {
	due [16]sender // More than this are better written side by side.
	n   int
}

func (s *Sends) add(to sender) {
	switch {
	case slices.Contains(s.due[:s.n], to):
	case s.n == len(s.due):
		to.kick()
	default:
		s.due[s.n] = to
		s.n++
	}
}

// Offer writes on this goroutine, which saves waking others. It never blocks.
func (s *Sends) Offer() { s.each(sender.offer) }

// Kick leaves the writing to each connection's own goroutine.
func (s *Sends) Kick() { s.each(sender.kick) }

func (s *Sends) each(do func(sender)) {
	for _, to := range s.due[:s.n] {
		do(to)
	}
	*s = Sends{}
}

// offerTo is writeTo for a caller that must not block. It unlocks writing once all
// is written. A failure closes the connection, which its reader then reports.
func (f *frames) offerTo(conn *rawio.Conn, writing *sync.Mutex) {
	f.seal()
	n, _ := conn.Offer(f.buf) // Any error comes again.
	if n == len(f.buf) {
		f.free()
		writing.Unlock()
		return
	}
	go func() {
		defer writing.Unlock()
		if f.finish(conn, n) != nil {
			conn.Close()
		}
	}()
}
