package hugepage

import "golang.org/x/sys/unix"

const supported = true

func populate(address, length uintptr) {
	advise := func(advice uintptr) { _, _, _ = unix.Syscall(unix.SYS_MADVISE, address, length, advice) }
	advise(unix.MADV_HUGEPAGE)
	advise(unix.MADV_POPULATE_WRITE) // It came with Linux 5.14.
	advise(unix.MADV_COLLAPSE)       // This replaces small pages that were there already, since Linux 6.1.
	advise(unix.MADV_NOHUGEPAGE)     // The pages stay, but one that is given back will not return as a huge one.
}
