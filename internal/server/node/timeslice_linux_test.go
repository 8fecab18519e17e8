package node

import (
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func TestThreadsThatBeginLaterHaveShortTimeSlicesAndKeepTheirPriority(t *testing.T) {
	before, err := unix.SchedGetAttr(0, 0)
	if err != nil || before.Policy != unix.SCHED_NORMAL || before.Runtime == 0 {
		t.Skip("this kernel does not let a thread choose its time slice")
	}
	shortenTimeSlices()

	const threads = 64 // More than the runtime has started so far.
	var locked, ended sync.WaitGroup
	locked.Add(threads)
	for range threads {
		ended.Go(func() {
			runtime.LockOSThread() // The thread ends with the goroutine.
			locked.Done()
			locked.Wait()
			if got, err := unix.SchedGetAttr(0, 0); err != nil || got.Runtime != uint64(timeSlice) || got.Nice != before.Nice {
				t.Errorf("a thread has %+v (%v)", got, err)
			}
		})
	}
	ended.Wait()
}
