package storage

import (
	"hash/maphash"
	"sync"
	"sync/atomic"

	"github.com/VictoriaMetrics/fastcache"
)

// maxRowBytes keeps one large value from pushing out dozens of small ones.
const maxRowBytes = 16 << 10

// rows caches the values that Gets have found in Pebble. A Get there searches the
// memtables and several tables, at some thirty cache misses even when all is in
// memory; a hit here takes about four. See journal/cpu.md.
//
// Invariant: a cached value is its key's latest in Pebble, unless the overlay has a
// later one or the key has been dropped. The committer refreshes a layer's keys
// before it lets the layer go.
type rows struct {
	cache *fastcache.Cache // Nil if there is no memory for one.
	seed  maphash.Seed
	locks [256]sync.Mutex // Make a fill's check and its store one step.
}

func newRows(bytes int64) *rows {
	if bytes <= 0 {
		return &rows{}
	}
	return &rows{cache: fastcache.New(int(bytes)), seed: maphash.MakeSeed()}
}

func (r *rows) lock(key []byte) *sync.Mutex {
	mu := &r.locks[maphash.Bytes(r.seed, key)%uint64(len(r.locks))]
	mu.Lock()
	return mu
}

// get appends key's value to buf.
func (r *rows) get(key, buf []byte) ([]byte, bool) {
	if r.cache == nil {
		return buf, false
	}
	return r.cache.HasGet(buf, key)
}

// fill caches what a Get found in Pebble. The Get saw no write of key in the
// overlay, so one can only be in the layer that was then open, or a later one. Once
// that layer is being refreshed it may be too late to correct the value.
func (r *rows) fill(key, value []byte, refreshing *atomic.Bool) {
	if r.cache == nil || len(value) > maxRowBytes {
		return
	}
	defer r.lock(key).Unlock()
	if !refreshing.Load() {
		r.cache.Set(key, value)
	}
}

// refresh brings the keys that l writes up to date. Keys that nobody has read stay
// out, so a follower's writes do not displace what this node leads.
func (r *rows) refresh(l *layer) {
	if l.refreshing.Store(true); r.cache == nil {
		return
	}
	var key []byte
	for n := l.head.next[0].Load(); n != nil; n = n.nextKey() {
		key = appendDataKey(key[:0], n.space, n.key)
		mu := r.lock(key)
		switch {
		case !r.cache.Has(key):
		case n.op.Kind == PutData && len(n.op.Value) <= maxRowBytes:
			r.cache.Set(key, n.op.Value)
		default:
			r.cache.Del(key)
		}
		mu.Unlock()
	}
}

// close gives the memory back to the cache library, which keeps it off Go's heap.
func (r *rows) close() {
	if r.cache != nil {
		r.cache.Reset()
	}
}
