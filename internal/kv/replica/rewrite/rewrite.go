// Package rewrite says how many writes fit into an entry, and bounds the work that a leader's unapplied entries will cause.
//
// A rewrite is a write for which statemachine.NeedsWhole holds. It takes a few bytes in the log, and can have
// every replica read and write a megabyte. Nothing gets past it once it has committed. So a leader
// bounds its unapplied rewrites by the values that it expects them to meet, and every replica pays from its node's Pools before it reads them.
package rewrite

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/sizes"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/replica/view"
	"github.com/drover-kv/drover/internal/kv/statemachine"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

const (
	// MaxWholeValues bounds the writes of one entry for which statemachine.NeedsWhole holds.
	// A replica stops gathering entries to apply together once they have as many.
	MaxWholeValues = 32

	// MaxLongReads does the same for the keys of OrderedGets that may have long values.
	// Twice as many, less one, fit in what statemachine.Needs.Fetch brings.
	MaxLongReads = 16

	// MaxStepBytes is about as much as a replica should rewrite in one step. It cannot apply less than an entry,
	// and holds several copies meanwhile. So an entry ends once it is expected to rewrite this much.
	MaxStepBytes = MaxWholeValues * leastColdBytes

	// MaxUnweighed is how many values a transaction may need whole without being cut into parts by their lengths.
	MaxUnweighed = MaxStepBytes / wire.MaxValueBytes
)

const (
	// MaxBytes is that bound for one range, unless its node is small. All that a node leads get less than twice as much.
	MaxBytes = 128 << 20

	// leastColdBytes is the least that is expected of a value which is not in memory. It
	// bounds what gets in when a range that has rewritten short values comes to long ones.
	// It shrinks with the bound, so that a small node still takes a whole pipeline on short values.
	leastColdBytes = 128 << 10

	// rewriteWait is how long a rewrite may wait for room, with the writes behind it, before it is refused.
	rewriteWait = 250 * time.Millisecond
)

// A Ledger is one leader's count of its unapplied rewrites.
//
// Invariant: unapplied is the sum over entries, and node that of all leaders' unapplied.bytes.
// The simulator checks that the latter returns to zero.
type Ledger struct {
	*view.Leader
	cache Cache
	node  *atomic.Int64
	limit int64

	entries   []rewriteEntry // Unapplied, and with some weight.
	unapplied weight
	met       sizes.Guess // The longest value of each batch of rewrites.
}

type rewriteEntry struct {
	index ranges.Index
	weight
}

// A weight is what some writes are expected to rewrite, and how much longer they can make a short value.
type weight struct{ bytes, growth int64 }

func (w *weight) add(more weight, sign int64) {
	w.bytes, w.growth = w.bytes+sign*more.bytes, w.growth+sign*more.growth
}

// A Draft is the entry that is being put together.
type Draft struct {
	weight
	filled    int      // Of view.MaxEntryBytes.
	longReads [][]byte // The keys of its OrderedGets that may have long values.
}

// Full reports whether the entry takes no more writes.
func (d *Draft) Full() bool { return d.filled >= view.MaxEntryBytes }

// A Cache knows the lengths of those of the range's values that are in memory. That of a missing key is zero.
type Cache interface {
	Length(key []byte) (bytes int, known bool)
}

// NewLedger returns that of a leader which has just been elected. node is the sum that all the leaders on its node keep.
// limit is the node's share of MaxBytes.
func NewLedger(l *view.Leader, cache Cache, node *atomic.Int64, limit int64) Ledger {
	return Ledger{Leader: l, cache: cache, node: node, limit: limit}
}

// Close follows the end of the leadership.
func (w *Ledger) Close() { w.node.Add(-w.unapplied.bytes) }

// AddTo counts req in d.
func (w *Ledger) AddTo(d *Draft, req *wire.Request) {
	share := statemachine.WriteBytes(req)
	if req.Op == wire.Append || len(req.Value) > engine.SmallValueBytes {
		d.growth += int64(len(req.Value))
	}
	bytes, _ := w.rewrites(d, req)
	d.bytes += bytes
	share = max(share, int(bytes*view.MaxEntryBytes/MaxStepBytes))
	switch {
	case req.Op.OfTransaction():
		whole := min(statemachine.WholeValues(req), MaxWholeValues)
		if whole > statemachine.MostWholeValues {
			whole = MaxWholeValues // It ends the entry, and so shares its room with no other.
		}
		share = max(share, whole*view.MaxEntryBytes/MaxWholeValues)
	case statemachine.NeedsWhole(req.Op, req.Options):
		share = max(share, view.MaxEntryBytes/MaxWholeValues)
	case req.Op == wire.OrderedGet && w.expectedBytes(d, req.Key) > engine.SmallValueBytes &&
		!slices.ContainsFunc(d.longReads, func(key []byte) bool { return string(key) == string(req.Key) }):
		d.longReads = append(d.longReads, req.Key)
		share = max(share, view.MaxEntryBytes/MaxLongReads)
	}
	d.filled += share
}

// rewrites reports whether req is a rewrite, or a transaction's part that needs whole values, and how long those are thought to be.
func (w *Ledger) rewrites(d *Draft, req *wire.Request) (bytes int64, ok bool) {
	switch {
	case statemachine.NeedsWhole(req.Op, req.Options):
		return w.expectedBytes(d, req.Key), true
	case req.Op != wire.Prepare && req.Op != wire.Decide:
		return 0, false
	}
	uses := statemachine.WholeUses(new(intent.PartOf(req.Op, req.Value).Part))
	for _, u := range uses[:min(len(uses), MaxUnweighed)] { // A part that has more has been weighed, and is no heavier.
		bytes += int64(max(u.Reads(), 1)) * w.expectedBytes(d, u.Key)
	}
	return bytes, len(uses) > 0
}

// expectedBytes returns how long key's value is thought to be when d applies.
func (w *Ledger) expectedBytes(d *Draft, key []byte) int64 {
	cold := max(int64(w.met.Most(wire.MaxValueBytes)), leastColdBytes*w.limit/MaxBytes)
	length, known := w.cache.Length(key)
	if !known {
		return cold
	}
	return min(int64(length)+w.unapplied.growth+d.growth, cold)
}

// Refuses reports whether req is a rewrite that has no room in d or behind it. A range
// may always have one, so that its neighbours cannot shut it out.
func (w *Ledger) Refuses(d *Draft, req *wire.Request) bool {
	if own := w.unapplied.bytes + d.bytes; own == 0 || own+w.node.Load()+d.bytes < 2*w.limit {
		return false
	}
	_, rewrites := w.rewrites(d, req)
	return rewrites
}

// Delays reports whether req is to wait until some of those before it have applied.
func (w *Ledger) Delays(d *Draft, req *wire.Request, arrived clock.Time) bool {
	return w.Refuses(d, req) && !w.Due(arrived.Add(rewriteWait))
}

// Proposed counts the entry that has just been proposed.
func (w *Ledger) Proposed(d *Draft) {
	if added := d.weight; added != (weight{}) {
		w.entries = append(w.entries, rewriteEntry{w.Last, added})
		w.unapplied.add(added, +1)
		w.node.Add(added.bytes)
	}
}

// Applied follows the applying of entries, whose longest value had so many bytes.
func (w *Ledger) Applied(longest int) {
	before := w.unapplied.bytes
	n := 0
	for ; n < len(w.entries) && w.entries[n].index <= w.State.Applied; n++ {
		w.unapplied.add(w.entries[n].weight, -1)
	}
	w.entries = slices.Delete(w.entries, 0, n)
	if w.unapplied.bytes == before {
		return
	}
	w.node.Add(w.unapplied.bytes - before)
	w.met.See(longest)
}
