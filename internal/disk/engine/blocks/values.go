package blocks

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"

	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

const (
	// maxExtentBytes bounds one read of several blocks, and so how long a client's read waits behind it.
	maxExtentBytes = 128 << 10

	// maxGapBytes of unwanted blocks are read along with those around them, which is cheaper than a second read.
	maxGapBytes = 8 << 10
)

// A ValueIndex says where a file's values are. Pebble does not export its decoder of this block.
// TestFetchAgreesWithPebble checks that this one reads the same.
type ValueIndex struct {
	blocks  int
	offsets colblk.UnsafeUints // Of each block, and of their end.

	// A file that was rewritten is still addressed by the blocks that it first had. For each of
	// those, moved has the present block in its low half, and the place there in its high half.
	formerBlocks int
	moved        colblk.UnsafeUints
}

// ValueIndex reads the footer and the index of a file of values.
func (f *File) ValueIndex() (*ValueIndex, error) {
	reader, err := blob.NewFileReader(context.Background(), f, blob.FileReaderOptions{})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	content, err := f.Block(reader.IndexHandle())
	if err != nil {
		return nil, err
	}
	const headerBytes, movedColumn, offsetsColumn = 4, 0, 1
	columns := colblk.DecodeBlock(bytes.Clone(content), headerBytes)
	x := &ValueIndex{blocks: columns.Rows(), formerBlocks: int(binary.LittleEndian.Uint32(content))}
	x.moved = colblk.DecodeColumn(&columns, movedColumn, x.formerBlocks, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	x.offsets = colblk.DecodeColumn(&columns, offsetsColumn, x.blocks+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	return x, nil
}

// Blocks returns how many blocks of values the file has.
func (x *ValueIndex) Blocks() int { return x.blocks }

// Handle returns where one of them is.
func (x *ValueIndex) Handle(i int) block.Handle {
	start, end := x.offsets.At(i), x.offsets.At(i+1)
	return block.Handle{Offset: start, Length: end - start - block.TrailerLen}
}

// A Value is one that is wanted from a file.
type Value struct {
	Handle     blob.HandleSuffix
	Start, End int // Where it is to go.
}

// A place is the bytes of a value's block, and its row there.
type place struct {
	start, end uint64
	row        int
}

func (x *ValueIndex) find(h blob.HandleSuffix) (_ place, found bool) {
	i, row := int(h.BlockID), int(h.ValueID)
	if x.formerBlocks > 0 {
		if i >= x.formerBlocks {
			return place{}, false
		}
		moved := x.moved.At(i)
		if row > 0 && x.reachesNext(i, row) {
			return place{}, false
		}
		i, row = int(uint32(moved)), row+int(moved>>32)
	}
	if i >= x.blocks {
		return place{}, false
	}
	return place{x.offsets.At(i), x.offsets.At(i + 1), row}, true
}

// reachesNext reports whether a row of a former block would be one of a later block's. A rewrite leaves out the dead values
// at a block's end, and goes on with the next. No table refers to those, but a caller may remember where they were.
func (x *ValueIndex) reachesNext(former, row int) bool {
	const leftOut = math.MaxUint32 // In place of the present block.
	own := x.moved.At(former)
	for i := former + 1; i < x.formerBlocks && uint32(own) != leftOut; i++ {
		if next := x.moved.At(i); uint32(next) != leftOut {
			return uint32(next) == uint32(own) && int(own>>32)+row >= int(next>>32)
		}
	}
	return false
}

// CheckValues reads the block that tables know by id.
func (f *File) CheckValues(x *ValueIndex, id blob.BlockID) error {
	at, found := x.find(blob.HandleSuffix{BlockID: id})
	if !found {
		return corrupt("the file has no block %d", id)
	}
	_, err := f.Block(block.Handle{Offset: at.start, Length: at.end - at.start - block.TrailerLen})
	return err
}

// Fetch copies the first of values into dst, and with the same read as many of the next as lie
// close behind it. It returns how many it has copied. The values of ascending keys ascend in a file.
func (f *File) Fetch(x *ValueIndex, values []Value, dst []byte) (n int, err error) {
	first, found := x.find(values[0].Handle)
	if !found {
		return 0, corrupt("the file has no block %d", values[0].Handle.BlockID)
	}
	end := first.end
	for n = 1; n < len(values); n++ {
		next, found := x.find(values[n].Handle)
		if !found || next.start < first.start || next.start > end+maxGapBytes || next.end > max(end, first.start+maxExtentBytes) {
			break
		}
		end = max(end, next.end)
	}
	extent, err := f.extent(first.start, end)
	if err != nil {
		return 0, err
	}
	var rows colblk.RawBytes
	var decoded place
	for _, v := range values[:n] {
		at, _ := x.find(v.Handle)
		if at.end != decoded.end {
			content, err := verify(extent[at.start-first.start:at.end-first.start], at.start)
			if err != nil {
				return 0, err
			}
			columns := colblk.DecodeBlock(content, 0)
			rows, decoded = columns.RawBytes(0), at
		}
		if at.row >= rows.Slices() || len(rows.At(at.row)) != v.End-v.Start {
			return 0, corrupt("the block at byte %d lacks a value that a key refers to", at.start)
		}
		copy(dst[v.Start:v.End], rows.At(at.row))
	}
	return n, nil
}
