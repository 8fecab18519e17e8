package shelf

import (
	"slices"
	"strings"
	"sync"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/shelf/sorted"
)

// A getter is the buffers of one Get.
type getter struct {
	base   baseReader
	cursor sorted.Cursor
	record []byte
}

var getters = sync.Pool{New: func() any { return new(getter) }}

// Get appends key's value to buf. Once the shelf's index and tiers are loaded, it makes one read at most.
func (s *Store) Get(key, buf []byte) (_ []byte, found bool, _ error) {
	if s.dir.closed.Load() {
		return buf, false, ErrClosed
	}
	s.showing.RLock()
	h := s.shelfOf(codec.View(key))
	if h.shown != nil {
		if w, found := h.shown.find(key); found {
			defer s.showing.RUnlock()
			return append(buf, w.Value...), !w.Delete, nil
		}
	}
	c := h.contents
	c.eachFile((*file).pin)
	s.showing.RUnlock()
	defer c.eachFile((*file).unpin)

	g := getters.Get().(*getter)
	defer getters.Put(g)
	at, later, err := s.findLater(c, h.span, key, &g.cursor)
	switch {
	case err != nil, later && at.isDelete():
		return buf, false, err
	case later:
		value, err := c.readValue(key, at, &g.record)
		return append(buf, value...), err == nil, err
	}
	return s.getFromBase(&g.base, part{span: h.span, contents: c}, key, buf)
}

func (s *Store) getFromBase(r *baseReader, c part, key, buf []byte) (_ []byte, found bool, _ error) {
	switch {
	case c.base == nil:
		return buf, false, nil
	case c.base.frozen():
		value, found, err := s.opts.Frozen.Get(key, buf)
		if err != nil {
			return buf, false, c.base.file.failed(only(key), err)
		}
		return value, found, nil
	}
	if err := r.start(s, c.base, c.span); err != nil {
		return buf, false, err
	}
	return r.get(key, buf)
}

// findLater returns the place of the latest write of key, if c has one since its base.
func (s *Store) findLater(c *contents, span ranges.Span, key []byte, cursor *sorted.Cursor) (_ place, found bool, _ error) {
	for _, r := range slices.Backward(c.runs) {
		if cursor.Seek(r.Run, codec.View(key)) {
			return placeOf(cursor.Value), true, nil
		}
	}
	for _, t := range slices.Backward(c.tiers) {
		r, err := s.loadTier(c, t, span)
		if err != nil {
			return place{}, false, err
		}
		if cursor.Seek(r, codec.View(key)) {
			return placeOf(cursor.Value), true, nil
		}
	}
	return place{}, false, nil
}

// readValue returns bytes that lie in *buf.
func (c *contents) readValue(key []byte, at place, buf *[]byte) ([]byte, error) {
	tray := c.tray(at.owner)
	if tray == nil {
		return nil, &ReadError{only(key), "a tray that is not listed", errMalformed}
	}
	value, err := tray.read(at.offset, at.recordBytes(), buf)
	if err == nil {
		value, err = at.unseal(value, key)
	}
	if err != nil {
		return nil, tray.failed(only(key), err)
	}
	return value, nil
}

// A View is a span as it was at one moment. It keeps the files of that moment on the disk, and the buffers and runs in memory.
// Any goroutines may use it side by side, until one closes it. Its methods pass over keys outside its span.
type View struct {
	s     *Store
	span  ranges.Span
	parts []part
}

// A part is one shelf as it was.
type part struct {
	span ranges.Span
	*contents
	buffer *shownBuffer
}

// View waits for no disk, and takes time for each shelf of span.
func (s *Store) View(span ranges.Span) *View {
	s.showing.RLock()
	defer s.showing.RUnlock()
	shelves := s.overlapping(span)
	v := &View{s, span, make([]part, len(shelves))}
	for i, h := range shelves {
		v.parts[i] = part{h.span, h.contents, h.shown}
		h.contents.eachFile((*file).pin)
		if h.shown != nil {
			h.shown.lent.Store(true)
		}
	}
	return v
}

// Close may be called again.
func (v *View) Close() {
	for _, p := range v.parts {
		p.eachFile((*file).unpin)
	}
	v.s, v.parts = nil, nil
}

// eachPart visits the parts that have keys of span, and those keys, until visit returns false or an error.
func (v *View) eachPart(span ranges.Span, back bool, visit func(part, ranges.Span) (more bool, err error)) error {
	if v.s == nil || v.s.dir.closed.Load() {
		return ErrClosed
	}
	span, overlap := span.Intersect(v.span)
	if !overlap || isEmpty(span) {
		return nil
	}
	startingFrom := func(key string) int {
		i, _ := slices.BinarySearchFunc(v.parts, key, func(p part, key string) int { return strings.Compare(p.span.Start, key) })
		return i
	}
	parts := v.parts
	if span.End != "" {
		parts = parts[:startingFrom(span.End)]
	}
	parts = parts[startingFrom(span.Start+"\x00")-1:]
	for i := range parts {
		if back {
			i = len(parts) - 1 - i
		}
		within, _ := span.Intersect(parts[i].span)
		if more, err := visit(parts[i], within); !more || err != nil {
			return err
		}
	}
	return nil
}

// Scan visits span's pairs in order until visit returns false. The slices last only for the visit. It reads little
// at first, and more as it goes on. If it returns a ReadError, it has visited all pairs that come before that span.
func (v *View) Scan(span ranges.Span, visit func(key, value []byte) bool) error {
	return v.scan(span, manner{}, visit)
}

// ScanBack is Scan from the last pair to the first.
func (v *View) ScanBack(span ranges.Span, visit func(key, value []byte) bool) error {
	return v.scan(span, manner{back: true}, visit)
}

// Stream is Scan for a caller that wants all of span, as a snapshot does. It reads in large pieces from the start.
func (v *View) Stream(span ranges.Span, visit func(key, value []byte) bool) error {
	return v.scan(span, manner{bulk: true}, visit)
}
