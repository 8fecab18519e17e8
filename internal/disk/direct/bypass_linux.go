package direct

import "golang.org/x/sys/unix"

// Bypass has reads of fd go to the disk. If that is refused, they use the cache.
func Bypass(fd uintptr) { _, _ = unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT) }

func endBypass(fd uintptr) { _, _ = unix.FcntlInt(fd, unix.F_SETFL, 0) }
