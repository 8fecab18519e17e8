package clock

import "golang.org/x/sys/unix"

// Unlike its Linux namesake, this clock keeps running while the machine sleeps.
func system() Time {
	var ts unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &ts); err != nil {
		panic("clock: " + err.Error())
	}
	return Time(ts.Nano())
}

func bootID() (string, error) { return unix.Sysctl("kern.bootsessionuuid") }
