package cores

import "github.com/drover-kv/drover/internal/base/trial"
import (
	"math"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// quota is the container's limit of CPU, rounded up to at least two cores. The runtime has read it, unless it was given GOMAXPROCS.
var quota = quotaOf(runtime.GOMAXPROCS(0), runtime.NumCPU(), os.Getenv("GOMAXPROCS") != "")

var noShare = trial.On("noshare")

func quotaOf(processors, cores int, given bool) int {
	if given || processors >= cores {
		return math.MaxInt
	}
	return processors
}

// Usable returns how many cores the process may keep busy now.
func Usable() int {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(os.Getpid(), &allowed) != nil {
		return runtime.NumCPU()
	}
	return min(allowed.Count(), quota)
}

// Share gives the caller's core to a thread that waits for it, if the caller's time slice is over. It costs a short system call.
//
// Until it had a precise timer for that, Linux ended a slice only at its next tick, up to 4 ms late. But it also looks whenever a thread
// asks for its own CPU time. Unlike a yield, that gives up none of the thread's fair share. See journal/decisions/staying-awake.md.
func Share() {
	if noShare {
		return
	}
	var used unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_THREAD_CPUTIME_ID, uintptr(unsafe.Pointer(&used)), 0)
}
