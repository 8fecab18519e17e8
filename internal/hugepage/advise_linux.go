package hugepage

import "golang.org/x/sys/unix"

// Advise covers memory that begins on a page.
func Advise(block []byte) {
	_ = unix.Madvise(block, unix.MADV_HUGEPAGE) // Without them it is only slower.
}
