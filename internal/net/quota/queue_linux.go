package quota

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// queueOf returns how many connections wait to be accepted from l, and how many may. Both are zero if it cannot tell.
func queueOf(l net.Listener) (queued, most int) {
	if sock, ok := l.(syscall.Conn); ok {
		if raw, err := sock.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) {
				if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
					queued, most = int(info.Unacked), int(info.Sacked) // That is what these mean for a listener.
				}
			})
		}
	}
	return queued, most
}
