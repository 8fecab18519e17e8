package salvage

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/disk/engine/blockcheck"
	"github.com/drover-kv/drover/internal/disk/engine/dbfiles"
	"github.com/drover-kv/drover/internal/disk/engine/interval"
)

// An Archive is the files of a DB that no longer runs, open for reading: the original that a salvage
// has kept, or the data of a retired store. It may be damaged anywhere. A read that meets damage
// fails, and does not stop later ones. One goroutine at a time may use an Archive.
type Archive struct {
	*original
	inspected map[string]bool
	faulty    map[uint64]*faultyValues // By BlobID.
}

// OpenArchive opens dir, which no one else may have open. It and Load fail with ErrAllLost for damage
// that no replica outlasts. Any other error of an Archive may pass.
func OpenArchive(dir string, opts engine.Options) (*Archive, error) {
	opts.OnFatal = nil
	opts = opts.WithDefaults()
	s := &salvager{dir: dir, opts: opts, fs: opts.FS, faults: map[string][]blockcheck.Fault{}}
	o, err := s.openOriginal()
	if outage := s.outage.Load(); outage != nil && err != nil {
		return nil, *outage
	} else if err != nil {
		return nil, err
	}
	a := &Archive{original: o, inspected: map[string]bool{}, faulty: map[uint64]*faultyValues{}}
	if err := a.learning(a.openShelves); err != nil {
		a.close()
		return nil, err
	}
	return a, nil
}

// Close releases the files.
func (a *Archive) Close() {
	a.forgetValues()
	a.close()
}

// Load returns the records of every home whose records can be read.
func (a *Archive) Load() (records map[engine.Home][]engine.Record, err error) {
	a.spanOf = func(home engine.Home, found []engine.Record) (ranges.Span, error) {
		records[home] = found
		return ranges.Span{}, nil
	}
	err = a.learning(func() error {
		records = map[engine.Home][]engine.Record{}
		_, err := a.readReplicas()
		return err
	})
	return records, err
}

// learning runs read, and again for as long as it fails at damage whose extent was not known.
// Checking every file first would take as long as reading the whole store.
// What an outage has made it learn is forgotten.
func (a *Archive) learning(read func() error) error {
	a.outage.Store(nil)
	for {
		var err error
		if a.outage.Load() == nil {
			err = read()
		}
		if outage := a.outage.Load(); outage != nil {
			clear(a.faults)
			clear(a.inspected)
			a.forgetValues()
			a.scope = badBlocks
			return *outage
		}
		if !engine.IsDamaged(err) || a.scope == wholeStore {
			return err
		}
		blamed := blamedFile(a.fs, err)
		if a.inspected[blamed] || !slices.ContainsFunc(a.files, func(f dbfiles.File) bool { return f.Name == blamed }) {
			a.scope = wholeStore
		}
		for _, f := range a.files {
			if a.inspected[f.Name] || f.Name != blamed && a.scope != wholeStore {
				continue
			}
			a.inspected[f.Name] = true
			a.faults[f.Name], err = a.db.Inspect(f, nil)
			if err != nil {
				return err
			} else if dbfiles.IsBlob(f.Name) && len(a.faults[f.Name]) > 0 {
				a.openValues(f)
			}
		}
	}
}

// Unreadable reads all of span, and returns the keys for which that fails.
func (a *Archive) Unreadable(space engine.Space, span ranges.Span) (ranges.Spans, error) {
	whole := engine.DataKeys(space, span)
	var bad []interval.Interval
	err := a.learning(func() (err error) {
		bad = nil
		for _, part := range a.parts() {
			for _, keys := range a.shelved.inPebble(part.Within(whole)) {
				bad, err = a.appendUnreadable(bad, keys)
				if err != nil {
					return err
				}
			}
		}
		if a.shelved != nil {
			bad, err = a.appendUnshelvable(bad, whole)
		}
		return err
	})
	spans := make([]ranges.Span, len(bad))
	for i, keys := range bad {
		spans[i].Start = engine.UserKey(keys.Start)
		if keys.End != whole.End || span.End != "" {
			spans[i].End = engine.UserKey(keys.End)
		}
	}
	return ranges.Union(spans...), err
}

// parts divides all keys wherever a bad block may begin or cease to be needed. A seek for the separator
// before such a block needs it, unless that is a key of the table. So the separator is a part of its own.
func (a *Archive) parts() []interval.Interval {
	separator := func(f blockcheck.Fault) interval.Interval {
		return interval.Of(string(f.First.After), string(f.First.After)+"\x00")
	}
	return interval.Partition(slices.Concat(a.holes(), a.keysOfFaults(engine.KeysWithin), a.keysOfFaults(separator)))
}

// appendUnreadable appends what cannot be read of part, within which no bad block begins or ends.
// A bad block of a table costs all of part, since nobody knows which keys it held or deleted.
// A bad value in a blob file costs only its key.
func (a *Archive) appendUnreadable(bad []interval.Interval, part interval.Interval) ([]interval.Interval, error) {
	for !part.Empty() {
		key, first, err := a.firstBadValue(part)
		switch {
		case err == nil:
			return bad, nil
		case !a.explains(err):
			return nil, err
		case key == "" || !dbfiles.IsBlob(blamedFile(a.fs, err)):
			return append(bad, part), nil
		case first:
			bad = append(bad, interval.Of(part.Start, key+"\x00")) // This joins a run of bad values into one span.
		default:
			bad = append(bad, interval.Of(key, key+"\x00"))
		}
		part.Start = key + "\x00"
	}
	return bad, nil
}

// firstBadValue reads part until that fails. If it fails at a value, it returns that value's key,
// and whether that was the first in part.
func (a *Archive) firstBadValue(part interval.Interval) (key string, first bool, err error) {
	first = true
	err = a.walk(part, func(it *pebble.Iterator) error {
		at := string(it.Key())
		if err := a.readValue(it); err != nil {
			key = at
			return err
		}
		first = false
		return nil
	})
	return key, first, err
}

var errScanEnded = errors.New("the visitor has ended the scan")

// Scan is engine.Engine's. If it fails, nothing that it has visited can be trusted.
func (a *Archive) Scan(space engine.Space, span ranges.Span, visit func(key, value []byte) bool) error {
	keys, visitStored := ranges.Span(engine.DataKeys(space, span)), func(key, value []byte) bool { return visit(engine.UserKey(key), value) }
	if a.shelved == nil {
		return a.scanUntil(keys, visitStored)
	}
	view := a.shelved.store.View(keys)
	defer view.Close()
	return asDamage(view.Scan(keys, visitStored))
}

// scanUntil visits Pebble's pairs until visit returns false.
func (o *original) scanUntil(keys ranges.Span, visit func(key, value []byte) bool) error {
	err := o.scan(interval.Interval(keys), nil, func(key, value []byte) error {
		if !visit(key, value) {
			return errScanEnded
		}
		return nil
	})
	if errors.Is(err, errScanEnded) {
		return nil
	}
	return err
}

// Get is engine.Engine's. It scans, and so needs no table's filter, which Unreadable has not read.
func (a *Archive) Get(space engine.Space, key, buf []byte) (value []byte, found bool, err error) {
	err = a.Scan(space, ranges.Span{Start: string(key), End: string(key) + "\x00"}, func(_, stored []byte) bool {
		value, found = append(buf, stored...), true
		return false
	})
	return value, found, err
}
