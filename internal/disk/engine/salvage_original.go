package engine

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/disk/engine/blockcheck"
)

// ErrAllLost reports damage that no replica outlasts. Without the manifest nothing can be
// found, and without the journal no replica knows how far its data reaches in its log.
var ErrAllLost = errors.New("no replica can be trusted")

// An original is the damaged DB, open for a salvage to read. A read that meets damage
// fails, but does not stop the reads after it.
type original struct {
	*salvager
	db      *DB
	files   []liveFile
	missing map[string]bool

	lastReport atomic.Pointer[error]
}

// A readableReplica is a replica of the original whose records could be read.
type readableReplica struct {
	home          Home
	data, records interval
	changes       []Op // The journal's changes to its records.
	mirrored      bool // Its own records do not read, so changes begins with the mirror's.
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

	db.readerOptions = o.MakeReaderOptions()
	db.pebble, err = db.openPebble(o)
	return err
}

func (s *salvager) openOriginal() (*original, error) {
	names, err := retryRead(func() ([]string, error) { return s.fs.List(s.dir) })
	if err != nil {
		return nil, err
	}
	// Pebble refuses to open if it cannot parse these, but does not need them.
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") {
			if err := s.fs.Remove(s.fs.PathJoin(s.dir, name)); err != nil {
				return nil, err
			}
		}
	}
	o := &original{salvager: s, db: newDB(s.dir, s.opts), missing: map[string]bool{}}
	o.db.tolerate = func(report error) { o.lastReport.Store(&report) }
	o.db.checkDisk = s.checkDisk
	if err := o.restoreManifest(); err != nil {
		o.db.cache.Unref()
		return nil, err
	}
	if err := o.db.openBare(true); IsDamaged(err) || lostFiles(err) {
		return nil, fmt.Errorf("%w: %w", ErrAllLost, err)
	} else if err != nil {
		return nil, err
	}
	o.files, err = o.db.liveFiles()
	var changed bool
	if err == nil {
		changed, err = o.restoreTables()
	}
	if err != nil {
		o.close()
		return nil, err
	} else if changed {
		o.close()
		return s.openOriginal()
	}
	return o.withoutMissingFiles(names)
}

// withoutMissingFiles puts an empty file in the place of each missing one, and opens the
// original again. Pebble panics when it reads from a blob file that it never saw.
func (o *original) withoutMissingFiles(present []string) (*original, error) {
	slices.Sort(present)
	for _, f := range o.files {
		if _, found := slices.BinarySearch(present, f.name); !found {
			o.missing[f.name] = true
		}
	}
	if len(o.missing) == 0 {
		return o, nil
	}
	o.close()
	for name := range o.missing {
		// This would leave a file's content alone, had the listing been wrong.
		file, err := o.fs.OpenReadWrite(o.fs.PathJoin(o.dir, name), vfs.WriteCategoryUnspecified)
		if err == nil {
			err = file.Close()
		}
		if err != nil {
			return nil, err
		}
	}
	again, err := o.openOriginal()
	if err == nil {
		maps.Copy(again.missing, o.missing)
	}
	return again, err
}

// close ignores errors, which are about files that could not be read.
func (o *original) close() { _ = o.db.closePebble() }

// checked runs read, and fails if anything was reported meanwhile. Pebble takes some
// failed reads for the end of the data.
func (o *original) checked(read func() error) error {
	o.lastReport.Store(nil)
	err := read()
	if report := o.lastReport.Load(); report != nil {
		return *report
	}
	if stopped := o.db.Err(); stopped != nil {
		return stopped
	}
	return err
}

// explains reports whether the faults that are known account for a failed read. Only then
// is a replica given up. Any other failure makes the salvage start over, and look harder.
func (o *original) explains(err error) bool {
	if !IsDamaged(err) {
		return false
	}
	known := len(o.faults[blamedFile(o.fs, err)]) > 0
	if isUnreadable(err) {
		return known && o.checkDisk() == nil
	}
	// Nothing but a read of everything finds keys that are wrong under a right checksum.
	return known || o.scope == wholeStore
}

// holes returns the intervals in which keys may be unreadable.
func (o *original) holes() (holes []interval) {
	for _, f := range o.files {
		if isBlob(f.name) {
			continue
		}
		for _, fault := range o.faults[f.name] {
			for _, bounds := range f.users {
				holes = append(holes, around(fault).within(bounds))
			}
		}
	}
	return slices.DeleteFunc(holes, interval.empty)
}

// around returns an interval that holds a fault's keys, and at whose edges a seek lands in
// the blocks beside it. Its bounds end up in tables, and so must have a whole prefix,
// which the separators of an index may lack.
func around(fault blockcheck.Fault) interval {
	hole := allKeys
	if len(fault.Lowest) >= prefixBytes {
		hole.start = string(fault.Lowest)
	} else if space, _ := splitPrefix(padded(fault.Lowest)); space > 0 {
		hole.start = string(appendPrefix(nil, space-1, recordSection+1))
	}
	if fault.Highest != nil {
		hole.end = string(padded(fault.Highest)) + "\x00"
	}
	return hole
}

func padded(key []byte) []byte {
	return append(slices.Clip(key), make([]byte, max(prefixBytes-len(key), 0))...)
}

// readReplicas returns the replicas whose records can be read.
func (o *original) readReplicas() ([]readableReplica, error) {
	j, err := o.readJournal()
	if o.explains(err) {
		return nil, fmt.Errorf("%w: the journal: %w", ErrAllLost, err)
	} else if err != nil {
		return nil, err
	}
	changes := map[Home][]Op{}
	for _, op := range j.latest() {
		changes[op.Home] = append(changes[op.Home], op)
	}
	// Only the mirror knows of a home whose records are all in a bad block.
	mirror, err := o.readMirror(j.pages)
	if err != nil {
		return nil, err
	}
	for home := range mirror {
		changes[home] = slices.Clip(changes[home])
	}
	// A failed read ends a walk, so the walk starts afresh at each edge of each hole.
	for _, part := range partition(o.holes()) {
		err := o.checked(func() error {
			return o.walkHomes(part, func(home Home) { changes[home] = slices.Clip(changes[home]) })
		})
		if err != nil && !o.explains(err) {
			return nil, err
		}
	}
	var replicas []readableReplica
	for _, home := range slices.SortedFunc(maps.Keys(changes), Home.Compare) {
		r := readableReplica{home: home, records: intervalOf(recordBounds(home)), changes: changes[home]}
		records, err := o.readRecords(r.records, r.changes)
		if len(mirror[home]) > 0 && o.explains(err) {
			r.changes, r.mirrored = append(mirror[home], r.changes...), true
			records, err = o.readRecords(interval{}, r.changes)
		}
		if o.explains(err) || (err == nil && len(records) == 0) {
			continue
		} else if err != nil {
			return nil, err
		}
		span, err := o.spanOf(home, records)
		if err != nil {
			return nil, err
		}
		r.data = intervalOf(dataBounds(home.Space, span))
		replicas = append(replicas, r)
	}
	return replicas, nil
}

// readJournal falls back on a Get for each page. A scan also reads the blocks that hold the
// pages of earlier journals, of which most tables have some.
func (o *original) readJournal() (j journal, err error) {
	err = o.checked(func() error {
		_, err := j.recover(o.db.pebble)
		return err
	})
	if err == nil || len(o.faults[blamedFile(o.fs, err)]) == 0 {
		return j, err
	}
	j = journal{}
	err = o.checked(func() error {
		for ; ; j.pages++ {
			page, found, err := getCopy(o.db.pebble, pageKey(j.pages))
			if err != nil || !found {
				return err
			}
			j.changes = append(j.changes, page...)
		}
	})
	return j, err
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

// walkHomes visits the homes that have a record in part. It reads no value.
func (o *original) walkHomes(part interval, visit func(Home)) error {
	it, err := o.db.pebble.NewIter(part.iterOptions())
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

// readRecords returns the records under one home's keys in order, with changes applied.
func (o *original) readRecords(keys interval, changes []Op) ([]Record, error) {
	values := map[string][]byte{}
	err := o.scan(keys, nil, func(key, value []byte) error {
		values[string(key[homeBytes:])] = bytes.Clone(value)
		return nil
	})
	for _, op := range changes {
		if op.Kind == PutRecord {
			values[string(op.Key)] = op.Value
		} else {
			delete(values, string(op.Key))
		}
	}
	var records []Record
	for _, name := range slices.Sorted(maps.Keys(values)) {
		records = append(records, Record{[]byte(name), values[name]})
	}
	return records, err
}

// scan visits the pairs in part. Unless inBlobs is nil, it visits only those whose values
// are in these blob files, and reads no other value.
func (o *original) scan(part interval, inBlobs map[uint64]bool, visit func(key, value []byte) error) error {
	if part.empty() {
		return nil
	}
	return o.checked(func() error {
		it, err := o.db.pebble.NewIter(part.iterOptions())
		if err != nil {
			return err
		}
		for it.First(); it.Valid(); it.Next() {
			if fetcher := it.LazyValue().Fetcher; inBlobs != nil && (fetcher == nil || !inBlobs[uint64(fetcher.BlobFileID)]) {
				continue
			}
			value, err := it.ValueAndErr()
			if err == nil {
				err = visit(it.Key(), value)
			}
			if err != nil {
				return closeIter(it, err)
			}
		}
		return it.Close()
	})
}
