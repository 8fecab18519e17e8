package transport

import (
	"errors"
	"sync"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/wake"
	"github.com/drover-kv/drover/internal/net/rawio"
)

// roundItems is how many of streams' items a round serves. Whatever else has arrived goes to their own goroutines,
// which can use other cores.
const roundItems = 128

// errMayWait stops a loop before anything that could hold it up. The stream's own goroutine goes on from there.
var errMayWait = errors.New("this is not for a loop to do")

// Loans are the streams whose requests a node's loops serve in their rounds. A loop has read their input anyway, and sends
// their answers, so a goroutine in between would only cost a wake-up and a round. See journal/decisions/the-beat.md.
//
// A stream's goroutine lends it between two frames, and sleeps until it comes back. A loop runs the same code for it, but
// gives it back before anything that may wait: the rest of a frame, memory, a turn, a lookup, or an asker that does not read.
type Loans struct {
	Wake func() // Has a loop make a round.

	mu  sync.Mutex
	due []*loan
}

// Serve serves the streams that have input. It never waits.
func (ls *Loans) Serve() {
	var few [32]*loan
	ls.mu.Lock()
	due := append(few[:0], ls.due...)
	for _, l := range due {
		l.listed = false
	}
	clear(ls.due)
	ls.due = ls.due[:0]
	ls.mu.Unlock()
	items := roundItems
	for _, l := range due {
		items = l.serve(items)
	}
}

// A loan is a connection's part in Loans.
type loan struct {
	loans  *Loans // Nil if it cannot be lent.
	conn   *servedConn
	stream *stream
	back   wake.Signal
	listed bool // In loans.due, whose lock guards this.

	mu     sync.Mutex // Held by the loop that serves it, and to change active.
	active bool
	items  int   // What is left of the round's.
	ended  error // Why a loop has given it back.

	// A frame that a loop has begun.
	frame *requestFrame
	rest  codec.Reader
}

// list has a round serve l soon.
func (l *loan) list() {
	ls := l.loans
	ls.mu.Lock()
	first := len(ls.due) == 0
	if !l.listed {
		l.listed, ls.due = true, append(ls.due, l)
	}
	ls.mu.Unlock()
	if first {
		ls.Wake()
	}
}

// last lends the stream, and returns when it has come back. It reports whether it has then finished a frame that a loop had begun.
func (l *loan) last() (finished bool, err error) {
	l.mu.Lock()
	l.active = l.stream.lend(l)
	lent := l.active
	l.mu.Unlock()
	if !lent {
		return false, nil
	}
	<-l.back
	l.mu.Lock()
	l.end()
	l.mu.Unlock()
	drain(l.back)

	frame, rest, err := l.frame, l.rest, l.ended
	l.frame, l.rest, l.ended = nil, codec.Reader{}, nil
	if frame != nil {
		return true, l.conn.finishFrame(&rest, frame)
	} else if err == errMayWait {
		err = nil
	}
	return false, err
}

// end needs mu.
func (l *loan) end() {
	if l.active {
		l.active = false
		l.stream.reclaim()
	}
}

// serve runs on a loop. It returns how many of items are left.
func (l *loan) serve(items int) (left int) {
	if !l.mu.TryLock() {
		l.list() // Another loop may be just past its last read.
		return items
	}
	defer l.mu.Unlock()
	if !l.active {
		return items
	}
	l.items = items
	err := l.serveFrames()
	if l.conn.answered {
		l.conn.answered = false
		l.stream.scheduleSend()
	}
	if err != rawio.ErrWouldBlock {
		l.ended = err
		l.end()
	}
	return l.items
}

// serveFrames returns the reason why it has stopped.
func (l *loan) serveFrames() error {
	for c := l.conn; ; {
		if _, err := c.in.Peek(1); err != nil {
			return err
		}
		if !c.hasNextFrame() || c.out.queuedBytes() >= fullFrameBytes {
			return errMayWait
		}
		if err := c.serveFrame(); err != nil {
			return err
		}
	}
}

// leaves counts an item that a loop has come to, and reports whether it must leave that to the stream's goroutine.
func (l *loan) leaves(kind itemKind) bool {
	l.items--
	return l.items < 0 || kind == itemLocate || kind == itemLeads
}

// lend has Read return rawio.ErrWouldBlock where it would wait. It does nothing, and reports false, if it would not wait now.
func (s *stream) lend(l *loan) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed && len(s.input) == 0 {
		s.loan = l
	}
	return s.loan != nil
}

func (s *stream) reclaim() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wakeReader()
	s.loan = nil
}

// wakeReader wakes the stream's own goroutine. mu must be held.
func (s *stream) wakeReader() {
	s.readable.Broadcast()
	if s.loan != nil {
		s.loan.back.Raise()
	}
}
