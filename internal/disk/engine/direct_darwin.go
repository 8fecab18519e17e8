package engine

import "golang.org/x/sys/unix"

// bypassPageCache keeps reads of fd from filling the cache. Here they may still be served from it.
func bypassPageCache(fd uintptr) { _, _ = unix.FcntlInt(fd, unix.F_NOCACHE, 1) }
