package clock

import "golang.org/x/sys/unix"

// Unlike its Linux namesake, this clock keeps running while the machine sleeps.
const source = unix.CLOCK_MONOTONIC

func read(ts *unix.Timespec) error { return unix.ClockGettime(source, ts) }
