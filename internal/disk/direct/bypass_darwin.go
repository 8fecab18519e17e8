package direct

import "golang.org/x/sys/unix"

// Bypass keeps reads of fd from filling the cache. Here they may still be served from it.
func Bypass(fd uintptr) { _, _ = unix.FcntlInt(fd, unix.F_NOCACHE, 1) }

func endBypass(fd uintptr) { _, _ = unix.FcntlInt(fd, unix.F_NOCACHE, 0) }
