package shelf

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wake"
	"github.com/drover-kv/drover/internal/disk/shelf/resident"
	"github.com/drover-kv/drover/internal/disk/shelf/sorted"
)

// A Store is all the shelves of one directory. Any goroutine may call any method. Those that change the
// data take turns, and may wait for the disk. Readers never wait for them to.
//
// Invariants, which the tests' audit checks after each step:
//  1. Each key belongs to exactly one shelf.
//  2. files has the files that a shelf uses, or that are filling, and no other.
//  3. The sums and the sets of shelves are what enter makes of all shelves, and each file knows its users.
type Store struct {
	opts Options
	dir  *directory
	runs resident.Pool[sorted.Run] // Indexes and tiers.

	// showing guards what readers see: shelves, and the contents and shown buffer of each. Whoever changes
	// those also holds writing, which is enough to read them.
	showing sync.RWMutex
	shelves btree.Map[string, *shelf] // By the start of the span.

	writing     sync.Mutex
	failure     error // Once set, nothing is written.
	files       map[uint64]*file
	trays       map[uint64]*file // Those of files.
	columns     []*file          // The tray that each is filling, or nil.
	smallBases  *file
	lastColumn  int
	buffered    map[*shelf]struct{} // Those whose buffers have memory.
	unsaved     map[*shelf]struct{} // Those with runs.
	sums        sums
	sharers     map[*resident.Slot[sorted.Run]]int64 // How many shelves have each index and tier.
	chores      chores
	checkpoints checkpoints
	builder     runBuilder
	out         []byte
	order       []entry

	tidying     sync.Mutex
	surveying   atomic.Bool
	choreWanted wake.Signal
	trim        atomic.Pointer[ranges.Span] // The last that a scan has suggested.
	stats       atomic.Pointer[Stats]
	foldedBytes atomic.Int64
}

// A shelf is a span of keys, and their data.
type shelf struct {
	span     ranges.Span
	contents *contents
	shown    *shownBuffer // Nil if the buffer is empty.

	// Under the store's writing lock.
	column     int
	buffer     buffer
	lent       bool  // A view has some earlier state of the buffer.
	fold       *fold // The one under way that has read the shelf's keys.
	sinceFold  []run // What has spilled since that began.
	wanted     bool  // It is to be folded, whatever its sizes.
	unfoldable bool  // A fold could not read it.
	unsurveyed bool  // It has been written, or made, since its last survey.
	shrinkage  int64 // What that found a fold would free of its base.
}

func (h *shelf) use(c *contents)       { c.eachFile(func(f *file) { f.users[h] = struct{}{} }) }
func (h *shelf) stopUsing(c *contents) { c.eachFile(func(f *file) { delete(f.users, h) }) }

func (h *shelf) empty() bool {
	c := h.contents
	return c.base == nil && len(c.tiers)+len(c.runs)+len(h.buffer.entries) == 0
}

type sums struct {
	baseBytes, frozenBytes, indexBytes int64
	laterBytes, listBytes, runBytes    int64
	excessBytes, excessListBytes       int64 // By which shelves that can be folded are overgrown.
	shrinkage                          int64
	stuckListBytes                     int64 // Of the shelves that cannot.

	// These are not enter's.
	bufferBytes, spilledBytes, baseFileBytes int64
}

func newStore(opts Options) *Store {
	s := &Store{
		opts: opts.withDefaults(), files: map[uint64]*file{}, trays: map[uint64]*file{},
		buffered: map[*shelf]struct{}{}, unsaved: map[*shelf]struct{}{}, choreWanted: wake.NewSignal(),
		sharers: map[*resident.Slot[sorted.Run]]int64{},
	}
	s.dir, s.columns = newDirectory(&s.opts), make([]*file, s.opts.Columns)
	s.runs.Limit, s.runs.Cost = s.opts.residentBytes(), (*sorted.Run).MemoryBytes
	s.checkpoints.init()
	return s
}

// Close frees the store's memory and handles, and makes nothing durable. Run and all other calls must have returned.
func (s *Store) Close() {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.failure = ErrClosed
	s.dir.closed.Store(true)
	for _, f := range slices.Concat(slices.Collect(maps.Values(s.files)), s.checkpoints.retired, s.dir.takeDoomed()) {
		f.endWriting()
	}
	s.dir.handles.Clear()
	s.runs.Clear()
}

// Err returns why the store writes no more, or nil.
func (s *Store) Err() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.failure
}

// change runs f under the writing lock, unless the store has failed.
func (s *Store) change(f func() error) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.failure != nil {
		return s.failure
	}
	defer s.publishStats()
	return f()
}

// shelfOf needs either lock.
func (s *Store) shelfOf(key string) (found *shelf) {
	s.shelves.Descend(key, func(_ string, h *shelf) bool {
		found = h
		return false
	})
	return found
}

// overlapping returns the shelves that have keys of span, in order. It needs either lock.
func (s *Store) overlapping(span ranges.Span) (all []*shelf) {
	if isEmpty(span) {
		return nil
	}
	s.shelves.Ascend(s.shelfOf(span.Start).span.Start, func(_ string, h *shelf) bool {
		all = append(all, h)
		return endsBefore(h.span, span)
	})
	return all
}

// before returns the shelf that ends where h starts, or nil. And after is its mirror.
func (s *Store) before(h *shelf) (found *shelf) {
	s.shelves.Descend(h.span.Start, func(_ string, other *shelf) bool {
		if other != h {
			found = other
		}
		return found == nil
	})
	return found
}

func (s *Store) after(h *shelf) *shelf {
	if h.span.End == "" {
		return nil
	}
	return s.shelfOf(h.span.End)
}

func isEmpty(span ranges.Span) bool { return span.End != "" && span.End <= span.Start }

func endsBefore(a, b ranges.Span) bool { return a.End != "" && (b.End == "" || a.End < b.End) }

func inOrder(set map[*shelf]struct{}) []*shelf { return slices.SortedFunc(maps.Keys(set), byStart) }

func byStart(a, b *shelf) int { return cmp.Compare(a.span.Start, b.span.Start) }

func (s *Store) newShelf(span ranges.Span, c *contents) *shelf {
	s.lastColumn = (s.lastColumn + 1) % s.opts.Columns
	return &shelf{span: span, contents: c, column: s.lastColumn}
}

// enter adds h to the accounts. Nothing that it looks at may change before leave.
func (s *Store) enter(h *shelf) {
	s.count(h, +1)
	if len(h.contents.runs) > 0 {
		s.unsaved[h] = struct{}{}
	}
	s.noteChores(h)
	s.checkpoints.changedShelves[h.span.Start] = struct{}{}
}

func (s *Store) leave(h *shelf) {
	s.count(h, -1)
	delete(s.unsaved, h)
	s.chores.forget(h)
	s.checkpoints.changedShelves[h.span.Start] = struct{}{}
}

func (s *Store) count(h *shelf, sign int64) {
	c, sums, later := h.contents, &s.sums, h.contents.later()
	c.eachSlot(func(slot *resident.Slot[sorted.Run]) {
		s.sharers[slot] += sign
		if s.sharers[slot] == 0 {
			delete(s.sharers, slot)
		}
	})
	if b := c.base; b != nil {
		b.file.liveBytes += sign * c.baseSize.Bytes
		sums.baseBytes += sign * c.baseSize.Bytes
		if b.frozen() {
			sums.frozenBytes += sign * c.baseSize.Bytes
		} else {
			sums.indexBytes += sign * int64(float64(b.index.length)*float64(c.baseSize.Bytes)/float64(max(b.diskBytes(), 1)))
		}
	}
	if h.unfoldable {
		sums.stuckListBytes += sign * later.listBytes
	}
	sums.shrinkage += sign * h.shrinkage
	sums.laterBytes += sign * later.bytes()
	sums.listBytes += sign * later.listBytes
	excess, listExcess := s.excess(h)
	sums.excessBytes += sign * excess
	sums.excessListBytes += sign * listExcess
	for _, r := range c.runs {
		sums.runBytes += sign * r.listBytes
	}
}

// amend changes what the accounts know of h, other than its contents.
func (s *Store) amend(h *shelf, change func()) {
	s.leave(h)
	change()
	s.enter(h)
}

// setContents shows readers c, together with the buffer as it now is.
func (s *Store) setContents(h *shelf, c *contents) {
	old := h.contents
	s.amend(h, func() {
		s.showing.Lock()
		defer s.showing.Unlock()
		h.contents = c
		h.show()
	})
	if !slices.Equal(old.trays, c.trays) { // The base never differs.
		h.stopUsing(old)
		h.use(c)
	}
	s.letGo(old)
}

// swap puts fresh shelves in place of old ones with the same keys, all at once.
func (s *Store) swap(old, fresh []*shelf) {
	s.showing.Lock()
	for _, h := range old {
		s.shelves.Delete(h.span.Start)
	}
	for _, h := range fresh {
		s.shelves.Set(h.span.Start, h)
		h.show()
	}
	s.showing.Unlock()
	for _, h := range old {
		s.leave(h)
		h.stopUsing(h.contents)
		s.setBuffer(h, buffer{})
	}
	for _, h := range fresh {
		s.enter(h)
		h.use(h.contents)
		h.unsurveyed = len(h.contents.tiers)+len(h.contents.runs)+len(h.buffer.entries) > 0
	}
	for _, h := range old {
		s.letGo(h.contents)
	}
}

// letGo frees the memory of what old had and no shelf has now, and the files that nobody uses any more.
// If a view still needs such memory, it loads it again.
func (s *Store) letGo(old *contents) {
	old.eachSlot(func(slot *resident.Slot[sorted.Run]) {
		if s.sharers[slot] == 0 {
			s.runs.Forget(slot)
		}
	})
	old.eachFile(s.review)
}

// own makes f one of the store's files, and takes over its first pin.
func (s *Store) own(f *file) {
	if f.kind == baseFile && s.files[f.number] != f {
		s.sums.baseFileBytes += f.size.Load()
	}
	s.files[f.number] = f
	if f.kind == trayFile {
		s.trays[f.number] = f
	}
	s.checkpoints.changedFiles[f.number] = struct{}{}
}

// review retires f if it is of no more use, and has its users folded if a third of it is dead.
func (s *Store) review(f *file) {
	switch size := f.size.Load(); {
	case f.filling || s.files[f.number] != f:
	case len(f.users) == 0:
		delete(s.files, f.number)
		delete(s.trays, f.number)
		if f.kind == baseFile {
			s.sums.baseFileBytes -= size
		}
		s.checkpoints.retire(f)
	case f.kind == baseFile && !f.sparse && size-f.liveBytes > max(size/3, s.opts.smallBaseBytes()):
		f.sparse = true
		for _, h := range inOrder(f.users) {
			s.amend(h, func() {})
		}
	}
}

// filling returns *to, which it first creates if that is nil.
func (s *Store) filling(to **file, kind fileKind) (*file, error) {
	if *to == nil {
		f, err := s.dir.create(kind, vfs.WriteCategoryUnspecified)
		if err != nil {
			return nil, err
		}
		f.filling, *to = true, f
		s.own(f)
	}
	return *to, nil
}

// endFilling has *from take no more.
func (s *Store) endFilling(from **file) {
	f := *from
	f.filling, *from = false, nil
	s.checkpoints.unsynced[f.number] = f
	s.review(f)
}

// appendTo writes to a file that is filling. The next checkpoint makes that durable.
func (s *Store) appendTo(f *file, b []byte) error {
	if len(b) == 0 {
		return nil
	}
	if err := f.append(b); err != nil {
		return err
	}
	if f.kind == baseFile {
		s.sums.baseFileBytes += int64(len(b))
	}
	s.checkpoints.unsynced[f.number] = f
	s.failure = f.writeBack()
	return s.failure
}
