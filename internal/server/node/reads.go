package node

import (
	"sync"
	"sync/atomic"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/confirm"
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

// A reader makes tentative answers without the loop: the store, or a test's stand-in.
type reader interface {
	Prefetch(store.Reads)
	Peek(req *wire.Request, buf []byte, now clock.Time) (wire.Response, *confirm.Basis, replica.Lookup)
	Fetch(req *wire.Request, buf []byte) (wire.Response, *confirm.Basis, replica.Lookup, error)
}

// A readPath serves reads without any replica taking part. A read that is small, and all in memory, gets its answer on its connection's
// goroutine. Any other goes to a pool, whose worker answers it, so a cold read, a long scan or a large value holds up no other request.
//
// An asker that confirms answers itself is sent them at once. For any other the node asks the followers: it holds an
// answer from memory meanwhile, and gives a read to the pool only afterwards, so that no large value waits.
//
// While clients' memory is nearly spent, bulky reads wait for a few workers of their own.
// Their answers are then often dropped, and in the usual pool they would keep small reads
// waiting for a worker, and the loop waiting for a core.
type readPath struct {
	loop        *loop
	store       reader
	confirmer   *confirm.Confirmer
	readers     *pool
	bulkReaders *pool
	quota       *quota.Pool
	fail        func(error)

	heldBytes atomic.Int64 // See maxHeldBytes.
}

// serveReads takes reads that arrived together. It must be called from within Serve.
func (p *readPath) serveReads(reads []submission) {
	buf := readBuffers.Get().(*[readBufferBytes]byte)
	defer readBuffers.Put(buf)
	arrival, arrived := wire.Arrival{At: clock.Now(), Mark: p.confirmer.Mark()}, reads[0].arrived
	held, declined, answered := p.newHeld(), reads[:0], 0
	var named wire.Basis
	horizon := p.confirmer.Horizon(arrival.At)
	held.horizon = horizon
	for i, s := range reads {
		if i%len(store.Reads{}) == 0 && i+1 < len(reads) {
			p.prefetch(reads[i:])
		}
		s.call.Request.Arrival = arrival
		resp, basis, lookup := p.store.Peek(&s.call.Request, buf[:0], arrival.At)
		switch tentative := lookup != replica.Declined && s.call.TakesBasis() && basis.Name(&named, horizon); {
		case tentative && lookup == replica.Answered:
			s.call.AnswerOn(&named, &resp)
			answered++
		case !tentative && (lookup == replica.Declined || !basis.Current()):
			declined = append(declined, s)
		case lookup == replica.Uncached && (tentative || basis.Confirmed(arrival.Mark)):
			p.offload(s, !tentative)
		case lookup == replica.Uncached:
			held.addUnread(s, basis)
		case basis.Confirmed(arrival.Mark) && p.confirmer.Within(horizon, clock.Now()): // The range has no other voter.
			s.call.Answer(resp)
			answered++
		default:
			held.add(s, &resp, basis)
		}
	}
	if answered > 0 { // The answers leave together, so they all took this long.
		p.loop.meter.read.recordN(sinceStart()-arrived, answered)
	}
	held.hold()
	p.loop.submit(declined...)
}

func (p *readPath) prefetch(reads []submission) {
	var first store.Reads
	for i := range min(len(first), len(reads)) {
		first[i] = &reads[i].call.Request
	}
	p.store.Prefetch(first)
}

func (p *readPath) isBulk(s submission) bool { return s.call.Bulky() && p.quota.Pressed() }

// offload has a worker serve s. confirmed says that the followers have spoken since it arrived.
func (p *readPath) offload(s submission, confirmed bool) {
	workers := p.readers
	if p.isBulk(s) {
		workers = p.bulkReaders
	}
	if workers.waiting() >= maxWaitingReads {
		p.loop.finish(s, wire.ShortForReads.Refusal(), (*transport.Call).ReplySoon)
		return
	}
	workers.add(func() {
		if workers == p.readers && p.isBulk(s) {
			p.offload(s, confirmed) // While s waited, its connection's answers turned out to be large.
		} else {
			p.fetch(s, workers, confirmed)
		}
	})
}

// fetch serves s on one of the workers.
func (p *readPath) fetch(s submission, workers *pool, confirmed bool) {
	req := &s.call.Request
	if sinceStart()-s.arrived > admission.Horizon && req.Deadline < clock.Now() {
		p.loop.finish(s, wire.Response{Code: wire.Expired}, (*transport.Call).ReplySoon) // Its client has given up.
		return
	}
	buf := readBuffers.Get().(*[readBufferBytes]byte)
	defer readBuffers.Put(buf)
	horizon := p.confirmer.Horizon(clock.Now())
	resp, basis, lookup, err := p.store.Fetch(req, buf[:0])
	var named wire.Basis
	reply := func(on *wire.Basis) {
		p.loop.meter.served(req.Op, resp.Code, sinceStart()-s.arrived)
		s.call.ReplyOn(on, &resp, s.call.HasOpenSiblings() || workers.waiting() > 0)
	}
	switch {
	case err != nil:
		p.fail(err)
		resp = wire.Response{Code: wire.Unavailable, Detail: "this node cannot read its disk"}
		reply(nil)
	case lookup == replica.Declined || !basis.Current():
		p.loop.submit(s)
	case basis.Confirmed(req.Arrival.Mark) && (confirmed || p.confirmer.Within(horizon, clock.Now())):
		reply(nil)
	case s.call.TakesBasis() && basis.Name(&named, horizon):
		reply(&named)
	case sinceStart()-s.arrived < confirm.HoldFor: // The voters have changed, or the connection's answers have turned out to be bulky.
		held := p.newHeld()
		held.addUnread(s, basis)
		held.hold()
	default:
		p.loop.submit(s)
	}
}
