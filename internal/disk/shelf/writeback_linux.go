package shelf

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// startWriting asks the disk to write a file up to end, and does not wait. That is only a hint, and any failure is left for the next sync to report.
func startWriting(f vfs.File, end int64) {
	if fd := f.Fd(); fd != vfs.InvalidFd {
		_ = unix.SyncFileRange(int(fd), 0, end, unix.SYNC_FILE_RANGE_WRITE)
	}
}
