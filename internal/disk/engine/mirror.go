package engine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/drover-kv/drover/internal/disk/engine/interval"
)

// The mirror is a second copy of every record, in the meta section. A replica's own records share their
// block with its last keys, and without them none of its keys can be used. Only a salvage
// or an Archive takes records from the mirror.
//
// Version 0.1.0 changes records and leaves the mirror as it is. So each change also writes a stamp, with
// the count of batches and that of the journal's pages. No record changes unless one of those does.
//
// Invariant: if the stamp has both counts right, the mirror has of each home either nothing, or exactly the
// records that are under their own keys. The tests' CheckInvariants compares them.

// stampKey also begins the mirror's keys. It precedes markerKey, since readMarker takes any later key for that.
var stampKey = append(appendPrefix(nil, 0, metaSection), "again"...)

var wholeMirror = interval.Of(string(mirrorKey([]byte(interval.All.Start))), string(markerKey))

// mirrorKey returns where the mirror has what is under a record's key.
func mirrorKey(key []byte) []byte { return slices.Concat(stampKey, key) }

func mirrorBounds(home Home) (lower, upper []byte) {
	lower, upper = recordBounds(home)
	return mirrorKey(lower), mirrorKey(upper)
}

func stampOf(batches uint64, pages uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, batches), pages)
}

// stamp vouches for the mirror as the batch leaves it.
func (c *committer) stamp() {
	if c.mirrored {
		_ = c.batch.Set(stampKey, stampOf(c.batches, c.journal.pages), nil)
	}
}

// mirrorStage adds the records that an ingestion has brought. Only the committer may call it,
// before it has any batch that changes them.
func (db *DB) mirrorStage(home Home, records []Record) {
	b := db.committer.batch
	defer b.Reset()
	lower, upper := mirrorBounds(home)
	_ = b.DeleteRange(lower, upper, nil) // This has Pebble flush soon, even if nothing else is written.
	for _, r := range records {
		_ = b.Set(mirrorKey(appendRecordKey(nil, home, r.Name)), r.Value, nil)
	}
	if err := b.Commit(pebble.NoSync); err != nil {
		_ = db.fail(fmt.Errorf("mirror a stage's records: %w", err))
	}
}

// renewMirror makes up for what a crash, a salvage or an older version has left out. Only the committer may call it.
func (db *DB) renewMirror() {
	c := &db.committer
	if c.mirrored {
		return
	}
	defer c.batch.Reset()
	err := db.mirrorChanges(c.batch)
	if err == nil {
		c.mirrored = true
		if !c.batch.Empty() {
			db.mirrorEdited.Store(true)
		}
		c.stamp()
		err = c.batch.Commit(pebble.NoSync)
	}
	if err != nil {
		_ = db.fail(db.noteDamage(err))
	}
}

// mirrorChanges adds to b what would make the mirror equal to the records.
func (db *DB) mirrorChanges(b *pebble.Batch) error {
	it, err := db.pebble.NewIter(iterOptions(wholeMirror))
	if err != nil {
		return err
	}
	it.First()
	// through deletes the keys that precede key, and reports whether the next has this value.
	through := func(key, value []byte) (same bool) {
		for ; it.Valid() && bytes.Compare(it.Key(), key) <= 0; it.Next() {
			if bytes.Equal(it.Key(), key) {
				same = bytes.Equal(it.Value(), value)
			} else {
				_ = b.Delete(it.Key(), nil)
			}
		}
		return same
	}
	err = db.eachHome(func(home Home, records []Record) error {
		for _, r := range records {
			if key := mirrorKey(appendRecordKey(nil, home, r.Name)); !through(key, r.Value) {
				_ = b.Set(key, r.Value, nil)
			}
		}
		return nil
	})
	through(markerKey, nil)
	return closeIter(it, err)
}

// ReadMirror returns the mirror's records as puts, or nothing if it is stale beside j. It reads through scan.
func ReadMirror(j Journal, scan func(interval.Interval, func(key, value []byte) error) error) (map[Home][]Op, error) {
	var stamp, marker []byte
	puts := map[Home][]Op{}
	err := scan(interval.Of(string(stampKey), string(markerKey)+"\x00"), func(key, value []byte) error {
		switch own := bytes.TrimPrefix(key, stampKey); {
		case len(own) == 0:
			stamp = bytes.Clone(value)
		case bytes.Equal(key, markerKey):
			marker = bytes.Clone(value)
		case len(own) >= homeBytes:
			home := homeOf(own)
			puts[home] = append(puts[home], Op{Kind: PutRecord, Home: home, Key: bytes.Clone(own[homeBytes:]), Value: bytes.Clone(value)})
		}
		return nil
	})
	var batches uint64
	if len(marker) == 8 {
		batches = binary.BigEndian.Uint64(marker)
	}
	if err != nil || !bytes.Equal(stamp, stampOf(batches, j.read.pages)) {
		return nil, err
	}
	return puts, nil
}
