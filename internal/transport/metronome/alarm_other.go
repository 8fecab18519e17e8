//go:build !linux

package metronome

import "time"

// An alarm is Go's own timer, which is precise enough here.
type alarm struct{}

func newAlarm() *alarm               { return &alarm{} }
func (*alarm) sleep(d time.Duration) { time.Sleep(d) }
func (*alarm) close()                {}
