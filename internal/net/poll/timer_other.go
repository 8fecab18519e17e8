//go:build !linux

package poll

import "time"

// A Timer sleeps for less than a millisecond, which Go's own timers can do here.
type Timer struct{}

// Sleep returns after about d.
func (*Timer) Sleep(d time.Duration) { time.Sleep(d) }
