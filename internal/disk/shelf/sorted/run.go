// Package sorted holds pairs in the order of their keys, in little memory. It is the one encoding of a shelf's
// blocks, indexes and lists, in memory and on disk:
//
//	pair = shared own valueLength key[shared:] value
//
// The three lengths are varints. A key leaves out the bytes that it shares with the one before, except that every
// sixteenth is whole, so that a search can begin there.
package sorted

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sort"
)

const groupPairs = 16

// ErrMalformed reports bytes that no Builder made.
var ErrMalformed = errors.New("malformed pairs")

// A Run is pairs with ascending keys. Any goroutines may read it side by side.
type Run struct {
	data   []byte
	groups []uint32 // Where each whole key's pair begins.
	pairs  int
}

// Len returns the number of pairs.
func (r *Run) Len() int { return r.pairs }

// Encoded returns what Parse takes.
func (r *Run) Encoded() []byte { return r.data }

// MemoryBytes returns what r keeps of the heap.
func (r *Run) MemoryBytes() int64 { return int64(64 + cap(r.data) + 4*cap(r.groups)) }

// Parse makes r the run that data encodes, without a copy. No use of r can then panic. The order of the keys
// is not checked, which is left to the checksum of whatever held data.
func (r *Run) Parse(data []byte) error {
	*r = Run{groups: r.groups[:0]}
	pairs, keyLength := 0, 0
	for at := 0; at < len(data); pairs++ {
		if pairs%groupPairs == 0 {
			r.groups, keyLength = append(r.groups, uint32(at)), 0
		}
		shared, own, value, n := lengths(data[at:])
		if n == 0 || shared > keyLength || own+value > len(data)-at-n {
			r.groups = r.groups[:0]
			return ErrMalformed
		}
		at, keyLength = at+n+own+value, shared+own
	}
	r.data, r.pairs = data, pairs
	return nil
}

// lengths reads the head of a pair, which has n bytes. If it is malformed, n is zero.
func lengths(b []byte) (shared, own, value, n int) {
	if len(b) >= 3 && b[0]|b[1]|b[2] < 0x80 {
		return int(b[0]), int(b[1]), int(b[2]), 3
	}
	var all [3]int
	for i := range all {
		v, width := binary.Uvarint(b[n:])
		if width <= 0 || v >= 1<<30 {
			return 0, 0, 0, 0
		}
		all[i], n = int(v), n+width
	}
	return all[0], all[1], all[2], n
}

// A Builder makes runs. Its zero value is ready, and it keeps its buffers from one run to the next.
type Builder struct {
	run  Run
	last []byte
}

// Add takes the next pair, whose key must follow the one before.
func (b *Builder) Add(key, value []byte) {
	r, shared := &b.run, 0
	if r.pairs%groupPairs == 0 {
		r.groups = append(r.groups, uint32(len(r.data)))
	} else {
		shared = Shared(b.last, key)
	}
	own := key[shared:]
	if shared|len(own)|len(value) < 0x80 {
		r.data = append(r.data, byte(shared), byte(len(own)), byte(len(value)))
	} else {
		for _, n := range [...]int{shared, len(own), len(value)} {
			r.data = binary.AppendUvarint(r.data, uint64(n))
		}
	}
	r.data = append(append(r.data, own...), value...)
	b.last = append(b.last[:shared], own...)
	r.pairs++
}

// Len returns the number of pairs so far.
func (b *Builder) Len() int { return b.run.pairs }

// Encoded returns the pairs so far. The bytes last until b changes.
func (b *Builder) Encoded() []byte { return b.run.data }

// Last returns the last key that was added, even after Reset. The bytes last until the next Add.
func (b *Builder) Last() []byte { return b.last }

// Reset empties b.
func (b *Builder) Reset() { b.run = Run{data: b.run.data[:0], groups: b.run.groups[:0]} }

// Finish returns a copy of the pairs so far, and empties b.
func (b *Builder) Finish() *Run {
	defer b.Reset()
	return &Run{bytes.Clone(b.run.data), slices.Clone(b.run.groups), b.run.pairs}
}

// Shared returns the length of the longest prefix of both a and b.
func Shared(a, b []byte) (n int) {
	most := min(len(a), len(b))
	for n+8 <= most && binary.LittleEndian.Uint64(a[n:]) == binary.LittleEndian.Uint64(b[n:]) {
		n += 8
	}
	for n < most && a[n] == b[n] {
		n++
	}
	return n
}

// A Cursor is at one pair of a run, or just outside the run at either end.
type Cursor struct {
	// Key lasts until the cursor moves, and Value as long as the run.
	Key, Value []byte

	run   *Run
	index int
	next  int // Where the pair after this one begins.
}

// Valid reports whether c is at a pair.
func (c *Cursor) Valid() bool { return uint(c.index) < uint(c.run.pairs) }

// Index returns how many pairs come before c's.
func (c *Cursor) Index() int { return c.index }

// MoveTo goes to the pair of r that has index pairs before it.
func (c *Cursor) MoveTo(r *Run, index int) {
	c.run, c.index = r, index
	if c.Valid() {
		c.index, c.next = index-index%groupPairs-1, int(r.groups[index/groupPairs])
		for c.index < index {
			c.Next()
		}
	}
}

// Next goes one pair on. The cursor must be valid.
func (c *Cursor) Next() {
	c.index++
	if c.Valid() {
		b := c.run.data[c.next:]
		shared, own, value, n := lengths(b)
		end := n + own + value
		c.Key, c.Value, c.next = append(c.Key[:shared], b[n:n+own]...), b[n+own:end:end], c.next+end
	}
}

// Step goes one pair on, or one back. The cursor must be valid.
func (c *Cursor) Step(back bool) {
	if back {
		c.MoveTo(c.run, c.index-1)
	} else {
		c.Next()
	}
}

// Seek goes to the first pair of r whose key is not before key, and reports whether it has that very key.
func (c *Cursor) Seek(r *Run, key string) (found bool) {
	group := sort.Search(len(r.groups), func(i int) bool {
		b := r.data[r.groups[i]:]
		_, own, _, n := lengths(b)
		return string(b[n:n+own]) > key
	})
	c.MoveTo(r, max(group-1, 0)*groupPairs)
	for c.Valid() && string(c.Key) < key {
		c.Next()
	}
	return c.Valid() && string(c.Key) == key
}
