package engine

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine/interval"
	"github.com/drover-kv/drover/internal/disk/shelf"
)

// A directory becomes shelves at once: they adopt Pebble's data as it lies, and every later write goes to them.
// Folds then copy that data out a span at a time, and Pebble drops each span when no crash can need it any more.

// adopt gives the store all the spaces that Pebble has, in spans that end where tables of the lowest level begin.
func (s *shelves) adopt() error {
	if s.highest == 0 {
		return nil
	}
	version, hold, err := pinVersion(s.db.pebble.DebugCurrentVersion, s.db.pebble, nil)
	if err != nil {
		return err
	}
	defer hold.Close()
	type table struct {
		first  string
		bytes  int64
		lowest bool
	}
	var tables []table
	for i, level := range version.Levels {
		for t := range level.All() {
			tables = append(tables, table{string(t.Smallest().UserKey), int64(t.Size + t.EstimatedReferenceSize()), i == len(version.Levels)-1})
		}
	}
	slices.SortFunc(tables, func(a, b table) int { return cmp.Compare(a.first, b.first) })
	all := ranges.Span{Start: string(appendPrefix(nil, 1, metaSection)), End: string(appendPrefix(nil, s.highest, recordSection))}
	var size shelf.Size
	for _, t := range tables {
		if t.lowest && size.Bytes >= s.options().ShelfBytes/2 && t.first > all.Start && t.first < all.End {
			if err := s.store.Adopt(ranges.Span{Start: all.Start, End: t.first}, size); err != nil {
				return err
			}
			all.Start, size = t.first, shelf.Size{}
		}
		size = shelf.Size{Pairs: size.Pairs + t.bytes>>10, Bytes: size.Bytes + t.bytes}
	}
	return s.store.Adopt(all, size)
}

// awaitsPebble keeps a conversion from filling the disk. Pebble frees a span only some time after it is dropped, by rewriting files of values.
// Where room is so short that it does that at any price, each span waits for the one before.
func (s *shelves) awaitsPebble(unreleased bool) bool {
	droppedAt := s.db.reclaimer.droppedAt.Load()
	return closeToFull(s.db.opts.Room(), 0) && (unreleased || droppedAt != nil && time.Since(*droppedAt) < leavingFor)
}

// releaseLeftovers drops what a crash has left in Pebble of the data that shelves no longer need.
func (s *shelves) releaseLeftovers() {
	defer s.releasing.Store(false)
	var needed []interval.Interval
	for _, span := range s.needed {
		needed = append(needed, interval.Interval(span))
	}
	for _, gap := range interval.Complement(needed) {
		if err := (frozenData{s.db}).Release(ranges.Span(gap)); err != nil {
			s.troubled(err)
			return
		}
	}
}

// frozenData is the data sections that Pebble had when the directory became shelves. It implements shelf.Frozen.
type frozenData struct{ db *DB }

func (f frozenData) Get(key, buf []byte) ([]byte, bool, error) {
	value, found, err := getCopy(f.db.pebble, key)
	return append(buf, value...), found, cmp.Or(f.db.noteDamage(err), f.db.Err())
}

func (f frozenData) Scan(span ranges.Span, back bool, visit func(key, value []byte) bool) error {
	it, err := f.db.pebble.NewIter(iterOptions(interval.Interval(span)))
	if err != nil {
		return err
	}
	how := forward
	if back {
		how = backward
	}
	err = storedPairs{it: it}.each(how, func(p pair) (bool, error) {
		if !IsDataKey(p.key) {
			return true, nil
		}
		value, err := p.it.ValueAndErr()
		return err == nil && f.db.Err() == nil && visit(p.key, value), err
	})
	return cmp.Or(f.db.noteDamage(err), f.db.Err())
}

// Release spares the records, which lie between the data of one space and the next.
func (f frozenData) Release(span ranges.Span) error {
	db := f.db
	it, err := db.pebble.NewIter(iterOptions(interval.Interval(span)))
	if err != nil {
		return err
	}
	b := db.pebble.NewBatch()
	defer b.Close()
	for it.SeekGE(appendPrefix(nil, 1, dataSection)); it.Valid(); {
		space, s := splitPrefix(padded(it.Key()))
		if s < dataSection {
			it.SeekGE(appendPrefix(nil, space, dataSection))
			continue
		} else if s == dataSection {
			keys := DataKeys(space, ranges.Span{}).Within(interval.Interval(span))
			_ = b.DeleteRange([]byte(keys.Start), []byte(keys.End), nil)
		}
		if space == math.MaxUint32 {
			break
		}
		it.SeekGE(appendPrefix(nil, space+1, dataSection))
	}
	if err := cmp.Or(db.noteDamage(it.Close()), db.Err()); err != nil || b.Empty() {
		return err
	}
	db.reclaimer.droppedAt.Store(new(time.Now()))
	return b.Commit(pebble.NoSync)
}
