package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/disk/engine/blockcheck"
	"github.com/drover-kv/drover/internal/disk/engine/dbfiles"
	"github.com/drover-kv/drover/internal/disk/engine/interval"
	"github.com/drover-kv/drover/internal/disk/shelf"
)

// Shelves never change a file that an earlier run has written, and a drop needs no read. So a draft links all their
// files and drops the replicas that it gives up. What is left of a damaged file stays, and no key leads to its bad parts.

// shelved is the original's data, if that is on shelves.
type shelved struct {
	description map[string][]byte
	store       *shelf.Store
	frozen      []interval.Interval // The keys that are still to be converted.
	lost        []interval.Interval // The keys that cannot be read.
	doubtful    []ranges.Span       // Those that can, but are to be written again.
}

// lacks reports whether some of the keys cannot be read. s may be nil.
func (s *shelved) lacks(keys interval.Interval) bool {
	return s != nil && slices.ContainsFunc(s.lost, func(lost interval.Interval) bool { return !lost.Within(keys).Empty() })
}

// inPebble returns those of some users' keys that Pebble must be able to read. A bad block of records may reach over
// the place of any others. s may be nil.
func (s *shelved) inPebble(keys interval.Interval) (parts []interval.Interval) {
	if s == nil {
		return []interval.Interval{keys}
	}
	for _, frozen := range s.frozen {
		if part := frozen.Within(keys); !part.Empty() {
			parts = append(parts, part)
		}
	}
	return parts
}

func (o *original) shelfOptions(dir string) shelf.Options {
	return shelf.Options{
		FS:  o.inspector().ReadingShelves(func(file vfs.File) vfs.File { return file }),
		Dir: dir, MemoryBytes: o.opts.MemoryBytes, OpenFiles: 64, Frozen: unconverted{o},
	}
}

// openShelves does nothing in Pebble's layout. Without their description, nobody knows what the files of shelves hold.
func (o *original) openShelves() error {
	description, err := engine.ReadDescription(func(part interval.Interval, visit func(key, value []byte) error) error {
		return o.scan(part, nil, visit)
	})
	var store *shelf.Store
	switch {
	case err == nil && len(description) > 0:
		store, err = shelf.Open(o.shelfOptions(o.dir), description)
	case err == nil:
		err = engine.CheckNoShelves(o.fs, o.dir)
	}
	if o.explains(err) || errors.Is(err, shelf.ErrDamaged) {
		return fmt.Errorf("%w: the description of the shelves: %v", ErrAllLost, err)
	}
	if store != nil {
		if o.shelved != nil {
			o.shelved.store.Close()
		}
		o.shelved = &shelved{description: description, store: store}
		for _, span := range store.FrozenSpans() {
			o.shelved.frozen = append(o.shelved.frozen, keysOf(span))
		}
	}
	return err
}

// checkShelves finds the keys that cannot be read, in the file that the note names or else in all.
func (o *original) checkShelves() error {
	if err := o.openShelves(); err != nil || o.shelved == nil {
		return err
	}
	names, err := dbfiles.RetryRead(func() ([]string, error) { return o.fs.List(o.dir) })
	if err != nil {
		return err
	}
	slices.Sort(names)
	files := dbfiles.FilesOf(o.shelved.store)
	all := o.checkAll || shelf.IsFile(o.finding.File) && !slices.ContainsFunc(files, func(f dbfiles.File) bool { return f.Name == o.finding.File })
	for _, f := range files {
		if _, present := slices.BinarySearch(names, f.Name); present && !all && f.Name != o.finding.File {
			continue
		}
		findings, err := o.inspector().InspectShelves(o.shelved.store, f, nil)
		if err != nil {
			return err
		}
		for _, found := range findings {
			if o.mayPass(found.Err) {
				return asDamage(found.ReadError)
			}
			o.faults[o.fs.PathBase(found.Path)] = []blockcheck.Fault{{Err: found.ReadError}}
			if found.Spare {
				o.shelved.doubtful = append(o.shelved.doubtful, found.Span)
			} else {
				o.shelved.lost = append(o.shelved.lost, keysOf(found.Span))
			}
		}
	}
	return nil
}

// distrust has all that is in a file written again, and reports whether that is one of the shelves'. s may be nil.
func (s *shelved) distrust(name string) bool {
	if s == nil {
		return false
	}
	for _, f := range dbfiles.FilesOf(s.store) {
		if f.Name == name {
			s.doubtful = append(s.doubtful, s.store.Users(f.ShelvesNumber())...)
			return true
		}
	}
	return false
}

func keysOf(span ranges.Span) interval.Interval {
	return interval.Of(span.Start, cmp.Or(span.End, interval.All.End))
}

// asDamage returns an error of which engine.IsDamaged is true, if err is such damage to shelves.
func asDamage(err error) error {
	if damage := dbfiles.ShelvesDamage(err); damage != nil && !engine.IsDamaged(err) {
		return damage
	}
	return err
}

// reshelve gives a draft, whose meta section is being cleared, the original's shelves with only the kept keys.
func (d *draft) reshelve(o *original, kept []interval.Interval) error {
	if o.shelved == nil {
		return nil
	}
	names, err := dbfiles.RetryRead(func() ([]string, error) { return o.fs.List(o.dir) })
	if err != nil {
		return err
	}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !shelf.IsFile(name) }) {
		if err := vfs.LinkOrCopy(o.fs, o.fs.PathJoin(o.dir, name), o.fs.PathJoin(d.dir, name)); err != nil {
			return err
		}
	}
	store, err := shelf.Open(o.shelfOptions(d.dir), o.shelved.description)
	if err != nil {
		return err
	}
	defer store.Close()
	gaps := interval.Complement(kept)
	for i, gap := range gaps {
		// The shelves reach beyond the keys that have a valid prefix, and so may what cannot be read.
		if i == 0 {
			gap.Start = ""
		}
		if i == len(gaps)-1 {
			gap.End = ""
		}
		if err := store.Drop(ranges.Span(gap)); err != nil {
			return err
		}
	}
	for _, span := range ranges.Union(o.shelved.doubtful...) {
		if err := store.Rewrite(span); err != nil {
			return asDamage(err)
		}
	}
	cp, err := store.Checkpoint()
	if err != nil {
		return err
	}
	return cp.Commit(func(changes []shelf.Write) error {
		for key, value := range o.shelved.description {
			engine.PutDescription(d.batch, []shelf.Write{{Key: []byte(key), Value: value}})
		}
		engine.PutDescription(d.batch, changes)
		return nil // The draft is flushed before it counts.
	})
}

// appendUnshelvable appends what shelves cannot read of some keys.
func (a *Archive) appendUnshelvable(bad []interval.Interval, keys interval.Interval) ([]interval.Interval, error) {
	view := a.shelved.store.View(ranges.Span(keys))
	defer view.Close()
	var trouble error
	err := view.Check(ranges.Span(keys), nil, func(found shelf.Finding) {
		if dbfiles.ShelvesDamage(found.ReadError) == nil {
			trouble = found.ReadError
		} else if lost := keysOf(found.Span).Within(keys); !found.Spare && !lost.Empty() {
			bad = append(bad, lost)
		}
	})
	return bad, cmp.Or(err, trouble, a.outageSeen())
}

func (s *salvager) outageSeen() error {
	if outage := s.outage.Load(); outage != nil {
		return *outage
	}
	return nil
}

// unconverted is the data that the shelves have yet to copy out of the original's Pebble. It implements shelf.Frozen.
type unconverted struct{ o *original }

func (u unconverted) Get(key, buf []byte) (value []byte, found bool, err error) {
	err = u.Scan(ranges.Span{Start: string(key), End: string(key) + "\x00"}, false, func(_, stored []byte) bool {
		value, found = append(buf, stored...), true
		return false
	})
	return value, found, err
}

func (u unconverted) Scan(span ranges.Span, back bool, visit func(key, value []byte) bool) error {
	if back {
		return errors.ErrUnsupported
	}
	return u.o.scanUntil(span, func(key, value []byte) bool { return !engine.IsDataKey(key) || visit(key, value) })
}

func (unconverted) Release(ranges.Span) error { return errors.ErrUnsupported }
