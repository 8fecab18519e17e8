package shelf

import (
	"encoding/binary"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/shelf/resident"
	"github.com/drover-kv/drover/internal/disk/shelf/sorted"
)

// A Size is a number of pairs, and their bytes.
type Size struct{ Pairs, Bytes int64 }

func (s *Size) add(other Size) { s.Pairs, s.Bytes = s.Pairs+other.Pairs, s.Bytes+other.Bytes }

// Contents are all of a shelf but its buffer. They never change, so a reader needs only to pin their files.
// The base, tiers and runs may have keys outside the shelf's span, which are dead. So a span never grows.
type contents struct {
	base     *base // Nil if there is none.
	baseSize Size  // The shelf's share of it, on the disk.
	tiers    []tier
	runs     []run   // Both come oldest first.
	trays    []*file // All that hold a value or a list of theirs, and perhaps more.
}

func (c *contents) eachFile(visit func(*file)) {
	if c.base != nil {
		visit(c.base.file)
	}
	for _, f := range c.trays {
		visit(f)
	}
}

// eachSlot visits those of c's index and tiers.
func (c *contents) eachSlot(visit func(*resident.Slot[sorted.Run])) {
	if c.base != nil {
		visit(&c.base.loaded)
	}
	for _, t := range c.tiers {
		visit(t.loaded)
	}
}

// tray returns nil for a number that is not among c's.
func (c *contents) tray(number uint64) *file {
	for _, f := range c.trays {
		if f.number == number {
			return f
		}
	}
	return nil
}

// with returns a copy of c that may use tray.
func (c contents) with(tray *file) *contents {
	if !slices.Contains(c.trays, tray) {
		c.trays = append(slices.Clip(c.trays), tray)
	}
	return &c
}

// later counts a key once for each tier or run that has it.
func (c *contents) later() (sum tally) {
	for _, t := range c.tiers {
		sum.add(t.tally)
	}
	for _, r := range c.runs {
		sum.add(r.tally)
	}
	return sum
}

func (c *contents) bytes() int64 { return c.baseSize.Bytes + c.later().bytes() }

// A place is where the value of a later write is: a record in a tray, of length bytes and a checksum.
type place struct {
	address
	length int64 // Negative for a delete, which has no address.
}

var deleted = place{length: -1}

func (p place) isDelete() bool { return p.length < 0 }

func (p place) recordBytes() int64 { return p.length + checksumBytes }

func (p place) appendTo(b []byte) []byte {
	if p.isDelete() {
		return b
	}
	return appendSizes(b, p.length, int64(p.owner), p.offset)
}

// placeOf decodes what validPlace has accepted, or appendTo made.
func placeOf(b []byte) place {
	if len(b) == 0 {
		return deleted
	}
	length, i := binary.Uvarint(b)
	tray, j := binary.Uvarint(b[i:])
	offset, _ := binary.Uvarint(b[i+j:])
	return place{address{tray, int64(offset)}, int64(length)}
}

// A tally counts later writes.
type tally struct{ keys, deletes, valueBytes, listBytes int64 }

func (t *tally) add(other tally) {
	*t = tally{t.keys + other.keys, t.deletes + other.deletes, t.valueBytes + other.valueBytes, t.listBytes + other.listBytes}
}

func (t *tally) count(encodedPlace []byte) {
	length, _ := binary.Uvarint(encodedPlace)
	t.keys, t.valueBytes = t.keys+1, t.valueBytes+int64(length)
	if len(encodedPlace) == 0 {
		t.deletes++
	}
}

func (t tally) bytes() int64 { return t.valueBytes + t.listBytes }

// tallyOf counts the keys of r that are within span.
func tallyOf(r *sorted.Run, span ranges.Span) (t tally) {
	var c sorted.Cursor
	for left := c.Enter(r, span, false); left > 0; left-- {
		t.count(c.Value)
		c.Next()
	}
	t.listBytes = r.MemoryBytes() * t.keys / int64(max(r.Len(), 1))
	return t
}

// A run is the keys of later writes, each with its place.
type run struct {
	*sorted.Run
	tally
}

// A runBuilder keeps its buffers from one run to the next.
type runBuilder struct {
	pairs  sorted.Builder
	tally  tally
	merger sorted.Merger
	place  []byte
}

func (b *runBuilder) add(key []byte, at place) {
	b.place = at.appendTo(b.place[:0])
	b.addEncoded(key, b.place)
}

func (b *runBuilder) addEncoded(key, place []byte) {
	b.pairs.Add(key, place)
	b.tally.count(place)
}

// addMerged adds the latest place of each key within span. The runs come oldest first.
func (b *runBuilder) addMerged(span ranges.Span, runs ...*sorted.Run) {
	for b.merger.Start(runs, span, false); b.merger.Next(); {
		b.addEncoded(b.merger.Key, b.merger.Value)
	}
	b.merger.Stop()
}

func (b *runBuilder) finish() run {
	r := run{b.pairs.Finish(), b.tally}
	r.listBytes, b.tally = r.MemoryBytes(), tally{}
	return r
}

func (b *runBuilder) merge(span ranges.Span, runs ...*sorted.Run) run {
	b.addMerged(span, runs...)
	return b.finish()
}

// push returns runs and then latest. It merges so that each has four times the keys of the next, and they stay few.
func (b *runBuilder) push(span ranges.Span, runs []run, latest run) []run {
	kept, keys := len(runs), latest.keys
	for ; kept > 0 && runs[kept-1].keys < 4*keys; kept-- {
		keys += runs[kept-1].keys
	}
	if kept < len(runs) {
		latest = b.merge(span, append(pairsOf(runs[kept:]), latest.Run)...)
	}
	return append(runs[:kept:kept], latest)
}

// inTray returns those of r's keys whose values are in tray.
func inTray(r *sorted.Run, tray *file) run {
	var b runBuilder
	var c sorted.Cursor
	for c.MoveTo(r, 0); c.Valid(); c.Next() {
		if placeOf(c.Value).owner == tray.number {
			b.addEncoded(c.Key, c.Value)
		}
	}
	return b.finish()
}

func pairsOf(runs []run) []*sorted.Run {
	all := make([]*sorted.Run, len(runs), len(runs)+1)
	for i, r := range runs {
		all[i] = r.Run
	}
	return all
}
