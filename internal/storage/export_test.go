package storage

import "context"

func init() { blobRewriteAge = 0 }

// FlushNow flushes without the pause that Flush keeps, and waits for it.
func (db *DB) FlushNow() error { return db.flush() }

// CompactNow moves everything to the lowest level.
func (db *DB) CompactNow() error {
	return db.pebble.Compact(context.Background(), []byte{0}, []byte{0xff}, false)
}
