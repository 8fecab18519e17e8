package replica

import (
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// A rewrite is a write for which statemachine.NeedsWhole holds. It takes a few bytes in the log, and can have
// every replica read and write a megabyte. Nothing gets past it once it has committed. So a leader
// bounds its unapplied rewrites by the values that it expects them to meet.
const (
	// maxRewriteBytes is that bound for one range. All that a node leads get less than twice as much.
	maxRewriteBytes = 128 << 20

	// leastColdBytes is the least that is expected of a value which is not in memory. It
	// bounds what gets in when a range that has rewritten short values comes to long ones.
	leastColdBytes = 128 << 10

	// rewriteWait is how long a rewrite may wait for room, with the writes behind it, before it is refused.
	rewriteWait = 250 * time.Millisecond
)

// rewrites is a leader's count of them.
//
// Invariant: unapplied is the sum over entries, and Shared.RewriteBytes that of all leaders' unapplied.bytes.
// The simulator checks that the latter returns to zero.
type rewrites struct {
	entries   []rewriteEntry // Unapplied, and with some weight.
	unapplied weight
	spared    int64 // How much less than wire.MaxValueBytes the latest rewrites have met.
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

// A draft is the entry that is being put together.
type draft struct {
	weight
	filled    int      // Of maxEntryBytes.
	longReads [][]byte // The keys of its OrderedGets that may have long values.
}

// addTo counts req in d.
func (r *Replica) addTo(d *draft, req *wire.Request) {
	share := statemachine.WriteBytes(req)
	if req.Op == wire.Append || len(req.Value) > engine.SmallValueBytes {
		d.growth += int64(len(req.Value))
	}
	switch {
	case statemachine.NeedsWhole(req.Op, req.Options):
		d.bytes += r.expectedBytes(d, req.Key)
		share = max(share, maxEntryBytes/maxWholeValues)
	case req.Op == wire.OrderedGet && r.expectedBytes(d, req.Key) > engine.SmallValueBytes &&
		!slices.ContainsFunc(d.longReads, func(key []byte) bool { return string(key) == string(req.Key) }):
		d.longReads = append(d.longReads, req.Key)
		share = max(share, maxEntryBytes/maxLongReads)
	}
	d.filled += share
}

// expectedBytes returns how long key's value is thought to be when d applies.
func (r *Replica) expectedBytes(d *draft, key []byte) int64 {
	w := &r.lead.rewrites
	cold := wire.MaxValueBytes - w.spared
	value, found, known := r.env.Engine.GetCached(r.state.Home.Space, key, r.env.value[:0])
	if found {
		r.env.value = value
	}
	if !known {
		return cold
	}
	return min(int64(len(value))+w.unapplied.growth+d.growth, cold)
}

// rewritesFull reports whether req is a rewrite that has no room in d or behind it. A range
// may always have one, so that its neighbours cannot shut it out.
func (r *Replica) rewritesFull(d *draft, req *wire.Request) bool {
	if !statemachine.NeedsWhole(req.Op, req.Options) {
		return false
	}
	own := r.lead.rewrites.unapplied.bytes + d.bytes
	return own > 0 && own+r.env.RewriteBytes.Load()+d.bytes >= 2*maxRewriteBytes
}

// awaitsRewrites reports whether c is to wait until some of those before it have applied.
func (r *Replica) awaitsRewrites(d *draft, c call) bool {
	return r.rewritesFull(d, c.req) && !r.due(c.arrived.Add(rewriteWait))
}

// noteRewrites counts the entry that has just been proposed.
func (r *Replica) noteRewrites(added weight) {
	if w := &r.lead.rewrites; added != (weight{}) {
		w.entries = append(w.entries, rewriteEntry{r.lead.last, added})
		w.unapplied.add(added, +1)
		r.env.RewriteBytes.Add(added.bytes)
	}
}

// rewritesApplied follows the applying of entries, whose longest value had so many bytes.
func (r *Replica) rewritesApplied(longest int) {
	w := &r.lead.rewrites
	before := w.unapplied.bytes
	for len(w.entries) > 0 && w.entries[0].index <= r.state.Applied {
		w.unapplied.add(w.entries[0].weight, -1)
		w.entries = dropFront(w.entries, 1)
	}
	if w.unapplied.bytes == before {
		return
	}
	r.env.RewriteBytes.Add(w.unapplied.bytes - before)
	expected := max((wire.MaxValueBytes-w.spared)*3/4, leastColdBytes, int64(longest))
	w.spared = max(wire.MaxValueBytes-expected, 0)
}
