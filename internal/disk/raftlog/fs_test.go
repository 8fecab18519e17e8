package raftlog

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"time"
)

// A node that restarted on such a disk once slept for six seconds on its event loop.
func TestADiskThatFailsAFifthOfItsReadsSeldomCausesAPause(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	var slept time.Duration
	for range 2500 {
		_ = retryEIO(func(d time.Duration) { slept += d }, func() error {
			if dice.IntN(5) == 0 {
				return syscall.EIO
			}
			return nil
		})
	}
	if slept > 500*time.Millisecond {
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
