package ranges

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSetsOfSpansAgreeWithTheirKeys(t *testing.T) {
	keys := []string{"", "a", "b", "c", "d", "e", "f"}
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() Span {
		i := random.IntN(len(keys))
		return Span{keys[i], keys[(i+1+random.IntN(len(keys)-i))%len(keys)]}
	}
	for range 2000 {
		spans, bound := make([]Span, random.IntN(4)), draw()
		for i := range spans {
			spans[i] = draw()
		}
		set := Union(spans...)
		for _, key := range keys {
			in := slices.ContainsFunc(spans, func(s Span) bool { return s.Contains([]byte(key)) })
			if set.Contains(key) != in || set.Complement().Contains(key) == in || set.Within(bound).Contains(key) != (in && bound.Contains([]byte(key))) {
				t.Fatalf("%q is misplaced by %v, its complement or its part within %v", key, spans, bound)
			}
		}
		if !slices.Equal(set.Complement().Complement(), set) {
			t.Fatalf("%v has spans that touch", set)
		}
	}
}
