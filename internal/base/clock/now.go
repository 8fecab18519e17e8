package clock

import "golang.org/x/sys/unix"

// Now reads this machine's clock. Protocol code is handed the time instead.
func Now() Time {
	var ts unix.Timespec
	if err := read(&ts); err != nil {
		panic("clock: " + err.Error())
	}
	return Time(ts.Nano())
}
