package rawio

import "golang.org/x/sys/unix"

// Cork has TCP keep what is written from now on until CloseWrite, or for 200 ms. It is only a hint.
func (c *Conn) Cork() {
	_ = c.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_CORK, 1) })
}
