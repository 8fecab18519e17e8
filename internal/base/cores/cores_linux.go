package cores

import (
	"cmp"
	"math"
	"os"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/drover-kv/drover/internal/base/cgroup"
)

// quotaLife is for how long a reading of the control groups serves.
const quotaLife = 5 * time.Second

// A quota is a limit of CPU that may change while the process runs.
type quota struct {
	read func() float64 // Zero is no limit.

	mu     sync.Mutex
	readAt time.Time
	limit  int
}

var ownQuota = quota{read: cgroup.Cores}

// cores returns the limit, rounded up.
func (q *quota) cores(now time.Time) int {
	q.mu.Lock()
	defer q.mu.Unlock()
	if now.Sub(q.readAt).Abs() >= quotaLife {
		q.readAt, q.limit = now, cmp.Or(int(math.Ceil(q.read())), math.MaxInt)
	}
	return q.limit
}

// Usable returns how many cores the process may keep busy now.
func Usable() int {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(os.Getpid(), &allowed) != nil {
		return runtime.NumCPU()
	}
	return min(allowed.Count(), ownQuota.cores(time.Now()))
}

// Share gives the caller's core to a thread that waits for it, if the caller's time slice is over. It costs a short system call.
//
// Until it had a precise timer for that, Linux ended a slice only at its next tick, up to 4 ms late. But it also looks whenever a thread
// asks for its own CPU time. Unlike a yield, that gives up none of the thread's fair share. See journal/decisions/staying-awake.md.
func Share() {
	var used unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_THREAD_CPUTIME_ID, uintptr(unsafe.Pointer(&used)), 0)
}
