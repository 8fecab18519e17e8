package rowcache

import "golang.org/x/sys/unix"

// populate is only advice. Where the kernel refuses it, small pages come at their first touch.
func populate(part []byte) {
	_ = unix.Madvise(part, unix.MADV_HUGEPAGE)
	if unix.Madvise(part, unix.MADV_POPULATE_WRITE) != nil { // It came with Linux 5.14.
		_ = unix.Madvise(part, unix.MADV_NOHUGEPAGE)
	}
}
