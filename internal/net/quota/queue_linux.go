package quota

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// queueOf returns how many connections wait to be accepted from l, and how many may. Both are zero if it cannot tell.
func queueOf(l net.Listener) (queued, most int) {
	info := infoOf(l)
	return int(info.Unacked), int(info.Sacked) // That is what these mean for a listener.
}

// hungUp reports whether the other end is known to send no more.
func hungUp(socket net.Conn) bool {
	const established = 1 // The kernel's TCP_ESTABLISHED.
	return infoOf(socket).State > established
}

// infoOf returns zeros for all but a TCP socket.
func infoOf(socket any) (info unix.TCPInfo) {
	if sock, ok := socket.(syscall.Conn); ok {
		if raw, err := sock.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) {
				if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
					info = *got
				}
			})
		}
	}
	return info
}
