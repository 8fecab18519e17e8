package node

import (
	"context"
	"sync"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/replica"
	"github.com/drover-kv/drover/internal/kv/store"
	"github.com/drover-kv/drover/internal/net/admission"
	"github.com/drover-kv/drover/internal/net/quota"
	"github.com/drover-kv/drover/internal/net/transport"
)

const (
	maxWaitingReads = 8192

	// readBufferBytes holds any value that is served from memory, and the page of a short scan.
	readBufferBytes = 2 * engine.SmallValueBytes
)

var readBuffers = sync.Pool{New: func() any { return new([readBufferBytes]byte) }}

// A leaseReader serves reads without the loop: the store, or a test's stand-in.
type leaseReader interface {
	Prefetch(store.Reads)
	TryGet(id ranges.RangeID, key, buf []byte, now clock.Time) ([]byte, replica.Lookup)
	TryScan(req *wire.Request, buf []byte, now clock.Time) (wire.Response, replica.Lookup)
	TryRead(req *wire.Request, buf []byte) (wire.Response, bool, error)
}

// A door serves the native protocol. Reads under a lease never touch the loop. A read that
// is small, and all in memory, is answered on its connection's goroutine. Every other
// read goes to a pool, so that a cold read, a long scan or a large value holds up no other
// request. All else goes to the loop, a batch at a time.
//
// While clients' memory is nearly spent, bulky reads wait for a few workers of their own.
// Their answers are then often dropped, and in the usual pool they would keep small reads
// waiting for a worker, and the loop waiting for a core.
type door struct {
	loop        *loop
	readers     *pool
	bulkReaders *pool
	quota       *quota.Pool
	meter       *meter
	store       leaseReader
	locate      func(context.Context, wire.Locate) wire.Located
	fail        func(error)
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
	if len(reads) > 0 {
		d.submit(d.serveReads(reads))
	}
}

// serveReads answers or offloads reads that arrived together, and returns those that have no lease.
func (d *door) serveReads(reads []submission) (unleased []submission) {
	buf := readBuffers.Get().(*[readBufferBytes]byte)
	defer readBuffers.Put(buf)
	now, arrived, answered := clock.Now(), reads[0].arrived, 0
	unleased = reads[:0]
	for i, s := range reads {
		if i%len(store.Reads{}) == 0 && i+1 < len(reads) {
			d.prefetch(reads[i:])
		}
		switch resp, lookup := d.fromMemory(&s.call.Request, buf[:0], now); lookup {
		case replica.Unleased:
			unleased = append(unleased, s)
		case replica.Uncached:
			d.offload(s)
		default:
			s.call.Answer(resp)
			answered++
		}
	}
	if answered > 0 { // The answers leave together, so they all took this long.
		d.meter.read.recordN(sinceStart()-arrived, answered)
	}
	return unleased
}

func (d *door) prefetch(reads []submission) {
	var first store.Reads
	for i := range min(len(first), len(reads)) {
		first[i] = &reads[i].call.Request
	}
	d.store.Prefetch(first)
}

func (d *door) fromMemory(req *wire.Request, buf []byte, now clock.Time) (wire.Response, replica.Lookup) {
	if req.Op == wire.Scan {
		return d.store.TryScan(req, buf, now)
	}
	value, lookup := d.store.TryGet(req.Range, req.Key, buf, now)
	return responseTo(value, lookup), lookup
}

func responseTo(value []byte, lookup replica.Lookup) wire.Response {
	if lookup == replica.Missing {
		return wire.Response{Code: wire.No}
	}
	return wire.Response{Value: value}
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
		} else {
			d.read(s, workers)
		}
	})
}

// read serves s on one of the workers, or passes it to the loop if its range has no lease.
func (d *door) read(s submission, workers *pool) {
	if sinceStart()-s.arrived > admission.Horizon && s.call.Request.Deadline < clock.Now() {
		d.finish(s, wire.Response{Code: wire.Expired}, (*transport.Call).ReplySoon) // Its client has given up.
		return
	}
	buf := readBuffers.Get().(*[readBufferBytes]byte)
	defer readBuffers.Put(buf)
	resp, served, err := d.store.TryRead(&s.call.Request, buf[:0])
	if err != nil {
		d.fail(err)
		resp, served = wire.Response{Code: wire.Unavailable, Detail: "this node cannot read its disk"}, true
	}
	if !served {
		d.submit([]submission{s})
		return
	}
	d.meter.served(s.call.Request.Op, resp.Code, sinceStart()-s.arrived)
	if s.call.HasOpenSiblings() || workers.waiting() > 0 {
		s.call.ReplySoon(resp)
	} else {
		s.call.Reply(resp)
	}
}

// get serves a Get of this node's own Redis door on the caller's goroutine, if its range
// holds a lease and the value is small and in memory.
func (d *door) get(id ranges.RangeID, key, buf []byte) (wire.Response, bool) {
	// A reading from when the command arrived would not do. The connection's earlier write
	// to the key may have been applied since, by another leader.
	began := clock.Now()
	value, lookup := d.store.TryGet(id, key, buf, began)
	if lookup == replica.Unleased || lookup == replica.Uncached {
		return wire.Response{}, false
	}
	d.meter.read.record(clock.Now().Sub(began))
	return responseTo(value, lookup), true
}

func (d *door) refuse(s submission) {
	d.finish(s, wire.Response{Code: wire.Overloaded, Detail: "the node is behind"}, (*transport.Call).Reply)
}

func (d *door) finish(s submission, resp wire.Response, respond func(*transport.Call, wire.Response)) {
	d.meter.served(s.call.Request.Op, resp.Code, sinceStart()-s.arrived)
	respond(s.call, resp)
}
