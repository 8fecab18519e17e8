package engine

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine/dbfiles"
)

// renewalRest is how many times its length the scrub rests after it has had a table written again.
const renewalRest = 3

// renewIfOld has a sound table written again if it lacks the bounds of its blocks, as those of version 0.1.0 do.
// Once a block is bad it is too late, and a table that no write reaches is never compacted.
func (db *DB) renewIfOld(f dbfiles.File) error {
	table, opened, err := db.inspector.Properties(f)
	if !opened && dbfiles.IsMissing(err) {
		return nil
	} else if !opened {
		return err
	}

	// The manifest has the bounds of a table with one block.
	if _, has := table.UserProperties[longBoundsName]; has || (err == nil && table.NumDataBlocks < 2) || !db.isLive(f) {
		return nil
	}
	if err != nil {
		return err
	}
	merged, err := db.mergedAfter(f.Users[0].Start)
	if c := db.conditions(); err != nil || c.Full || c.RoomBytes < merged+int64(table.RawKeySize+table.RawValueSize) {
		return err // A later pass may find room.
	}
	began := time.Now()
	err = db.compactAfter(f.Users[0].Start)
	if err == nil && db.isLive(f) { // The deletion went beneath it, where Pebble dropped it first. Nothing can go beneath it a second time.
		err = db.compactAfter(f.Users[0].Start)
	}
	db.sleep(renewalRest * time.Since(began))
	return err
}

// mergedAfter returns the size of the tables that compactAfter rewrites: in each level those
// that span first, and those of the next level that they overlap. Tables of level 0 go together.
func (db *DB) mergedAfter(first string) (bytes int64, _ error) {
	levels, err := db.pebble.SSTables()
	start, last := first, first
	for level, tables := range levels {
		if len(tables) == 0 {
			continue
		}
		from, to := start, last
		start, last = first, first
		for _, t := range tables {
			smallest, largest := string(t.Smallest.UserKey), string(t.Largest.UserKey)
			if level == 0 || smallest <= to && from <= largest {
				bytes += int64(t.Size)
			}
			if level == 0 || smallest <= first && first <= largest {
				start, last = min(start, smallest), max(last, largest)
			}
		}
	}
	return bytes, err
}

// compactAfter rewrites the table that begins with first. Pebble compacts no table of the lowest level, and
// merely moves any other, unless one overlaps it. So this adds one that deletes a key which is too long to exist.
func (db *DB) compactAfter(first string) error { return db.compactAcross(noKeyAfter(first)) }

func noKeyAfter(key string) []byte { return append([]byte(key), make([]byte, 2*wire.MaxKeyBytes-1)...) }

// noKeyBefore is like noKeyAfter, but other keys may lie in between. No key has only zeros.
func noKeyBefore(key string) []byte {
	lower := bytes.TrimRight([]byte(key), "\x00")
	lower[len(lower)-1]--
	return append(lower, bytes.Repeat([]byte{0xff}, 2*wire.MaxKeyBytes)...)
}

// compactAcross deletes some keys that cannot exist, which are in order, and so rewrites the tables that they span.
func (db *DB) compactAcross(keys ...[]byte) error {
	// Unlike a write, an ingestion needs no flush. No other stage has space 0.
	db.spaceZero.Lock()
	defer db.spaceZero.Unlock()
	t := &stagedTables{db: db}
	if err := t.start(db.tableOptions.BlockSize); err != nil {
		return err
	}
	var err error
	for _, key := range keys {
		err = cmp.Or(err, t.table.Delete(key))
	}
	if err := t.end(err); err != nil {
		return err
	}
	return db.compact(keys[0], append(keys[len(keys)-1], 0))
}

// compact moves the keys between two to the lowest level that has any, unless the DB stops first.
func (db *DB) compact(first, last []byte) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() { _ = db.await(ctx.Done()); cancel() }()
	return db.pebble.Compact(ctx, first, last, false)
}
