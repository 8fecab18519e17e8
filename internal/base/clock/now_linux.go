package clock

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Go's own monotonic clock stops during suspend, which would stretch a lease.
const source = unix.CLOCK_BOOTTIME

// read is a raw call, since an ordinary one wakes the runtime's monitor thread.
func read(ts *unix.Timespec) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, source, uintptr(unsafe.Pointer(ts)), 0); errno != 0 {
		return errno
	}
	return nil
}
