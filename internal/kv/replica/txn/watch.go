package txn

import (
	"cmp"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/replica/view"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

// The data holds no versions, so a leader's memory must tell that a key has not changed, which it can only within its term.
// Versions does that cheaply, for the moment between two reads, and errs now and then. watches does it exactly, for as long as a client likes.

// A Tenure stands for one term of one range.
type Tenure uint64

// TenureOf returns the present one of a replica.
func TenureOf(o *view.Own) Tenure {
	const odd, otherOdd = 0x9e3779b97f4a7c15, 0xc2b2ae3d27d4eb4f
	return Tenure(uint64(o.Range())*odd + uint64(o.Term)*otherOdd)
}

// changed yields the hash of each key that b changes.
func changed(b *engine.Batch) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for i := range b.Ops {
			if op := &b.Ops[i]; (op.Kind == engine.PutData || op.Kind == engine.DeleteData) && !yield(xxhash.Sum64(op.Key)) {
				return
			}
		}
	}
}

// Versions counts the writes that a node's leaders store, by a hash of the key. Reads under a lease use it without the loop.
// Only the leaders that have been asked for a version keep count.
type Versions struct {
	slots [1 << 16]atomic.Uint32 // The lowest byte counts the batches that are being stored, and the rest those that have been.
}

const storing, stored = 1, 1 << 8

// Store calls write, which must store b. Each of at most 255 callers at a time lends it a scratch list.
func (v *Versions) Store(b *engine.Batch, scratch *[]uint16, write func()) {
	slots := (*scratch)[:0]
	for hash := range changed(b) {
		slots = append(slots, uint16(hash))
	}
	slices.Sort(slots)
	slots = slices.Compact(slots)
	for _, i := range slots {
		v.slots[i].Add(storing)
	}
	write()
	for _, i := range slots {
		v.slots[i].Add(stored - storing)
	}
	*scratch = slots
}

// Of returns the answer to wire.ReturnVersion. It must be called after the locks are looked at, and before the key is read.
func (v *Versions) Of(t Tenure, key []byte) int64 {
	count := v.slots[uint16(xxhash.Sum64(key))].Load()
	switch {
	case mutant.On("version-ignores-writes"):
		return 1
	case count%stored != 0:
		return 0
	}
	return int64(uint64(t)<<1|1) ^ int64(count)
}

// maxWatches is how many other keys must be watched on a node before it may forget a watch.
const maxWatches = 1 << 16

// A watchNumber answers wire.Watch. It has the low bits of the range's ID, then the last entry applied, and then whether the key was locked.
type watchNumber int64

const indexBits, rangeBits = 40, 22

func numberOf(id ranges.RangeID, applied ranges.Index) watchNumber {
	return watchNumber(id%(1<<rangeBits))<<(indexBits+1) | watchNumber(applied%(1<<indexBits))<<1
}

func (n watchNumber) index() ranges.Index         { return ranges.Index(n>>1) % (1 << indexBits) }
func (n watchNumber) wasLocked() bool             { return n&1 != 0 }
func (n watchNumber) isOf(id ranges.RangeID) bool { return n != 0 && n&^1 == numberOf(id, n.index()) }

// watches are the keys that have not changed since a Get with wire.Watch, and the last entry that was applied by then.
type watches struct {
	mu              sync.Mutex
	latest, earlier map[uint64]ranges.Index // By a hash of the tenure and the key.
}

func watchOf(t Tenure, key []byte) uint64 { return uint64(t) ^ xxhash.Sum64(key) }

func (ws *watches) begin(watch uint64, applied ranges.Index) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	since := cmp.Or(ws.latest[watch], ws.earlier[watch], applied)
	if ws.latest == nil || len(ws.latest) >= maxWatches {
		ws.latest, ws.earlier = map[uint64]ranges.Index{}, ws.latest
	}
	ws.latest[watch] = since
}

// since returns zero if the key is not watched.
func (ws *watches) since(watch uint64) ranges.Index {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return cmp.Or(ws.latest[watch], ws.earlier[watch])
}

func (ws *watches) holds(watch uint64, after ranges.Index) bool {
	since := ws.since(watch)
	return since != 0 && since <= after
}

// backdate has a watch begin earlier, unless it has ended.
func (ws *watches) backdate(watch uint64, since, earlier ranges.Index) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if cmp.Or(ws.latest[watch], ws.earlier[watch]) == since {
		ws.latest[watch] = earlier
	}
}

func (ws *watches) end(t Tenure, b *engine.Batch) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for hash := range changed(b) {
		delete(ws.latest, uint64(t)^hash)
		delete(ws.earlier, uint64(t)^hash)
	}
}

func (w *waiting) watch(key []byte) int64 {
	if !w.watching {
		w.watching = true
		w.host.Wake()
		if mutant.On("watch-misses-its-own-entry") {
			w.watchesFrom = w.Last
		}
	}
	w.node.watches.begin(watchOf(TenureOf(w.Own), key), w.State.Applied)
	n := numberOf(w.Range(), w.State.Applied)
	if w.State.Transactions().On(key) != nil { // A read waits only for the first lock that it meets.
		n |= 1
	}
	return int64(n)
}

// tests reports whether no entry that has been applied has broken cond, or else whether that is still being found out.
func (w *waiting) tests(cond *wire.Condition) (holds, reading bool) {
	n := watchNumber(cond.Number)
	if !n.isOf(w.Range()) {
		return false, false
	} else if w.node.watches.holds(watchOf(TenureOf(w.Own), cond.Key), n.index()) {
		return true, false
	}
	return w.inherits(cond.Key, n)
}

// takesWatcher tests a part's conditions of wire.Untouched, since no follower can. They must hold at the end of
// the log. So the part waits for writes that may or may not change its keys, and later ones wait behind it.
// It waits only for the log, and so closes no circle.
//
// A home whose map is out of date sends the keys of other ranges too. Applying leaves those out.
func (w *waiting) takesWatcher(c Call, p *intent.Prepare) bool {
	for _, cond := range p.Part.Conditions {
		if cond.Test != wire.Untouched || !w.Desc().Span.Contains(cond.Key) && !mutant.On("watch-tested-in-another-range") {
			continue
		}
		holds, reading := w.tests(&cond)
		written := w.written.Has(string(cond.Key)) && !mutant.On("watch-misses-write-in-flight")
		switch {
		case reading, holds && (w.watchesFrom == 0 || w.State.Applied < w.watchesFrom || written):
			if w.hold(c) {
				w.tested[string(cond.Key)] = true
			}
		case holds:
			continue
		case c.Req.Op == wire.Prepare:
			w.host.Answer(c, wire.Response{Value: intent.Vote{Verdict: intent.Failed, Place: cond.Place}.Encode()})
		default:
			p.Part.Conditions, p.Part.Steps = nil, nil
			c.Req.Value = (&intent.Decide{Prepare: *p, Verdict: intent.Failed, Place: cond.Place}).Encode()
			return false
		}
		return true
	}
	return false
}
