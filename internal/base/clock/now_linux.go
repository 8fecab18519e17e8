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
		if last.serves(slewed) {
			return last.at(slewed).Add(asleep)
		}
		next := &rawReading{before: slewed, raw: read(unix.CLOCK_MONOTONIC_RAW)}
		next.after = time.Since(started)
		if last != nil {
			next.least = last.at(last.before + Precision/8)
		}
		if latest.CompareAndSwap(last, next) {
			return next.at(next.after).Add(asleep)
		}
	}
}

// A rawReading spares the next few a system call, which takes several times as long as a look at Go's clock.
type rawReading struct {
	raw           Time
	before, after time.Duration // By Go's clock.
	least         Time          // The most that earlier readings have given, which is more if Go's clock is hastened.
}

var latest atomic.Pointer[rawReading]

// serves reports whether r, which may be nil, is out by well under Precision when Go's clock reads slewed.
// One whose thread was held up would lag by as long, and a timer could seem to end early. slewed is negative within package synctest, where it stands still.
func (r *rawReading) serves(slewed time.Duration) bool {
	return r != nil && slewed >= 0 && slewed < r.before+Precision/8 && r.after-r.before < Precision/512
}

func (r *rawReading) at(slewed time.Duration) Time { return max(r.least, r.raw.Add(slewed-r.after)) }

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
