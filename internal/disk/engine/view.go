package engine

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine/rowcache"
)

// A view is a Pebble snapshot that the committer takes between two layers. A later drop cannot
// harm it, because drops are range tombstones. Pebble's excise would ignore the snapshot.
type view struct {
	db       *DB
	space    Space
	span     ranges.Span
	taken    chan struct{}
	snapshot *pebble.Snapshot
	cached   bool             // The view may take values from the row cache.
	asOf     rowcache.Version // Such a value must be no later than this layer.
}

// View implements Engine.
func (db *DB) View(space Space, span ranges.Span) View { return db.newView(space, span, false) }

// CachedView implements Engine.
func (db *DB) CachedView(space Space, span ranges.Span) View { return db.newView(space, span, true) }

func (db *DB) newView(space Space, span ranges.Span, cached bool) *view {
	v := &view{db: db, space: space, span: span, cached: cached, taken: make(chan struct{})}
	db.queue.then(func() {
		v.snapshot, v.asOf = db.pebble.NewSnapshot(), (*db.queue.overlay.Load())[0].number-1
		db.views[v] = struct{}{}
		close(v.taken)
	})
	return v
}

// Scan holds no iterator while it visits. One pins the memtables and files of the whole store, and a paced snapshot can take minutes.
func (v *view) Scan(visit func(key, value []byte) bool) error {
	if err := v.db.enter(); err != nil {
		return err
	}
	defer v.db.leave()
	if err := v.db.await(v.taken); err != nil {
		return err
	}
	w := windows.Get().(*window)
	defer windows.Put(w)
	w.files = map[uint64]*valueFile{}
	for lower, upper := dataBounds(v.space, v.span); lower != nil; {
		next, err := v.load(w, &pebble.IterOptions{LowerBound: lower, UpperBound: upper})
		if err != nil {
			return v.db.noteDamage(err)
		}
		for _, p := range w.pairs {
			if !visit(w.bytes[p.key:p.value], w.bytes[p.value:p.end]) {
				return nil
			}
		}
		lower = next
	}
	return nil
}

// Close does not wait: releasing a snapshot takes Pebble's main lock.
func (v *view) Close() error {
	v.db.queue.later(v.release)
	return nil
}

func (v *view) release() {
	if _, open := v.db.views[v]; open {
		delete(v.db.views, v)
		_ = v.snapshot.Close() // It always returns nil.
	}
}
