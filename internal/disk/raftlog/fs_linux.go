package raftlog

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Sync leaves out the modification time, which would cost a journal commit.
func (f osFile) Sync() error {
	for {
		switch err := syscall.Fdatasync(int(f.Fd())); err {
		case nil:
			return nil
		case syscall.EINTR:
		default:
			return &os.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
		}
	}
}

// uncache asks the kernel to forget its copy of a part of the file. It is only advice.
func (f osFile) uncache(offset, length int64) {
	if conn, err := f.SyscallConn(); err == nil { // Unlike Fd, this is safe beside Close.
		_ = conn.Control(func(fd uintptr) { _ = unix.Fadvise(int(fd), offset, length, unix.FADV_DONTNEED) })
	}
}
