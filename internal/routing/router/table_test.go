package router

import (
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
)

func TestATableSeesAGapThatOpensBehindARange(t *testing.T) {
	var tab table
	add := func(id ranges.RangeID, generation ranges.Generation, start, end string) {
		tab.add(ranges.Route{Desc: &ranges.Descriptor{ID: id, Generation: generation, Span: ranges.Span{Start: start, End: end}}})
	}
	want := func(key string, id ranges.RangeID) {
		t.Helper()
		for range 2 { // The second search may rely on what the first has found.
			if state, ok := tab.find([]byte(key), false); ok != (id != 0) || ok && state.id != id {
				t.Fatalf("%q is not found in %v", key, id)
			}
		}
	}
	add(2, 1, "a", "m")
	want("b", 2)
	want("n", 0)
	add(3, 1, "m", "")
	want("g", 2)
	want("n", 3)
	add(2, 2, "a", "f") // It has split, and the new range is not known yet.
	want("b", 2)
	want("g", 0)

	first, second := ranges.Recovery(1).FirstGeneration(), ranges.Recovery(2).FirstGeneration()
	add(4, second, "f", "m")
	want("g", 4)
	tab.user.add("c", newRangeState(nil, ranges.Route{Desc: &ranges.Descriptor{ID: 5, Span: ranges.Span{Start: "c", End: "f"}}}))
	add(6, first, "c", "") // An earlier recovery's range replaces the one after the later's.
	want("g", 4)
	want("n", 0)
}
