package cores

import (
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestUsableFollowsAChange(t *testing.T) {
	var all, one unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &all); err != nil || Usable() != min(runtime.NumCPU(), quota) {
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

func TestAContainersLimitBoundsTheCores(t *testing.T) {
	if got := quotaOf(4, 64, false); got != 4 {
		t.Errorf("a limit of 4 of 64 cores gives %d", got)
	}
	if quotaOf(4, 4, false) < 64 || quotaOf(4, 64, true) < 64 {
		t.Error("a set of cores, or GOMAXPROCS, is taken for a limit that lasts")
	}
}
