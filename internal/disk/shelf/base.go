package shelf

import (
	"cmp"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/shelf/resident"
	"github.com/drover-kv/drover/internal/disk/shelf/sorted"
)

// A base is sorted pairs that never change. Shelves that were cut from one share it, and each sees its own span.
//
//	base  = block... index gap index
//	block = a record of sorted pairs
//	index = a record of the version, and sorted pairs: where each block's keys begin, and a blockInfo
//
// The index ends with a key after all others, for an empty block. If its file is a frozenFile, a base has only that.
type base struct {
	file   *file
	origin int64 // Where it begins in its file. All its other offsets count from here.
	index  twins // Their owner is the base's own number.
	loaded resident.Slot[sorted.Run]
}

func (b *base) frozen() bool { return b.file.kind == frozenFile }

func (b *base) diskBytes() int64 { return b.index.offset + b.index.distance + b.index.length }

// A blockInfo is what the index knows of a block.
type blockInfo struct {
	offset, length int64
	Size
}

func (i blockInfo) appendTo(b []byte) []byte {
	return appendSizes(b, i.offset, i.length, i.Pairs, i.Bytes)
}

// blockInfoOf returns zero for what is malformed, and no block of that length passes its check.
func blockInfoOf(b []byte) (i blockInfo) {
	r := codec.NewReader(b)
	readSizes(r, &i.offset, &i.length, &i.Pairs, &i.Bytes)
	if r.Close() != nil {
		return blockInfo{}
	}
	return i
}

// A baseReader reads one shelf's base. It keeps its buffers from one use to the next.
type baseReader struct {
	*base
	file, standIn *file // The second is read in place of the base's own, if it is set.
	shelf         ranges.Span
	run           *sorted.Run // The index.

	entry, pair sorted.Cursor
	block       sorted.Run
	buf         []byte
	extent      []byte // What was last read.
	extentAt    int64
}

// start loads the index, if need be.
func (r *baseReader) start(s *Store, b *base, shelf ranges.Span) (err error) {
	r.base, r.file, r.shelf, r.extent = b, cmp.Or(r.standIn, b.file), shelf, nil
	r.run, err = s.runs.Get(&b.loaded, func() (*sorted.Run, error) {
		content, err := b.index.read(b.file, b.origin)
		if err != nil {
			return nil, err
		}
		return parseRun(content)
	})
	if err != nil {
		return b.file.failed(shelf, err)
	}
	return nil
}

func parseRun(content []byte) (*sorted.Run, error) {
	run := new(sorted.Run)
	if run.Parse(content) != nil {
		return nil, errMalformed
	}
	return run, nil
}

// blockOf returns the last entry of the index that is not after key, or else -1.
func (r *baseReader) blockOf(key string) int {
	if r.entry.Seek(r.run, key) {
		return r.entry.Index()
	}
	return r.entry.Index() - 1
}

// blocksOf returns the blocks that may have keys of span, from first up to but not including end.
func (r *baseReader) blocksOf(span ranges.Span) (first, end int) {
	first, end = max(r.blockOf(span.Start), 0), r.run.Len()-1
	if span.End != "" {
		r.entry.Seek(r.run, span.End)
		end = min(end, r.entry.Index())
	}
	return first, end
}

// moveTo puts r.entry at a block.
func (r *baseReader) moveTo(block int) blockInfo {
	r.entry.MoveTo(r.run, block)
	return blockInfoOf(r.entry.Value)
}

// readAhead tries to have the bytes from one offset to another at hand. A bad sector among them is not yet anyone's
// concern, so a failure shows only when a block is then read by itself.
func (r *baseReader) readAhead(from, to int64) {
	extent, err := r.file.read(r.origin+from, to-from, &r.buf)
	r.extent, r.extentAt = extent, from
	if err != nil {
		r.extent = nil
	}
}

func (r *baseReader) has(info blockInfo) bool {
	return info.offset >= r.extentAt && info.offset+info.length <= r.extentAt+int64(len(r.extent))
}

// load makes r.block the block that r.entry is at.
func (r *baseReader) load(info blockInfo) (err error) {
	var record []byte
	if r.has(info) {
		record = r.extent[info.offset-r.extentAt:][:info.length]
	} else {
		r.extent = nil
		record, err = r.file.read(r.origin+info.offset, info.length, &r.buf)
	}
	if err == nil {
		record, err = address{r.index.owner, info.offset}.unseal(record, nil)
	}
	if err == nil && r.block.Parse(record) != nil {
		err = errMalformed
	}
	if err != nil {
		return r.file.failed(r.blockSpan(), err)
	}
	return nil
}

// blockSpan returns the shelf's keys that belong to the block that r.entry is at.
func (r *baseReader) blockSpan() ranges.Span {
	var next sorted.Cursor
	next.MoveTo(r.run, r.entry.Index()+1)
	span, _ := ranges.Span{Start: string(r.entry.Key), End: string(next.Key)}.Intersect(r.shelf)
	return span
}

func (r *baseReader) get(key, buf []byte) (_ []byte, found bool, _ error) {
	block := r.blockOf(codec.View(key))
	if block < 0 || block >= r.run.Len()-1 {
		return buf, false, nil
	}
	if err := r.load(r.moveTo(block)); err != nil {
		return buf, false, err
	}
	if !r.pair.Seek(&r.block, codec.View(key)) {
		return buf, false, nil
	}
	return append(buf, r.pair.Value...), true, nil
}

// scan visits the pairs of span until visit returns false. It reads no block that lies outside span.
func (r *baseReader) scan(span ranges.Span, how *manner, visit func(key, value []byte) bool) error {
	first, end := r.blocksOf(span)
	if first >= end {
		return nil
	}
	from, to := r.moveTo(first).offset, r.moveTo(end).offset
	ahead := int64(3 * blockBytes)
	if how.bulk {
		ahead = extentBytes
	}
	r.moveTo(first)
	if how.back {
		r.moveTo(end - 1)
	}
	for ; r.entry.Index() >= first && r.entry.Index() < end; r.entry.Step(how.back) {
		info := blockInfoOf(r.entry.Value)
		if !r.has(info) {
			n := max(ahead, info.length)
			if err := how.rest(n); err != nil {
				return err
			}
			if last := info.offset + info.length; how.back {
				r.readAhead(max(from, last-n), last)
			} else {
				r.readAhead(info.offset, min(to, info.offset+n))
			}
			ahead = min(2*ahead, extentBytes)
		}
		if err := r.load(info); err != nil {
			return err
		}
		within := ranges.Span{}
		if i := r.entry.Index(); i == first || i == end-1 {
			within = span
		}
		for left := r.pair.Enter(&r.block, within, how.back); left > 0; left-- {
			if !visit(r.pair.Key, r.pair.Value) {
				return nil
			}
			r.pair.Step(how.back)
		}
	}
	return nil
}

// share returns the part of the base that the blocks of span make up, in bytes of the disk and in pairs.
func (r *baseReader) share(span ranges.Span) (size Size) {
	first, end := r.blocksOf(span)
	if first >= end {
		return Size{}
	}
	for r.moveTo(first); r.entry.Index() < end; r.entry.Next() {
		info := blockInfoOf(r.entry.Value)
		size.add(Size{info.Pairs, info.length})
	}
	size.Bytes = int64(float64(size.Bytes) / float64(max(r.index.offset, 1)) * float64(r.diskBytes()))
	return size
}
