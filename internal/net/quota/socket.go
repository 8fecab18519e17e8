package quota

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitUnsent keeps the kernel from taking megabytes for a client that does not read,
// which would use memory that no account shows. Bytes in flight are not limited, so
// a distant client is as fast as before. It is best effort.
func limitUnsent(socket net.Conn) {
	if sock, ok := socket.(syscall.Conn); ok {
		if raw, err := sock.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) {
				_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, progressBytes)
			})
		}
	}
}
