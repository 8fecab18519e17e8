package bubble

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// delay is how long bytes take to arrive. Without one, no time would pass in a loop of calls.
const delay = 100 * time.Microsecond

var (
	listeners sync.Map     // By address.
	lastPort  atomic.Int64 // None is used twice, so no test can reach another's listener.
)

func newAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1<<16 + int(lastPort.Add(1))}
}

// Listen listens on a new address. In a bubble only Dial can reach it, and elsewhere it is a port on loopback.
func Listen() (net.Listener, error) {
	if !within() {
		return net.Listen("tcp", "127.0.0.1:0")
	}
	l := &listener{addr: newAddr(), dialed: make(chan net.Conn), closed: make(chan struct{})}
	listeners.Store(l.addr.String(), l)
	return l, nil
}

// Dial connects to an address from Listen.
func Dial(ctx context.Context, addr string) (net.Conn, error) {
	if !within() {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
	time.Sleep(2 * delay)
	if found, ok := listeners.Load(addr); ok {
		l, from, up, down := found.(*listener), newAddr(), newPipe(), newPipe()
		select {
		case l.dialed <- &conn{in: up, out: down, local: l.addr, remote: from}:
			return &conn{in: down, out: up, local: from, remote: l.addr}, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-l.closed:
		}
	}
	return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
}

type listener struct {
	addr   net.Addr
	dialed chan net.Conn
	closed chan struct{}
}

func (l *listener) Addr() net.Addr { return l.addr }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.dialed:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	if _, open := listeners.LoadAndDelete(l.addr.String()); !open {
		return net.ErrClosed
	}
	close(l.closed)
	return nil
}

// A pipe is one direction of a connection. It holds any number of bytes, so a write never waits.
type pipe struct {
	mu       sync.Mutex
	changed  *sync.Cond
	pieces   []piece
	taken    uint64
	deadline time.Time   // The reader's.
	alarm    *time.Timer // Rings then.
	unread   bool        // The reader has closed its end.
	ended    bool        // The writer has.
}

// A piece without data is the end of the stream.
type piece struct {
	data []byte
	due  time.Time
}

func (p piece) arrived() bool { return time.Until(p.due) <= 0 }

func newPipe() *pipe {
	p := new(pipe)
	p.changed = sync.NewCond(&p.mu)
	p.alarm = time.AfterFunc(0, p.wake)
	return p
}

func (p *pipe) wake() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.changed.Broadcast()
}

// send ends the stream if data is empty.
func (p *pipe) send(data []byte) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ended {
		return net.ErrClosed
	}
	p.pieces, p.ended = append(p.pieces, piece{bytes.Clone(data), time.Now().Add(delay)}), len(data) == 0
	time.AfterFunc(delay, p.wake)
	return nil
}

func (p *pipe) arrived() bool { return len(p.pieces) > 0 && p.pieces[0].arrived() }

func (p *pipe) read(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for ; ; p.changed.Wait() {
		switch {
		case p.unread:
			return 0, net.ErrClosed
		case !p.deadline.IsZero() && time.Until(p.deadline) <= 0:
			return 0, os.ErrDeadlineExceeded
		case p.arrived() && len(p.pieces[0].data) == 0:
			return 0, io.EOF
		case p.arrived():
			return p.take(b), nil
		}
	}
}

func (p *pipe) take(b []byte) (n int) {
	for n < len(b) && p.arrived() && len(p.pieces[0].data) > 0 {
		first := &p.pieces[0]
		copied := copy(b[n:], first.data)
		n, first.data = n+copied, first.data[copied:]
		if len(first.data) == 0 {
			p.pieces = p.pieces[1:]
		}
	}
	p.taken += uint64(n)
	return n
}

type conn struct {
	in, out       *pipe
	local, remote net.Addr
}

func (c *conn) LocalAddr() net.Addr        { return c.local }
func (c *conn) RemoteAddr() net.Addr       { return c.remote }
func (c *conn) Read(b []byte) (int, error) { return c.in.read(b) }

func (c *conn) Write(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	if err := c.out.send(b); err != nil {
		return 0, err
	}
	return len(b), nil
}

func (c *conn) Close() error {
	c.in.mu.Lock()
	c.in.unread = true
	c.in.mu.Unlock()
	c.in.wake()
	return c.out.send(nil)
}

func (c *conn) SetDeadline(t time.Time) error    { return c.SetReadDeadline(t) }
func (c *conn) SetWriteDeadline(time.Time) error { return nil }

func (c *conn) SetReadDeadline(t time.Time) error {
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	c.in.deadline = t
	c.in.alarm.Reset(time.Until(t))
	return nil
}

// The rest are those of a rawio.Conn.

func (c *conn) Offer(b []byte) (int, error) { return c.Write(b) }
func (c *conn) CloseWrite() error           { return c.out.send(nil) }
func (c *conn) Unanswered() time.Duration   { return 0 }
func (c *conn) Taken() uint64               { return c.in.taken }

func (c *conn) Input() (arrived, unread uint64) {
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	for _, p := range c.in.pieces {
		if p.arrived() {
			unread += uint64(len(p.data))
		}
	}
	return c.in.taken + unread, unread
}

func (c *conn) PeerClosed() bool {
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	return c.in.ended && c.in.pieces[len(c.in.pieces)-1].arrived()
}
