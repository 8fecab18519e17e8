// Package blockcheck verifies every block of one of Pebble's tables or blob files.
//
// It uses no cache, so it sees whatever its reader delivers. A read that fails counts
// as a bad block: the caller must tell apart the errors that say nothing of the file.
package blockcheck

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// A Fault is a part of a file that is not what was written.
type Fault struct {
	// A reader of the keys between these two, inclusive, may need the part. Nil stands for
	// the file's own bound, so both are nil for a fault that is not in a block of keys.
	Lowest, Highest []byte
	Err             error
}

// Table returns the faults of a table, with one for each run of bad data blocks.
func Table(r io.ReaderAt, size int64, opts sstable.ReaderOptions) []Fault {
	f := &file{r: r, size: size}
	reader, err := sstable.NewReader(context.Background(), f, opts)
	if err != nil {
		return []Fault{{Err: err}}
	}
	defer reader.Close()
	layout, err := reader.Layout()
	if err != nil {
		return []Fault{{Err: err}}
	}
	faults := f.checkData(layout, opts)

	// The reader has checked the footer, the properties and the indexes by now.
	others := []block.Handle{layout.RangeDel, layout.RangeKey, layout.BlobReferenceIndex, layout.ValueIndex}
	for _, filter := range layout.Filter {
		others = append(others, filter.Handle)
	}
	for _, handle := range slices.Concat(others, layout.ValueBlock) {
		if handle.Length == 0 {
			continue
		}
		if _, err := f.block(handle); err != nil {
			return append(faults, Fault{Err: err})
		}
	}
	return faults
}

// Properties returns what a table says of itself.
func Properties(r io.ReaderAt, size int64, opts sstable.ReaderOptions) (sstable.Properties, error) {
	reader, err := sstable.NewReader(context.Background(), &file{r: r, size: size}, opts)
	if err != nil {
		return sstable.Properties{}, err
	}
	defer reader.Close()
	return reader.ReadPropertiesBlock(context.Background(), nil)
}

// checkData takes the bounds of a bad block from the index, whose separator for each
// block is no lower than that block's keys and no higher than the next one's. The bounds take
// in the block before, since Pebble loads the next block to learn that a scan has ended.
func (f *file) checkData(layout *sstable.Layout, opts sstable.ReaderOptions) (faults []Fault) {
	var previous, beforePrevious []byte
	inRun := false
	for _, indexHandle := range layout.Index {
		content, err := f.block(indexHandle)
		var index colblk.IndexIter
		if err == nil {
			err = index.Init(opts.Comparer, bytes.Clone(content), block.NoTransforms)
		}
		if err != nil {
			return append(faults, Fault{Err: err})
		}
		for valid := index.First(); valid; valid = index.Next() {
			handle, err := index.BlockHandleWithProperties()
			if err == nil {
				_, err = f.block(handle.Handle)
			}
			separator := bytes.Clone(index.Separator())
			if err != nil && inRun {
				faults[len(faults)-1].Highest = separator
			} else if err != nil {
				faults = append(faults, Fault{Lowest: beforePrevious, Highest: separator, Err: err})
			}
			beforePrevious, previous, inRun = previous, separator, err != nil
		}
	}
	return faults
}

// Blob returns the first fault of a blob file, if it has one. The file does not say
// which keys its values belong to.
func Blob(r io.ReaderAt, size int64) []Fault {
	if err := (&file{r: r, size: size}).checkValues(); err != nil {
		return []Fault{{Err: err}}
	}
	return nil
}

func (f *file) checkValues() error {
	reader, err := blob.NewFileReader(context.Background(), f, blob.FileReaderOptions{})
	if err != nil {
		return err
	}
	defer reader.Close()
	content, err := f.block(reader.IndexHandle())
	if err != nil {
		return err
	}
	// Pebble does not export its decoder of this index. The block has a header of four
	// bytes, and its second column holds the offset of each block and of their end.
	const headerBytes, offsetsColumn = 4, 1
	var index colblk.BlockDecoder
	index.Init(bytes.Clone(content), headerBytes)
	offsets := colblk.DecodeColumn(&index, offsetsColumn, index.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for i := range index.Rows() {
		start, end := offsets.At(i), offsets.At(i+1)
		if _, err := f.block(block.Handle{Offset: start, Length: end - start - block.TrailerLen}); err != nil {
			return err
		}
	}
	return nil
}

// A file implements objstorage.Readable. Closing it leaves the reader open.
type file struct {
	r    io.ReaderAt
	size int64
	buf  []byte
}

// block returns a block's content, which lasts until the next call. The engine does not
// compress, and uses Pebble's default checksum.
func (f *file) block(h block.Handle) ([]byte, error) {
	n := int(h.Length) + block.TrailerLen
	f.buf = slices.Grow(f.buf[:0], n)[:n]
	if _, err := f.r.ReadAt(f.buf, int64(h.Offset)); err != nil {
		return nil, fmt.Errorf("the block at byte %d: %w", h.Offset, err)
	}
	content, trailer := f.buf[:h.Length], f.buf[h.Length:]
	summer := block.Checksummer{Type: block.ChecksumTypeCRC32c}
	if summer.Checksum(content, trailer[0]) != binary.LittleEndian.Uint32(trailer[1:]) {
		return nil, fmt.Errorf("the block at byte %d fails its checksum", h.Offset)
	}
	return content, nil
}

func (f *file) ReadAt(_ context.Context, p []byte, offset int64) error {
	_, err := f.r.ReadAt(p, offset)
	return err
}

func (f *file) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	return new(objstorage.MakeNoopReadHandle(f))
}

func (f *file) Size() int64  { return f.size }
func (f *file) Close() error { return nil }
