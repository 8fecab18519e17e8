package shelf

import (
	"errors"
	"slices"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/cores"
)

// MaxBatchBytes bounds the keys and values of one call of Apply, and one staged pair.
const MaxBatchBytes = 512 << 20

// ErrTooLarge reports more than MaxBatchBytes, of which nothing was written.
var ErrTooLarge = errors.New("too large for the shelves")

// A Write puts a key, or deletes it.
type Write struct {
	Key, Value []byte
	Delete     bool
}

// Apply makes the writes in order, and keeps nothing of them. It is fastest if their keys ascend.
// After an error none of them was made. The store then takes no more until it has been able to write what it holds.
func (s *Store) Apply(writes []Write) error {
	total := 0
	for _, w := range writes {
		total += len(w.Key) + len(w.Value)
	}
	if total > MaxBatchBytes {
		return ErrTooLarge
	}
	return s.change(func() error {
		if err := s.makeRoom(); err != nil {
			return err
		}
		touched := s.fill(writes)
		s.showing.Lock()
		for _, h := range touched {
			h.show()
			h.unsurveyed = true
		}
		s.showing.Unlock()
		full := slices.DeleteFunc(touched, func(h *shelf) bool { return h.buffer.usedBytes() < s.opts.SpillBytes })
		// The writes are made. If the disk refuses now, the next call meets that in makeRoom, and reports it.
		s.chores.spillFailed = s.spill(full, true) != nil
		return nil
	})
}

// fill adds the writes to buffers, where readers do not see them yet. It returns each of their shelves once.
func (s *Store) fill(writes []Write) (touched []*shelf) {
	var h *shelf
	for _, w := range writes {
		if h == nil || !h.span.Contains(w.Key) {
			h = s.shelfOf(codec.View(w.Key))
			if h.allShown() {
				touched = append(touched, h)
			}
		}
		s.addToBuffer(h, w)
		cores.ShareOneIn(256)
	}
	return touched
}

func (s *Store) addToBuffer(h *shelf, w Write) {
	b := h.buffer
	b.add(w)
	s.setBuffer(h, b)
}

func (s *Store) setBuffer(h *shelf, b buffer) {
	was, is := h.buffer.memoryBytes(), b.memoryBytes()
	h.buffer = b
	s.sums.bufferBytes += is - was
	if is == 0 {
		delete(s.buffered, h)
	} else if was == 0 {
		s.buffered[h] = struct{}{}
	}
}

func (h *shelf) allShown() bool {
	return len(h.buffer.entries) == 0 || h.shown != nil && len(h.shown.entries) == len(h.buffer.entries)
}

// show lets readers see all of the buffer. It needs both locks.
func (h *shelf) show() {
	h.lent = h.lent || h.shown != nil && h.shown.lent.Load()
	h.shown = nil
	if len(h.buffer.entries) > 0 {
		h.shown = &shownBuffer{buffer: h.buffer}
	}
}

// makeRoom brings buffers and runs back within their memory.
func (s *Store) makeRoom() error {
	if s.chores.spillFailed {
		if err := s.spill(inOrder(s.buffered), false); err != nil {
			return err
		}
		s.chores.spillFailed = false
	}
	for s.sums.bufferBytes > s.opts.bufferBytes() {
		mean := s.sums.bufferBytes / int64(len(s.buffered))
		large := slices.DeleteFunc(inOrder(s.buffered), func(h *shelf) bool { return h.buffer.memoryBytes() < mean })
		if err := s.spill(large, false); err != nil {
			return err
		}
	}
	if s.sums.runBytes > min(s.opts.unsavedBytes(), max(s.opts.Spare()/16, s.opts.smallBaseBytes())) {
		return s.saveRuns()
	}
	return nil
}

// byColumn calls visit for the shelves of each column, with its tray.
func (s *Store) byColumn(shelves []*shelf, visit func(tray *file, shelves []*shelf) error) error {
	slices.SortStableFunc(shelves, func(a, b *shelf) int { return a.column - b.column })
	for n := 0; len(shelves) > 0; shelves = shelves[n:] {
		for n = 1; n < len(shelves) && shelves[n].column == shelves[0].column; {
			n++
		}
		tray, err := s.filling(&s.columns[shelves[0].column], trayFile)
		if err != nil {
			return err
		}
		if err := visit(tray, shelves[:n]); err != nil {
			return err
		}
	}
	return nil
}

// spill empties the shelves' buffers, with few writes. If more is expected, they keep their memory.
func (s *Store) spill(shelves []*shelf, expectMore bool) error {
	return s.byColumn(shelves, func(tray *file, shelves []*shelf) error {
		for len(shelves) > 0 {
			var runs []run
			for s.out = s.out[:0]; len(runs) < len(shelves) && len(s.out) < extentBytes; {
				runs = append(runs, s.encodeBuffer(&shelves[len(runs)].buffer, tray))
			}
			if err := s.appendTo(tray, s.out); err != nil {
				return err
			}
			s.sums.spilledBytes += int64(len(s.out))
			for i, r := range runs {
				s.spilled(shelves[i], tray, r, expectMore)
			}
			shelves = shelves[len(runs):]
			cores.Share()
		}
		return nil
	})
}

// encodeBuffer adds b's values to s.out, which is bound for the end of tray. They go in the order of their keys, so
// that a fold reads them in large pieces. A value that the buffer itself overwrites is never written.
func (s *Store) encodeBuffer(b *buffer, tray *file) run {
	s.order = b.inOrder(s.order)
	for _, e := range s.order {
		w, at := b.write(e), deleted
		if !w.Delete {
			s.out, at = appendValue(s.out, tray, w.Key, w.Value)
		}
		s.builder.add(w.Key, at)
	}
	return s.builder.finish()
}

// appendValue adds a record to out, which is bound for the end of tray.
func appendValue(out []byte, tray *file, key, value []byte) ([]byte, place) {
	at := place{address{tray.number, tray.size.Load() + int64(len(out))}, int64(len(value))}
	return at.seal(append(out, value...), len(out), key), at
}

// spilled replaces h's buffer by r, whose values are now in tray.
func (s *Store) spilled(h *shelf, tray *file, r run, expectMore bool) {
	old := h.buffer
	s.setBuffer(h, buffer{})
	if r.keys > 0 {
		c := h.contents.with(tray)
		c.runs = s.builder.push(h.span, c.runs, r)
		if h.fold != nil {
			h.sinceFold = s.builder.push(h.span, h.sinceFold, r)
		}
		s.setContents(h, c)
	}
	if expectMore && !h.lent {
		s.setBuffer(h, buffer{old.data[:0], old.entries[:0]})
	}
	h.lent = false
}
