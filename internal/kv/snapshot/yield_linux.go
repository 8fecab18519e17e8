package snapshot

import "golang.org/x/sys/unix"

// yieldCore lets any thread that is waiting for this core run first.
func yieldCore() { _, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) } // It cannot fail.
