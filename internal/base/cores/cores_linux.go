package cores

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// Usable returns how many cores the process may run on now.
func Usable() int {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(os.Getpid(), &allowed) != nil {
		return runtime.NumCPU()
	}
	return allowed.Count()
}
