package minheap

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAHeapGivesWhatASortedSliceDoes(t *testing.T) {
	var h Heap[int, int]
	var want []int
	rng := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		if key := rng.IntN(500); len(want) == 0 || rng.IntN(2) == 0 {
			h.Push(key, -key)
			want = append(want, key)
			slices.Sort(want)
		} else if least, _ := h.Min(); h.Len() != len(want) || least != want[0] || h.Pop() != -least {
			t.Fatalf("the least of %d is %d, and should be %d of %d", h.Len(), least, want[0], len(want))
		} else {
			want = want[1:]
		}
	}
}
