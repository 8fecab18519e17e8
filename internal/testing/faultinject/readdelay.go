package faultinject

import (
	"cmp"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// ReadDelayEnv names the variable that holds a time, such as 300us, to add to every
// read of a data file. It needs no Post, so that it also serves on many machines.
const ReadDelayEnv = "DROVER_READ_DELAY"

var readDelay = parseReadDelay(os.Getenv(ReadDelayEnv))

// parseReadDelay panics at a bad value: a run must not pass for want of its delay.
func parseReadDelay(text string) time.Duration {
	delay, err := time.ParseDuration(cmp.Or(text, "0"))
	if err != nil {
		panic(ReadDelayEnv + ": " + err.Error())
	}
	return delay
}

// AwaitRead takes as long as a read of a data file should be delayed. It waits in a
// system call, and so holds its thread and its Go processor as a real read does.
// time.Sleep would give up both, and hide what a slow disk does to the scheduler.
func AwaitRead() {
	if readDelay == 0 {
		return
	}
	end := time.Now().Add(readDelay)
	for left := readDelay; left > 0; left = time.Until(end) {
		timeout := unix.NsecToTimeval(left.Nanoseconds())
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // A signal ends it early, and the loop waits again.
	}
}
