package transport

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/wake"
	"github.com/drover-kv/drover/internal/net/poll"
	"github.com/drover-kv/drover/internal/net/rawio"
)

// roundItems is how many of clients' items a round serves. Whatever else has arrived goes to the connections' own goroutines.
const roundItems = 512

// errMayWait stops a loop before anything that could hold it up. The connection's own goroutine goes on from there.
var errMayWait = errors.New("this is not for a loop to do")

// A Lending says which of clients' connections the loops have time to serve.
type Lending uint32

// Each of these includes the one before.
const (
	LendNothing Lending = iota
	LendStreams         // Those within peers' connections, whose input a loop has read anyway.
	LendSockets
)

// Loans are the clients' connections that a node's loops serve in their rounds. Their input then wakes no thread,
// and all answers of a round share one send. See journal/decisions/the-beat.md.
//
// A connection's goroutine lends it between two frames, and sleeps until it comes back. A loop runs the same code for it, but
// gives it back before anything that may wait: the rest of a frame, memory, a turn, a lookup, or a client that does not read.
type Loans struct {
	Poller *poll.Poller // The loops'.
	Sends  *Sends       // The loops offer these at the end of each round.
	Wake   func()       // Has a loop make a round.

	wanted atomic.Uint32 // A Lending.

	mu      sync.Mutex
	sockets map[int]*loan // By descriptor.
	due     []*loan       // They may have input that the poller cannot see.
}

// Want takes effect at each connection's next frame.
func (ls *Loans) Want(l Lending) {
	if ls.Wanted() != l {
		ls.wanted.Store(uint32(l))
	}
}

// Wanted returns what Want was last given.
func (ls *Loans) Wanted() Lending { return Lending(ls.wanted.Load()) }

// Recall gives all sockets back at once. Any goroutine may call it.
func (ls *Loans) Recall() {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for _, l := range ls.sockets {
		l.back.Raise()
	}
}

// Serve serves the streams that have input, and the sockets among the descriptors that the Poller has reported. It never waits.
func (ls *Loans) Serve(readable []int) {
	var few [64]*loan
	ls.mu.Lock()
	due := append(few[:0], ls.due...)
	for _, l := range due {
		l.listed = false
	}
	clear(ls.due)
	ls.due = ls.due[:0]
	for _, fd := range readable {
		if l := ls.sockets[fd]; l != nil {
			due = append(due, l)
		}
	}
	ls.mu.Unlock()
	items := roundItems
	for _, l := range due {
		items = l.serve(items)
	}
}

// A lendable is a rawio.Conn or a stream.
type lendable interface {
	lend(*loan) bool
	Reclaim()
	Readable()
}

type lendableSocket struct{ *rawio.Conn }

func (s lendableSocket) lend(l *loan) bool { return s.Lend(l) }

// A loan is a connection's part in Loans.
type loan struct {
	loans  *Loans // Nil if it cannot be lent.
	conn   *servedConn
	source lendable
	needs  Lending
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

func (l *loan) init(ls *Loans, c *servedConn, source io.Reader) {
	switch source := source.(type) {
	case *rawio.Conn:
		l.source, l.needs = lendableSocket{source}, LendSockets
	case *stream:
		l.source, l.needs = source, LendStreams
	default:
		return
	}
	l.loans, l.conn, l.back = ls, c, wake.NewSignal()
}

func (l *loan) wanted() bool { return l.loans != nil && l.loans.Wanted() >= l.needs }

// Add implements rawio.Watcher.
func (l *loan) Add(fd int) error {
	ls := l.loans
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if err := ls.Poller.Add(fd); err != nil {
		return err
	}
	if ls.sockets == nil {
		ls.sockets = map[int]*loan{}
	}
	ls.sockets[fd] = l
	return nil
}

// Remove implements rawio.Watcher.
func (l *loan) Remove(fd int) {
	ls := l.loans
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.Poller.Remove(fd)
	delete(ls.sockets, fd)
	l.back.Raise()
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

// last lends the connection, and returns when it has come back. It reports whether it has then finished a frame that a loop had begun.
func (l *loan) last() (finished bool, err error) {
	l.mu.Lock()
	l.active = l.source.lend(l)
	lent := l.active
	l.mu.Unlock()
	if !lent {
		return false, nil
	}
	l.list() // TLS, or a stream, may hold input.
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
		l.source.Reclaim()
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
	c := l.conn
	l.items = items
	l.source.Readable()
	err := l.serveFrames()
	if c.answered {
		c.answered = false
		l.loans.Sends.add(c.out)
	}
	if !errors.Is(err, rawio.ErrWouldBlock) {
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
		if !l.wanted() || !c.hasNextFrame() || c.out.queuedBytes() >= fullFrameBytes {
			return errMayWait
		}
		if err := c.serveFrame(); err != nil {
			return err
		}
	}
}

// leaves counts an item that a loop has come to, and reports whether it must leave that to the connection's goroutine.
func (l *loan) leaves(kind itemKind) bool {
	l.items--
	return l.items < 0 || kind == itemLocate || kind == itemLeads
}
