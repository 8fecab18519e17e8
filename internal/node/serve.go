package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/quota"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/transport"
	"github.com/drover-kv/drover/internal/wire"
)

const (
	// A Get that takes longer than slowGet has probably been to the disk. Each
	// adds slowCost to a score from which each fast one takes 1, so Gets leave
	// the connection's goroutine when more than about one in 16 is slow. A very
	// slow one adds more, and at 10 ms is enough by itself.
	slowGet      = 200 * time.Microsecond
	slowCost     = 16
	offloadScore = 64
	maxScore     = 256

	// Copying a large value is slow too, but says nothing about other Gets.
	copyPerByte = time.Nanosecond

	// inlineBudget is the most that one batch of Gets may hold up a connection.
	inlineBudget = time.Millisecond

	maxWaitingReads = 8192
	maxPooledValue  = 64 << 10
)

var valueBuffers = sync.Pool{New: func() any { return new([]byte) }}

// A door serves the native protocol. Reads under a lease never touch the loop:
// fast ones run where they arrive, and slow ones in a pool, so that they do not
// hold up the connection. All else goes to the loop, a batch at a time.
//
// While clients' memory is nearly spent, bulky reads wait for a few workers of their own.
// Their answers are then often dropped, and a thousand connections that each copied one
// would keep every other goroutine waiting for a core, the loop among them.
type door struct {
	loop        *loop
	readers     *pool
	bulkReaders *pool
	quota       *quota.Pool
	meter       *meter
	tryRead     func(*wire.Request, []byte) (wire.Response, bool, error)
	locate      func(context.Context, wire.Locate) wire.Located
	fail        func(error)

	score atomic.Int32
}

// Locate implements transport.Handler.
func (d *door) Locate(ctx context.Context, q wire.Locate) wire.Located { return d.locate(ctx, q) }

// Serve implements transport.Handler.
func (d *door) Serve(who transport.Principal, calls []transport.Call) {
	arrived := sinceStart()
	var writeSpace, readSpace [32]submission
	writes, reads := writeSpace[:0], readSpace[:0]
	for i := range calls {
		s := submission{&calls[i], arrived}
		switch why := denial(who, &s.call.Request); {
		case why != "":
			d.finish(s, wire.Response{Code: wire.Denied, Detail: why}, (*transport.Call).Answer)
		case s.call.Request.Op.Writes():
			writes = append(writes, s)
		default:
			reads = append(reads, s)
		}
	}
	d.submit(writes)

	began := sinceStart()
	unleased, now := writeSpace[:0], began
	for _, s := range reads {
		if s.call.Request.Op == wire.Scan || now-began > inlineBudget || d.score.Load() >= offloadScore || d.isBulk(s) {
			d.offload(s)
			continue
		}
		var served bool
		if now, served = d.read(s, now, (*transport.Call).Answer); !served {
			unleased = append(unleased, s)
		}
	}
	d.submit(unleased)
}

func (d *door) submit(batch []submission) {
	if len(batch) == 0 {
		return
	}
	if d.loop.inbox.submit(batch) {
		return
	}
	for _, s := range batch {
		d.refuse(s)
	}
}

func (d *door) isBulk(s submission) bool { return s.call.Bulky() && d.quota.Pressed() }

func (d *door) offload(s submission) {
	workers := d.readers
	if d.isBulk(s) {
		workers = d.bulkReaders
	}
	if workers.waiting() >= maxWaitingReads {
		d.refuse(s)
		return
	}
	workers.add(func() {
		if workers == d.readers && d.isBulk(s) {
			d.offload(s) // Its connection has shown meanwhile what it asks for.
		} else if _, served := d.read(s, sinceStart(), (*transport.Call).Reply); !served {
			d.submit([]submission{s})
		}
	})
}

// read serves s if its range holds a lease, and returns the time.
func (d *door) read(s submission, began time.Duration, respond func(*transport.Call, wire.Response)) (time.Duration, bool) {
	buf := valueBuffers.Get().(*[]byte)
	defer valueBuffers.Put(buf)
	resp, served, err := d.tryRead(&s.call.Request, (*buf)[:0])
	if err != nil {
		d.fail(err)
		resp, served = wire.Response{Code: wire.Unavailable, Detail: "this node cannot read its disk"}, true
	}
	now := sinceStart()
	if !served {
		return now, false
	}
	if s.call.Request.Op == wire.Get {
		d.noteGet(now-began, len(resp.Value))
	}
	d.meter.served(s.call.Request.Op, resp.Code, now-s.arrived)
	if cap(resp.Value) > cap(*buf) && cap(resp.Value) <= maxPooledValue {
		*buf = make([]byte, 0, 2*cap(resp.Value))
	}
	respond(s.call, resp) // It comes last, since it may wait for the client with resp's value copied.
	return now, true
}

// get serves a Get of this node's own Redis door on the caller's goroutine, if its
// range holds a lease and Gets have been fast, and there is room for a large value.
func (d *door) get(id ranges.RangeID, key []byte) (wire.Response, bool) {
	if d.score.Load() >= offloadScore || d.quota.Pressed() {
		return wire.Response{}, false
	}
	began := sinceStart()
	resp, served, err := d.tryRead(&wire.Request{Op: wire.Get, Range: id, Key: key}, nil)
	if err != nil {
		d.fail(err)
	}
	if err != nil || !served {
		return wire.Response{}, false
	}
	took := sinceStart() - began
	d.noteGet(took, len(resp.Value))
	d.meter.served(wire.Get, resp.Code, took)
	return resp, true
}

// noteGet may lose an update to a race, which a rough score can afford.
func (d *door) noteGet(took time.Duration, bytes int) {
	took -= time.Duration(bytes) * copyPerByte
	if score := d.score.Load(); took > slowGet {
		d.score.Store(int32(min(int64(score)+slowCost+int64(took/slowGet), maxScore)))
	} else if score > 0 {
		d.score.Store(score - 1)
	}
}

func (d *door) refuse(s submission) {
	d.finish(s, wire.Response{Code: wire.Overloaded, Detail: "the node is behind"}, (*transport.Call).Reply)
}

func (d *door) finish(s submission, resp wire.Response, respond func(*transport.Call, wire.Response)) {
	d.meter.served(s.call.Request.Op, resp.Code, sinceStart()-s.arrived)
	respond(s.call, resp)
}
