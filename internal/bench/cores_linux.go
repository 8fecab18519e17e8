package bench

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// divideCores confines the processes to a third of this one's cores, and this one to
// the rest until undo is called.
func divideCores(pids []int) (undo func(), _ error) {
	var all, theirs, ours unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil || all.Count() < 2 {
		return func() {}, err
	}
	for core := 0; theirs.Count()+ours.Count() < all.Count(); core++ {
		if all.IsSet(core) && theirs.Count() < max(1, all.Count()/3) {
			theirs.Set(core)
		} else if all.IsSet(core) {
			ours.Set(core)
		}
	}
	err := confine(os.Getpid(), &ours)
	for _, pid := range pids {
		err = errors.Join(err, confine(pid, &theirs))
	}
	return func() { _ = confine(os.Getpid(), &all) }, err // At worst the read-back is slower.
}

// confine sets the cores of every thread. Later threads inherit them.
func confine(pid int, cores *unix.CPUSet) error {
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if err := unix.SchedSetaffinity(id, cores); err != nil && err != unix.ESRCH {
			return fmt.Errorf("confine process %d to some cores: %w", pid, err)
		}
	}
	return err
}
