package rawio

import (
	"time"

	"golang.org/x/sys/unix"
)

// RoundTrip returns how long the other machine has lately taken to acknowledge a packet, or zero if the system does not say.
func (c *Conn) RoundTrip() (trip time.Duration) {
	_ = c.raw.Control(func(fd uintptr) { // It fails only once the connection is closed.
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			trip = time.Duration(info.Rtt) * time.Microsecond
		}
	})
	return trip
}
