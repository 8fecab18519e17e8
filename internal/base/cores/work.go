package cores

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Work calls f, and returns the CPU time that it took. Its waits for a core or a lock are left out.
func Work(f func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began := threadTime()
	f()
	return threadTime() - began
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // Every system that we run on has that clock.
	return time.Duration(t.Nano())
}
