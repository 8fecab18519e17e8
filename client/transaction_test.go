package client

import (
	"slices"
	"testing"
)

func TestThenNeitherCopiesNorChangesWhatCameBefore(t *testing.T) {
	deltas := func(t Transaction) (all []int64) {
		for _, s := range t.steps() {
			all = append(all, s.Delta)
		}
		return all
	}
	ops := []Op{Increment(nil, 1), Increment(nil, 2)}
	base := If().Then(ops...).Then().Then(Increment(nil, 3))
	one, other := base.Then(Increment(nil, 4)), base.Then(Increment(nil, 5), Increment(nil, 6))
	clear(ops)
	if !slices.Equal(deltas(one), []int64{1, 2, 3, 4}) || !slices.Equal(deltas(other), []int64{1, 2, 3, 5, 6}) || len(deltas(base)) != 3 {
		t.Errorf("%v and %v have grown from %v", deltas(one), deltas(other), deltas(base))
	}
	if len(one.ops) != 1 {
		t.Errorf("to add one operation, Then has copied %d", len(one.ops))
	}
}
