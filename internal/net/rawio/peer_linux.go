package rawio

import (
	"time"

	"golang.org/x/sys/unix"
)

// PeerClosed reports whether the other end has closed the connection, or just its sending half, although input may be left to read.
// It is also true once this end has closed.
func (c *Conn) PeerClosed() (closed bool) {
	err := c.raw.Control(func(fd uintptr) {
		const established = 1 // The kernel's TCP_ESTABLISHED.
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		closed = err == nil && info.State != established
	})
	return closed || err != nil
}

// Unanswered returns for how long nothing has been sent. Before the first write that is the connection's age, with its wait to be accepted.
func (c *Conn) Unanswered() (d time.Duration) {
	_ = c.raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			d = time.Duration(info.Last_data_sent) * time.Millisecond
		}
	})
	return d
}
