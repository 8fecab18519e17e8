package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/disk/engine/dbfiles"
	"github.com/drover-kv/drover/internal/disk/engine/interval"
)

// maxEvictions bounds the rounds of compaction that a damaged file may outlast.
const maxEvictions = 3

// batchBytes is how much a draft gathers for each commit.
const batchBytes = 4 << 20

// A draft is the DB that a salvage is making. Like a running DB, it stops at the first
// damage that it meets.
type draft struct {
	dir   string
	db    *engine.Offline
	batch *pebble.Batch
}

// A plan says what a draft takes out, and must copy back from the original.
type plan struct {
	cuts []interval.Interval // Excised from every table.

	// The values of these blob files are written again. Their keys lie in blobKeys.
	blobs     map[uint64]bool
	blobKeys  []interval.Interval
	blobsStay bool // Those values are only read, to learn which replicas are whole.
}

func (o *original) plan() plan {
	if o.scope == wholeStore {
		return plan{cuts: []interval.Interval{interval.All}}
	}
	p := plan{cuts: o.holes(), blobs: map[uint64]bool{}, blobsStay: o.cramped}
	for _, f := range o.files {
		switch {
		case o.faults[f.Name] == nil:
		case o.scope == badFiles:
			p.cuts = append(p.cuts, f.Users...)
		case dbfiles.IsBlob(f.Name):
			p.blobs[f.BlobID], p.blobKeys = true, append(p.blobKeys, f.Users...)
		}
	}
	p.cuts, p.blobKeys = interval.Union(p.cuts), interval.Union(p.blobKeys)
	return p
}

// draftNothing makes an empty draft.
func (s *salvager) draftNothing(why error) (string, error) {
	s.opts.Logger.Error("giving up all of this store's data; its files are kept", "reason", why)
	s.finding.Kept = 0
	return s.edit(nil, func(*draft) error { return nil })
}

// draft makes a draft that has those of the replicas that can be read in full.
func (s *salvager) draft(o *original, replicas []readableReplica) (string, error) {
	p, shared := o.plan(), o.files
	if s.scope == wholeStore {
		shared = nil
	}
	return s.edit(shared, func(d *draft) error {
		var homes []engine.Home
		for _, r := range replicas {
			homes = append(homes, r.home)
		}
		d.db.NoteHomes(homes)
		for _, cut := range p.cuts {
			keys := pebble.KeyRange{Start: []byte(cut.Start), End: []byte(cut.End)}
			if err := cmp.Or(d.db.Pebble().Excise(context.Background(), keys), d.db.Err()); err != nil {
				return err
			}
		}
		var kept, keptData []interval.Interval // The first are Pebble's keys.
		for _, r := range replicas {
			if o.shelved.lacks(r.data) {
				continue
			}
			if err := d.restore(o, p, r); err == nil {
				kept, keptData = append(append(kept, r.records), o.shelved.inPebble(r.data)...), append(keptData, r.data)
			} else if !o.explains(err) || d.db.Err() != nil {
				return err
			}
		}
		s.finding.Kept = len(keptData)
		// This takes the journal too, whose changes are now under their own keys, and the mirror.
		if err := d.clear(interval.Complement(kept)); err != nil {
			return err
		}
		if err := d.reshelve(o, keptData); err != nil {
			return err
		}
		unwanted := func(f dbfiles.File) bool { return f.Virtual || (shared != nil && s.faults[f.Name] != nil) }
		if s.cramped && shared != nil {
			return s.leave(d, unwanted, len(p.cuts) > 0 || s.finding.Kept < len(replicas) || o.shelved != nil && len(o.shelved.lost)+len(o.shelved.doubtful) > 0)
		}
		return d.evict(unwanted)
	})
}

// edit makes a new directory with the original's shared files, or with none, and has
// change edit it. It returns the directory once every new file there has been read back.
func (s *salvager) edit(shared []dbfiles.File, change func(*draft) error) (string, error) {
	s.drafts++
	dir := fmt.Sprint(s.dir, draftSuffix, s.drafts)
	if err := s.share(dir, shared); err != nil {
		return "", err
	}
	return dir, engine.EditOffline(dir, s.opts, func(db *engine.Offline) error {
		d := &draft{dir: dir, db: db, batch: db.Pebble().NewBatch()}
		if err := change(d); err != nil {
			return err
		}
		return d.checkNewFiles(shared)
	})
}

// share links the files into dir, with the manifest and the markers that name it. Pebble
// changes none of them: each Open begins a new manifest.
func (s *salvager) share(dir string, files []dbfiles.File) error {
	if err := s.fs.MkdirAll(dir, 0o700); err != nil || files == nil {
		return err
	}
	names, err := dbfiles.RetryRead(func() ([]string, error) { return s.fs.List(s.dir) })
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !dbfiles.IsManifest(s.fs, name) && !strings.HasPrefix(name, "marker.") })
	for _, f := range files {
		names = append(names, f.Name)
	}
	for _, name := range names {
		if err := vfs.LinkOrCopy(s.fs, s.fs.PathJoin(s.dir, name), s.fs.PathJoin(dir, name)); err != nil {
			return err
		}
	}
	return nil
}

// restore copies from the original what the plan takes from one replica, and then applies
// the journal's changes to its records.
func (d *draft) restore(o *original, p plan, r readableReplica) error {
	parts := o.shelved.inPebble(r.data)
	if !r.mirrored {
		parts = append(parts, r.records)
	}
	keepValue := d.set
	if p.blobsStay {
		keepValue = func(_, _ []byte) error { return nil }
	}
	for _, part := range parts {
		for _, cut := range p.cuts {
			if err := o.scan(part.Within(cut), nil, d.set); err != nil {
				return err
			}
		}
		for _, keys := range p.blobKeys {
			if err := o.scan(part.Within(keys), p.blobs, keepValue); err != nil {
				return err
			}
		}
	}
	for _, op := range r.changes {
		// Adding to a batch without an index cannot fail, so such errors are not checked.
		if key := engine.RecordKey(op.Home, op.Key); op.Kind == engine.PutRecord {
			_ = d.batch.Set(key, op.Value, nil)
		} else {
			_ = d.batch.Delete(key, nil)
		}
	}
	return nil
}

func (d *draft) set(key, value []byte) error {
	_ = d.batch.Set(key, value, nil)
	if d.batch.Len() < batchBytes {
		return nil
	}
	return d.commit()
}

func (d *draft) commit() error {
	defer d.batch.Reset()
	return cmp.Or(d.batch.Commit(pebble.NoSync), d.db.Err())
}

// clear deletes the keys in the gaps.
func (d *draft) clear(gaps []interval.Interval) error {
	if err := d.flush(); err != nil {
		return err
	}
	return d.db.Clear(gaps, d.batch)
}

// evict compacts until no unwanted file is in use, and leaves everything flushed. A damaged
// file that stayed would be found again by the scrub, or by a rewrite of its values. A
// virtual table would have the values that were cut from it rewritten for ever.
func (d *draft) evict(unwanted func(dbfiles.File) bool) error {
	for round := 0; ; round++ {
		if err := d.flush(); err != nil {
			return err
		}
		files, err := d.db.LiveFiles()
		files = slices.DeleteFunc(files, func(f dbfiles.File) bool { return !unwanted(f) })
		if err != nil || len(files) == 0 {
			return err
		}
		if round == maxEvictions {
			return &dbfiles.DamageError{Path: files[0].Name, Cause: errors.New("compactions do not free it")}
		}
		var spans []interval.Interval
		for _, f := range files {
			for _, bounds := range f.Users {
				if err := d.rewriteKey([]byte(bounds.Start)); err != nil {
					return err
				}
				// A table goes whole into a compaction of any of its keys. But it gives up a
				// blob file only when everything that hides its values has come down on it.
				if !dbfiles.IsBlob(f.Name) {
					bounds.End = bounds.Start + "\x00"
				}
				spans = append(spans, bounds)
			}
		}
		if err := d.compact(interval.Union(spans)); err != nil {
			return err
		}
	}
}

// rewriteKey writes a key as it is. A compaction merely moves a table that overlaps no other.
func (d *draft) rewriteKey(key []byte) error {
	value, found, err := d.db.Get(key)
	if err != nil {
		return err
	} else if found {
		return d.set(key, value)
	}
	return d.batch.Delete(key, nil)
}

func (d *draft) flush() error {
	if err := d.commit(); err != nil {
		return err
	}
	return d.db.Flush()
}

func (d *draft) compact(spans []interval.Interval) error {
	if err := d.flush(); err != nil {
		return err
	}
	for _, span := range spans {
		err := d.db.Pebble().Compact(context.Background(), []byte(span.Start), []byte(span.End), true)
		if err := cmp.Or(d.db.Err(), err); err != nil {
			return err
		}
	}
	return nil
}

// checkNewFiles keeps a disk that spoils what it is given from costing a replica at each salvage.
func (d *draft) checkNewFiles(shared []dbfiles.File) error {
	files, err := d.db.LiveFiles()
	if err != nil {
		return err
	}
	for _, f := range files {
		if len(shared) > 0 && f.Number <= shared[len(shared)-1].Number {
			continue
		}
		if faults, err := d.db.Inspect(f, nil); err != nil {
			return err
		} else if len(faults) > 0 && dbfiles.IsUnreadable(faults[0].Err) {
			return fmt.Errorf("%s, just written, cannot be read: %w", f.Name, syscall.EIO)
		} else if len(faults) > 0 {
			return fmt.Errorf("%s does not read back as it was just written: %v", f.Name, faults[0].Err)
		}
	}
	return nil
}
