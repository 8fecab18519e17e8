// Package keyindex remembers which keys exist in some stretches of a key space.
//
// A cache of rows cannot say what follows a key, nor that a key which it has never been
// asked for is missing. With this index a short scan, and a Get of a missing key, need not
// search every level of the store. Nor need a Get of a key whose Place it knows. It takes a little more memory than its keys do.
//
// The index only knows what it is told. Its one writer must Note every key that is
// written, and Forget any span that changes in another way.
package keyindex

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/drover-kv/drover/internal/base/ranges"
)

const (
	// pageBytes ends a page that is being built. A page that inserts have doubled is forgotten.
	pageBytes = 8 << 10

	pageOverheadBytes = 192
	lengthBytes       = 2
	startBytes        = 2
	placeBytes        = 8
)

// A Place says where a key's value is, in a way that only the caller knows. Zero says nothing.
type Place = uint64

// A Page lists every key that exists in a span. Only its places change once an Index has it.
type Page struct {
	Space uint32
	Span  ranges.Span

	// Each key follows its length. A page's later versions share the array, and only append to it.
	// So an insert or a delete copies nothing but starts and places.
	keys   []byte
	starts []uint16 // Where the keys that exist begin, in their order.
	places []Place  // In the same order. They are read and written atomically.
	dead   int      // How much of keys has been deleted.
}

// Append adds a key that follows all the others.
func (p *Page) Append(key []byte, at Place) {
	p.starts, p.places = append(p.starts, p.store(key)), append(p.places, at)
}

func (p *Page) store(key []byte) (start uint16) {
	start = uint16(len(p.keys))
	p.keys = append(binary.LittleEndian.AppendUint16(p.keys, uint16(len(key))), key...)
	return start
}

// Full reports whether the page should end before the next key.
func (p *Page) Full() bool { return p.size() >= pageBytes }

// Overfull reports whether inserts have made the page too large to keep.
func (p *Page) Overfull() bool { return p.size() >= 2*pageBytes }

func (p *Page) size() int { return len(p.keys) - p.dead + startBytes*len(p.starts) }

// cost is about what the page takes in memory.
func (p *Page) cost() int64 {
	return int64(pageOverheadBytes + len(p.Span.Start) + len(p.Span.End) + cap(p.keys) + startBytes*cap(p.starts) + placeBytes*cap(p.places))
}

func (p *Page) endsAfter(key []byte) bool { return p.Span.End == "" || string(key) < p.Span.End }

// Len returns how many keys the page has.
func (p *Page) Len() int { return len(p.starts) }

// Key returns the key at position i.
func (p *Page) Key(i int) []byte {
	key := p.keys[p.starts[i]:]
	return slices.Clip(key[lengthBytes:][:binary.LittleEndian.Uint16(key)])
}

// Place returns the place of the value at position i.
func (p *Page) Place(i int) Place { return atomic.LoadUint64(&p.places[i]) }

// Search returns the position of the first key at or after key.
func (p *Page) Search(key []byte) (i int, found bool) {
	return sort.Find(p.Len(), func(i int) int { return bytes.Compare(key, p.Key(i)) })
}

// Noted returns p, or its next version, as it is after a write of key.
func (p *Page) Noted(key []byte, exists bool) *Page {
	i, present := p.Search(key)
	if present != exists {
		return p.toggled(i, key, present)
	}
	if present {
		atomic.StoreUint64(&p.places[i], 0)
	}
	return p
}

// toggled returns the next version of p, of which there may be only one. It lacks key if p has it at position i, and otherwise has it there.
func (p *Page) toggled(i int, key []byte, present bool) *Page {
	next := *p
	next.places = make([]Place, p.Len(), p.Len()+1)
	for j := range next.places {
		next.places[j] = p.Place(j)
	}
	if !present {
		next.places = slices.Insert(next.places, i, 0)
		start := next.store(key)
		next.starts = slices.Concat(p.starts[:i], []uint16{start}, p.starts[i:])
		return &next
	}
	next.starts, next.dead = slices.Concat(p.starts[:i], p.starts[i+1:]), p.dead+lengthBytes+len(key)
	next.places = slices.Delete(next.places, i, i+1)
	if next.dead < pageBytes {
		return &next
	}
	packed := &Page{Space: p.Space, Span: p.Span}
	for i := range next.Len() {
		packed.Append(next.Key(i), next.Place(i))
	}
	return packed
}

// An Index is a set of pages. Any goroutine may use it, but only one may call Note and NoteAll.
//
// Invariant: the pages are in order and do not overlap, and together cost at most limit.
// TestAPageIsNeverWrong checks it.
type Index struct {
	limit int64

	mu    sync.RWMutex
	pages []entry
	cost  int64
}

// An entry repeats where its page starts, so that a search touches only the page that it finds.
type entry struct {
	space uint32
	head  head // Of start, whose own bytes are another miss in the processor's cache.
	start string
	page  *Page
}

// A head is a key's first bytes, padded with zeros. Of two keys, the one with the lesser head is the lesser.
type head [36]byte

func headOf[K string | []byte](key K) (h head) {
	copy(h[:], key)
	return h
}

// New returns an index that takes at most about limit bytes.
func New(limit int64) *Index { return &Index{limit: limit} }

// locate returns the position of the page that covers key, or else of the next page.
func (x *Index) locate(space uint32, key []byte) (i int, covered bool) {
	i = after(x.pages, space, key)
	if i > 0 && x.pages[i-1].space == space && x.pages[i-1].page.endsAfter(key) {
		return i - 1, true
	}
	return i, false
}

// after returns the position of the first page that starts after key.
func after(pages []entry, space uint32, key []byte) int {
	h := headOf(key)
	return sort.Search(len(pages), func(i int) bool { return pages[i].startsAfter(space, &h, key) })
}

func (e *entry) startsAfter(space uint32, h *head, key []byte) bool {
	if e.space != space {
		return e.space > space
	}
	order := bytes.Compare(e.head[:], h[:])
	return order > 0 || (order == 0 && e.start > string(key))
}

// Find returns the page that covers key, or nil.
func (x *Index) Find(space uint32, key []byte) *Page {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if i, covered := x.locate(space, key); covered {
		return x.pages[i].page
	}
	return nil
}

// Covering returns the pages that together cover all of span, or else nil.
func (x *Index) Covering(space uint32, span ranges.Span) (pages []*Page) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	i, covered := x.locate(space, []byte(span.Start))
	for ; covered; i++ {
		pages = append(pages, x.pages[i].page)
		end := x.pages[i].page.Span.End
		if end == "" || span.End != "" && span.End <= end {
			return pages
		}
		covered = i+1 < len(x.pages) && x.pages[i+1].space == space && x.pages[i+1].start == end
	}
	return nil
}

// PlaceOf returns the place of key's value, and whether a page covers key.
func (x *Index) PlaceOf(space uint32, key []byte) (_ Place, covered bool) {
	page := x.Find(space, key)
	if page == nil {
		return 0, false
	}
	if i, listed := page.Search(key); listed {
		return page.Place(i), true
	}
	return 0, true
}

// Gap returns the span from start to the next page. If a page covers start, the span is the one
// from that page's end instead. It returns false if a page covers that too.
func (x *Index) Gap(space uint32, start string) (_ ranges.Span, ok bool) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	i, covered := x.locate(space, []byte(start))
	if covered {
		start = x.pages[i].page.Span.End
		i++
	}
	gap := ranges.Span{Start: start}
	if i < len(x.pages) && x.pages[i].space == space {
		gap.End = x.pages[i].start
	}
	return gap, !covered || (gap.Start != "" && gap.Start != gap.End)
}

// Add takes p over, in place of any pages that it overlaps, unless tooLate is set by the time that the
// index is locked. It makes room by forgetting pages at random.
func (x *Index) Add(p *Page, tooLate *atomic.Bool) {
	p.keys, p.starts, p.places = slices.Clone(p.keys), slices.Clone(p.starts), slices.Clone(p.places) // Without the room that Append left.
	x.mu.Lock()
	defer x.mu.Unlock()
	if from, to := x.overlapping(p.Space, p.Span); tooLate == nil || !tooLate.Load() {
		x.remove(from, to)
		x.pages = slices.Insert(x.pages, from, entry{p.Space, headOf(p.Span.Start), p.Span.Start, p})
		x.cost += p.cost()
		x.shrink()
	}
}

func (x *Index) overlapping(space uint32, span ranges.Span) (from, to int) {
	from, _ = x.locate(space, []byte(span.Start))
	to = from
	for to < len(x.pages) && x.pages[to].space == space && (span.End == "" || x.pages[to].start < span.End) {
		to++
	}
	return from, to
}

func (x *Index) shrink() {
	for x.cost > x.limit {
		i := rand.IntN(len(x.pages))
		x.remove(i, i+1)
	}
}

func (x *Index) remove(from, to int) {
	for _, e := range x.pages[from:to] {
		x.cost -= e.page.cost()
	}
	x.pages = slices.Delete(x.pages, from, to)
}

// Full reports whether another page could displace one.
func (x *Index) Full() bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.cost+2*pageBytes > x.limit
}

// Learn records the place of a listed key, unless tooLate is set by the time that the index is locked.
func (x *Index) Learn(space uint32, key []byte, at Place, tooLate *atomic.Bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if page, covered := x.locate(space, key); covered && !tooLate.Load() {
		if i, listed := x.pages[page].page.Search(key); listed {
			atomic.StoreUint64(&x.pages[page].page.places[i], at)
		}
	}
}

// Note records a write of key, if a page covers it. Its caller must first have set the
// tooLate of every page that was read before the change.
func (x *Index) Note(space uint32, key []byte, exists bool) {
	old := x.Find(space, key)
	if old == nil {
		return
	}
	next := old.Noted(key, exists) // Not under the lock, which the event loop takes too.
	if next == old {
		return
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	switch i, covered := x.locate(space, key); {
	case !covered:
	case x.pages[i].page != old || next.Overfull():
		x.remove(i, i+1)
	default:
		x.pages[i].page = next
		x.cost += next.cost() - old.cost()
		x.shrink()
	}
}

// Forget removes the pages that overlap span.
func (x *Index) Forget(space uint32, span ranges.Span) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.remove(x.overlapping(space, span))
}
