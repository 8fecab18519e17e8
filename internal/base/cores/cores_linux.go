package cores

import (
	"math"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// quota is the container's limit of CPU, rounded up to at least two cores. The runtime has read it, unless it was given GOMAXPROCS.
var quota = quotaOf(runtime.GOMAXPROCS(0), runtime.NumCPU(), os.Getenv("GOMAXPROCS") != "")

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
