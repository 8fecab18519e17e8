package engine

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// readIfCached fills p, unless that would mean a wait for the disk or the file system cannot tell. In the first case the kernel begins to read.
// It is a raw call, since an ordinary one has the runtime pass the processor to another thread whenever this one is held up.
func readIfCached(fd uintptr, p []byte, offset int64) (filled, begun bool) {
	piece := unix.Iovec{Base: unsafe.SliceData(p)}
	piece.SetLen(len(p))
	n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&piece)), 1, uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	return errno == 0 && int(n) == len(p), errno == 0 || errno == unix.EAGAIN
}
