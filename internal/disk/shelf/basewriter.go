package shelf

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/disk/shelf/sorted"
)

const (
	blockBytes = 4 << 10
	// A block is at least this many times as long as its keys, so that long keys do not make a large index.
	keysInBlock = 16
	// A shorter base has its indexes side by side. A gap would double the smallest, to save a few pages at most.
	gappedBaseBytes = 4 * pageBytes
)

// ErrOutOfOrder reports a staged key that does not follow the one before, or lies outside its stage's span.
var ErrOutOfOrder = errors.New("staged keys must ascend within their span")

// A newBase is a base that no shelf has yet.
type newBase struct {
	*base
	start string // No key of an earlier base of its writer is as late, and none of its own earlier.
	pairs int64
	run   *sorted.Run // Its index.
	held  []byte      // All of a small one, until it is put in a shared file.
}

// A baseWriter makes bases of ascending keys. After an error it must be discarded.
type baseWriter struct {
	dir      *directory
	cutBytes int64 // The size at which a base ends.
	rest     func(bytes int64) error
	category vfs.DiskWriteCategory // Of the files that bases have to themselves.
	bases    []*newBase

	open         *newBase
	block, index sorted.Builder
	blockStart   []byte
	blockSize    Size
	out          []byte // What is not yet written of the open base.
	written      int64  // And what is.
	info         []byte
}

func (w *baseWriter) add(key, value []byte) error {
	last := w.block.Last()
	if len(w.bases) > 0 && string(key) <= string(last) {
		return ErrOutOfOrder
	}
	if n := len(w.block.Encoded()); n > 0 && n+(len(key)+len(value))/2 > max(blockBytes, keysInBlock*len(key)) {
		if err := w.endBlock(); err != nil {
			return err
		}
		if w.offset() >= w.cutBytes {
			if err := w.endBase(); err != nil {
				return err
			}
		}
	}
	if w.block.Len() == 0 {
		w.beginBlock(key, last)
	}
	w.block.Add(key, value)
	w.blockSize.add(Size{1, int64(len(key) + len(value))})
	return nil
}

func (w *baseWriter) offset() int64 { return w.written + int64(len(w.out)) }

// beginBlock gives the index only as much of a block's first key as tells it from the last one before.
func (w *baseWriter) beginBlock(key, last []byte) {
	if w.open == nil {
		w.open = &newBase{base: &base{}, start: string(key)}
		w.open.index.owner = w.dir.lastNumber.Add(1)
		w.bases = append(w.bases, w.open)
		if w.out == nil {
			w.out = w.dir.takeBuffer()
		}
	} else {
		key = key[:sorted.Shared(last, key)+1]
	}
	w.blockStart = append(w.blockStart[:0], key...)
}

func (w *baseWriter) endBlock() error {
	offset, from := w.offset(), len(w.out)
	w.out = address{w.open.index.owner, offset}.seal(append(w.out, w.block.Encoded()...), from, nil)
	w.info = blockInfo{offset, w.offset() - offset, w.blockSize}.appendTo(w.info[:0])
	w.index.Add(w.blockStart, w.info)
	w.open.pairs += w.blockSize.Pairs
	w.block.Reset()
	w.blockSize = Size{}
	if w.small() || int64(len(w.out)) < min(extentBytes, w.cutBytes/4) {
		return nil
	}
	return w.write(len(w.out) &^ (pageBytes - 1))
}

func (w *baseWriter) small() bool { return w.offset() < w.dir.opts.smallBaseBytes() }

// write hands the first n bytes of out to the open base's own file.
func (w *baseWriter) write(n int) (err error) {
	if w.open.file == nil {
		w.open.file, err = w.dir.create(baseFile, w.category)
		if err != nil {
			return err
		}
	}
	if err := w.open.file.append(w.out[:n]); err != nil {
		return err
	}
	w.out, w.written = w.out[:copy(w.out, w.out[n:])], w.written+int64(n)
	if err := w.open.file.writeBack(); err != nil {
		return err
	}
	return w.rest(int64(n))
}

// finish ends the last base. All that have files of their own are then synced, though their names are not.
func (w *baseWriter) finish() error {
	if w.open == nil {
		return nil
	}
	if err := w.endBlock(); err != nil {
		return err
	}
	return w.endBase()
}

func (w *baseWriter) endBase() error {
	b, small := w.open, w.small()
	b.index.offset = w.offset()
	w.index.Add([]byte(only(w.block.Last()).End), blockInfo{offset: b.index.offset}.appendTo(nil))
	b.run = w.index.Finish()
	from := len(w.out)
	w.out = b.index.seal(append(append(w.out, formatVersion), b.run.Encoded()...), from, nil)
	record := w.out[from:]
	if b.index.offset >= gappedBaseBytes {
		w.out = append(w.out, make([]byte, pageBytes)...)
	}
	b.index.length, b.index.distance = int64(len(record)), int64(len(w.out)-from)
	w.out = append(w.out, record...)
	if small {
		b.held, w.out = w.out, nil
	} else {
		if err := w.write(len(w.out)); err != nil {
			return err
		}
		if err := b.file.sync(); err != nil {
			return err
		}
		b.file.endWriting()
	}
	w.open, w.written = nil, 0
	return nil
}

// discard gives up the bases, unless the store has taken them.
func (w *baseWriter) discard() {
	for _, b := range w.bases {
		if b.file != nil && b.held == nil {
			b.file.endWriting()
			b.file.unpin()
		}
		w.dir.returnBuffer(&b.held)
	}
	w.dir.returnBuffer(&w.out)
	w.bases = nil
}

// takeBuffer returns room for a small base, or for as much of a larger one as is written at a time.
// To grow one for each of many small stages would cost more than all else that they do.
func (d *directory) takeBuffer() []byte {
	if b, ok := d.buffers.Get().(*[]byte); ok {
		return (*b)[:0]
	}
	return make([]byte, 0, d.opts.smallBaseBytes()*9/8)
}

func (d *directory) returnBuffer(b *[]byte) {
	if *b != nil {
		d.buffers.Put(new(*b))
		*b = nil
	}
}
