package storage

import "github.com/cockroachdb/pebble/v2"

// The row cache holds whole values. A Get in Pebble searches the memtables and
// several tables, which is dear even when all is in memory. See journal/cpu.md.
//
// Invariant: a cached value is its key's latest in Pebble, unless the overlay has a
// later one or the key has been dropped. The committer refreshes a layer's keys
// before it lets the layer go.

// cachedRow appends to buf the value of a key that the overlay does not have.
func (db *DB) cachedRow(key, buf []byte) ([]byte, bool) {
	if db.rows == nil {
		return buf, false
	}
	return db.rows.Get(key, buf)
}

// scannedRow returns the value of a key that a scan found in Pebble and not in the
// overlay. A separated value is dear to fetch, so it tries the cache, using buf.
//
// The scan began while open was taking writes. Any later write is in open or after
// it, and reaches the cache only by way of a commit. So if open is still unsealed
// after the lookup, the cached value is the one that the scan must see.
func (db *DB) scannedRow(it *pebble.Iterator, open *layer, buf *[]byte) ([]byte, error) {
	if it.LazyValue().Fetcher != nil && db.queue.openLayer() == open {
		var found bool
		if *buf, found = db.cachedRow(it.Key(), (*buf)[:0]); found && db.queue.openLayer() == open {
			return *buf, nil
		}
	}
	return it.ValueAndErr()
}

// fillRow caches what a Get found in Pebble. The Get saw no write of key in o, so
// one can only be in the layer that was then open, or a later one. Once that layer
// is being refreshed, it may be too late for the value to be corrected.
func (db *DB) fillRow(o overlay, key, value []byte) {
	if db.rows != nil {
		db.rows.Fill(key, value, &o[len(o)-1].refreshing)
	}
}

// stageRow caches a snapshot's row if that displaces nothing. A node that is being
// filled will soon be read, and would otherwise begin with every Get a miss.
func (db *DB) stageRow(key, value []byte) {
	if db.rows != nil && !db.rows.Full() {
		db.rows.Set(key, value, true)
	}
}

// refreshRows brings the keys that l writes up to date. It adds only those that will
// be read here, so that what a node follows does not displace what it leads.
func (db *DB) refreshRows(l *layer) {
	if l.refreshing.Store(true); db.rows == nil {
		return
	}
	var key []byte
	for n := l.head.next[0].Load(); n != nil; n = n.nextKey() {
		if key = appendDataKey(key[:0], n.space, n.key); n.op.Kind == PutData {
			db.rows.Set(key, n.op.Value, n.readHere)
		} else {
			db.rows.Delete(key)
		}
	}
}
