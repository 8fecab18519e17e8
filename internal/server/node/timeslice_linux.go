package node

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// timeSlice is the shortest that Linux allows.
const timeSlice = 100 * time.Microsecond

// shortenTimeSlices asks for short time slices for all threads of the process, and those that
// they start. A write wakes a dozen threads, and each may find its core taken by a compaction or a
// snapshot. With the usual slices it then waits for up to 3 ms, even while other cores are idle.
//
// The request needs no privilege, and gives the process no larger share of the CPU. Linux ignores it
// before 6.12, and a failure costs only that wait. See journal/measurements/cpu-budget.md.
func shortenTimeSlices() {
	for range 2 { // The second pass finds a thread that began during the first.
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
				attr.Runtime = uint64(timeSlice)
				_ = unix.SchedSetAttr(id, attr, 0)
			}
		}
	}
}
