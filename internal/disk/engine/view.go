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

// shortViewBytes is how many bytes of separated values a view fetches one by one, before it turns
// to windows. A range that is small, or that is in the row cache, is not worth their memory and goroutines.
const shortViewBytes = 1 << 20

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
	fetched := 0
	for lower != nil && err == nil && fetched < shortViewBytes {
		lower, err = v.scanAWhile(lower, upper, &fetched, visit)
	}
	if err == nil {
		err = v.scanWindows(lower, upper, visit)
	}
	return v.db.noteDamage(err)
}

// scanAWhile returns the key at which to go on, or nil at the end. It adds to fetched
// the bytes of the values that were not at hand.
func (v *view) scanAWhile(lower, upper []byte, fetched *int, visit func(key, value []byte) bool) ([]byte, error) {
	it, err := v.snapshot.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return nil, err
	}
	var buf []byte
	opened := time.Now()
	for it.First(); it.Valid(); it.Next() {
		value, ok := v.valueAtHand(it, &buf)
		if !ok {
			value, err = it.ValueAndErr()
			*fetched += len(value)
		}
		if err != nil || !visit(it.Key()[prefixBytes:], value) {
			return nil, closeIter(it, err)
		}
		if *fetched >= shortViewBytes || time.Since(opened) > maxIteratorAge {
			successor := append(append([]byte(nil), it.Key()...), 0)
			return successor, closeIter(it, v.db.Err())
		}
	}
	return nil, it.Close()
}

// valueAtHand returns the value at which it stands, unless that must be fetched from a file of values.
func (v *view) valueAtHand(it *pebble.Iterator, buf *[]byte) (value []byte, ok bool) {
	switch lazy := it.LazyValue(); {
	case lazy.Fetcher == nil:
		return lazy.ValueOrHandle, true
	case v.cached:
		if row, cached := v.db.storedRow(it, v.asOf, buf); cached {
			return row, true
		}
	}
	return nil, false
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
