package shelf

import (
	"errors"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/shelf/sorted"
)

// A fold rewrites neighbouring shelves while they go on taking writes. It reads their contents as they were when it
// began, and marks the shelves. A marked shelf notes what spills afterwards, and passes both on to its pieces if it is cut.
// At the end, the result replaces whichever shelves bear the mark. So a drop meanwhile neither waits, nor wastes the work.
type fold struct {
	s     *Store
	span  ranges.Span
	parts []part // Without buffers, which count as written afterwards.
	pause func(bytes int64) error

	// If the fold serves to clear a tray, it may instead carry one shelf's values forward, out of that tray.
	tray      *file
	mustCarry bool
	column    int
}

// beginFold needs the writing lock.
func (s *Store) beginFold(shelves []*shelf) *fold {
	f := &fold{s: s, span: ranges.Span{Start: shelves[0].span.Start, End: shelves[len(shelves)-1].span.End}, column: shelves[0].column}
	for _, h := range shelves {
		h.fold = f
		h.contents.eachFile((*file).pin)
		f.parts = append(f.parts, part{span: h.span, contents: h.contents})
	}
	return f
}

// marked returns the shelves that are left of those that f began with. It needs the writing lock.
func (f *fold) marked() []*shelf {
	return slices.DeleteFunc(f.s.overlapping(f.span), func(h *shelf) bool { return h.fold != f })
}

// run does the fold, or else changes no data.
func (f *fold) run() error {
	carry, err := f.shouldCarry()
	if err == nil && carry {
		err = f.carry()
	} else if err == nil {
		err = f.rewrite()
	}
	failed, _ := errors.AsType[*ReadError](err)
	if failed != nil {
		f.s.opts.OnTrouble(err) // Before the lock, whose holder may be waiting for the same disk.
	}
	f.s.writing.Lock()
	defer f.s.writing.Unlock()
	defer f.s.publishStats()
	for _, h := range f.marked() {
		h.fold, h.sinceFold = nil, nil
		if failed != nil {
			f.s.noteUnreadable(h, failed.Span, f.mustCarry)
		}
	}
	for _, p := range f.parts {
		p.eachFile((*file).unpin)
	}
	return err
}

func (f *fold) rewrite() error {
	s := f.s
	w := baseWriter{dir: s.dir, cutBytes: s.opts.ShelfBytes, rest: f.pause}
	defer w.discard()
	var least int64 // That the result will have, but for deletes.
	for _, p := range f.parts {
		least += max(p.baseSize.Bytes, p.later().valueBytes)
		if most := s.opts.shelfListBytes(); p.later().listBytes > most { // It will be due this soon again, so it had better be short.
			w.cutBytes = min(max(most, s.opts.ShelfBytes/4), s.opts.ShelfBytes)
		}
	}
	if least < w.cutBytes*3/2 {
		w.cutBytes *= 2 // A shelf that has grown a little is not to shed a sliver.
	}
	sc, done := s.newScanner(manner{bulk: true, pause: f.pause})
	defer done()
	for _, p := range f.parts {
		var writeErr error
		_, err := sc.scan(p, p.span, func(key, value []byte) bool {
			writeErr = w.add(key, value)
			return writeErr == nil
		})
		if err := errors.Join(err, writeErr); err != nil {
			return err
		}
	}
	if err := w.finish(); err != nil {
		return err
	}
	return s.change(func() error { return s.takeBases(&w, f.install) })
}

// install replaces each stretch of marked shelves.
func (f *fold) install(bases []*newBase) {
	s := f.s
	s.chores.folds++
	for _, b := range bases {
		s.foldedBytes.Add(b.diskBytes())
	}
	for n, marked := 0, f.marked(); len(marked) > 0; marked = marked[n:] {
		for n = 1; n < len(marked) && marked[n].span.Start == marked[n-1].span.End; {
			n++
		}
		old := marked[:n]
		span := ranges.Span{Start: old[0].span.Start, End: old[n-1].span.End}
		fresh := s.shelvesOn(bases, span)
		fresh[0].column = old[0].column
		for _, h := range fresh {
			for _, from := range old {
				if within, overlap := h.span.Intersect(from.span); overlap {
					s.builder.addMerged(within, pairsOf(from.sinceFold)...)
					s.copyBuffer(h, from)
				}
			}
			s.setLater(h.contents, s.builder.finish())
		}
		s.replace(span, fresh...)
	}
}

// setLater makes r all the later writes of contents that are not yet shown.
func (s *Store) setLater(c *contents, r run) {
	c.tiers, c.runs, c.trays = nil, nil, nil
	if r.keys > 0 {
		c.runs = []run{r}
	}
	var cursor sorted.Cursor
	for cursor.MoveTo(r.Run, 0); cursor.Valid(); cursor.Next() {
		if at := placeOf(cursor.Value); !at.isDelete() && c.tray(at.owner) == nil && s.trays[at.owner] != nil {
			c.trays = append(c.trays, s.trays[at.owner])
		}
	}
}

// shouldCarry reports whether the shelf is so cold that rewriting its base would be a waste. What all such shelves
// carry forward is at most a quarter of what trays and lists may take, so clearing trays always gains.
func (f *fold) shouldCarry() (bool, error) {
	if f.tray == nil || len(f.parts) > 1 || f.mustCarry {
		return f.mustCarry, nil
	}
	p, stats := f.parts[0], f.s.Stats()
	baseBytes, moved := float64(p.baseSize.Bytes), p.later().listBytes
	if float64(moved)*4 >= baseBytes*float64(stats.listRoom)/float64(max(stats.BaseBytes, 1)) {
		return false, nil
	}
	runs, err := f.s.loadLater(p.contents, p.span, nil)
	if err != nil {
		return false, err
	}
	share := f.s.opts.TrayShare
	if stats.Mood == Thrifty {
		share = min(share, 1.0/thriftyShare)
	}
	most := int64(baseBytes * share / 4)
	var m sorted.Merger
	for m.Start(runs, p.span, false); moved < most && m.Next(); {
		if at := placeOf(m.Value); at.owner == f.tray.number {
			moved += at.recordBytes()
		}
	}
	return moved < most, nil
}

// carry copies the values that one shelf has in f.tray to a tray that is filling. Only chores end the filling
// of a tray, and one at a time, so that tray stays although nothing names the copies until the end.
func (f *fold) carry() error {
	s, p := f.s, f.parts[0]
	runs, err := s.loadLater(p.contents, p.span, nil)
	if err != nil {
		return err
	}
	before := new(runBuilder).merge(p.span, runs...).Run
	moved, err := f.copyValues(part{span: p.span, contents: &contents{runs: []run{inTray(before, f.tray)}, trays: p.trays}})
	if err != nil {
		return err
	}
	return s.change(func() error {
		s.chores.carries++
		for _, h := range f.marked() {
			c := *h.contents
			s.setLater(&c, s.builder.merge(h.span, append([]*sorted.Run{before, moved}, pairsOf(h.sinceFold)...)...))
			s.setContents(h, &c)
		}
		return s.makeRoom()
	})
}

// copyValues writes p's values again, and returns their new places.
func (f *fold) copyValues(p part) (*sorted.Run, error) {
	s := f.s
	var (
		held     buffer
		moved    runBuilder
		writeErr error
	)
	write := func() error {
		tray, err := s.filling(&s.columns[f.column], trayFile)
		if err != nil {
			return err
		}
		s.out = s.out[:0]
		moved.addMerged(p.span, s.encodeBuffer(&held, tray).Run)
		held = buffer{held.data[:0], held.entries[:0]}
		if err := s.appendTo(tray, s.out); err != nil {
			return err
		}
		tray.carriedBytes += int64(len(s.out))
		if f.mustCarry {
			tray.stuckBytes += int64(len(s.out))
		}
		return nil
	}
	sc, done := s.newScanner(manner{bulk: true, pause: f.pause})
	defer done()
	_, err := sc.scan(p, p.span, func(key, value []byte) bool {
		held.add(Write{Key: key, Value: value})
		if held.usedBytes() >= s.opts.SpillBytes {
			writeErr = s.change(write)
		}
		return writeErr == nil
	})
	err = errors.Join(err, writeErr)
	if err == nil && len(held.entries) > 0 {
		err = s.change(write)
	}
	return moved.finish().Run, err
}
