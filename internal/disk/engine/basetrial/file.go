// Package basetrial is a trial of base files, to be measured beside the engine. No program uses it.
//
// A range is one immutable file outside Pebble, its base, beneath a space of the engine that has the later writes.
// A fold merges the two into a new base. A move copies the base as it lies. The trial has neither scans, splits,
// recovery from a crash nor salvage, and one goroutine at a time may use it. See journal/decisions/base-files.md.
package basetrial

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"slices"
	"sort"

	"github.com/drover-kv/drover/internal/base/codec"
)

const (
	blockBytes  = 4 << 10
	extentBytes = 256 << 10
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("a block of a base fails its checksum")
)

// A base is a file of blocks, each of them pairs in order and a checksum. Its index is only in memory.
type base struct {
	file   *os.File
	firsts [][]byte // The first key of each block.
	starts []int64  // Where each begins, and where the last ends.
}

func (b *base) size() int64 { return b.starts[len(b.starts)-1] }

func (b *base) remove() error { return errors.Join(b.file.Close(), os.Remove(b.file.Name())) }

// read puts blocks from to to-1 into buf, and verifies them.
func (b *base) read(from, to int, buf []byte) ([]byte, error) {
	n := int(b.starts[to] - b.starts[from])
	buf = slices.Grow(buf[:0], n)[:n]
	if _, err := b.file.ReadAt(buf, b.starts[from]); err != nil {
		return buf, err
	}
	for i := from; i < to; i++ {
		if !b.sound(buf, from, i) {
			return buf, errDamaged
		}
	}
	return buf, nil
}

// sound verifies block i of an extent that begins with block from.
func (b *base) sound(extent []byte, from, i int) bool {
	pairs := b.pairs(extent, from, i)
	return crc32.Checksum(pairs, castagnoli) == binary.BigEndian.Uint32(pairs[len(pairs):len(pairs)+crc32.Size])
}

func (b *base) pairs(extent []byte, from, i int) []byte {
	return extent[b.starts[i]-b.starts[from] : b.starts[i+1]-b.starts[from]-crc32.Size]
}

// extents visits the whole file.
func (b *base) extents(visit func(extent []byte, from, to int) error) (err error) {
	var extent []byte
	for from, to := 0, 0; from < len(b.firsts) && err == nil; from = to {
		to = min(from+extentBytes/blockBytes, len(b.firsts))
		extent, err = b.read(from, to, extent)
		if err == nil {
			err = visit(extent, from, to)
		}
	}
	return err
}

// get returns a value that lies in *buf.
func (b *base) get(key []byte, buf *[]byte) (value []byte, found bool, err error) {
	i := sort.Search(len(b.firsts), func(i int) bool { return bytes.Compare(b.firsts[i], key) > 0 }) - 1
	if i < 0 {
		return nil, false, nil
	}
	*buf, err = b.read(i, i+1, *buf)
	for r := codec.NewReader(b.pairs(*buf, i, i)); err == nil && r.More(); {
		if k, v := r.Bytes(), r.Bytes(); bytes.Equal(k, key) {
			return v, true, nil
		}
	}
	return nil, false, err
}

// copyTo does the work of both ends of a move, but for the network: each verifies every block.
func (b *base) copyTo(dir string) (*base, error) {
	file, err := os.CreateTemp(dir, "base")
	if err != nil {
		return nil, err
	}
	err = b.extents(func(extent []byte, from, to int) error {
		for i := from; i < to; i++ {
			if !b.sound(extent, from, i) {
				return errDamaged
			}
		}
		_, err := file.Write(extent)
		return err
	})
	return &base{file, b.firsts, b.starts}, cmp.Or(err, file.Sync())
}

// A writer makes a base of ascending keys.
type writer struct {
	base
	out  *bufio.Writer
	open []byte
}

func newWriter(dir string) (*writer, error) {
	file, err := os.CreateTemp(dir, "base")
	return &writer{base: base{file: file, starts: []int64{0}}, out: bufio.NewWriterSize(file, extentBytes)}, err
}

func (w *writer) add(key, value []byte) {
	if len(w.open)+len(key)+len(value) > blockBytes {
		w.endBlock()
	}
	if len(w.open) == 0 {
		w.firsts = append(w.firsts, bytes.Clone(key))
	}
	w.open = codec.AppendBytes(codec.AppendBytes(w.open, key), value)
}

func (w *writer) endBlock() {
	if len(w.open) > 0 {
		w.open = binary.BigEndian.AppendUint32(w.open, crc32.Checksum(w.open, castagnoli))
		_, _ = w.out.Write(w.open) // Flush repeats the error.
		w.starts, w.open = append(w.starts, w.size()+int64(len(w.open))), w.open[:0]
	}
}

func (w *writer) finish() (*base, error) {
	w.endBlock()
	return &w.base, cmp.Or(w.out.Flush(), w.file.Sync())
}
