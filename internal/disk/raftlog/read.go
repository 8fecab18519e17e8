package raftlog

import (
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
)

const (
	// The most that an entry's protobuf encoding adds to its payload.
	protoOverheadBytes = 30
	// Entries this close together are fetched with one read.
	maxGapBytes = 1024
)

// Entries returns the longest prefix of [lo, hi) that fits maxBytes, but at
// least one entry. It requires Truncated < lo < hi <= Last+1. The slice is the
// caller's; the entries are shared and must not be changed. If one of them is
// lost, the error wraps ErrLostEntry.
func (g *Group) Entries(lo, hi ranges.Index, maxBytes uint64) ([]*raftpb.Entry, error) {
	hi = g.fit(lo, hi, maxBytes)
	if lost := g.nextLost(lo); lost < hi {
		return nil, fmt.Errorf("%w: entry %d of %v", ErrLostEntry, lost, g.id)
	}
	uncached := g.uncached()
	entries := make([]*raftpb.Entry, hi-lo)
	if from := max(lo, uncached+1); from < hi {
		copy(entries[from-lo:], g.cached[from-uncached-1:])
	}
	if lo > uncached {
		return entries, nil
	}
	f := g.copyUnsynced(entries, lo, min(hi, uncached+1))
	if g.recall != nil && len(f.extents) > 0 {
		return g.recall.instead(f)
	}
	f.Do()
	loaded, err := g.FinishFetch(f)
	if err != nil {
		return nil, err
	}
	copy(entries, loaded)
	return entries, nil
}

// copyUnsynced puts those of [lo, hi) in their places that are not on disk yet, and returns the reads for the rest.
func (g *Group) copyUnsynced(entries []*raftpb.Entry, lo, hi ranges.Index) *Fetch {
	g.log.mu.Lock()
	defer g.log.mu.Unlock()
	f := g.plan(lo, hi)
	for i := lo + ranges.Index(len(f.extents)); i < hi; i++ {
		entries[i-lo] = g.log.unsyncedEntry(i, g.slot(i).at)
	}
	return f
}

// Fetch returns the reads that Entries would have to make, or nil if it needs none.
func (g *Group) Fetch(lo, hi ranges.Index, maxBytes uint64) *Fetch {
	if !g.onDisk(lo) {
		return nil
	}
	hi = g.fit(lo, hi, maxBytes)
	g.log.mu.Lock()
	defer g.log.mu.Unlock()
	return g.plan(lo, hi)
}

// unread is the payload of an outline.
var unread = []byte("unread")

// Outlines returns the entries that f would read, with their indexes, terms and types, but not their payloads. g must not have changed since it made f.
func (g *Group) Outlines(f *Fetch) []*raftpb.Entry {
	g.log.mu.Lock()
	defer g.log.mu.Unlock()
	entries := make([]*raftpb.Entry, len(f.extents))
	for n, x := range f.extents {
		i := f.First + ranges.Index(n)
		entries[n] = &raftpb.Entry{Index: new(uint64(i)), Term: new(uint64(g.slot(i).term)), Type: new(g.log.locate(x.start).kinds[x.start]), Data: unread}
	}
	return entries
}

// IsOutline reports whether e is from Outlines.
func IsOutline(e *raftpb.Entry) bool { return len(e.Data) > 0 && &e.Data[0] == &unread[0] }

// Locate returns where on disk the payload of entry i begins, for tests that damage it.
// It reports false unless g has that entry, and it is synced.
func (g *Group) Locate(i ranges.Index) (name string, offset int, ok bool) {
	if i <= g.truncated || i > g.Last() || g.slot(i).at >= g.log.Synced() {
		return "", 0, false
	}
	at := g.slot(i).at
	seg := g.log.locate(at)
	return seg.number.name(), int(seg.number.offsetOf(at - seg.start + entryHeaderBytes)), true
}

// LocateEnd is like Group.Locate, for the last byte that is synced.
func (l *Log) LocateEnd() (name string, offset int) {
	seg := l.locate(l.Synced() - 1)
	return seg.number.name(), int(seg.number.offsetOf(l.Synced() - 1 - seg.start))
}

// fit returns where the entries from lo on must end to fit maxBytes.
func (g *Group) fit(lo, hi ranges.Index, maxBytes uint64) ranges.Index {
	if lo <= g.truncated || hi <= lo || hi > g.Last()+1 {
		panic(fmt.Sprintf("raftlog: %v has (%d, %d] and cannot read [%d, %d)", g.id, g.truncated, g.Last(), lo, hi))
	}
	before := g.slot(lo - 1).total
	return lo + ranges.Index(max(1, sort.Search(int(hi-lo), func(i int) bool {
		return uint64(g.slot(lo+ranges.Index(i)).total-before)+uint64(i+1)*protoOverheadBytes > maxBytes
	})))
}

// onDisk reports whether entry i can only be read from disk. All entries before it then are too.
func (g *Group) onDisk(i ranges.Index) bool {
	return i <= g.uncached() && g.slot(i).at < g.log.Synced()
}

// A Fetch is a read of consecutive entries from disk, to be done and then passed to
// FinishFetch. The Log does not wait for it, so its files may meanwhile be reused or deleted.
type Fetch struct {
	First   ranges.Index
	salt    salt
	extents []extent

	entries []*raftpb.Entry
	err     error // Why the entry after the last of entries could not be read.
}

// An extent is one entry's encoding. It has a copy of what it needs of its segment,
// which the Log changes at every sync.
type extent struct {
	file       file
	fileStart  Position
	start, end Position
}

func (g *Group) plan(lo, hi ranges.Index) *Fetch {
	f := &Fetch{First: lo, salt: g.log.salt, extents: make([]extent, 0, hi-lo)}
	for i := lo; i < hi && g.onDisk(i); i++ {
		start, end := g.extent(i)
		seg := g.log.locate(start)
		f.extents = append(f.extents, extent{seg.file, seg.start, start, end})
	}
	return f
}

// Do reads the entries. It blocks, and may run on any goroutine.
func (f *Fetch) Do() {
	f.entries = make([]*raftpb.Entry, 0, len(f.extents))
	loaded := make([]loadedEntry, len(f.extents))
	var buf []byte
	var read extent // What buf holds.
	for i, x := range f.extents {
		if x.end > read.end {
			read = together(f.extents[i:])
			buf = make([]byte, read.end-read.start)
			// What this fails to read fails its checksum, and is then read by itself.
			_ = read.into(buf)
		}
		e := encodedEntry(buf[x.start-read.start : x.end-read.start])
		if !e.intact(f.salt, x.start) {
			f.err = retry(func() error { return f.reread(x, e) })
		}
		if f.err == nil && e.kind() == lostKind {
			f.err = errBadChecksum
		}
		if f.err != nil {
			return
		}
		f.entries = append(f.entries, loaded[i].fill(f.First+ranges.Index(i), e, slices.Clip))
	}
}

func (f *Fetch) reread(x extent, e encodedEntry) error {
	if err := x.into(e); err != nil {
		return err
	}
	if !e.intact(f.salt, x.start) {
		return errBadChecksum
	}
	return nil
}

// into reads the first bytes of x into b.
func (x extent) into(b []byte) error {
	if x.file.number.stamped() {
		return readBodies(x.file, b, x.start-x.fileStart, nil) // An entry has a checksum of its own.
	}
	return readAt(x.file, b, int64(x.start-x.fileStart))
}

// FinishFetch returns what f has read, as far as the entries still lie where f looked
// for them. The rest have been truncated, replaced or relocated since, and what f found in
// their place means nothing. So the result may be empty, and the caller then asks again.
//
// An error is about an entry that g still has there. If it wraps ErrLostEntry, g has
// noted the loss.
func (g *Group) FinishFetch(f *Fetch) ([]*raftpb.Entry, error) {
	for n, x := range f.extents {
		i := f.First + ranges.Index(n)
		if i <= g.truncated || i > g.Last() || g.slot(i).at != x.start {
			return f.entries[:n], nil
		}
		if n < len(f.entries) {
			continue
		}
		err := fmt.Errorf("entry %d of %v, at byte %d of %s: %w", i, g.id, x.file.number.offsetOf(x.start-x.fileStart), x.file.number.name(), f.err)
		if isDamage(err) {
			g.lose(i)
			err = fmt.Errorf("%w: %w", ErrLostEntry, err)
		}
		return nil, err
	}
	return f.entries, nil
}

// together merges as many of the first extents as one read should take.
func together(extents []extent) extent {
	all := extents[0]
	for _, x := range extents[1:] {
		if x.fileStart != all.fileStart || x.start > all.end+maxGapBytes {
			break
		}
		all.end = x.end
	}
	return all
}

// A loadedEntry is an entry and all that it points to, in one allocation.
type loadedEntry struct {
	entry       raftpb.Entry
	index, term uint64
	kind        raftpb.EntryType
}

// fill decodes e into d. The function own returns the payload to keep: a copy, if e's buffer is reused.
func (d *loadedEntry) fill(index ranges.Index, e encodedEntry, own func([]byte) []byte) *raftpb.Entry {
	d.index, d.term, d.kind = uint64(index), uint64(e.term()), e.kind()
	d.entry.Index, d.entry.Term, d.entry.Type = &d.index, &d.term, &d.kind
	if len(e.data()) > 0 {
		d.entry.Data = own(e.data())
	}
	return &d.entry
}

// unsyncedEntry copies an entry out of a buffer that will be reused.
func (l *Log) unsyncedEntry(index ranges.Index, at Position) *raftpb.Entry {
	f := &l.pending
	if at < f.start {
		f = &l.writing.frame
	}
	return new(loadedEntry).fill(index, readEntry(f.bytes[at-f.start:]), slices.Clone)
}

// locate returns the segment that holds at.
func (l *Log) locate(at Position) *segment {
	return l.segments[sort.Search(len(l.segments), func(i int) bool { return l.segments[i].start > at })-1]
}
