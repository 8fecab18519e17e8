package transport

import (
	"bufio"
	"context"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/codec"
	"github.com/drover-kv/drover/internal/wire"
)

// What one client connection may cost.
const (
	// Beyond these, calls are refused rather than left unread: they may all be
	// waiting for one range, and the client's other ranges must not wait too.
	maxOpenCalls = 1 << 16
	maxOpenBytes = 128 << 20

	// With this much unsent, answers to reads turn into refusals. Other answers
	// are small, and stop coming because requests are no longer read.
	maxUnsentBytes = 32 << 20

	maxBatchCalls = 256
	maxLocates    = 32
	locateTimeout = 2 * time.Second
)

// A Handler answers the native protocol.
type Handler interface {
	// Serve is given valid requests that arrived together, and may keep calls.
	// It runs on the connection's goroutine, so the connection waits for it.
	// Each call must get exactly one Answer, Reply or ReplyAmong.
	Serve(who Principal, calls []Call)

	// Locate runs on a goroutine of its own, and may block until ctx ends.
	Locate(ctx context.Context, q wire.Locate) wire.Located
}

// A Call is a request that awaits its response.
type Call struct {
	Request wire.Request

	client *servedConn
	id     uint64
	size   int32
	read   bool
}

// Answer responds from within Serve, on its goroutine, which also does the send
// and so saves waking another. It blocks if the client is slow. resp is copied.
func (c *Call) Answer(resp wire.Response) {
	c.client.answered = true
	if c.respond(&resp) >= fullFrameBytes {
		c.client.out.flush()
	}
}

// Reply responds from any goroutine, and never blocks. resp is copied.
func (c *Call) Reply(resp wire.Response) {
	if c.client.ctx.Err() == nil {
		c.respond(&resp)
		c.client.out.offer()
	}
}

// ReplyAmong is Reply, but leaves the writing to sends.
func (c *Call) ReplyAmong(sends *Sends, resp wire.Response) {
	if c.client.ctx.Err() == nil {
		c.respond(&resp)
		sends.add(c.client.out)
	}
}

func (c *Call) respond(resp *wire.Response) (queued int) {
	c.client.openCalls.Add(-1)
	c.client.openBytes.Add(-int64(c.size))
	if c.read {
		if queued, ok := c.client.out.put(itemCall, c.id, maxUnsentBytes, resp.Append); ok {
			return queued
		}
		resp = &wire.Response{Code: wire.Overloaded, Detail: "the client is not reading its answers"}
	}
	queued, _ = c.client.out.put(itemCall, c.id, math.MaxInt, resp.Append)
	return queued
}

// A servedConn is the node's end of a client's connection.
type servedConn struct {
	ctx       context.Context
	handler   Handler
	who       Principal
	out       *outbox
	helpers   sync.WaitGroup
	openCalls atomic.Int64
	openBytes atomic.Int64
	locates   atomic.Int32

	// For the reading goroutine only.
	batch    []Call
	answered bool // It has queued something, and owes a flush.
}

func serveClient(ctx context.Context, conn net.Conn, handler Handler) error {
	ctx, cancel := context.WithCancel(ctx)
	c := &servedConn{ctx: ctx, handler: handler, who: PrincipalOf(conn), out: newOutbox(conn, true)}
	defer c.helpers.Wait()
	defer socket(conn).Close()
	defer cancel()
	c.helpers.Go(func() { c.out.run(ctx.Done()) })
	var guard stallGuard
	c.helpers.Go(func() { guard.watch(ctx, socket(conn)) })
	in := frameReader{from: bufio.NewReaderSize(conn, readBufferBytes), limit: maxRequestFrame}
	for {
		body, err := guard.read(&in)
		if err != nil {
			return err
		}
		crowded, err := c.serveFrame(codec.NewReader(body))
		if err != nil {
			return err
		}
		if c.answered && crowded {
			c.out.spacer.expectAnother() // Answers to writes can leave with the next reads'.
		}
		// This blocks on a client that does not read, which is the back-pressure.
		if c.answered || c.out.queuedBytes() >= fullFrameBytes {
			c.answered = false
			c.out.flush()
		}
	}
}

func (c *servedConn) serveFrame(r *codec.Reader) (crowded bool, err error) {
	for r.More() {
		switch kind, id := codec.Uint[itemKind](r), codec.Uint[uint64](r); kind {
		case itemCall:
			if req := wire.ReadRequest(r); r.Err() == nil {
				c.admit(id, &req)
			}
		case itemLocate:
			if q := wire.ReadLocate(r); r.Err() == nil {
				c.locate(id, q)
			}
		case itemCrowded:
			crowded = true
		case itemPing:
			c.answered = true
			c.out.put(itemPing, id, math.MaxInt, noBody)
		default:
			r.Fail()
		}
	}
	c.serveBatch()
	return crowded, r.Err()
}

func (c *servedConn) admit(id uint64, req *wire.Request) {
	call := Call{Request: *req, client: c, id: id, size: int32(req.Size()), read: !req.Op.Writes()}
	calls, bytes := c.openCalls.Add(1), c.openBytes.Add(int64(call.size))
	if err := req.Validate(); err != nil {
		call.Answer(wire.Response{Code: wire.Invalid, Detail: err.Error()})
	} else if calls > maxOpenCalls || bytes > maxOpenBytes {
		call.Answer(wire.Response{Code: wire.Overloaded, Detail: "too many requests outstanding on one connection"})
	} else if c.batch = append(c.batch, call); len(c.batch) == maxBatchCalls {
		c.serveBatch()
	}
}

func (c *servedConn) serveBatch() {
	if len(c.batch) == 0 {
		return
	}
	calls := slices.Clone(c.batch)
	clear(c.batch)
	c.batch = c.batch[:0]
	c.handler.Serve(c.who, calls)
}

func (c *servedConn) locate(id uint64, q wire.Locate) {
	answer := func(found wire.Located) {
		if _, ok := c.out.put(itemLocate, id, maxUnsentBytes, found.Append); !ok {
			c.out.put(itemLocate, id, math.MaxInt, wire.Located{}.Append)
		}
		c.locates.Add(-1)
		c.out.kick()
	}
	if c.locates.Add(1) > maxLocates {
		answer(wire.Located{}) // The client will ask another node.
		return
	}
	c.helpers.Go(func() {
		ctx, cancel := context.WithTimeout(c.ctx, locateTimeout)
		defer cancel()
		found := c.handler.Locate(ctx, q)
		found.Routes = found.Routes[:min(len(found.Routes), int(q.Limit))]
		answer(found)
	})
}
