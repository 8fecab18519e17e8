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
	for {
		last := latest.Load()
		now := time.Now()
		slewed := now.Sub(started)
		asleep := suspended.total(now.UnixNano()-int64(slewed), measureSuspended)
		if raw, fresh := last.at(slewed); fresh {
			return raw.Add(asleep)
		}
		next := &rawReading{before: slewed, raw: read(unix.CLOCK_MONOTONIC_RAW)}
		next.after = time.Since(started)
		if latest.CompareAndSwap(last, next) {
			return next.raw.Add(asleep)
		}
	}
}

// A rawReading spares the next few a system call, which takes several times as long as a look at Go's clock.
type rawReading struct {
	raw           Time
	before, after time.Duration // By Go's clock.
}

var latest atomic.Pointer[rawReading]

// at returns the least that the raw clock can read when Go's reads slewed, if that is out by well under Precision.
// The kernel hastens Go's clock by about a tenth at most, so no later reading is less. r may be nil.
func (r *rawReading) at(slewed time.Duration) (_ Time, fresh bool) {
	if r == nil || slewed < 0 || slewed >= r.before+Precision/8 { // It is negative within package synctest, where it stands still.
		return 0, false
	}
	return r.raw.Add((slewed - r.after) * 7 / 8), true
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
