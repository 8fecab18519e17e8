package shelf

import (
	"errors"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// Drop deletes the keys of span. It writes nothing, so it works on a full disk, and on keys that cannot be read.
func (s *Store) Drop(span ranges.Span) error {
	return s.change(func() error {
		if !isEmpty(span) {
			s.replace(span, s.newShelf(span, &contents{}))
			s.unstickTrays() // What could not be read may now be gone.
		}
		return nil
	})
}

// replace gives the keys of span to fresh shelves, which cover it in order. Empty ones join their empty neighbours.
func (s *Store) replace(span ranges.Span, fresh ...*shelf) {
	old := s.overlapping(span)
	first, last := old[0], old[len(old)-1]
	if first.span.Start < span.Start {
		fresh = slices.Insert(fresh, 0, s.cut(first, ranges.Span{Start: first.span.Start, End: span.Start}))
	}
	if endsBefore(span, last.span) {
		fresh = append(fresh, s.cut(last, ranges.Span{Start: span.End, End: last.span.End}))
	}
	if h := s.before(first); h != nil && h.empty() && fresh[0].empty() {
		old, fresh[0] = append(old, h), s.joinEmpty(h, fresh[0])
	}
	if h, n := s.after(last), len(fresh)-1; h != nil && h.empty() && fresh[n].empty() {
		old, fresh[n] = append(old, h), s.joinEmpty(fresh[n], h)
	}
	for i := len(fresh) - 1; i > 0; i-- {
		if fresh[i-1].empty() && fresh[i].empty() {
			fresh = slices.Replace(fresh, i-1, i+1, s.joinEmpty(fresh[i-1], fresh[i]))
		}
	}
	s.swap(old, fresh)
}

func (s *Store) joinEmpty(left, right *shelf) *shelf {
	return s.newShelf(ranges.Span{Start: left.span.Start, End: right.span.End}, &contents{})
}

// cut returns a shelf for some of h's keys, which shares its files.
func (s *Store) cut(h *shelf, span ranges.Span) *shelf {
	was, c := h.contents, &contents{}
	c.base, c.baseSize = s.baseWithin(was.base, was.baseSize, span)
	for _, t := range was.tiers {
		// A tier that cannot be read is kept, since it may have keys of span.
		if r, err := s.loadTier(was, t, h.span); err == nil {
			t.tally = tallyOf(r, span)
		}
		if t.keys > 0 {
			c.tiers = append(c.tiers, t)
		}
	}
	for _, r := range was.runs {
		if t := tallyOf(r.Run, span); t.keys > 0 {
			c.runs = append(c.runs, run{r.Run, t})
		}
	}
	if len(c.tiers)+len(c.runs) > 0 {
		c.trays = was.trays
	}
	piece := &shelf{span: span, contents: c, column: h.column, fold: h.fold, sinceFold: h.sinceFold, wanted: h.wanted}
	s.copyBuffer(piece, h)
	return piece
}

// baseWithin returns the share of b that span has, or nil if that is nothing. It is some of whole.
func (s *Store) baseWithin(b *base, whole Size, span ranges.Span) (*base, Size) {
	var r baseReader
	if b == nil {
		return nil, Size{}
	}
	if b.frozen() || r.start(s, b, span) != nil {
		return b, Size{whole.Pairs / 2, whole.Bytes / 2}
	}
	if first, end := r.blocksOf(span); first >= end {
		return nil, Size{}
	}
	return b, r.share(span)
}

// copyBuffer gives a shelf that is not yet shown the buffered writes that another has for it.
func (s *Store) copyBuffer(to, from *shelf) {
	for _, e := range from.buffer.entries {
		if w := from.buffer.write(e); to.span.Contains(w.Key) {
			s.addToBuffer(to, w)
		}
	}
}

// Frozen is older data that no longer changes, such as a directory that was Pebble's. Any goroutines may call it side by side.
type Frozen interface {
	Get(key, buf []byte) (value []byte, found bool, err error)
	Scan(span ranges.Span, back bool, visit func(key, value []byte) bool) error
	// Release says that a span that was adopted will never be read again, even after a crash.
	// A crash may lose the call, so FrozenSpans tells after a start what is still needed.
	Release(span ranges.Span) error
}

// ErrNoFrozen reports a store that needs Options.Frozen, and has none.
var ErrNoFrozen = errors.New("the shelves rest on frozen data, which was not given")

// Adopt makes what Options.Frozen has of span the data of those keys, and copies nothing. Run then folds it into bases.
// Room comes back a span at a time, so each should have about ShelfBytes. No key may be adopted twice.
func (s *Store) Adopt(span ranges.Span, about Size) error {
	if s.opts.Frozen == nil {
		return ErrNoFrozen
	}
	return s.change(func() error {
		if !isEmpty(span) {
			f := s.dir.newFile(s.dir.lastNumber.Add(1), frozenFile)
			f.span, f.promised = span, true // It was the only copy before any description named it.
			about = Size{min(max(about.Pairs, 0), mostSize), min(max(about.Bytes, 0), mostSize)}
			f.size.Store(max(about.Bytes, 1)) // Its room too comes back only after a checkpoint.
			s.own(f)
			s.replace(span, s.newShelf(span, &contents{base: &base{file: f}, baseSize: about}))
		}
		return nil
	})
}

// FrozenSpans returns the adopted spans that shelves still rest on, in order. Just after Open, no other will be read again.
func (s *Store) FrozenSpans() (spans []ranges.Span) {
	s.showing.RLock()
	defer s.showing.RUnlock()
	for _, h := range s.shelves.Values() {
		if b := h.contents.base; b != nil && b.frozen() {
			spans = append(spans, b.file.span)
		}
	}
	return slices.Compact(spans)
}
