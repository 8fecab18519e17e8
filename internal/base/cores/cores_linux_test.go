package cores

import (
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestUsableFollowsAChange(t *testing.T) {
	var all, one unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &all); err != nil || Usable() != runtime.NumCPU() {
		t.Fatalf("%d of %d cores are usable; %v", Usable(), runtime.NumCPU(), err)
	}
	for core := 0; one.Count() == 0; core++ {
		if all.IsSet(core) {
			one.Set(core)
		}
	}
	if err := unix.SchedSetaffinity(os.Getpid(), &one); err != nil {
		t.Skip(err)
	}
	got := Usable()
	if err := unix.SchedSetaffinity(os.Getpid(), &all); err != nil || got != 1 {
		t.Errorf("confined to one core, the process found %d usable; %v", got, err)
	}
}
