package rawio

import "golang.org/x/sys/unix"

// Undelivered reports whether the other machine has yet to acknowledge some of what was written.
func (c *Conn) Undelivered() bool {
	var bytes int
	_ = c.raw.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	return bytes > 0
}
