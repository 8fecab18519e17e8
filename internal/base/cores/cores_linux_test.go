package cores

import (
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestUsableFollowsAChange(t *testing.T) {
	var all, one unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &all); err != nil || Usable() != min(runtime.NumCPU(), ownQuota.cores(time.Now())) {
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

func TestAChangeOfTheLimitIsNoticed(t *testing.T) {
	var limit float64
	q, now := quota{read: func() float64 { return limit }}, time.Now()
	if got := q.cores(now); got < 1<<20 {
		t.Errorf("no limit gives %d", got)
	}
	limit = 2.5
	if soon, later := q.cores(now), q.cores(now.Add(quotaLife)); soon == 3 || later != 3 {
		t.Errorf("a limit of 2.5 gives %d at once, and then %d", soon, later)
	}
}
