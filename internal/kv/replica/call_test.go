package replica

import (
	"cmp"
	"slices"
	"testing"
)

// expireCalls relies on that order.
func TestCallsThatGoAheadKeepAQueueInOrderOfArrival(t *testing.T) {
	queue := ahead([]call{{arrived: 8, own: true}, {arrived: 8, own: true}}, []call{{arrived: 2}, {arrived: 5}})
	if !queue[1].own || queue[2].arrived != 2 || !slices.IsSortedFunc(queue, func(a, b call) int { return cmp.Compare(a.arrived, b.arrived) }) {
		t.Errorf("the queue is %+v", queue)
	}
}
