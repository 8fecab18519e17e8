package salvage

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/disk/engine/blockcheck"
	"github.com/drover-kv/drover/internal/disk/engine/dbfiles"
	"github.com/drover-kv/drover/internal/disk/engine/interval"
)

// ErrAllLost reports damage that no replica outlasts. Without the manifest nothing can be
// found, and without the journal no replica knows how far its data reaches in its log.
var ErrAllLost = errors.New("no replica can be trusted")

// An original is the damaged DB, open for a salvage to read. A read that meets damage
// fails, but does not stop the reads after it.
type original struct {
	*salvager
	db      *engine.Offline
	files   []dbfiles.File
	missing map[string]bool

	shelved *shelved // Nil until openShelves, and in Pebble's layout.

	lastReport atomic.Pointer[error]
}

// A readableReplica is a replica of the original whose records could be read.
type readableReplica struct {
	home          engine.Home
	data, records interval.Interval
	changes       []engine.Op // The journal's changes to its records.
	mirrored      bool        // Its own records do not read, so changes begins with the mirror's.
}

func (s *salvager) openOriginal() (*original, error) {
	names, err := dbfiles.RetryRead(func() ([]string, error) { return s.fs.List(s.dir) })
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
	o := &original{salvager: s, missing: map[string]bool{}}
	if err := o.restoreManifest(); err != nil {
		return nil, err
	}
	var lost bool
	o.db, lost, err = engine.OpenOffline(s.dir, s.opts, func(report error) { o.lastReport.Store(&report) }, s.checkDisk)
	if lost {
		return nil, fmt.Errorf("%w: %w", ErrAllLost, err)
	} else if err != nil {
		return nil, err
	}
	o.files, err = o.db.LiveFiles()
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
		if _, found := slices.BinarySearch(present, f.Name); !found {
			o.missing[f.Name] = true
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
func (o *original) close() {
	if o.shelved != nil {
		o.shelved.store.Close()
	}
	_ = o.db.Close()
}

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
	if !engine.IsDamaged(err) {
		return false
	}
	known := len(o.faults[blamedFile(o.fs, err)]) > 0
	if dbfiles.IsUnreadable(err) {
		return known && o.checkDisk() == nil
	}
	// Nothing but a read of everything finds keys that are wrong under a right checksum.
	return known || o.scope == wholeStore
}

// holes returns the intervals in which keys may be unreadable.
func (o *original) holes() []interval.Interval { return o.keysOfFaults(engine.KeysAround) }

// keysOfFaults returns an interval for each fault of a table.
func (o *original) keysOfFaults(keys func(blockcheck.Fault) interval.Interval) (holes []interval.Interval) {
	for _, f := range o.files {
		if dbfiles.IsBlob(f.Name) {
			continue
		}
		for _, fault := range o.faults[f.Name] {
			for _, bounds := range f.Users {
				holes = append(holes, keys(fault).Within(bounds))
			}
		}
	}
	return slices.DeleteFunc(holes, interval.Interval.Empty)
}

// readReplicas returns the replicas whose records can be read.
func (o *original) readReplicas() ([]readableReplica, error) {
	j, err := o.readJournal()
	if o.explains(err) {
		return nil, fmt.Errorf("%w: the journal: %w", ErrAllLost, err)
	} else if err != nil {
		return nil, err
	}
	changes := map[engine.Home][]engine.Op{}
	for _, op := range j.Latest() {
		changes[op.Home] = append(changes[op.Home], op)
	}
	// Only the mirror knows of a home whose records are all in a bad block.
	mirror, err := o.readMirror(j)
	if err != nil {
		return nil, err
	}
	for home := range mirror {
		changes[home] = slices.Clip(changes[home])
	}
	// A failed read ends a walk, so the walk starts afresh at each edge of each hole.
	for _, part := range interval.Partition(o.holes()) {
		err := o.checked(func() error {
			return o.db.WalkHomes(part, func(home engine.Home) { changes[home] = slices.Clip(changes[home]) })
		})
		if err != nil && !o.explains(err) {
			return nil, err
		}
	}
	var replicas []readableReplica
	for _, home := range slices.SortedFunc(maps.Keys(changes), engine.Home.Compare) {
		r := readableReplica{home: home, records: engine.RecordKeys(home), changes: changes[home]}
		records, err := o.readRecords(r.records, r.changes)
		if len(mirror[home]) > 0 && o.explains(err) {
			r.changes, r.mirrored = append(mirror[home], r.changes...), true
			records, err = o.readRecords(interval.Interval{}, r.changes)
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
		r.data = engine.DataKeys(home.Space, span)
		replicas = append(replicas, r)
	}
	return replicas, nil
}

// readJournal falls back on a Get for each page. A scan also reads the blocks that hold the
// pages of earlier journals, of which most tables have some.
func (o *original) readJournal() (j engine.Journal, err error) {
	err = o.checked(func() (err error) {
		j, err = o.db.ScanJournal()
		return err
	})
	if err == nil || len(o.faults[blamedFile(o.fs, err)]) == 0 {
		return j, err
	}
	err = o.checked(func() (err error) {
		j, err = o.db.GetJournal()
		return err
	})
	return j, err
}

// readMirror returns the mirror's records as puts, or nothing if it is stale or cannot be read.
func (o *original) readMirror(j engine.Journal) (map[engine.Home][]engine.Op, error) {
	puts, err := engine.ReadMirror(j, func(part interval.Interval, visit func(key, value []byte) error) error {
		return o.scan(part, nil, visit)
	})
	if o.explains(err) {
		return nil, nil
	}
	return puts, err
}

// readRecords returns the records under one home's keys in order, with changes applied.
func (o *original) readRecords(keys interval.Interval, changes []engine.Op) ([]engine.Record, error) {
	values := map[string][]byte{}
	err := o.scan(keys, nil, func(key, value []byte) error {
		values[string(engine.RecordName(key))] = bytes.Clone(value)
		return nil
	})
	for _, op := range changes {
		if op.Kind == engine.PutRecord {
			values[string(op.Key)] = op.Value
		} else {
			delete(values, string(op.Key))
		}
	}
	var records []engine.Record
	for _, name := range slices.Sorted(maps.Keys(values)) {
		records = append(records, engine.Record{Name: []byte(name), Value: values[name]})
	}
	return records, err
}

// scan visits the pairs in part. Unless inBlobs is nil, it visits only those whose values
// are in these blob files, and reads no other value.
func (o *original) scan(part interval.Interval, inBlobs map[uint64]bool, visit func(key, value []byte) error) error {
	return o.walk(part, func(it *pebble.Iterator) error {
		if fetcher := it.LazyValue().Fetcher; inBlobs != nil && (fetcher == nil || !inBlobs[uint64(fetcher.BlobFileID)]) {
			return nil
		}
		value, err := it.ValueAndErr()
		if err != nil {
			return err
		}
		return visit(it.Key(), value)
	})
}
