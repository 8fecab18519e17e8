package sorted

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
)

func randomKey(rng *rand.Rand) string {
	key := strings.Repeat("p", []int{0, 9, 200}[rng.IntN(3)])
	for range rng.IntN(5) {
		key += string("\x00ab"[rng.IntN(3)])
	}
	return key
}

func TestMergedRunsAgreeWithAMap(t *testing.T) {
	var b Builder
	var m Merger
	for seed := range uint64(500) {
		rng, want := rand.New(rand.NewPCG(seed, 0)), map[string]string{}
		runs := make([]*Run, rng.IntN(5))
		for i := range runs {
			pairs := map[string]string{}
			for range rng.IntN(100) {
				pairs[randomKey(rng)] = strings.Repeat(fmt.Sprint(i), rng.IntN(200))
			}
			for _, key := range slices.Sorted(maps.Keys(pairs)) {
				b.Add([]byte(key), []byte(pairs[key]))
			}
			maps.Copy(want, pairs)
			runs[i] = b.Finish()
			if rng.IntN(2) == 0 && runs[i].Parse(runs[i].Encoded()) != nil {
				t.Fatalf("seed %d: a run does not parse", seed)
			}
			var c Cursor
			key := randomKey(rng)
			if _, present := pairs[key]; c.Seek(runs[i], key) != present {
				t.Fatalf("seed %d: the search for %q", seed, key)
			}
		}
		span, back := ranges.Span{Start: randomKey(rng), End: randomKey(rng)}, rng.IntN(2) == 0
		keys := slices.DeleteFunc(slices.Sorted(maps.Keys(want)), func(key string) bool { return !span.Contains([]byte(key)) })
		if back {
			slices.Reverse(keys)
		}
		var got []string
		for m.Start(runs, span, back); m.Next() && string(m.Value) == want[string(m.Key)]; {
			got = append(got, string(m.Key))
		}
		if !slices.Equal(got, keys) || m.Next() {
			t.Fatalf("seed %d: got %q, want %q", seed, got, keys)
		}
	}
}

func FuzzParse(f *testing.F) {
	var b Builder
	for i := range 40 {
		b.Add(fmt.Appendf(nil, "key%03d", i), make([]byte, 4*i))
		f.Add(slices.Clone(b.Encoded()[:len(b.Encoded())-i%3]), "key010")
	}
	f.Add([]byte{1, 0, 0}, "")
	f.Fuzz(func(t *testing.T, data []byte, key string) {
		var r Run
		if r.Parse(data) != nil && r.Len() != 0 {
			t.Fatal("a malformed run has pairs")
		}
		for _, back := range []bool{false, true} {
			var m Merger
			n := 0
			for m.Start([]*Run{&r}, ranges.Span{}, back); m.Next(); {
				n++
			}
			if n > r.Len() {
				t.Fatalf("%d pairs of %d", n, r.Len())
			}
			for m.Start([]*Run{&r, &r}, ranges.Span{Start: key[:len(key)/2], End: key}, back); m.Next(); {
			}
		}
	})
}
