package engine

import (
	"cmp"
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wake"
	"github.com/drover-kv/drover/internal/disk/engine/interval"
	"github.com/drover-kv/drover/internal/disk/engine/rowcache"
	"github.com/drover-kv/drover/internal/disk/shelf"
	"github.com/drover-kv/drover/internal/disk/throttleddelete"
)

// These keys are in the meta section, whose tables have copies. They lie between the marker and the journal.
var (
	// descriptionPrefix begins the keys of the shelves' description.
	descriptionPrefix = append(appendPrefix(nil, 0, metaSection), "described"...)
	// spacesKey's value is the highest space that the shelves have had a key of.
	spacesKey = append(appendPrefix(nil, 0, metaSection), "highest"...)
)

// shelves are the layout OnShelves. They have the keys of the data section, as Pebble would.
//
// The committer applies each layer's data to the store, and holds back its changes of records. A checkpoint gives those to Pebble,
// in one batch with the marker and the store's description, and only once the data is synced. Pebble gets no other change of
// records but those of stages, likewise. So whenever it flushes, no record is ahead of its data. TestCrashKeepsAPrefix checks that.
type shelves struct {
	db    *DB
	store *shelf.Store

	// The committer's.
	writes    []shelf.Write
	keys      []byte
	held      heldRecords
	highest   Space
	unsaved   int64 // Bytes, since the last checkpoint began.
	spareHeld int   // How much held may take before it is thinned out.

	// saving is held for a checkpoint of either kind, from its start to its end, and for any other write of records to Pebble.
	saving        sync.Mutex
	onTheirWay    atomic.Pointer[[]byte] // The changes of records of the open checkpoint.
	checkpointDue wake.Signal

	described   <-chan struct{}           // Closed once a new store's description is durable. Nil for any other.
	needed      []ranges.Span             // What the store needed of Pebble's data when it opened.
	releasing   atomic.Bool               // Until releaseLeftovers has ended.
	movedAt     atomic.Pointer[time.Time] // Of the last drop or stage.
	quiet       atomic.Bool               // Next to nothing was written between the last two looks.
	liveBytes   atomic.Int64
	stagedBytes atomic.Int64
}

// shelvedSpan returns the store's keys for a span.
func shelvedSpan(space Space, span ranges.Span) ranges.Span {
	return ranges.Span(DataKeys(space, span))
}

// openShelves finds the directory's layout, or gives it one.
func (db *DB) openShelves() error {
	description, err := ReadDescription(db.scanPebble)
	if err != nil {
		return err
	}
	s := &shelves{db: db, checkpointDue: wake.NewSignal()}
	if len(description) > 0 {
		err = s.open(description)
	} else if stray := CheckNoShelves(db.fs, db.dir); stray != nil {
		return stray
	} else if isNew := db.lastSpace.Load() == 0; db.opts.Convert || isNew && db.opts.Layout == OnShelves {
		err = s.create()
	} else {
		return nil
	}
	if err != nil {
		return err
	}
	db.shelves, s.needed = s, s.store.FrozenSpans()
	db.cache.Reserve(int(db.HeapBytes())) // For as long as the cache lasts.
	s.noteSize()
	return nil
}

// scanPebble is for ReadDescription.
func (db *DB) scanPebble(part interval.Interval, visit func(key, value []byte) error) error {
	it, err := db.pebble.NewIter(iterOptions(part))
	if err != nil {
		return err
	}
	err = storedPairs{it: it}.each(forward, func(p pair) (bool, error) {
		value, err := p.it.ValueAndErr()
		if err == nil {
			err = visit(p.key, value)
		}
		return true, err
	})
	return cmp.Or(err, db.Err())
}

func (s *shelves) open(description map[string][]byte) error {
	db := s.db
	highest, found, err := getCopy(db.pebble, spacesKey)
	if err != nil {
		return err
	} else if found && len(highest) == 4 {
		s.highest = Space(binary.BigEndian.Uint32(highest))
	}
	db.lastSpace.Store(max(db.lastSpace.Load(), uint64(s.highest)))
	s.store, err = shelf.Open(s.options(), description)
	return err
}

// create makes shelves that rest on whatever data Pebble has. One batch does that, so a crash leaves one layout or the other.
func (s *shelves) create() (err error) {
	var empty []shelf.Write
	s.store, err = shelf.Create(s.options(), func(changes []shelf.Write) error { empty = changes; return nil })
	if err != nil {
		return err
	}
	s.highest = Space(s.db.lastSpace.Load())
	if err := s.adopt(); err != nil {
		return err
	}
	cp, err := s.store.Checkpoint()
	if err != nil {
		return err
	}
	// A full disk must not hold up the start. Nothing rests on this flush until the store makes a file.
	return cp.Commit(func(changes []shelf.Write) error {
		if err := s.describe(append(empty, changes...), heldRecords{}, s.highest); err != nil {
			return err
		}
		s.described, err = s.db.pebble.AsyncFlush()
		return err
	})
}

// HeapBytes returns how much of Options.MemoryBytes is on Go's heap even with cgo, with room for its garbage.
func (db *DB) HeapBytes() int64 {
	if db.shelves == nil {
		return 0
	}
	return db.opts.MemoryBytes / 4 * 3
}

// borrowedBytes returns what the row cache must lend. An index saves far more reads than rows of its size would.
func (s *shelves) borrowedBytes() int64 {
	return max(s.store.Stats().MemoryBytes-s.db.opts.MemoryBytes/2, 0) * 3 / 2
}

func (s *shelves) options() shelf.Options {
	db, o := s.db, s.db.opts
	options := shelf.Options{
		FS:  shelvesFS{db.inspector.ReadingShelves(func(file vfs.File) vfs.File { return meteredFile{file, db} }), s},
		Dir: db.dir, MemoryBytes: max((o.MemoryBytes+o.RowCacheBytes)/2, 4<<20), OpenFiles: o.openFileBudget() / 2, ShelfBytes: min(32<<20, max(o.MemoryBytes/2, 1<<20)),
		BusyTrayBytes: 8 * o.MemtableBytes(), // As much as Pebble keeps in level 0.
		Frozen:        frozenData{db}, Remove: s.remove, OnTrouble: s.troubled, TroublePause: 10 * retryPause, OnCheckpointWanted: s.checkpointDue.Raise,
	}
	if reserve := o.Room().Reserve; reserve > 0 {
		options.ShelfBytes = min(options.ShelfBytes, max(reserve/8, 1<<20)) // A fold must fit in a part of it.
		options.AwaitsFrozen = s.awaitsPebble
		options.Spare = func() int64 { return o.Room().ForSmallerCopy() }
	}
	return options
}

func (s *shelves) remove(path string, hurry bool) error {
	if fs := s.db.opts.FS; hurry || vfs.Root(fs) != vfs.Default || s.db.closing.Load() {
		return fs.Remove(path)
	}
	return throttleddelete.Remove(path)
}

// troubled judges the error of a fold or a deletion, which the store will try again.
func (s *shelves) troubled(err error) {
	switch db := s.db; {
	case db.Err() != nil:
	case isShortage(err):
		db.opts.Logger.Warn("storage cannot use a file, and will try again", "err", err)
	case !isReported(db.noteDamage(err)):
		_ = db.fail(err)
	}
}

func (s *shelves) start() {
	db := s.db
	ctx, cancel := context.WithCancel(context.Background())
	db.workers.Go(func() { <-db.stopped; cancel() })
	db.workers.Go(func() { s.store.Run(ctx) })
	db.workers.Go(s.keepCheckpoints)
	s.releasing.Store(true)
	db.workers.Go(s.releaseLeftovers)
}

// insist calls write until it meets no shortage. A full disk can be outlasted, but Close must not wait for that.
func (s *shelves) insist(write func() error) error {
	for {
		err := write()
		if !isShortage(err) || s.db.closing.Load() || s.db.Err() != nil || s.store.Err() != nil {
			return err
		}
		s.db.sleep(retryPause)
	}
}

// commit applies a layer. Readers may see a part of it meanwhile, but the overlay has all of it.
func (s *shelves) commit(l *layer) error {
	if l.last == 0 {
		return nil
	}
	if len(l.dropped()) > 0 {
		s.noteMove()
	}
	for _, d := range l.dropped() {
		if err := s.store.Drop(shelvedSpan(d.home.Space, d.span)); err != nil {
			return err
		}
	}
	for n := range l.lasting {
		from := len(s.keys)
		s.keys = appendDataKey(s.keys, Space(n.key.Space), n.key.Bytes)
		s.writes, s.highest = append(s.writes, shelf.Write{Key: s.keys[from:], Value: n.value, Delete: !n.found}), max(s.highest, Space(n.key.Space))
		if !n.found {
			s.db.committer.deletedIn.Store(uint64(l.last))
		}
	}
	err := s.insist(func() error { return s.store.Apply(s.writes) })
	clear(s.writes)
	s.writes, s.keys = s.writes[:0], s.keys[:0]
	if err != nil {
		return err
	}
	s.held.add(l)
	s.unsaved += l.bytes
	s.db.committer.bytes.Add(l.bytes)
	return nil
}

// settle follows each layer's commit. It is here that writers are slowed, through the backlog, if folds do not keep up.
func (s *shelves) settle(l *layer) {
	const shelfShare = 16 << 10 // With less than this for each shelf, a checkpoint costs more than its writes did.
	db, stats := s.db, s.noteSize()
	if s.unsaved >= max(db.opts.MemtableBytes(), int64(stats.Shelves)*shelfShare) {
		s.checkpointDue.Raise()
	}
	if len(s.held.changes) > max(s.spareHeld, int(db.opts.MemtableBytes()/journalShare)) {
		s.held.thin()
		s.spareHeld = 4 * len(s.held.changes)
	}
	db.brake(s.store.Delay(l.bytes))
}

func (s *shelves) noteMove() {
	s.movedAt.Store(new(time.Now()))
	s.setMood()
}

func (s *shelves) setMood() {
	c, stats, movedAt, mood := s.db.conditions(), s.store.Stats(), s.movedAt.Load(), shelf.Usual
	switch {
	case c.Full || c.RoomBytes < 0 && s.quiet.Load(): // A disk that is only nearly full could not bear the wear while it is written to.
		mood = shelf.Thrifty
	case movedAt != nil && time.Since(*movedAt) < leavingFor && c.RoomBytes > stats.FileBytes/4 && stats.FileBytes-stats.TrayBytes < 4*stats.BaseBytes:
		mood = shelf.Patient
	case s.quiet.Load():
		mood = shelf.Quiet
	}
	_ = s.store.SetMood(mood) // Whoever writes next meets the error.
}

func (s *shelves) noteSize() shelf.Stats {
	stats := s.store.Stats()
	s.db.converting.Store(stats.FrozenBytes > 0)
	s.liveBytes.Store(stats.BaseBytes - stats.FrozenBytes + stats.TrayBytes)
	return stats
}

func (s *shelves) get(key rowcache.Key, buf []byte) ([]byte, bool, error) {
	scratch := buffers.Get().(*[]byte)
	defer buffers.Put(scratch)
	*scratch = appendDataKey((*scratch)[:0], Space(key.Space), key.Bytes)
	return s.store.Get(*scratch, buf)
}

// take gives a view its moment. Only the committer may call it.
func (s *shelves) take(v *view, whole bool) {
	if !whole {
		v.shelved = s.store.View(shelvedSpan(v.space, v.span))
		return
	}
	// These come before the snapshot. If Pebble has them by then, to apply them again changes nothing.
	if changes := s.onTheirWay.Load(); changes != nil {
		v.unsaved[0] = *changes
	}
	v.unsaved[1], v.snapshot, v.shelved = s.held.changes, s.db.pebble.NewSnapshot(), s.store.View(ranges.Span{})
}

// addTo adds the store's figures to Pebble's. Spills count as flushed, and folds as compacted.
func (s *shelves) addTo(m *Metrics) {
	stats, staged := s.noteSize(), s.stagedBytes.Load()
	m.Layout, m.Shelves = OnShelves, stats
	m.DiskBytes += stats.FileBytes + stats.RetiredBytes + stats.DoomedBytes
	m.DeadBytes += stats.FileBytes - (stats.BaseBytes - stats.FrozenBytes + stats.LaterBytes) + stats.ShrunkBytes + stats.RetiredBytes + stats.DoomedBytes
	m.DeadBytes = max(m.DeadBytes, 0)
	m.FlushedBytes += stats.SpilledBytes
	m.IngestedBytes += staged
	m.CompactedBytes += stats.FoldedBytes
	m.Compactions += stats.Folds
}
