package raftlog

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
)

// load reads all of f into r.content.
func (r *recovery) load(f file) (err error) {
	if f.number.stamped() {
		r.raw = slices.Grow(r.raw[:0], int(f.size))[:f.size-f.size%pageBytes]
		_, err = r.read(f, r.raw) // A hole is damage like any other.
		r.content, r.holes = appendBodies(slices.Grow(r.content[:0], len(r.raw)), r.raw), nil
		return err
	}
	r.content = slices.Grow(r.content[:0], int(f.size))[:f.size]
	r.holes, err = r.read(f, r.content)
	return err
}

// maxHoles is the most unreadable pages of one file that pass for bad sectors. More
// suggest a disk that is failing, and the log on it may be sound.
const maxHoles = 64

// read fills b from the start of f, and returns the offsets of the pages that stay
// unreadable. It fills those with bytes that no client can have written.
func (r *recovery) read(f file, b []byte) (holes []int, err error) {
	if len(b) == 0 || readAt(f, b, 0) == nil {
		return nil, nil
	}
	// Readahead has put the bad sector in a large folio, all of which now fails to read.
	defer readPageByPage(f.File)()
	page := func(offset int) []byte { return b[offset:min(offset+pageBytes, len(b))] }
	readPage := func(offset int) error { return retry(func() error { return readAt(f, page(offset), int64(offset)) }) }
	var suspects []int
	for offset := 0; offset < len(b); offset += pageBytes {
		err := readPage(offset)
		if err == nil {
			continue
		}
		if !errors.Is(err, syscall.EIO) || !r.readsAnother(f) {
			return nil, fmt.Errorf("%w: %w", ErrOutage, err)
		} else if len(suspects) == maxHoles {
			return nil, fmt.Errorf("%w: %w: %w", ErrOutage, ErrUnreadableFile, err)
		}
		suspects = append(suspects, offset)
	}
	// The disk as a whole may have been failing, and have recovered. Only a bad sector fails again.
	for _, offset := range suspects {
		err := readPage(offset)
		if err == nil {
			continue
		}
		if !errors.Is(err, syscall.EIO) || !r.readsAnother(f) {
			return nil, fmt.Errorf("%w: %w", ErrOutage, err)
		}
		hole := page(offset)
		for i := range hole {
			hole[i] = byte(r.salt>>(i%4*8)) | 1
		}
		holes = append(holes, offset)
	}
	return holes, nil
}

// readsAnother reports whether some file other than f can be read, or a page of the mark's. If none can, it is
// the disk that is failing, and the log on it may be sound.
func (r *recovery) readsAnother(f file) bool {
	reads := func(o File, offset int64) bool {
		if o.Sync() != nil { // Only a clean page can leave the cache.
			return false
		}
		uncache(o)
		n, _ := o.ReadAt(make([]byte, 1), offset)
		return n == 1
	}
	if f.number == 0 && slices.ContainsFunc(r.unused, func(o file) bool { return reads(o.File, 0) }) {
		return true
	}
	return reads(r.markFile, 0) || reads(r.markFile, secondMarkAt)
}
