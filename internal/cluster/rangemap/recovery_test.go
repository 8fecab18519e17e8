package rangemap

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
)

func TestRebuiltRangesReplaceOldOnesInAnyOrder(t *testing.T) {
	old := split(t, 5*pageSlots)
	rebuilt := func(id ranges.RangeID, run ranges.Recovery, from, to int) *ranges.Descriptor {
		d := ranges.InitialDescriptor(id, 1)
		d.Generation, d.Span = run.FirstGeneration(), ranges.Span{Start: old[from].Span.Start, End: old[to].Span.End}
		return d
	}
	first, gone, middle, last := rebuilt(1001, 1, 0, 1), rebuilt(1002, 1, 20, 30), rebuilt(1003, 2, 10, 200), rebuilt(1004, 1, 300, len(old)-1)
	want := slices.Concat([]*ranges.Descriptor{first}, old[2:10], []*ranges.Descriptor{middle}, old[201:300], []*ranges.Descriptor{last})

	for seed := range uint64(50) {
		all := append(slices.Clone(old), first, gone, middle, last)
		if seed > 0 {
			rand.New(rand.NewPCG(seed, 0)).Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		}
		m := New(1)
		for _, d := range slices.Concat(all, all) {
			m.Merge(ranges.Route{Desc: d})
		}
		var got []*ranges.Descriptor
		for route := range m.All {
			got = append(got, route.Desc)
		}
		if fmt.Sprint(got) != fmt.Sprint(want) || m.Len() != len(want) {
			t.Fatalf("seed %d: the map counts %d routes, and has %v", seed, m.Len(), got)
		}
		for _, d := range all {
			route, holds := m.Lookup([]byte(d.Span.Start))
			if kept := slices.Contains(want, d); !holds || (route.Desc.ID == d.ID) != kept || m.Replaced(d) == kept {
				t.Fatalf("seed %d: the first key of %v leads to %v", seed, d, route.Desc)
			}
		}
	}
}
