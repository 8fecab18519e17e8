package identity

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// uncache takes a new tripwire out of the kernel's cache. Where that fails, as in a tmpfs, it cuts off the last byte, so that WasRead does not ask.
func uncache(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if file.Sync() == nil && unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) == nil && !wasCached(path) {
		return nil
	}
	return file.Truncate(int64(len(tripwireText) - 1))
}

// wasCached reports whether the kernel says that the tripwire is in its cache, or has been pushed out of that for want of room. It reads nothing.
func wasCached(path string) bool {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_NOATIME|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	var stat unix.Cachestat_t // Linux has it from 6.5 on.
	if unix.Cachestat(uint(fd), &unix.CachestatRange{}, &stat, 0) == nil && stat.Cache+stat.Evicted > 0 {
		return true
	}
	page, err := unix.Mmap(fd, 0, 1, unix.PROT_NONE, unix.MAP_SHARED)
	if err != nil {
		return false
	}
	defer unix.Munmap(page)
	var resident byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&page[0])), 1, uintptr(unsafe.Pointer(&resident)))
	return errno == 0 && resident&1 != 0
}
