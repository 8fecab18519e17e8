package node

import (
	"context"
	"runtime"
	"sync/atomic"
)

const (
	// loadPerHand is the least work that is worth waking a thread for: some hundred
	// microseconds' worth. So a loop that keeps up works alone.
	loadPerHand = 12

	// maxHands is where the work that only the loop can do becomes the limit.
	maxHands = 4
)

// A crew is goroutines that help the loop through a large turn. The loop takes tasks
// like any of them, and so never waits for one that has not begun.
type crew struct {
	wanted chan *job // Has room for each of them.
}

// A job is the tasks of one turn.
type job struct {
	do      func(task int)
	tasks   int32
	taken   atomic.Int32
	left    atomic.Int32 // Not yet finished. Whoever finishes the last one closes done.
	done    chan struct{}
	failure atomic.Pointer[error]
}

// newCrew leaves half of the cores to reads, the network and storage.
func newCrew() *crew {
	hands := min(max(runtime.GOMAXPROCS(0)/2, 1), maxHands)
	return &crew{wanted: make(chan *job, hands-1)}
}

func (c *crew) size() int { return cap(c.wanted) }

// standBy is one member of the crew.
func (c *crew) standBy(ctx context.Context) {
	for {
		select {
		case j := <-c.wanted:
			j.work()
		case <-ctx.Done():
			return
		}
	}
}

// spread implements store.Env.Spread.
func (c *crew) spread(tasks, load int, do func(task int)) {
	helpers := min(load/loadPerHand, tasks, c.size()+1) - 1
	if helpers <= 0 {
		for task := range tasks {
			do(task)
		}
		return
	}
	j := &job{do: do, tasks: int32(tasks), done: make(chan struct{})}
	j.left.Store(j.tasks)
	for range helpers {
		select {
		case c.wanted <- j:
		default: // They have yet to wake for earlier jobs, so no core is free.
		}
	}
	j.work()
	<-j.done
	if failure := j.failure.Load(); failure != nil {
		panic(*failure)
	}
}

func (j *job) work() {
	for task := j.taken.Add(1) - 1; task < j.tasks; task = j.taken.Add(1) - 1 {
		if err := unlessUnreadable(func() { j.do(int(task)) }); err != nil {
			j.failure.Store(new(err))
		}
		if j.left.Add(-1) == 0 {
			close(j.done)
		}
	}
}
