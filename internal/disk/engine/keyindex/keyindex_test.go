package keyindex

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
)

const keyCount = 2000

func nth(i int) string { return fmt.Sprintf("%04d%*s", i, i%90, "") }

// build lists the keys that exist from gap's start on, as far as one page reaches.
func build(space uint32, gap ranges.Span, exists *[keyCount]bool) *Page {
	p := &Page{Space: space, Span: gap}
	for i := range keyCount {
		if key := []byte(nth(i)); exists[i] && p.Span.Contains(key) && p.Full() {
			p.Span.End = string(key)
		} else if exists[i] && p.Span.Contains(key) {
			p.Append(key, 0)
		}
	}
	return p
}

// checkInvariant requires that the pages be in order, not overlap, and cost what x counts.
func checkInvariant(t *testing.T, x *Index) {
	t.Helper()
	var cost int64
	for i, e := range x.pages {
		cost += e.page.cost()
		if i == 0 {
			continue
		}
		before := x.pages[i-1]
		if end := before.page.Span.End; before.space > e.space || (before.space == e.space && (end == "" || end > e.start)) {
			t.Fatalf("page %d overlaps or precedes the page before it", i)
		}
	}
	if cost != x.cost {
		t.Fatalf("the pages cost %d, but the index counts %d", cost, x.cost)
	}
}

func TestAPageIsNeverWrong(t *testing.T) {
	const limit = 100 << 10
	x, rng, hits := New(limit), rand.New(rand.NewPCG(1, 2)), 0
	var exists [2][keyCount]bool
	for step := range 100_000 {
		space, i := uint32(rng.IntN(2)), rng.IntN(keyCount)
		switch key, u := []byte(nth(i)), rng.IntN(1000); {
		case u < 1:
			end := min(i+rng.IntN(100), keyCount)
			clear(exists[space][i:end])
			x.Forget(space, ranges.Span{Start: nth(i), End: nth(end)})
		case u < 10:
			if gap, ok := x.Gap(space, nth(i)); ok {
				x.Add(build(space, gap, &exists[space]), nil)
			}
		case u < 12: // This one may overlap others.
			x.Add(build(space, ranges.Span{Start: nth(i)}, &exists[space]), nil)
		case u < 500:
			exists[space][i] = rng.IntN(3) > 0
			x.Note(space, key, exists[space][i])
		case x.Find(space, key) != nil:
			hits++
			if _, found := x.Find(space, key).Search(key); found != exists[space][i] {
				t.Fatalf("step %d: key %d in space %d is listed: %v", step, i, space, found)
			}
		}
		if step%100 == 0 {
			checkInvariant(t, x)
		}
		if x.cost > limit {
			t.Fatalf("step %d: the index takes %d bytes", step, x.cost)
		}
	}
	if hits < 10_000 {
		t.Fatalf("%d hits: the test shows little", hits)
	}
}

func TestAPlaceLastsUntilItsKeyIsWritten(t *testing.T) {
	x, rng := New(1<<20), rand.New(rand.NewPCG(1, 2))
	x.Add(&Page{}, nil)
	var exists [100]bool
	var places [len(exists)]Place
	for range 50_000 {
		i := rng.IntN(len(exists))
		key := []byte(nth(i))
		if at, listed := x.Find(0, key).Search(key); listed && x.Find(0, key).Place(at) != places[i] {
			t.Fatalf("key %d is not at %d", i, places[i])
		}
		if rng.IntN(2) == 0 {
			exists[i], places[i] = rng.IntN(3) > 0, 0
			x.Note(0, key, exists[i])
			continue
		}
		at, late := rng.Uint64(), new(atomic.Bool)
		late.Store(rng.IntN(4) == 0)
		x.Learn(0, key, at, late)
		if exists[i] && !late.Load() {
			places[i] = at
		}
	}
}

func TestAPageThatComesTooLateIsRefused(t *testing.T) {
	x, late := New(1<<20), new(atomic.Bool)
	late.Store(true)
	x.Add(&Page{Space: 1}, late)
	if x.Find(1, nil) != nil {
		t.Fatal("the index took the page")
	}
}

// Several writes of a batch share a page, which one of them may replace, or make too large to keep.
func TestWritesThatAreNotedTogetherLeaveNoStalePlace(t *testing.T) {
	x, rng, hits := New(1<<20), rand.New(rand.NewPCG(1, 2)), 0
	var exists [2][keyCount]bool
	var places [2][keyCount]Place
	for step := range 2000 {
		space, first := uint32(rng.IntN(2)), rng.IntN(keyCount)
		page := build(space, ranges.Span{Start: nth(first), End: nth(min(first+1+rng.IntN(300), keyCount))}, &exists[space])
		x.Add(page, nil)
		for i := first; page.Span.Contains([]byte(nth(i))); i++ {
			places[space][i] = 0
			if exists[space][i] {
				places[space][i] = 1 + rng.Uint64N(1000)
				x.Learn(space, []byte(nth(i)), places[space][i], new(atomic.Bool))
			}
		}
		var writes []Write
		for _, n := range rng.Perm(400)[:rng.IntN(Together+1)] {
			space, i := n%2, (first+n/2)%keyCount
			exists[space][i], places[space][i] = rng.IntN(4) > 0, 0
			writes = append(writes, Write{uint32(space), []byte(nth(i)), exists[space][i]})
		}
		slices.SortFunc(writes, func(a, b Write) int { return cmp.Or(cmp.Compare(a.Space, b.Space), bytes.Compare(a.Key, b.Key)) })
		x.NoteAll(writes)
		checkInvariant(t, x)
		for n := range 400 {
			space, i := uint32(n%2), (first+n/2)%keyCount
			if page := x.Find(space, []byte(nth(i))); page != nil {
				hits++
				if at, listed := page.Search([]byte(nth(i))); listed != exists[space][i] || listed && page.Place(at) != places[space][i] {
					t.Fatalf("step %d: key %d in space %d is listed (%v) wrongly, or at a wrong place", step, i, space, listed)
				}
			}
		}
	}
	if hits < 100_000 {
		t.Fatalf("%d hits: the test shows little", hits)
	}
}

// BenchmarkNote overwrites keys as a commit does, in order. As on a node, a third of eleven million are listed.
func BenchmarkNote(b *testing.B) {
	const keys, keysInRange, layer = 11_000_000, 2500, 4096
	nth := func(i int) []byte { return fmt.Appendf(nil, "depot/%08d/ship/%02d", i/64, i%64) }
	x := New(1 << 30)
	for first := 0; first < keys; first += 3 * keysInRange {
		for i := first; i < first+keysInRange; {
			page := &Page{Span: ranges.Span{Start: string(nth(i))}}
			for ; !page.Full() && i < first+keysInRange; i++ {
				page.Append(nth(i), 1)
			}
			page.Span.End = string(nth(i))
			x.Add(page, nil)
		}
	}
	writes := make([]Write, 200*layer)
	for some := range slices.Chunk(writes, layer) {
		for i := range some {
			some[i] = Write{Key: nth(i*(keys/layer) + rand.IntN(keys/layer)), Exists: true}
		}
	}
	b.Run("alone", func(b *testing.B) {
		for i := range b.N {
			x.Note(0, writes[i%len(writes)].Key, true)
		}
	})
	b.Run("together", func(b *testing.B) {
		for i := 0; i < b.N; i += Together {
			x.NoteAll(writes[i%len(writes):][:Together])
		}
	})
}
