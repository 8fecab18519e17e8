package clock

import "golang.org/x/sys/unix"

// Go's own monotonic clock stops during suspend, which would stretch a lease.
const source = unix.CLOCK_BOOTTIME
