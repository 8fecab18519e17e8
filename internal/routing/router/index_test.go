package router

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestIndexFindsTheFloorWhateverTheOrderOfAdding(t *testing.T) {
	var x index
	key := func(i int) string { return fmt.Sprintf("%05d", i) + "padding"[:i%7] }
	states := make([]*rangeState, 20*maxLeafEntries)
	for n, i := range rand.Perm(len(states)) {
		probe := rand.N(len(states))
		var want *rangeState
		for j := probe; j >= 0 && want == nil; j-- {
			want = states[j]
		}
		if x.floor([]byte(key(probe))) != want || x.floor([]byte(key(probe)+"\x00")) != want || x.floor(nil) != nil {
			t.Fatalf("wrong floor for %q among %d ranges", key(probe), n)
		}
		states[i] = new(rangeState)
		x.add(key(i), states[i])
	}
}
