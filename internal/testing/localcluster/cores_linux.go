package localcluster

import (
	"errors"
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"
)

// startOn starts cmd on the given cores, if there are any. A process inherits the
// cores of the thread that starts it, so none of its threads ever runs elsewhere.
func startOn(cores []int, cmd *exec.Cmd) error {
	if len(cores) == 0 {
		return cmd.Start()
	}
	var ours, theirs unix.CPUSet
	for _, core := range cores {
		theirs.Set(core)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.SchedGetaffinity(0, &ours); err != nil {
		return err
	}
	if err := unix.SchedSetaffinity(0, &theirs); err != nil {
		return err
	}
	return errors.Join(cmd.Start(), unix.SchedSetaffinity(0, &ours))
}
