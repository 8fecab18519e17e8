package engine

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine/rowcache"
	"github.com/drover-kv/drover/internal/disk/shelf"
)

// A view is a Pebble snapshot that the committer takes between two layers, and what the second had of the span by then.
// A later drop cannot harm it, because drops are range tombstones. Pebble's excise would ignore the snapshot.
type view struct {
	db       *DB
	space    Space
	span     ranges.Span
	taken    chan struct{}
	snapshot *pebble.Snapshot // On shelves only a Frozen has one, for its records.
	shelved  *shelf.View
	unsaved  [2][]byte        // On shelves, the changes of records that the snapshot may lack.
	recent   []Op             // The last write of each key that the snapshot lacks, in order.
	cached   bool             // The view may take values from the row cache.
	asOf     rowcache.Version // Such a value must be no later than this layer.
}

// View implements Engine.
func (db *DB) View(space Space, span ranges.Span) View { return db.newView(space, span, false, false) }

// CachedView implements Engine.
func (db *DB) CachedView(space Space, span ranges.Span) View {
	return db.newView(space, span, true, false)
}

// newView is for all spaces, and their records, if whole is set.
func (db *DB) newView(space Space, span ranges.Span, cached, whole bool) *view {
	v := &view{db: db, space: space, span: span, cached: cached, taken: make(chan struct{})}
	q := &db.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	// Snapshots come dozens a second, and Pebble gets a hot key once for each layer. So theirs seal none if they can help it.
	if (!cached && q.active.last != 0) || (overlay{q.active}).drops(space, span) {
		q.seal()
	}
	l, newest := q.active, q.active.newest.Load()
	q.beforeActive(func() {
		v.asOf = l.number - 1
		if db.shelves != nil {
			db.shelves.take(v, whole)
		} else {
			v.snapshot = db.pebble.NewSnapshot()
		}
		for _, n := range l.sortedSince(&run{}, newest, func(n *node) bool { return n.within(space, span) }) {
			op := Op{Kind: PutData, Key: bytes.Clone(n.key.Bytes), Value: bytes.Clone(n.value)} // The view may long outlast the layer.
			if !n.found {
				op.Kind = DeleteData
			}
			v.recent = append(v.recent, op)
		}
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
	recent := v.recent
	// catchUp visits the recent writes up to key, or else all.
	catchUp := func(key []byte, all bool) (replaced, more bool) {
		for more = true; more && len(recent) > 0 && (all || bytes.Compare(recent[0].Key, key) <= 0); recent = recent[1:] {
			replaced, more = bytes.Equal(recent[0].Key, key), recent[0].Kind == DeleteData || visit(recent[0].Key, recent[0].Value)
		}
		return replaced, more
	}
	more := true
	err := v.scanStored(func(key, value []byte) bool {
		var replaced bool
		replaced, more = catchUp(key, false)
		more = more && (replaced || visit(key, value))
		return more
	})
	if err == nil && more {
		catchUp(nil, true)
	}
	return v.db.noteDamage(err)
}

// scanStored is Scan without the recent writes.
func (v *view) scanStored(visit func(key, value []byte) bool) error {
	if v.shelved != nil {
		return v.shelved.Stream(shelvedSpan(v.space, v.span), func(key, value []byte) bool { return visit(key[prefixBytes:], value) })
	}
	w := windows.Get().(*window)
	defer windows.Put(w)
	w.files = map[uint64]*valueFile{}
	for lower, upper := dataBounds(v.space, v.span); lower != nil; {
		next, err := v.load(w, &pebble.IterOptions{LowerBound: lower, UpperBound: upper})
		if err != nil {
			return err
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
	if _, open := v.db.views[v]; !open {
		return
	}
	delete(v.db.views, v)
	if v.snapshot != nil {
		_ = v.snapshot.Close() // It always returns nil.
	}
	if v.shelved != nil {
		v.shelved.Close()
	}
}
