// Package throttleddelete deletes large files without stalling their disk.
//
// Where freed blocks are discarded at once, as on many cloud disks, deleting 32 MB
// holds up every other write for about 10 ms. The same bytes freed a megabyte at a
// time go unnoticed. See journal/decisions/disk-tail.md.
package throttleddelete

import (
	"os"
	"syscall"
	"time"
)

const (
	stepBytes = 1 << 20
	stepPause = 2 * time.Millisecond
)

// Remove is os.Remove, but takes a few milliseconds a megabyte. Nothing may still
// be reading the file.
func Remove(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return os.Remove(path)
	}
	defer file.Close()
	if err := os.Remove(path); err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil || info.Sys().(*syscall.Stat_t).Nlink > 0 {
		return nil // It lives on under another name.
	}
	// If a step fails, closing frees the rest.
	for size := info.Size() - stepBytes; size > 0 && file.Truncate(size) == nil; size -= stepBytes {
		time.Sleep(stepPause)
	}
	return nil
}
