package rangemap

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// reshape splits and merges at random among a few keys. It returns the last ranges, and every descriptor that there has been.
func reshape(t *testing.T, random *rand.Rand) (last, all []*ranges.Descriptor) {
	last = []*ranges.Descriptor{ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3)}
	for id := ranges.RangeID(3); id < 60; id++ {
		key := string(rune('a' + random.IntN(8)))
		i := slices.IndexFunc(last, func(d *ranges.Descriptor) bool { return d.Span.Contains([]byte(key)) })
		if last[i].Span.Start == key {
			merged, err := last[i-1].Merge(last[i], id)
			if err != nil {
				t.Fatal(err)
			}
			last = slices.Replace(last, i-1, i+1, merged)
		} else {
			parts, err := last[i].Split([]string{key}, id)
			if err != nil {
				t.Fatal(err)
			}
			last = slices.Replace(last, i, i+1, parts...)
		}
		all = append(all, last...)
	}
	return last, all
}

func TestSplitsAndMergesMayBeHeardOfInAnyOrder(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		want, all := reshape(t, random)
		random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		m := New(1)
		for _, d := range all {
			m.Merge(ranges.Route{Desc: d})
		}
		var got []*ranges.Descriptor
		for route := range m.All {
			got = append(got, route.Desc)
		}
		if fmt.Sprint(got) != fmt.Sprint(want) || m.Dropped() != 0 {
			t.Fatalf("seed %d: the map has dropped %d routes as if for a recovery, and has %v, want %v", seed, m.Dropped(), got, want)
		}
		for _, gone := range m.TakeMerged() {
			if !m.Replaced(gone) {
				t.Fatalf("seed %d: %v is listed as merged", seed, gone)
			}
		}
		for i, d := range want {
			if before, found := m.Before(d.Span.Start); found != (i > 0) || found && before.Desc.ID != want[i-1].ID {
				t.Fatalf("seed %d: %v is before %v", seed, before.Desc, d)
			}
		}
	}
}
