package engine

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine/rowcache"
)

// maxIteratorAge bounds how long a view keeps one iterator. An iterator pins the
// memtables and files of the whole store, and a paced snapshot can take minutes.
const maxIteratorAge = time.Second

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

func (v *view) Scan(visit func(key, value []byte) bool) error {
	if err := v.db.enter(); err != nil {
		return err
	}
	defer v.db.leave()
	err := v.db.await(v.taken)
	lower, upper := dataBounds(v.space, v.span)
	for lower != nil && err == nil {
		lower, err = v.scanAWhile(lower, upper, visit)
	}
	return v.db.noteDamage(err)
}

// scanAWhile returns the key at which to go on, or nil at the end.
func (v *view) scanAWhile(lower, upper []byte, visit func(key, value []byte) bool) ([]byte, error) {
	it, err := v.snapshot.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return nil, err
	}
	var buf []byte
	opened := time.Now()
	for it.First(); it.Valid(); it.Next() {
		value, err := v.value(it, &buf)
		if err != nil || !visit(it.Key()[prefixBytes:], value) {
			return nil, closeIter(it, err)
		}
		if time.Since(opened) > maxIteratorAge {
			successor := append(append([]byte(nil), it.Key()...), 0)
			return successor, closeIter(it, v.db.Err())
		}
	}
	return nil, it.Close()
}

func (v *view) value(it *pebble.Iterator, buf *[]byte) ([]byte, error) {
	if v.cached && it.LazyValue().Fetcher != nil { // Only a separated value is costly to fetch.
		if value, ok := v.db.storedRow(it, v.asOf, buf); ok {
			return value, nil
		}
	}
	return it.ValueAndErr()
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
