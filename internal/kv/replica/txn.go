package replica

import (
	"time"

	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/confirm"
	"github.com/drover-kv/drover/internal/kv/replica/txn"
	"github.com/drover-kv/drover/internal/kv/statemachine"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

// txnHost connects a replica to package txn, and is a leader's txn.Host.
type txnHost Replica

func (h *txnHost) Wake()                      { (*Replica)(h).Wake() }
func (h *txnHost) RangeEnd(key []byte) string { return h.env.RangeEnd(key) }

func (h *txnHost) Call(req wire.Request, timeout time.Duration, done func(wire.Response)) {
	if l := h.reader.lease.Load(); l != nil && req.Op == wire.Prepare { // So that the Decide need not wait for its witness.
		h.lead.asked.confirm((*Replica)(h), confirm.Claim{Basis: &l.Basis, Mark: h.Peers.Mark()})
	}
	h.env.Call(req, timeout, done)
}

func (h *txnHost) Relay(offer wire.PostOffer, timeout time.Duration, done func(wire.Response)) {
	h.env.Relay(offer, timeout, done)
}

func (h *txnHost) Read(work, done func()) { h.env.Read(func() error { work(); return nil }, done) }

// Measure reads long values only while some key of the range is due, since a deadline lies within its value.
// It stops that once it has met more live ones than any transaction may have.
func (h *txnHost) Measure(keys [][]byte, done func(intent.Lengths)) {
	db, space, lengths := h.env.Engine, h.State.Home.Space, make(intent.Lengths, len(keys))
	locks, due := h.reader.locks.Load(), h.State.Expiring().Due
	now := statemachine.Decoder{Marker: h.State.Decoder().Marker, Clock: h.lead.expiry.Estimate()}
	h.env.Read(func() (err error) {
		buf, total := make([]byte, 0, engine.SmallValueBytes), int64(0)
		for i := 0; i < len(keys) && err == nil; i++ {
			value, found, known := db.GetCached(space, keys[i], buf[:0])
			switch {
			case known:
			case due != 0 && due <= now.Clock && total <= wire.MaxOutcomeBytes+wire.MaxWrittenBytes:
				value, found, err = db.Get(space, keys[i], buf[:0])
			default:
				err = db.Measure(space, ranges.Span{Start: string(keys[i]), End: string(keys[i]) + "\x00"}, func(_ []byte, length int) bool {
					lengths[i] = uint32(length)
					return false
				})
			}
			if found {
				if _, _, live := now.Decode(value); live {
					lengths[i] = uint32(len(value))
				}
				buf, total = value, total+int64(lengths[i])
			}
		}
		return err
	}, func() {
		for i, key := range keys {
			if length, changes := locks.LengthToCome(key); changes { // Its transaction may have been answered.
				lengths[i] = min(lengths[i], uint32(length))
			}
		}
		done(lengths)
	})
}

func (h *txnHost) IsShort(key []byte) bool {
	_, known := (*valueCache)(h).Length(key)
	return known
}

func (h *txnHost) Answer(c txn.Call, resp wire.Response) {
	if c.Own {
		c.Reply(resp)
	} else {
		h.env.Reply(c.Req, c.Reply, resp)
	}
}

func (h *txnHost) SessionsHaveRoom() bool {
	return !h.env.Sessions.Swells(h.lead.Followers, h.sessionShare.Bytes, &wire.Request{Options: wire.Options{Room: wire.MaxValueBytes}})
}

// desk returns that of a leader which serves, and opens it if need be.
func (h *txnHost) desk() *txn.Desk {
	if h.lead.desk == nil {
		h.lead.desk = txn.NewDesk(&h.lead.Leader, h, &h.env.Transactions)
		h.Wake()
	}
	return h.lead.desk
}

// takesWrite reports whether the desk has taken a call that was about to be proposed. It then leaves the replica's queue.
func (h *txnHost) takesWrite(c call) bool {
	if h.lead.desk == nil && !c.req.Op.OfTransaction() {
		return false
	}
	return h.offer(c, h.desk().TakesWrite)
}

// takesRead is takesWrite for a read that was about to be served. If not, it sets c's clock, and prepares for what its options ask.
func (h *txnHost) takesRead(c *call) bool {
	if h.lead.desk != nil && h.offer(*c, h.lead.desk.TakesRead) {
		return true
	}
	if c.saw.Lock == "" {
		c.saw.Clock = h.State.Clock()
	}
	c.saw.Lock = "" // If the read comes back for a later clock, it must wait for the lock of that time.
	if c.req.Options.Has(wire.ReturnVersion) {
		h.reader.counted.Store(uint64(txn.TenureOf(&h.Own)))
	}
	if c.req.Options.Has(wire.Watch) {
		number, reply := h.desk().Watch(c.req.Key), c.reply
		c.reply = func(resp wire.Response) {
			resp.Number = number
			reply(resp)
		}
	}
	return false
}

func (h *txnHost) offer(c call, takes func(txn.Call) bool) bool {
	q, bytes := h.calls.queueOf(c), c.bytes()
	h.calls.count(q, c, -bytes) // First, since the desk may answer it or change it.
	taken := takes(txn.Call{Req: c.req, Reply: c.reply, Mark: c.mark, Waited: c.waited, Own: c.own, Saw: c.saw})
	if !taken {
		h.calls.count(q, c, c.bytes())
	}
	return taken
}

// queue puts the desk's calls at the heads of the replica's queues. They have been admitted before, or hold locks.
// Each keeps its mark. If it had to wait there for new heartbeats, a stream of them would keep the queue shut.
func (h *txnHost) queue(calls []txn.Call) {
	if len(calls) == 0 {
		return
	}
	cs := &h.calls
	reads, writes := cs.reads.calls, cs.writes.calls
	cs.reads.calls, cs.writes.calls = nil, nil
	for _, from := range calls {
		c := call{req: from.Req, reply: from.Reply, arrived: h.env.Now(), mark: from.Mark, waited: from.Waited, own: from.Own, saw: from.Saw}
		q := cs.queueOf(c)
		if q == &cs.reads && mutant.On("returning-read-is-confirmed-again") || q == &cs.writes && mutant.On("returning-write-needs-a-new-witness") {
			c.mark = h.Peers.Mark()
		}
		q.calls = append(q.calls, c)
		cs.count(q, c, c.bytes())
	}
	cs.reads.calls, cs.writes.calls = ahead(cs.reads.calls, reads), ahead(cs.writes.calls, writes)
}

// drive comes before a leader serves its queues.
func (h *txnHost) drive() {
	if h.lead.desk != nil || h.State.Transactions() != nil {
		h.queue(h.desk().Drive())
	}
}

// stepDown follows the end of the leadership l.
func (h *txnHost) stepDown(l *leadership) {
	h.reader.counted.Store(0)
	h.reader.locks.Store(nil)
	if l.desk != nil {
		h.queue(l.desk.Close())
	}
}

// write stores batch, and tells those who need to know of its keys and locks.
func (h *txnHost) write(batch *engine.Batch) (seq engine.Seq) {
	if h.reader.counted.Load() == 0 {
		seq = h.env.Engine.Write(batch)
	} else {
		h.env.Transactions.Versions.Store(batch, &h.env.versionSlots, func() { seq = h.env.Engine.Write(batch) })
	}
	h.countBytes(h.State.Transactions().InMemory())
	if h.lead != nil && h.lead.desk != nil {
		if !h.lead.expiry.JustSwept() || mutant.On("sweep-ends-a-watch") { // That removes only what reads as missing.
			h.lead.desk.Stored(batch)
		}
		h.publishLocks()
	}
	return seq
}

// publishLocks must come after a key's data is stored, before a Prepare is answered, and before a leader's first lease.
func (h *txnHost) publishLocks() { h.reader.locks.Store(h.State.Transactions().Share()) }

func (h *txnHost) countBytes(bytes int64) {
	if bytes != h.intentBytes {
		h.env.Transactions.Bytes.Add(bytes - h.intentBytes)
		h.intentBytes = bytes
	}
}
