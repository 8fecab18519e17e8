//go:build !linux

package rawio

import "time"

// RoundTrip returns zero, since only Linux says how long it is.
func (c *Conn) RoundTrip() time.Duration { return 0 }
