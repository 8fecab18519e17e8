// Package redisload sends the load's requests as Redis commands, so that a run through
// the Redis port has the same workload and the same checks as any other.
//
// It behaves as a pipelining client behind a load balancer: it knows nothing of
// ranges, and never resends. Requests that fall due together go on one connection,
// in one write. Replies come in order, so reads, writes and bulky
// requests should not share a connection, and by default they do not. A connection that
// breaks stays broken, which suits only runs without faults.
package redisload

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/wake"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/rawio"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/testing/bench/load"
)

// A Pool is connections to some nodes' Redis ports. It is safe for concurrent use.
type Pool struct {
	// Mixed has reads and writes share connections. Under overload the mix of requests that
	// are answered is then the one that was offered. Set it before the first request.
	Mixed bool

	tls     *tls.Config
	perNode int
	depth   int

	mu            sync.Mutex
	reads, writes connSet
}

// A connSet is the connections for one kind of request.
type connSet struct {
	atomic.Pointer[[]*conn]
	latest atomic.Pointer[conn]
}

// pick returns the connection that is about to write anyway. Failing that, it is
// the shorter of two queues, as one with a slow reply at its head is long.
func (l *connSet) pick() *conn {
	if c := l.latest.Load(); c != nil && c.gathering.Load() {
		return c
	}
	conns := *l.Load()
	c, other := conns[rand.IntN(len(conns))], conns[rand.IntN(len(conns))]
	if len(other.replies) < len(c.replies) {
		c = other
	}
	l.latest.Store(c)
	return c
}

// NewPool returns a pool that opens perNode connections to each node for reads,
// and as many for writes. A connection refuses requests while depth of them are
// unanswered. A nil config means no TLS.
func NewPool(perNode, depth int, config *tls.Config) *Pool {
	p := &Pool{tls: config, perNode: perNode, depth: depth}
	p.reads.Store(new([]*conn))
	p.writes.Store(new([]*conn))
	return p
}

// Add connects to a node, which gets its share of requests from then on.
func (p *Pool) Add(ctx context.Context, addr string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	dial := new(net.Dialer).DialContext
	if p.tls != nil {
		dial = (&tls.Dialer{Config: p.tls}).DialContext
	}
	for range p.perNode {
		for _, set := range []*connSet{&p.reads, &p.writes} {
			socket, err := dial(ctx, "tcp", addr)
			if err != nil {
				return err
			}
			c := &conn{socket: rawio.Wrap(socket), wake: wake.NewSignal(), replies: make(chan awaited, p.depth)}
			go c.writeLoop()
			go c.readLoop()
			set.Store(new(append(slices.Clone(*set.Load()), c)))
		}
	}
	return nil
}

// Close ends all requests.
func (p *Pool) Close() {
	for _, c := range slices.Concat(*p.reads.Load(), *p.writes.Load()) {
		c.fail(router.ErrClosed)
	}
}

// Start has the contract of router.Router's, but a scan comes in one page, and
// there is no call to cancel. Some node must have been added.
func (p *Pool) Start(req wire.Request, timeout time.Duration, done func(wire.Response, error)) {
	set := &p.reads
	if p.Mixed && rand.IntN(2) == 0 || !p.Mixed && req.Op.Writes() {
		set = &p.writes
	}
	set.pick().Start(req, timeout, done)
}

// Pipelines returns all connections, for a caller that chooses among them itself. Each
// answers in the order of its requests, on one goroutine, unless it fails them unsent.
func (p *Pool) Pipelines() (all []load.Sender) {
	for _, c := range slices.Concat(*p.reads.Load(), *p.writes.Load()) {
		all = append(all, c)
	}
	return all
}

const (
	maxGathered   = 32 // Commands in one write, before the next go elsewhere.
	deadlineCheck = time.Second
)

type awaited struct {
	op       wire.Op
	deadline time.Time
	done     func(wire.Response, error)
}

// A conn is one pipeline. Its replies are awaited in the order of its commands. fail closes
// replies and wake as it sets broken, so a sender must look at broken first.
type conn struct {
	socket  net.Conn
	wake    wake.Signal
	replies chan awaited

	gathering atomic.Bool // unsent has commands, and room for more.
	head      awaited     // The read loop's: whose reply is next, if done is set.

	mu       sync.Mutex
	unsent   []byte
	commands int // In unsent.
	broken   error
}

func (c *conn) Start(req wire.Request, timeout time.Duration, done func(wire.Response, error)) {
	if err := c.send(&req, awaited{req.Op, time.Now().Add(timeout), done}); err != nil {
		done(wire.Response{}, fmt.Errorf("%w: %w", router.ErrNotApplied, err))
	}
}

func (c *conn) send(req *wire.Request, a awaited) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.broken != nil {
		return c.broken
	}
	select {
	case c.replies <- a:
	default:
		return router.ErrOverloaded
	}
	c.unsent = appendCommand(c.unsent, req)
	c.commands++
	c.gathering.Store(c.commands < maxGathered)
	c.wake.Raise()
	return nil
}

// fail returns the first reason that the connection was given.
func (c *conn) fail(err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.broken == nil {
		c.broken = err
		c.gathering.Store(false)
		c.socket.Close()
		close(c.wake)
		close(c.replies)
	}
	return c.broken
}

func (c *conn) writeLoop() {
	var batch []byte
	for range c.wake {
		c.mu.Lock()
		batch, c.unsent, c.commands = c.unsent, batch[:0], 0
		c.gathering.Store(false)
		c.mu.Unlock()
		if len(batch) == 0 {
			continue
		}
		if _, err := c.socket.Write(batch); err != nil {
			c.fail(err)
		}
	}
}

// readLoop waits on the socket, not on the queue, so that a request wakes it once.
func (c *conn) readLoop() {
	in := bufio.NewReaderSize(c, 64<<10)
	_ = c.socket.SetReadDeadline(time.Now()) // If it fails, so does the read.
	r, err := readReply(in)
	for ; err == nil && c.awaits(); r, err = readReply(in) {
		a := c.head
		c.head = awaited{}
		a.done(r.response(a.op))
	}
	broken := c.fail(cmp.Or(err, errors.New("a reply to no command")))
	for ; c.awaits(); c.head = (awaited{}) {
		c.head.done(wire.Response{}, fmt.Errorf("%w: %w", lostAnswerOf(c.head.op), broken))
	}
}

// awaits reports whether a reply is owed, and if so sets head.
func (c *conn) awaits() bool {
	if c.head.done == nil {
		select {
		case c.head = <-c.replies:
		default:
		}
	}
	return c.head.done != nil
}

// Read fails soon after the deadline of the oldest request.
func (c *conn) Read(b []byte) (int, error) {
	for {
		n, err := c.socket.Read(b)
		if n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) || c.awaits() && time.Now().After(c.head.deadline) {
			return n, err
		}
		_ = c.socket.SetReadDeadline(time.Now().Add(deadlineCheck))
	}
}

// lostAnswerOf returns what it means that an operation may have run.
func lostAnswerOf(op wire.Op) error {
	if op.Writes() {
		return router.ErrUnknown
	}
	return router.ErrNotApplied
}
