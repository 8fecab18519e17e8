package router

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// Keys of so few letters share prefixes and heads, and differ in trailing zeros, which heads do not show.
func TestIndexAgreesWithASortedList(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	key := func() string {
		b := []byte([]string{"", "table/", "table/of/a/long/name/"}[rng.IntN(3)])
		for range rng.IntN(14) {
			b = append(b, "\x00\x00\x00a\xff"[rng.IntN(5)])
		}
		return string(b)
	}
	var x index
	var starts []string
	states := map[string]*rangeState{}
	for len(starts) < 20*maxLeafEntries {
		probe := key()
		at, found := slices.BinarySearch(starts, probe)
		want := states[probe]
		if !found && at > 0 {
			want = states[starts[at-1]]
		}
		if x.floor([]byte(probe)) != want {
			t.Fatalf("wrong floor for %q among %d ranges", probe, len(starts))
		}
		if !found {
			starts, states[probe] = slices.Insert(starts, at, probe), new(rangeState)
			x.add(probe, states[probe])
		}
	}
}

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
