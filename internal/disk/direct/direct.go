// Package direct uses the disk itself, and not the kernel's page cache. The cache vouches for a block
// that has rotted, and for a disk that reads nothing at all. And its pages are dear for bytes that nobody will read.
package direct

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"syscall"
)

const (
	// pageBytes is the alignment that direct reads need.
	pageBytes = 4 << 10

	// Go aligns an allocation of this size or more to a page. And no file system keeps
	// so large a file among its metadata, which has a cache of its own.
	alignedBytes = 64 << 10
)

// ReadAt is like io.ReaderAt's, for the file at path. It leaves the cache as it is.
func ReadAt(path string, b []byte, offset int64) (int, error) {
	f, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	return readAt(f, b, offset)
}

func readAt(f *os.File, b []byte, offset int64) (int, error) {
	Bypass(f.Fd())
	skip := int(offset % pageBytes)
	size := (skip + len(b) + pageBytes - 1) / pageBytes * pageBytes
	pages := make([]byte, max(size, alignedBytes))[:size]
	got, err := f.ReadAt(pages, offset-int64(skip))
	n := copy(b, pages[min(skip, got):got])
	switch {
	case n == len(b):
		return n, nil
	case got%pageBytes != 0: // Only the last page of a file is short.
		return n, io.EOF
	}
	return n, err
}

// Write is w.Write for the file whose descriptor is fd, and leaves b out of the cache. That needs whole
// pages, in memory and in the file: what the kernel refuses goes through the cache after all.
func Write(w io.Writer, fd uintptr, b []byte) (int, error) {
	if len(b)%pageBytes != 0 {
		return w.Write(b)
	}
	Bypass(fd)
	n, err := w.Write(b)
	endBypass(fd)
	if !errors.Is(err, syscall.EINVAL) {
		return n, err
	}
	more, err := w.Write(b[n:])
	return n + more, err
}

// Probe returns nil if a new file in dir can be read back from the disk. A read that fails
// both before and after that has met a bad sector, and not an outage.
func Probe(dir string) error {
	f, err := os.CreateTemp(dir, "probe")
	if err != nil {
		return err
	}
	defer f.Close()
	if err := os.Remove(f.Name()); err != nil {
		return err
	}
	content := make([]byte, alignedBytes)
	rand.Read(content) // Zeros might never be stored.
	if _, err := f.Write(content); err != nil {
		return err
	}
	if err := f.Sync(); err != nil {
		return err
	}
	_, err = readAt(f, content, 0)
	return err
}

// Outage is Probe for a caller that has other evidence too, and must not wait for room on a full disk.
func Outage(dir string) error {
	if err := Probe(dir); !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return err
	}
	return nil
}
