package raftlog

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/ranges"
)

const (
	// The most that an entry's protobuf encoding adds to its payload.
	protoOverheadBytes = 30
	// Entries this close together are fetched with one read.
	maxGapBytes = 1024
)

// Entries returns the longest prefix of [lo, hi) that fits maxBytes, but at
// least one entry. It requires Truncated < lo < hi <= Last+1. The slice is the
// caller's; the entries are shared and must not be changed.
func (g *Group) Entries(lo, hi ranges.Index, maxBytes uint64) ([]*raftpb.Entry, error) {
	if lo <= g.truncated || hi <= lo || hi > g.Last()+1 {
		panic(fmt.Sprintf("raftlog: %v has (%d, %d] and cannot read [%d, %d)", g.id, g.truncated, g.Last(), lo, hi))
	}
	before := g.slot(lo - 1).total
	n := max(1, sort.Search(int(hi-lo), func(i int) bool {
		return uint64(g.slot(lo+ranges.Index(i)).total-before)+uint64(i+1)*protoOverheadBytes > maxBytes
	}))
	entries := make([]*raftpb.Entry, n)
	uncached := g.uncached()
	for rest := entries; len(rest) > 0; {
		if lo > uncached {
			copy(rest, g.cached[lo-uncached-1:])
			break
		}
		loaded, err := g.load(lo, rest[:min(len(rest), int(uncached-lo)+1)])
		if err != nil {
			return nil, fmt.Errorf("reading entry %d of %v: %w", lo, g.id, err)
		}
		lo, rest = lo+ranges.Index(loaded), rest[loaded:]
	}
	return entries, nil
}

// A loadedEntry is an entry and all that it points to, in one allocation.
type loadedEntry struct {
	entry       raftpb.Entry
	index, term uint64
	kind        raftpb.EntryType
}

// load fills the front of into with the entries from lo on that one read yields.
func (g *Group) load(lo ranges.Index, into []*raftpb.Entry) (int, error) {
	start, end := g.extent(lo)
	if start >= g.log.synced {
		into[0] = new(loadedEntry).fill(lo, g.log.unsyncedEntry(start), slices.Clone)
		return 1, nil
	}
	seg, limit := g.log.locate(start)
	n := 1
	for ; n < len(into); n++ {
		from, to := g.extent(lo + ranges.Index(n))
		if from > end+maxGapBytes || to > limit {
			break
		}
		end = to
	}
	buf := make([]byte, end-start)
	// A file that was cut short leaves zeros, which fail the checksum.
	if _, err := seg.ReadAt(buf, int64(start-seg.start)); err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	loaded := make([]loadedEntry, n)
	for i := range loaded {
		index := lo + ranges.Index(i)
		from, to := g.extent(index)
		e := encodedEntry(buf[from-start : to-start])
		if !e.intact(g.log.salt, from) {
			return 0, fmt.Errorf("%w: bad checksum at byte %d of %s", ErrDamaged, from-seg.start, seg.number.name())
		}
		into[i] = loaded[i].fill(index, e, slices.Clip)
	}
	return n, nil
}

// fill decodes e, and passes its payload through own.
func (d *loadedEntry) fill(index ranges.Index, e encodedEntry, own func([]byte) []byte) *raftpb.Entry {
	d.index, d.term, d.kind = uint64(index), uint64(e.term()), e.kind()
	d.entry.Index, d.entry.Term, d.entry.Type = &d.index, &d.term, &d.kind
	if len(e.data()) > 0 {
		d.entry.Data = own(e.data())
	}
	return &d.entry
}

// unsyncedEntry returns an entry from a buffer that will be reused.
func (l *Log) unsyncedEntry(at Position) encodedEntry {
	f := &l.pending
	if at < f.start {
		f = &l.writing.frame
	}
	return readEntry(f.bytes[at-f.start:])
}

// locate returns the segment that holds at, and where its synced part ends.
func (l *Log) locate(at Position) (*segment, Position) {
	next := sort.Search(len(l.segments), func(i int) bool { return l.segments[i].start > at })
	if next == len(l.segments) {
		return l.head(), l.synced
	}
	return l.segments[next-1], min(l.synced, l.segments[next].start)
}
