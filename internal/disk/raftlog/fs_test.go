package raftlog

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"time"
)

// A node that restarted on such a disk once slept for six seconds on its event loop.
// pausesOfReads returns how long 2,500 reads pause on a disk that fails so many fifths of them.
func pausesOfReads(fifths int) (slept time.Duration) {
	dice := rand.New(rand.NewPCG(1, 1))
	for range 2500 {
		_ = retryEIO(func(d time.Duration) { slept += d }, func() error {
			if dice.IntN(5) < fifths {
				return syscall.EIO
			}
			return nil
		})
	}
	return slept
}

func TestADiskThatFailsAFifthOfItsReadsSeldomCausesAPause(t *testing.T) {
	if slept := pausesOfReads(1); slept > 500*time.Millisecond {
		t.Errorf("2,500 reads paused for %v", slept)
	}
}

func TestAReadOutlastsABriefOutageAndGivesUpOnALongOne(t *testing.T) {
	for outage, want := range map[time.Duration]error{25 * time.Millisecond: nil, time.Hour: syscall.EIO} {
		var now time.Duration
		err := retryEIO(func(d time.Duration) { now += d }, func() error {
			if now < outage {
				return syscall.EIO
			}
			return nil
		})
		if err != want {
			t.Errorf("in an outage of %v the read ended with %v", outage, err)
		}
	}
}

// The event loop makes that many reads after a restart, and does nothing else meanwhile.
func TestADiskThatFailsMostReadsDoesNotHoldUpTheLoop(t *testing.T) {
	if slept := pausesOfReads(3); slept > 5*time.Second {
		t.Errorf("2,500 reads paused for %v", slept)
	}
}

func TestAReadThatIsSlowToFailIsTriedOnlyAFewTimes(t *testing.T) {
	reads := 0
	_ = retryEIO(func(time.Duration) {}, func() error {
		reads++
		time.Sleep(quickTriesFor)
		return syscall.EIO
	})
	if want := 1 + promptTries + pausedTries; reads != want {
		t.Errorf("it was tried %d times, want %d", reads, want)
	}
}
