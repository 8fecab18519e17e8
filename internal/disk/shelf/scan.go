package shelf

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/drover-kv/drover/internal/base/cores"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/shelf/sorted"
)

const (
	// A scan reads values from trays one by one, until it has had this much of them.
	singleReadBytes = 32 << 10
	// Reading this much that is not wanted costs about as much as another read.
	gapBytes = 8 << 10
	// About what a window needs for each key, besides the key and its value.
	itemBytes = 64
)

// A manner is how a scan goes.
type manner struct {
	back, bulk bool
	blank      bool                    // Of values in trays, only the lengths are right.
	pause      func(bytes int64) error // If set, it is told of each large read, and may wait or end the scan.
	lost       func(*ReadError)        // If set, it is told of each value in a tray that cannot be read, and the scan goes on.
}

func (m *manner) rest(bytes int64) error {
	if m.pause != nil {
		return m.pause(bytes)
	}
	if m.bulk {
		cores.Share()
	}
	return nil
}

// compare orders keys as the scan meets them.
func (m *manner) compare(a, b []byte) int {
	if m.back {
		a, b = b, a
	}
	return bytes.Compare(a, b)
}

// A scanner merges the later writes of shelves with their bases. It keeps its buffers from one scan to the next.
type scanner struct {
	s     *Store
	base  baseReader
	later window
	runs  []*sorted.Run
}

// Short scans would keep the large buffers of bulk ones alive.
var shortScanners, bulkScanners sync.Pool

func (s *Store) newScanner(how manner) (_ *scanner, done func()) {
	pool, most := &shortScanners, s.opts.windowBytes()/8
	if how.bulk {
		pool, most = &bulkScanners, s.opts.windowBytes()
	}
	sc, _ := pool.Get().(*scanner)
	if sc == nil {
		sc = new(scanner)
	}
	sc.s, sc.later.manner, sc.later.mostBytes, sc.later.hadBytes = s, how, most, 0
	return sc, func() {
		clear(sc.runs)
		sc.later.merger.Stop()
		sc.s, sc.later.part, sc.later.manner, sc.base.standIn = nil, part{}, manner{}, nil
		pool.Put(sc)
	}
}

func (v *View) scan(span ranges.Span, how manner, visit func(key, value []byte) bool) error {
	if v.s == nil {
		return ErrClosed
	}
	sc, done := v.s.newScanner(how)
	defer done()
	return v.eachPart(span, how.back, func(p part, span ranges.Span) (bool, error) {
		if how.bulk {
			return sc.scan(p, span, visit)
		}
		return sc.scanAndSuggest(p, span, visit)
	})
}

// start readies sc.later for the later writes of span.
func (sc *scanner) start(p part, span ranges.Span) (err error) {
	sc.runs, err = sc.s.loadLater(p.contents, p.span, sc.runs)
	if err != nil {
		return err
	}
	if p.buffer != nil {
		sc.runs = append(sc.runs, p.buffer.asRun())
	}
	w := &sc.later
	w.part, w.items, w.next, w.deletes = p, w.items[:0], 0, 0
	w.merger.Start(sc.runs, span, w.back)
	return nil
}

func (sc *scanner) scan(p part, span ranges.Span, visit func(key, value []byte) bool) (more bool, err error) {
	if err := sc.start(p, span); err != nil {
		return false, err
	}
	w := &sc.later
	more = true
	// catchUp visits the later writes while comes says so of their keys.
	catchUp := func(comes func(later []byte) bool) {
		for more && w.any() && comes(w.key()) {
			more, err = w.take(visit)
		}
	}
	baseErr := sc.scanBase(p, span, func(key, value []byte) bool {
		replaced := false
		catchUp(func(later []byte) bool {
			order := w.compare(later, key)
			replaced = replaced || order == 0
			return order <= 0
		})
		more = more && (replaced || visit(key, value))
		return more
	})
	if baseErr == nil {
		catchUp(func([]byte) bool { return true })
		return more, err
	}
	if failed, ok := errors.AsType[*ReadError](baseErr); ok {
		catchUp(func(later []byte) bool {
			if w.back {
				return failed.Span.End != "" && string(later) >= failed.Span.End
			}
			return string(later) < failed.Span.Start
		})
	}
	if !more {
		return false, err
	}
	return false, baseErr
}

func (sc *scanner) scanBase(p part, span ranges.Span, visit func(key, value []byte) bool) error {
	switch {
	case p.base == nil:
		return nil
	case p.base.frozen():
		return sc.scanFrozen(p, span, visit)
	}
	if err := sc.base.start(sc.s, p.base, p.span); err != nil {
		return err
	}
	return sc.base.scan(span, &sc.later.manner, visit)
}

func (sc *scanner) scanFrozen(p part, span ranges.Span, visit func(key, value []byte) bool) error {
	if err := sc.s.opts.Frozen.Scan(span, sc.later.back, visit); err != nil {
		return p.base.file.failed(p.span, err)
	}
	return nil
}

// A window is the next few later writes of a scan. Their values are read together, in the order of the trays.
type window struct {
	manner
	part
	merger              sorted.Merger
	mostBytes, hadBytes int64
	deletes             int64 // How many the scan has passed in this shelf.

	items        []item
	next         int
	wanted       []int32 // The items that are in trays, in that order.
	keys, values []byte
	record       []byte
	unread       bool // No value of these items has been read.
}

type item struct {
	place
	keyFrom, keyTo int32
	gathered       int64 // Where its record is in values, or -1.
}

// any reports whether a later write is left. Only then may key and take be called.
func (w *window) any() bool { return w.next < len(w.items) || w.fill() }

func (w *window) key() []byte { return w.keys[w.items[w.next].keyFrom:w.items[w.next].keyTo] }

func (w *window) fill() bool {
	room := w.mostBytes
	if !w.bulk {
		room = min(room, 2*(w.hadBytes-singleReadBytes))
	}
	w.items, w.keys, w.next, w.unread = w.items[:0], w.keys[:0], 0, true
	for (room > 0 || len(w.items) == 0) && w.merger.Next() {
		from := int32(len(w.keys))
		w.keys = append(w.keys, w.merger.Key...)
		it := item{placeOf(w.merger.Value), from, int32(len(w.keys)), -1}
		w.items = append(w.items, it)
		room -= itemBytes + int64(len(w.merger.Key)) + it.length
	}
	return len(w.items) > 0
}

// take visits the next later write, unless that is a delete.
func (w *window) take(visit func(key, value []byte) bool) (more bool, err error) {
	key, it := w.key(), &w.items[w.next]
	if it.isDelete() {
		w.next, w.deletes = w.next+1, w.deletes+1
		return true, nil
	}
	if w.blank {
		w.next, w.record = w.next+1, slices.Grow(w.record[:0], int(it.length))
		return visit(key, w.record[:it.length]), nil
	}
	if w.unread && len(w.items) > 1 {
		if err := w.gather(); err != nil {
			return false, err
		}
	}
	w.next, w.hadBytes = w.next+1, w.hadBytes+itemBytes+it.length
	if it.owner == 0 {
		return visit(key, w.buffer.data[it.offset:][:it.length:it.length]), nil
	}
	if it.gathered >= 0 {
		if value, err := it.unseal(w.values[it.gathered:][:it.recordBytes()], key); err == nil {
			return visit(key, value), nil
		}
	}
	value, err := w.readValue(key, it.place, &w.record)
	if failed, ok := errors.AsType[*ReadError](err); ok && w.lost != nil {
		w.lost(failed)
		err = w.rest(0) // A reader that has been told to stop fails for every key.
		return err == nil, err
	}
	return err == nil && visit(key, value), err
}

// gather reads what it can of the items' values. Any that it cannot are read by themselves when their turn comes,
// so an error names one key, and only a scan that gets that far meets it.
func (w *window) gather() error {
	w.unread, w.wanted = false, w.wanted[:0]
	var total int64
	for i, it := range w.items {
		if it.owner != 0 && it.length < extentBytes {
			w.wanted, total = append(w.wanted, int32(i)), total+it.recordBytes()
		}
	}
	slices.SortFunc(w.wanted, func(i, j int32) int {
		a, b := &w.items[i], &w.items[j]
		if a.owner != b.owner {
			return cmp.Compare(a.owner, b.owner)
		}
		return cmp.Compare(a.offset, b.offset)
	})
	slack := total / 2 // For gaps.
	w.values = slices.Grow(w.values[:0], int(total+slack))
	for n, wanted := 0, w.wanted; len(wanted) > 0; wanted = wanted[n:] {
		first := w.items[wanted[0]]
		end := first.offset + first.recordBytes()
		for n = 1; n < len(wanted) && end-first.offset < extentBytes; n++ {
			it := &w.items[wanted[n]]
			gap := it.offset - end
			if it.owner != first.owner || gap < 0 || gap > min(gapBytes, slack) {
				break
			}
			end, slack = it.offset+it.recordBytes(), slack-gap
		}
		from := int64(len(w.values))
		w.values = w.values[:from+end-first.offset]
		if tray := w.tray(first.owner); tray != nil && tray.readInto(w.values[from:], first.offset) == nil {
			for _, i := range wanted[:n] {
				w.items[i].gathered = from + w.items[i].offset - first.offset
			}
		}
		if err := w.rest(end - first.offset); err != nil {
			return err
		}
	}
	return nil
}
