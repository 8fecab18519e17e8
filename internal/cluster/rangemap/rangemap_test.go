package rangemap

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
)

func split(t testing.TB, n int) []*ranges.Descriptor {
	keys := make([]string, n-1)
	for i := range keys {
		keys[i] = fmt.Sprintf("shipment/%011d", i+1)
	}
	parts, err := ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3).Split(keys, 3)
	if err != nil {
		t.Fatal(err)
	}
	return parts
}

func TestLaterRangeWinsAndLeavesAGap(t *testing.T) {
	whole := ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3)
	parts, _ := whole.Split([]string{"g", "p"}, 3)
	a := New(1)
	if _, holds := a.Lookup([]byte("a")); holds {
		t.Fatal("an empty range map holds a key")
	}
	a.Merge(ranges.Route{Desc: whole})
	a.Merge(ranges.Route{Desc: parts[1]})
	for key, want := range map[string]string{"": "r2 true", "f": "r2 true", "g": "r3 true", "p": "r3 false"} {
		route, holds := a.Lookup([]byte(key))
		if got := fmt.Sprint(route.Desc.ID, holds); got != want {
			t.Errorf("%q: got %s, want %s", key, got, want)
		}
	}
}

func TestMergeKeepsTheNewerOfEachPart(t *testing.T) {
	for _, id := range []ranges.RangeID{ranges.SystemRange, ranges.FirstRange} {
		old := ranges.InitialDescriptor(id, 1, 2, 3)
		moving, _ := old.BeginMove(1, 4, ranges.Balance)
		a := New(1)
		for i, step := range []struct {
			route ranges.Route
			want  bool
		}{
			{ranges.Route{Desc: moving, Leader: 1, Term: 2}, true},
			{ranges.Route{Desc: old, Leader: 3, Term: 1}, false},
			{ranges.Route{Desc: old, Leader: 2, Term: 3}, true},
		} {
			if merged, got := a.Merge(step.route); got != step.want || merged.Desc.Generation != moving.Generation {
				t.Errorf("%v step %d: learned %v, and has %v", id, i, got, merged.Desc)
			}
		}
	}
}

func TestFeedConvergesWhileTheSourceChanges(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	parts := split(t, 2000)
	source, copied := New(1), New(2)
	cursor := Cursor{epoch: 9, since: 500} // From another range map.
	pull := func() (routes int, more bool) {
		d := ReadDelta(codec.NewReader(source.Changes(cursor, 2000).Append(nil)))
		for route := range d.Routes {
			copied.Merge(route)
			routes++
		}
		cursor = d.Next
		return routes, d.More()
	}
	for term := range ranges.Term(8000) {
		source.Merge(ranges.Route{Desc: parts[rng.IntN(len(parts))], Leader: 1 + ranges.NodeID(rng.IntN(300)), Term: term})
		if term > 1000 && term%100 == 0 {
			pull()
		}
	}
	for routes, more := pull(); routes > 0 || more; routes, more = pull() {
	}
	want := slices.Collect(source.All)
	if len(want) != source.Len() || !reflect.DeepEqual(slices.Collect(copied.All), want) {
		t.Fatalf("the copy has %d routes, and differs from the source's %d", copied.Len(), source.Len())
	}
	if !slices.EqualFunc(slices.Concat(slices.Collect(copied.IDs(""))...), want, func(id ranges.RangeID, r ranges.Route) bool { return id == r.Desc.ID }) {
		t.Error("IDs and All disagree")
	}
	source.Merge(ranges.Route{Desc: parts[7], Leader: 1, Term: 9000})
	if routes, _ := pull(); routes != 1 {
		t.Errorf("one change was fed as %d routes", routes)
	}
}

func TestARangeCostsUnder150Bytes(t *testing.T) {
	parts := split(t, 70_000)
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(parts), reflect.Swapper(parts))
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	a := New(1)
	for _, d := range parts {
		a.Merge(ranges.Route{Desc: d, Leader: 1, Term: 1})
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	runtime.KeepAlive(parts)
	each := (after.HeapAlloc - before.HeapAlloc) / uint64(a.Len())
	t.Logf("%d bytes a range, in %d objects", each, after.HeapObjects-before.HeapObjects)
	if each > 150 || a.Len() != len(parts) {
		t.Errorf("%d ranges cost %d bytes each", a.Len(), each)
	}
}

func FuzzDelta(f *testing.F) {
	seed := New(1)
	for _, d := range split(f, 3) {
		seed.Merge(ranges.Route{Desc: d})
	}
	f.Add(seed.Changes(Cursor{}, 1000).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		d, a := ReadDelta(codec.NewReader(b)), New(1)
		for route := range d.Routes {
			a.Merge(route)
		}
		a.Changes(d.Next, 10)
	})
}
