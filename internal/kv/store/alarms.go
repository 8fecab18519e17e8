package store

import (
	"container/heap"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/kv/replica"
)

// An alarm is a replica's timer: the shard calls the replica's Ring at the given time.
type alarm struct {
	at      clock.Time
	replica *replica.Replica
}

// alarms is a heap, earliest first. An alarm is never cancelled, since a needless Ring costs little.
type alarms []alarm

func (a alarms) Len() int           { return len(a) }
func (a alarms) Less(i, j int) bool { return a[i].at < a[j].at }
func (a alarms) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }

// Push and Pop only complete heap.Interface. Using them would allocate.
func (a *alarms) Push(any) {}
func (a *alarms) Pop() any { return nil }

func (a *alarms) push(x alarm) {
	*a = append(*a, x)
	heap.Fix(a, len(*a)-1)
}

func (a *alarms) pop() {
	last := len(*a) - 1
	(*a)[0], (*a)[last] = (*a)[last], alarm{}
	*a = (*a)[:last]
	if last > 0 {
		heap.Fix(a, 0)
	}
}
