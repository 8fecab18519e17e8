package hugepage

import (
	"sync"

	"golang.org/x/sys/unix"
)

const supported = true

// populating has callers take turns, as the kernel would: a call that waits for a page holds the lock of the address space, and the advice
// around it needs that lock alone. But a goroutine that waits there keeps one of Go's processors. See journal/decisions/spare-processors.md.
var populating sync.Mutex

func populate(address, length uintptr) {
	populating.Lock()
	defer populating.Unlock()
	advise := func(advice uintptr) { _, _, _ = unix.Syscall(unix.SYS_MADVISE, address, length, advice) }
	advise(unix.MADV_HUGEPAGE)
	advise(unix.MADV_POPULATE_WRITE) // It came with Linux 5.14.
	advise(unix.MADV_COLLAPSE)       // This replaces small pages that were there already, since Linux 6.1.
	advise(unix.MADV_NOHUGEPAGE)     // The pages stay, but one that is given back will not return as a huge one.
}
