package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/rawio"
)

// streamWindow is how many bytes of a stream may be on their way or unread. So a stream
// whose reader has stopped holds up no Raft message, and a busy one puts little ahead of them.
const streamWindow = 256 << 10

// A stream's frame begins with streamMark, which is no wire.Kind. Then come the stream's
// ID, flags, the credit that is returned to the writer, and the data.
const (
	streamMark = 0

	streamOpens  = 1 << 0
	streamCloses = 1 << 1
)

var errNoLink = errors.New("the node cannot be reached")

// A stream is a net.Conn within the Raft connection of two nodes, and ends with that. It
// carries the requests that a node's Redis port forwards. Its bytes leave and arrive with the
// loop's rounds, so they cost no system call of their own.
//
// Whoever gives it output, flags or half a window of credit to send must schedule it.
//
// Invariant: a stream is in Peers.dueStreams at most once. flushStreams checks it.
type stream struct {
	net.Conn // The Raft connection, for its addresses and its certificate only.

	peers     *Peers
	id        uint64 // Odd if the node that dialed the connection opened the stream.
	carrier   *peerConn
	twin      *stream     // The other end, if that is in this node too. There is then no connection.
	gathering atomic.Bool // A flush is about to follow, so a write need not ask for one.

	mu                 sync.Mutex
	readable, writable sync.Cond
	input, output      []byte
	read               int    // How many bytes of input have been read.
	credit             int    // What may still be written.
	consumed           int    // What has been read, and not yet returned as credit.
	flags              uint8  // For the next frame.
	gather             func() // See gatherWith.
	asker              *Conn  // See answerTo.
	loan               *loan  // While the loops serve its requests.
	due                bool
	closed             bool
}

// dialStream opens a stream to a peer, which treats it like a new connection to its port
// that is known to come from a node. Any goroutine may call it.
func (p *Peers) dialStream(ctx context.Context, to ranges.NodeID) (*stream, error) {
	opened := make(chan *stream, 1)
	p.reshape(func() {
		p.link(linkID{to, wire.LaneRaft}).whenConnected(func(c *peerConn) { opened <- c.openStream() })
	})
	select {
	case s := <-opened:
		if s == nil {
			return nil, fmt.Errorf("%v: %w", to, errNoLink)
		}
		return s, nil
	case <-ctx.Done():
		go p.closeLateStream(opened)
		return nil, ctx.Err()
	case <-p.ctx.Done():
		return nil, errClosed
	}
}

func (p *Peers) closeLateStream(opened <-chan *stream) {
	select {
	case s := <-opened:
		if s != nil {
			s.Close()
		}
	case <-p.ctx.Done():
	}
}

// openStream returns nil for a nil connection.
func (c *peerConn) openStream() *stream {
	if c == nil {
		return nil
	}
	c.lastStream += 2
	id := c.lastStream
	if c.dialed {
		id--
	}
	s := c.newStream(id)
	s.flags = streamOpens
	s.flush()
	return s
}

func (p *Peers) newStream() *stream {
	s := &stream{peers: p, credit: streamWindow}
	s.readable.L, s.writable.L = &s.mu, &s.mu
	return s
}

func (c *peerConn) newStream(id uint64) *stream {
	s := c.link.peers.newStream()
	s.Conn, s.id, s.carrier = c.conn, id, c
	c.streams.Store(id, s)
	return s
}

// stream returns nil for one that has ended.
func (c *peerConn) stream(id uint64) *stream {
	found, _ := c.streams.Load(id)
	s, _ := found.(*stream)
	return s
}

// receiveStream takes a stream's frame, after its mark.
func (c *peerConn) receiveStream(r *codec.Reader) error {
	id, flags, credit, data := codec.Uint[uint64](r), codec.Uint[uint8](r), codec.Uint[uint32](r), r.Bytes()
	if err := r.Close(); err != nil {
		return err
	}
	s := c.stream(id)
	// A connection that is not the sender is about to be closed, with the stream.
	if s == nil && flags&streamOpens != 0 && c.link.sender() == c {
		s = c.newStream(id)
		c.link.peers.accept(s)
	}
	if s == nil {
		return nil // It was closed at this end.
	}
	if flags&streamCloses != 0 {
		c.streams.Delete(id)
	}
	if unread := s.receive(flags, int(credit), data); unread > streamWindow {
		return fmt.Errorf("%w: a stream exceeds its window", errBadFrame)
	}
	return nil
}

// receive runs on the loop, and takes what the other end has flushed.
func (s *stream) receive(flags uint8, credit int, data []byte) (unread int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.input, s.credit, s.closed = append(s.input, data...), s.credit+credit, s.closed || flags&streamCloses != 0
	switch p := s.peers; {
	case s.closed || s.asker == nil && s.loan == nil:
		s.wakeReader()
	case len(data) == 0:
	case s.loan != nil:
		s.loan.list()
	default:
		p.mu.Lock()
		p.answered = append(p.answered, s.asker)
		p.mu.Unlock()
	}
	s.writable.Broadcast()
	return len(s.input) - s.read
}

// endStreams ends the connection's streams, without a word to the other end.
func (c *peerConn) endStreams() {
	for _, s := range c.streams.Range {
		s.(*stream).end()
	}
	c.streams.Clear()
}

func (s *stream) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	s.wakeReader()
	s.writable.Broadcast()
}

// gatherWith has the loop call gather, which may call Offer, before it sends the stream's bytes.
func (s *stream) gatherWith(gather func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gather = gather
}

// flushStreams runs at the end of a round. It reports false if another loop is in it, which may miss what is due.
func (p *Peers) flushStreams() bool {
	if !p.flushing.TryLock() {
		return false
	}
	defer p.flushing.Unlock()
	p.mu.Lock()
	due := p.dueStreams
	p.dueStreams = nil
	p.mu.Unlock()
	for _, s := range due {
		s.mu.Lock()
		if !s.due {
			panic("transport: a stream is listed as due twice")
		}
		gather := s.gather
		s.due = false
		s.mu.Unlock()
		if gather != nil {
			s.gathering.Store(true)
			gather()
			s.gathering.Store(false)
		}
		s.flush()
	}
	return true
}

// flush runs on the loop, and adds a frame to what the round sends.
func (s *stream) flush() {
	if s.twin != nil {
		s.flushToTwin()
		return
	}
	c := s.carrier
	if c.stream(s.id) != s {
		return
	}
	f := newFrames()
	f.next()
	s.mu.Lock()
	f.buf = codec.AppendUint(codec.AppendUint(append(f.buf, streamMark), s.id), s.flags)
	f.buf = codec.AppendBytes(codec.AppendUint(f.buf, uint32(s.consumed)), s.output)
	if s.flags&streamCloses != 0 {
		c.streams.Delete(s.id)
	}
	s.output, s.consumed, s.flags = s.output[:0], 0, 0
	s.mu.Unlock()
	if err := f.writeTo(c.conn); err != nil {
		c.fail(err)
	}
	c.link.list()
}

// flushToTwin may hold both ends' locks, since nothing else does and one loop at a time runs it.
func (s *stream) flushToTwin() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.twin.receive(s.flags, s.consumed, s.output)
	s.output, s.consumed, s.flags = s.output[:0], 0, 0
}

// scheduleSend has the loop gather and flush at the end of its current or next round.
func (s *stream) scheduleSend() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.schedule()
}

// schedule is scheduleSend with mu held.
func (s *stream) schedule() {
	if s.due {
		return
	}
	s.due = true
	p := s.peers
	p.mu.Lock()
	p.dueStreams = append(p.dueStreams, s)
	first := len(p.dueStreams) == 1
	p.mu.Unlock()
	if first {
		p.cfg.Wake()
	}
}

// Read implements net.Conn.
func (s *stream) Read(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.input) == 0 && !s.closed {
		if s.loan != nil {
			return 0, rawio.ErrWouldBlock
		}
		s.readable.Wait()
	}
	if len(s.input) == 0 {
		return 0, io.EOF
	}
	n := copy(b, s.input[s.read:])
	s.consume(n)
	return n, nil
}

// consume follows the reading of n bytes. mu must be held.
func (s *stream) consume(n int) {
	s.read, s.consumed = s.read+n, s.consumed+n
	if s.read >= len(s.input)/2 {
		s.input, s.read = s.input[:copy(s.input, s.input[s.read:])], 0
	}
	if s.consumed >= streamWindow/2 { // Less can wait for a frame that is sent anyway.
		s.schedule()
	}
}

// Write implements net.Conn.
func (s *stream) Write(b []byte) (written int, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for written < len(b) && err == nil {
		for s.credit == 0 && !s.closed {
			s.writable.Wait()
		}
		var n int
		n, err = s.write(b[written:])
		written += n
	}
	return written, err
}

// Offer writes as much of b as the stream takes at once.
func (s *stream) Offer(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.write(b)
}

func (s *stream) write(b []byte) (int, error) {
	if s.closed {
		return 0, net.ErrClosed
	}
	n := min(len(b), s.credit)
	s.output, s.credit = append(s.output, b[:n]...), s.credit-n
	if !s.gathering.Load() {
		s.schedule()
	}
	return n, nil
}

// Close implements net.Conn. What has been written is still sent.
func (s *stream) Close() error {
	s.end()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.flags |= streamCloses
	s.schedule()
	return nil
}

// A stream has no deadlines. Both ends are nodes, and the Raft connection has a timeout of its own.

func (*stream) SetDeadline(time.Time) error      { return nil }
func (*stream) SetReadDeadline(time.Time) error  { return nil }
func (*stream) SetWriteDeadline(time.Time) error { return nil }
