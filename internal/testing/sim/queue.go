package sim

import "time"

// A queue is true time, which no node can read, and all that is due to happen.
// Events that are due together run in the order in which they were scheduled.
type queue struct {
	now       time.Duration
	heap      []event
	scheduled uint64
}

type event struct {
	at  time.Duration
	seq uint64
	run func()
}

func (e *event) before(o *event) bool { return e.at < o.at || (e.at == o.at && e.seq < o.seq) }

// after schedules run. The heap is written out because container/heap would
// allocate for every event.
func (q *queue) after(d time.Duration, run func()) {
	q.scheduled++
	q.heap = append(q.heap, event{q.now + max(d, 0), q.scheduled, run})
	h := q.heap
	for i := len(h) - 1; i > 0 && h[i].before(&h[(i-1)/2]); i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
}

// step runs the next event, unless that is due after limit.
func (q *queue) step(limit time.Duration) bool {
	if len(q.heap) == 0 || q.heap[0].at > limit {
		return false
	}
	next, last := q.heap[0], len(q.heap)-1
	q.heap[0], q.heap[last] = q.heap[last], event{}
	q.heap = q.heap[:last]
	for h, i := q.heap, 0; ; {
		child := 2*i + 1
		if child+1 < last && h[child+1].before(&h[child]) {
			child++
		}
		if child >= last || !h[child].before(&h[i]) {
			break
		}
		h[i], h[child] = h[child], h[i]
		i = child
	}
	q.now = next.at
	next.run()
	return true
}
