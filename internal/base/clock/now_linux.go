package clock

import (
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Linux has no clock that will do. CLOCK_BOOTTIME follows a time daemon's slewing, by up to 8.3% with chrony's
// defaults. CLOCK_MONOTONIC_RAW does not, but stops while the machine is suspended. So the time spent suspended is added to that.
func system() Time {
	raw := read(unix.CLOCK_MONOTONIC_RAW)
	now := time.Now()
	return raw.Add(suspended.total(now.UnixNano()-int64(now.Sub(started)), measureSuspended))
}

var suspended suspensions

// suspensions keeps the time that the machine has spent suspended. Measuring that takes system calls, but it
// changes only together with the wall clock's lead over Go's monotonic one, and both of those are read without.
type suspensions struct {
	mu    sync.Mutex   // Held to write.
	lead  atomic.Int64 // The wall clock's, at the last measurement.
	known atomic.Int64 // A time.Duration that never falls.
}

// unnoticed is how short a suspension may be, and not count until there is another.
const unnoticed = Precision / 2

func (s *suspensions) total(lead int64, measure func() time.Duration) time.Duration {
	if time.Duration(lead-s.lead.Load()).Abs() > unnoticed {
		s.mu.Lock()
		s.known.Store(max(s.known.Load(), int64(measure())))
		s.lead.Store(lead)
		s.mu.Unlock()
	}
	return time.Duration(s.known.Load())
}

// measureSuspended errs low, by as long as the thread is held up between two readings. So it takes the best of a few.
func measureSuspended() (total time.Duration) {
	for range 3 {
		total = max(total, read(unix.CLOCK_BOOTTIME).Sub(read(unix.CLOCK_MONOTONIC)))
	}
	return total
}

// read is a raw call, since an ordinary one wakes the runtime's monitor thread.
func read(source uintptr) Time {
	var ts unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, source, uintptr(unsafe.Pointer(&ts)), 0); errno != 0 {
		panic("clock: " + errno.Error())
	}
	return Time(ts.Nano())
}

func bootID() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(id)), err
}
