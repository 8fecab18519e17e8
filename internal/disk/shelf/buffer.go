package shelf

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/drover-kv/drover/internal/disk/shelf/sorted"
)

const entryBytes = 16

var seed = maphash.MakeSeed()

// A buffer is a shelf's latest writes, in the order in which they came. It is only appended to,
// so a copy of the struct stays as it is, until the memory is used again after a spill.
type buffer struct {
	data    []byte
	entries []entry
}

type entry struct {
	hash, offset, keyLength uint32
	valueLength             int32 // Negative for a delete.
}

func hashOf(key []byte) uint32 { return uint32(maphash.Bytes(seed, key)) }

func (b *buffer) add(w Write) {
	e := entry{hashOf(w.Key), uint32(len(b.data)), uint32(len(w.Key)), int32(len(w.Value))}
	if w.Delete {
		e.valueLength, w.Value = -1, nil
	}
	if n := len(b.data) + len(w.Key) + len(w.Value); n > cap(b.data) {
		b.data = append(make([]byte, 0, max(n, 2*cap(b.data))), b.data...) // Go would grow it by quarters.
	}
	b.data, b.entries = append(append(b.data, w.Key...), w.Value...), append(b.entries, e)
}

func (b *buffer) usedBytes() int64   { return int64(len(b.data) + entryBytes*len(b.entries)) }
func (b *buffer) memoryBytes() int64 { return int64(cap(b.data) + entryBytes*cap(b.entries)) }

func (b *buffer) key(e entry) []byte { return b.data[e.offset:][:e.keyLength] }

func (b *buffer) write(e entry) Write {
	return Write{b.key(e), b.data[e.offset+e.keyLength:][:max(e.valueLength, 0)], e.valueLength < 0}
}

// find returns the last write of key.
func (b *buffer) find(key []byte) (_ Write, found bool) {
	hash := hashOf(key)
	for _, e := range slices.Backward(b.entries) {
		if e.hash == hash && bytes.Equal(b.key(e), key) {
			return b.write(e), true
		}
	}
	return Write{}, false
}

// inOrder returns the last entry of each key, by key. It uses the memory of room.
func (b *buffer) inOrder(room []entry) []entry {
	all := append(room[:0], b.entries...)
	for i := range all {
		all[i].hash = uint32(i) // Offsets would not order deletes of the empty key.
	}
	slices.SortFunc(all, func(x, y entry) int {
		if order := bytes.Compare(b.key(x), b.key(y)); order != 0 {
			return order
		}
		return cmp.Compare(y.hash, x.hash)
	})
	return slices.CompactFunc(all, func(x, y entry) bool { return bytes.Equal(b.key(x), b.key(y)) })
}

// A shownBuffer is as much of a buffer as readers may see.
type shownBuffer struct {
	buffer
	lent atomic.Bool // A view has it, so its memory must not be used again.

	once sync.Once
	run  *sorted.Run
}

// asRun returns the keys, with places in no tray but in b.data.
func (b *shownBuffer) asRun() *sorted.Run {
	b.once.Do(func() {
		var run runBuilder
		for _, e := range b.inOrder(nil) {
			run.add(b.key(e), place{address{0, int64(e.offset + e.keyLength)}, int64(e.valueLength)})
		}
		b.run = run.finish().Run
	})
	return b.run
}
