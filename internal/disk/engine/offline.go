package engine

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine/blockcheck"
	"github.com/drover-kv/drover/internal/disk/engine/dbfiles"
	"github.com/drover-kv/drover/internal/disk/engine/interval"
	"github.com/drover-kv/drover/internal/disk/shelf"
)

// This file, and ReadMirror, are all that package salvage knows of the engine's formats.

// An Offline is a DB that serves nobody: the damaged original that a salvage reads, or the draft that it edits.
type Offline struct {
	*dbfiles.Inspector
	db *DB
}

// OpenOffline opens dir for reading. Damage is told to tolerate, and does not stop later reads. checkDisk is the Inspector's.
// lost says that the error is of damaged or missing files. opts must have its defaults.
func OpenOffline(dir string, opts Options, tolerate func(report error), checkDisk func() error) (_ *Offline, lost bool, _ error) {
	db := newDB(dir, opts)
	db.tolerate, db.inspector.CheckDisk = tolerate, checkDisk
	if err := db.openBare(true); err != nil {
		return nil, IsDamaged(err) || lostFiles(err), err
	}
	return &Offline{db.inspector, db}, false, nil
}

// EditOffline opens or creates dir, has change edit it, and closes it. Like a running DB, it stops
// at the first damage that it meets. opts must have its defaults.
func EditOffline(dir string, opts Options, change func(*Offline) error) error {
	db := newDB(dir, opts)
	return db.unlessWedged(func() error {
		if err := db.openBare(false); err != nil {
			return err
		}
		err := change(&Offline{db.inspector, db})
		return cmp.Or(db.Err(), err, db.closePebble(), db.Err())
	})
}

// openBare opens Pebble for a salvage, with no background work of Pebble's or of the DB's.
// It never vouches for the blob files, so no compaction reads one.
func (db *DB) openBare(readOnly bool) (err error) {
	db.readahead.Salvage = true
	db.bare = true
	db.closing.Store(true) // A full disk is an error, and writes are not paced.
	defer db.cache.Unref() // Pebble holds its own reference.
	o := db.pebbleOptions()
	o.ReadOnly, o.ErrorIfNotExists = readOnly, readOnly
	o.DisableAutomaticCompactions, o.DisableTableStats, o.DisableConsistencyCheck = true, true, true
	o.L0StopWritesThreshold, o.TargetByteDeletionRate = math.MaxInt32, 0

	// Pebble would retry a flush for ever.
	o.EventListener.BackgroundError = func(err error) { _ = db.fail(db.noteDamage(err)) }

	db.inspector.Tables = o.MakeReaderOptions()
	db.pebble, err = db.openPebble(o)
	return err
}

// Close ends what OpenOffline began.
func (o *Offline) Close() error { return o.db.closePebble() }

// Err returns why the DB has stopped, if it has.
func (o *Offline) Err() error { return o.db.Err() }

// Pebble is for what needs no knowledge of the keys: to copy, excise and compact them.
func (o *Offline) Pebble() *pebble.DB { return o.db.pebble }

// LiveFiles returns the tables and blob files that are in use, in the order of their numbers.
func (o *Offline) LiveFiles() ([]dbfiles.File, error) { return o.db.liveFiles() }

// NewIter returns an iterator that reads no block which is known to lie outside part.
func (o *Offline) NewIter(part interval.Interval) (*pebble.Iterator, error) {
	return o.db.pebble.NewIter(iterOptions(part))
}

// Get returns a copy of what is under one of Pebble's keys.
func (o *Offline) Get(key []byte) (value []byte, found bool, err error) {
	return getCopy(o.db.pebble, key)
}

func getCopy(p *pebble.DB, key []byte) (value []byte, found bool, err error) {
	value, closer, err := p.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	value = bytes.Clone(value)
	return value, true, closer.Close() // Pebble reports a value that it could not fetch only here.
}

// Flush makes what has been committed durable.
func (o *Offline) Flush() error {
	flushed, err := o.db.pebble.AsyncFlush()
	if err != nil {
		return err
	}
	return o.db.await(flushed)
}

// NoteHomes says, in order, which homes will have records. Those of a crowd get tables of their own.
func (o *Offline) NoteHomes(homes []Home) { o.db.crowds.note(homes) }

// Clear adds to b what deletes the flushed keys in the gaps. Most have none, and then cost no tombstone.
func (o *Offline) Clear(gaps []interval.Interval, b *pebble.Batch) error {
	// A tombstone beyond the highest space would use up the spaces that it covers.
	highest, err := o.db.highestSpace()
	if err != nil {
		return err
	}
	used := interval.Of(interval.All.Start, string(appendPrefix(nil, highest, math.MaxUint8)))
	for _, gap := range gaps {
		gap = gap.Within(used)
		if gap.Empty() {
			continue
		}
		it, err := o.db.pebble.NewIter(iterOptions(gap))
		if err != nil {
			return err
		}
		if it.First() {
			_ = b.DeleteRange(padded(it.Key()), []byte(gap.End), nil)
		}
		if err := it.Close(); err != nil {
			return err
		}
	}
	return nil
}

// WalkHomes visits the homes that have a record in part. It reads no value.
func (o *Offline) WalkHomes(part interval.Interval, visit func(Home)) error {
	it, err := o.db.pebble.NewIter(iterOptions(part))
	if err != nil {
		return err
	}
	for it.First(); it.Valid(); {
		space, s := splitPrefix(padded(it.Key()))
		switch {
		case s < recordSection:
			it.SeekGE(appendPrefix(nil, space, recordSection))
		case s > recordSection || len(it.Key()) < homeBytes:
			it.Next() // It belongs to no replica.
		default:
			visit(homeOf(it.Key()))
			it.Next()
		}
	}
	return it.Close()
}

// A Journal is the changes of records that an Offline has not yet put under their own keys.
type Journal struct{ read journal }

// Latest returns the last change of each record that no drop voids, in key order.
func (j Journal) Latest() []Op { return j.read.latest() }

// ScanJournal reads the journal as Open does.
func (o *Offline) ScanJournal() (j Journal, err error) {
	_, err = j.read.recover(o.db.pebble)
	return j, err
}

// GetJournal reads the journal with a Get for each page.
func (o *Offline) GetJournal() (j Journal, err error) {
	for ; ; j.read.pages++ {
		page, found, err := o.Get(pageKey(j.read.pages))
		if err != nil || !found {
			return j, err
		}
		j.read.changes = append(j.read.changes, page...)
	}
}

// DataKeys returns Pebble's keys for a span.
func DataKeys(space Space, span ranges.Span) interval.Interval {
	return interval.Of(dataBounds(space, span))
}

// UserKey returns the user's key within one of those.
func UserKey[K string | []byte](key K) K { return key[prefixBytes:] }

// RecordKeys returns Pebble's keys for all the records of a home.
func RecordKeys(home Home) interval.Interval { return interval.Of(recordBounds(home)) }

// RecordKey returns Pebble's key for one record.
func RecordKey(home Home, name []byte) []byte { return appendRecordKey(nil, home, name) }

// RecordName returns the name within such a key.
func RecordName(key []byte) []byte { return key[homeBytes:] }

// KeysAround returns an interval that holds a fault's keys, and at whose edges a seek lands in
// the blocks beside it. Its bounds end up in tables, and so must have a whole prefix,
// which the separators of an index may lack.
func KeysAround(fault blockcheck.Fault) interval.Interval {
	hole := interval.All
	if len(fault.Lowest) >= prefixBytes {
		hole.Start = string(fault.Lowest)
	} else if space, _ := splitPrefix(padded(fault.Lowest)); space > 0 {
		hole.Start = string(appendPrefix(nil, space-1, recordSection+1))
	}
	if fault.Highest != nil {
		hole.End = string(padded(fault.Highest)) + "\x00"
	}
	return hole
}

// IsDataKey reports whether one of Pebble's keys is a user's.
func IsDataKey(key []byte) bool {
	return len(key) >= prefixBytes && section(key[prefixBytes-1]) == dataSection
}

// ReadDescription returns that of the shelves, or nothing in Pebble's layout. It reads through scan.
func ReadDescription(scan func(interval.Interval, func(key, value []byte) error) error) (map[string][]byte, error) {
	description := map[string][]byte{}
	return description, scan(interval.Of(descriptionPrefix, spacesKey), func(key, value []byte) error {
		description[string(bytes.TrimPrefix(key, descriptionPrefix))] = bytes.Clone(value)
		return nil
	})
}

// PutDescription adds changes of the description to b.
func PutDescription(b *pebble.Batch, changes []shelf.Write) {
	for _, w := range changes {
		if key := slices.Concat(descriptionPrefix, w.Key); w.Delete {
			_ = b.Delete(key, nil)
		} else {
			_ = b.Set(key, w.Value, nil)
		}
	}
}

// CheckNoShelves fails if a directory that has no description has files of shelves. Its replicas would seem to be empty.
func CheckNoShelves(fs vfs.FS, dir string) error {
	names, err := dbfiles.RetryRead(func() ([]string, error) { return fs.List(dir) })
	if slices.ContainsFunc(names, shelf.IsFile) {
		return fmt.Errorf("%w: %s has shelves, but no description of them", shelf.ErrDamaged, dir)
	}
	return err
}
