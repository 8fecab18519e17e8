package storage

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/drover-kv/drover/internal/storage/rowcache"
)

// The row cache holds whole values, and keys that are known to have none. A Get in Pebble
// searches the memtables and several tables, which is dear even when all is in memory.
// See journal/cpu.md and journal/read-and-apply-cost.md.
//
// Invariant: a cached row is its key's latest in Pebble, unless the overlay has a later
// write or the key has been dropped. No layer after the row's Since has changed it, apart
// from those in the overlay. The committer refreshes a layer's keys before it lets the
// layer go.

// storedValue returns the value of the key at which it stands. A separated value is dear to
// fetch, so it tries the cache, using buf. The caller vouches that a row is the one that it
// must see, provided that no layer after asOf has changed the row.
func (db *DB) storedValue(it *pebble.Iterator, asOf rowcache.Version, buf *[]byte) ([]byte, error) {
	space, _ := splitPrefix(it.Key())
	if it.LazyValue().Fetcher != nil {
		row, known := db.rows.Peek(rowcache.KeyOf(uint32(space), it.Key()[prefixBytes:]), (*buf)[:0])
		if *buf = row.Value; known && row.Found && row.Since <= asOf {
			return row.Value, nil
		}
	}
	return it.ValueAndErr()
}

// fillRow caches what a Get found in Pebble. The Get saw no write of key in o, so
// one can only be in the layer that was then open, or a later one. Once that layer
// is being refreshed, it may be too late for the row to be corrected.
func (db *DB) fillRow(o overlay, key rowcache.Key, value []byte, found bool) {
	db.rows.Fill(key, rowcache.Row{Value: value, Found: found, Since: o.open().number}, &o.open().refreshing)
}

// stageRow caches a snapshot's row if that displaces nothing. A node that is being
// filled will soon be read, and would otherwise begin with every Get a miss.
func (db *DB) stageRow(space Space, key, value []byte) {
	if !db.rows.Full() {
		db.rows.Set(rowcache.KeyOf(uint32(space), key), rowcache.Row{Value: value, Found: true}, true)
	}
}

// refreshRows brings the keys that l writes up to date. It adds only those that will
// be read here, so that what a node follows does not displace what it leads.
func (db *DB) refreshRows(l *layer) {
	l.refreshing.Store(true)
	for _, n := range l.sorted() {
		db.rows.Set(n.key, rowcache.Row{Value: n.value, Found: n.found, Since: l.number}, n.readHere)
	}
}
