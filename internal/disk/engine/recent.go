package engine

import (
	"slices"
	"sort"
	"sync/atomic"

	"github.com/drover-kv/drover/internal/disk/engine/interval"
	"github.com/drover-kv/drover/internal/disk/engine/rowcache"
)

// recentKeys tells which keys the memtables certainly say nothing of. A memtable has no filter, and a search
// of one is some twenty misses in the processor's cache. Only the committer changes it.
type recentKeys struct {
	// written has the low half of the last batch that wrote a key with such a hash. Far
	// fewer than 2^31 batches are ever unflushed, so overflow only makes an old one seem recent.
	written []atomic.Uint32

	drops   []recentDrop
	dropped atomic.Pointer[[]interval.Interval] // The union of drops.
}

type recentDrop struct {
	interval.Interval
	batch Seq
}

func (r *recentKeys) init(memtableBytes int64) {
	const memtableBytesPerSlot = 128
	r.written = make([]atomic.Uint32, memtableBytes/memtableBytesPerSlot)
	r.dropped.Store(new([]interval.Interval))
}

func (r *recentKeys) slot(key rowcache.Key) *atomic.Uint32 {
	return &r.written[uint64(key.Hash)*uint64(len(r.written))>>32]
}

// note takes in a layer, which must still be in the overlay.
func (r *recentKeys) note(l *layer, durable Seq) {
	for some := range slices.Chunk(l.order(), rowcache.PrefetchKeys) {
		for _, n := range some {
			r.slot(n.key).Load() // These waits for memory overlap, as those of stores would not.
		}
		for _, n := range some {
			r.slot(n.key).Store(uint32(l.last))
		}
	}
	if len(l.dropped()) == 0 && (len(r.drops) == 0 || r.drops[0].batch > durable) {
		return
	}
	r.drops = slices.DeleteFunc(r.drops, func(d recentDrop) bool { return d.batch <= durable })
	for _, d := range l.dropped() {
		r.drops = append(r.drops, recentDrop{interval.Of(dataBounds(d.home.Space, d.span)), l.last})
	}
	var all []interval.Interval
	for _, d := range r.drops {
		all = append(all, d.Interval)
	}
	r.dropped.Store(new(interval.Union(all)))
}

// flushed reports whether the files have all that was done to a key by the layers that have left the overlay.
func (r *recentKeys) flushed(key rowcache.Key, stored []byte, durable Seq) bool {
	dropped := *r.dropped.Load()
	i := sort.Search(len(dropped), func(i int) bool { return dropped[i].End > string(stored) })
	return int32(r.slot(key).Load()-uint32(durable)) <= 0 && (i == len(dropped) || dropped[i].Start > string(stored))
}
