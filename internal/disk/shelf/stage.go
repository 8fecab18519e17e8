package shelf

import (
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/base/cores"
	"github.com/drover-kv/drover/internal/base/ranges"
)

var errStageEnded = errors.New("the stage has ended")

// A Stage makes bases of a stream of pairs, in bounded memory, and without holding up the store.
// One goroutine at a time may use it. It ends with Install or Abort.
type Stage struct {
	s        *Store
	span     ranges.Span
	w        baseWriter
	finished bool
	err      error // Once set, the stage can only be aborted.
}

// Stage starts to gather what will replace the keys of span.
func (s *Store) Stage(span ranges.Span) *Stage {
	rest := func(int64) error { cores.Share(); return nil }
	return &Stage{s: s, span: span, w: baseWriter{dir: s.dir, cutBytes: s.opts.ShelfBytes, rest: rest}}
}

// Unread is the category with which a stage creates its files after SkipCache.
const Unread vfs.DiskWriteCategory = "unread"

// SkipCache says, before the first Add, that nobody is about to read the pairs.
func (st *Stage) SkipCache() { st.w.category = Unread }

// Add takes the next pair.
func (st *Stage) Add(key, value []byte) error {
	switch {
	case st.err != nil:
	case st.finished || !st.span.Contains(key):
		st.err = ErrOutOfOrder
	case len(key)+len(value) > MaxBatchBytes:
		st.err = ErrTooLarge
	default:
		st.err = st.w.add(key, value)
	}
	return st.err
}

// Finish does the writing and syncing that is this stage's alone, so that Install is quick. A small stage has none:
// Install appends it to a file that such stages share, which the next checkpoint syncs for all.
func (st *Stage) Finish() error {
	if st.err == nil && !st.finished {
		st.err, st.finished = st.w.finish(), true
	}
	return st.err
}

// Install makes the stage's pairs the only ones of its span. Like any write, that is durable with the next Checkpoint. Or see KeepStages.
// If it fails, nothing has changed, and the stage is aborted.
func (st *Stage) Install() error {
	defer st.Abort()
	if err := st.Finish(); err != nil || isEmpty(st.span) {
		return err
	}
	s := st.s
	return s.change(func() error {
		return s.takeBases(&st.w, func(bases []*newBase) {
			shelves := s.shelvesOn(bases, st.span)
			s.checkpoints.noteInstalled(st.span, shelves)
			s.replace(st.span, shelves...)
		})
	})
}

// Abort leaves nothing of a stage that was not installed.
func (st *Stage) Abort() {
	st.w.discard()
	st.err = cmp.Or(st.err, errStageEnded)
}

// takeBases makes the bases of a finished writer the store's, and has use give them to shelves. Those that it passes over go.
func (s *Store) takeBases(w *baseWriter, use func([]*newBase)) error {
	bases := w.bases
	for _, b := range bases {
		if b.held == nil {
			continue
		}
		f, err := s.filling(&s.smallBases, baseFile)
		if err != nil {
			return err
		}
		b.file, b.origin = f, f.size.Load()
		if err := s.appendTo(f, b.held); err != nil {
			return err
		}
	}
	w.bases = nil
	for _, b := range bases {
		s.own(b.file)
		s.runs.Put(&b.loaded, b.run)
		s.dir.returnBuffer(&b.held)
	}
	use(bases)
	for _, b := range bases {
		s.review(b.file)
	}
	if f := s.smallBases; f != nil && f.size.Load() >= s.opts.ShelfBytes {
		s.endFilling(&s.smallBases)
	}
	return nil
}

// shelvesOn returns shelves that cover span, and have what one writer's bases have of it.
func (s *Store) shelvesOn(bases []*newBase, span ranges.Span) (shelves []*shelf) {
	if len(bases) == 0 {
		return []*shelf{s.newShelf(span, &contents{})}
	}
	for i, b := range bases {
		var reach ranges.Span
		if i > 0 {
			reach.Start = b.start
		}
		if i+1 < len(bases) {
			reach.End = bases[i+1].start
		}
		if within, overlap := span.Intersect(reach); overlap {
			c := &contents{}
			c.base, c.baseSize = s.baseWithin(b.base, Size{b.pairs, b.diskBytes()}, within)
			shelves = append(shelves, s.newShelf(within, c))
		}
	}
	return shelves
}
