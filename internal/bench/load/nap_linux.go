package load

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// preparePacing gives the calling goroutine a thread that wakes on time. By
// default the kernel lets a sleep run 50 µs over.
func preparePacing() {
	runtime.LockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0) // Without it the lag is a little larger, and is reported.
}

// nap may end early. Go's own sleep would round up to a millisecond.
func nap(d time.Duration) {
	length := unix.NsecToTimespec(d.Nanoseconds())
	_ = unix.Nanosleep(&length, nil)
}
