package node

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/kv/replica"
)

// heavyLoad is work for every thread of a pool from startPool.
const heavyLoad = int(maxThreads * workPerThread / time.Microsecond)

func startPool(t *testing.T, size int) *shardPool {
	c := &shardPool{wanted: make(chan *job, size), unitCost: time.Microsecond}
	for range size {
		go c.standBy(t.Context())
	}
	return c
}

// meeting returns tasks of which none ends until all n have begun.
func meeting(n int, then func()) func(int) {
	var all sync.WaitGroup
	all.Add(n)
	return func(int) { all.Done(); all.Wait(); then() }
}

func TestALargeRoundIsSharedAndAwaited(t *testing.T) {
	var ended atomic.Int32
	startPool(t, 3).spread(4, heavyLoad, meeting(4, func() { ended.Add(1) }))
	if ended.Load() != 4 {
		t.Errorf("spread returned after %d of 4 tasks", ended.Load())
	}
}

func TestASmallRoundWakesNobody(t *testing.T) {
	c := &shardPool{wanted: make(chan *job, 3), unitCost: time.Microsecond}
	c.spread(16, int(workPerThread/time.Microsecond)-1, func(int) {})
	if len(c.wanted) > 0 {
		t.Error("it asked for help")
	}
}

func TestTheLoopDoesNotWaitForAPoolThatGetsNoCore(t *testing.T) {
	c := &shardPool{wanted: make(chan *job, 3), unitCost: time.Microsecond}
	var done [16]int
	for range 5 {
		c.spread(len(done), heavyLoad, func(task int) { done[task]++ })
	}
	for len(c.wanted) > 0 {
		(<-c.wanted).work() // They wake at last.
	}
	for task, times := range done {
		if times != 5 {
			t.Errorf("task %d was done %d times in 5 rounds", task, times)
		}
	}
}

func TestAnUnreadableLogReachesTheLoopFromItsPool(t *testing.T) {
	err := unlessUnreadable(func() {
		startPool(t, 1).spread(2, heavyLoad, meeting(2, func() { panic(replica.ErrUnreadable) }))
	})
	if !errors.Is(err, replica.ErrUnreadable) {
		t.Errorf("got %v", err)
	}
}
