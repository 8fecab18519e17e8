package rawio

import (
	"time"

	"golang.org/x/sys/unix"
)

// Undelivered reports whether the other machine has yet to acknowledge some of what was written.
func (c *Conn) Undelivered() bool {
	var bytes int
	_ = c.raw.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	return bytes > 0
}

// pathOf returns how many bytes the other machine has yet to acknowledge, and the shortest round trip to it.
func pathOf(fd int) (undelivered int, trip time.Duration, known bool) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, 0, false
	}
	undelivered, err = unix.IoctlGetInt(fd, unix.SIOCOUTQ)
	return undelivered, time.Duration(info.Min_rtt) * time.Microsecond, err == nil
}
