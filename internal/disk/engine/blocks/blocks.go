// Package blocks reads the blocks of Pebble's files without Pebble's cache, and verifies each one.
//
// It knows that the engine does not compress, and uses Pebble's default checksum. An error
// about a file's content wraps pebble.ErrCorruption. That of a read is passed on.
package blocks

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// A File is a table or a file of values. It implements objstorage.Readable.
type File struct {
	r    io.ReaderAt
	size int64
	buf  []byte
}

// Reset makes f the file that r reads, and returns it. It keeps its buffer.
func (f *File) Reset(r io.ReaderAt, size int64) *File {
	f.r, f.size = r, size
	return f
}

// Block returns a block's content, which lasts until f next reads.
func (f *File) Block(h block.Handle) ([]byte, error) {
	stored, err := f.extent(h.Offset, h.Offset+h.Length+block.TrailerLen)
	if err != nil {
		return nil, err
	}
	return verify(stored, h.Offset)
}

// extent returns the bytes from start to end, which last until f next reads.
func (f *File) extent(start, end uint64) ([]byte, error) {
	if end < start || end > uint64(f.size) {
		return nil, corrupt("the block at byte %d ends outside the file", start)
	}
	f.buf = slices.Grow(f.buf[:0], int(end-start))[:end-start]
	if _, err := f.r.ReadAt(f.buf, int64(start)); err != nil {
		return nil, fmt.Errorf("the block at byte %d: %w", start, err)
	}
	return f.buf, nil
}

// verify takes a block with its trailer, and returns it without.
func verify(stored []byte, offset uint64) ([]byte, error) {
	if n := len(stored) - block.TrailerLen; n >= 0 {
		summer := block.Checksummer{Type: block.ChecksumTypeCRC32c}
		if summer.Checksum(stored[:n], stored[n]) == binary.LittleEndian.Uint32(stored[n+1:]) {
			return stored[:n], nil
		}
	}
	return nil, corrupt("the block at byte %d fails its checksum", offset)
}

// A corruption is a pebble.ErrCorruption that has only its own text.
type corruption string

func corrupt(format string, args ...any) error { return corruption(fmt.Sprintf(format, args...)) }

func (c corruption) Error() string { return string(c) }
func (corruption) Unwrap() error   { return pebble.ErrCorruption }

// ReadAt implements objstorage.Readable.
func (f *File) ReadAt(_ context.Context, p []byte, offset int64) error {
	_, err := f.r.ReadAt(p, offset)
	return err
}

// NewReadHandle implements objstorage.Readable.
func (f *File) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	return new(objstorage.MakeNoopReadHandle(f))
}

// Size implements objstorage.Readable.
func (f *File) Size() int64 { return f.size }

// Close implements objstorage.Readable. It leaves the reader open.
func (f *File) Close() error { return nil }
