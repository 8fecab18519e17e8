//go:build !linux

package rawio

import "time"

// Undelivered is false: only Linux is asked what it has yet to deliver.
func (c *Conn) Undelivered() bool { return false }

func pathOf(int) (undelivered int, trip time.Duration, known bool) { return 0, 0, false }
