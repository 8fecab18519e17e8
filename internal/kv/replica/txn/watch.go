package txn

import (
	"cmp"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/replica/view"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

// The data holds no versions, so only a leader's memory can tell that a key has not changed, and only within its term.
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

// watches are the keys that have not changed since a Get with wire.Watch, and the number that answered it.
type watches struct {
	mu              sync.Mutex
	latest, earlier map[uint64]int64 // By a hash of the tenure and the key.
	count           uint64
}

func watchOf(t Tenure, key []byte) uint64 { return uint64(t) ^ xxhash.Sum64(key) }

func (ws *watches) begin(watch uint64) int64 {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.count++
	number := cmp.Or(ws.latest[watch], ws.earlier[watch], int64(watch+ws.count<<1)|1)
	if ws.latest == nil || len(ws.latest) >= maxWatches {
		ws.latest, ws.earlier = map[uint64]int64{}, ws.latest
	}
	ws.latest[watch] = number
	return number
}

func (ws *watches) holds(watch uint64, number int64) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return number != 0 && number == cmp.Or(ws.latest[watch], ws.earlier[watch])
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
	w.watchesFrom = cmp.Or(w.watchesFrom, w.Last)
	return w.node.watches.begin(watchOf(TenureOf(w.Own), key))
}

// takesWatcher tests a part's conditions of wire.Untouched, since no follower can. They must hold at the end of
// the log. So the part waits once for writes that may or may not change its keys, and fails if there are more.
func (w *waiting) takesWatcher(c Call, p *intent.Prepare) bool {
	for _, cond := range p.Part.Conditions {
		if cond.Test != wire.Untouched {
			continue
		}
		holds := w.node.watches.holds(watchOf(TenureOf(w.Own), cond.Key), cond.Number)
		written := w.written.count[string(cond.Key)] > 0 && !mutant.On("watch-misses-write-in-flight")
		switch {
		case holds && (w.State.Applied < w.watchesFrom || written && c.Waited == 0):
			w.hold(c, "")
		case holds && !written:
			continue
		case c.Req.Op == wire.Prepare:
			w.host.Answer(c, wire.Response{Value: intent.Vote{Verdict: intent.Failed, Place: cond.Place}.Encode()})
		default:
			c.Req.Value = (&intent.Decide{Prepare: intent.Prepare{Attempt: p.Attempt}, Verdict: intent.Failed, Place: cond.Place}).Encode()
			return false
		}
		return true
	}
	return false
}
