// Package cursors gives keys short numeric names, for the Redis command SCAN.
//
// A scan goes on from a key of up to 4 KiB, but Redis clients parse its cursor as a number, and
// may send it to any node. So the node that issues a cursor remembers the key, and the
// cursor says which node that was. A cursor that has been forgotten is reported as such,
// since to go on from any other key could silently skip some.
//
// A Table is bounded, and lives only in memory. Its caller must ask the node that issued
// a cursor for the key: Cursor.MayBeOf says which nodes that can be.
package cursors

import (
	"bytes"
	"container/list"
	"math/rand/v2"
	"sync"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// A Cursor is the low bits of its node's ID, followed by random bits. It is never zero,
// and is below 2^53, because some JavaScript clients keep it in a float.
type Cursor uint64

const (
	nodeBits   = 12
	randomBits = 53 - nodeBits

	// entryBytes is about what a Table spends on a cursor, apart from its key.
	entryBytes = 160
)

// MayBeOf reports whether a node could have issued c.
func (c Cursor) MayBeOf(node ranges.NodeID) bool { return c>>randomBits == prefixOf(node) }

func prefixOf(node ranges.NodeID) Cursor { return Cursor(node % (1 << nodeBits)) }

// A Table remembers the keys of one node's cursors. It is safe for concurrent use.
//
// When it is full, it first forgets the cursors that have been used: a client needs one of
// those only to retry. So a fast scan, which uses thousands, does not push out a slow scan's.
//
// Invariant: each entry is in exactly one of the two lists, and bytes is the sum of their sizes.
// The tests' checkInvariant checks it.
type Table struct {
	limit int

	mu           sync.Mutex
	entries      map[Cursor]*list.Element
	unused, used list.List // Of *entry, oldest first.
	bytes        int
}

type entry struct {
	cursor Cursor
	key    []byte
	in     *list.List
}

func (e *entry) size() int { return entryBytes + len(e.key) }

// NewTable returns a Table that takes about limitBytes at most.
func NewTable(limitBytes int) *Table {
	return &Table{limit: limitBytes, entries: map[Cursor]*list.Element{}}
}

// Save returns a new cursor for key. self is the node that owns the Table.
func (t *Table) Save(self ranges.NodeID, key []byte) Cursor {
	e := &entry{key: bytes.Clone(key), in: &t.unused}
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.entries) > 0 && t.bytes+e.size() > t.limit {
		t.forgetOne()
	}
	for e.cursor == 0 || t.entries[e.cursor] != nil {
		e.cursor = prefixOf(self)<<randomBits | rand.N(Cursor(1<<randomBits))
	}
	t.entries[e.cursor] = t.unused.PushBack(e)
	t.bytes += e.size()
	return e.cursor
}

// forgetOne leaves the used cursors a quarter of the entries. Otherwise the cursors of abandoned
// scans would in time fill the Table, and no call could be retried.
func (t *Table) forgetOne() {
	from := &t.unused
	if t.used.Len() > len(t.entries)/4 {
		from = &t.used
	}
	e := from.Remove(from.Front()).(*entry)
	delete(t.entries, e.cursor)
	t.bytes -= e.size()
}

// Use returns a cursor's key, which the caller must not change. A cursor may be used again.
func (t *Table) Use(c Cursor) (key []byte, found bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	place := t.entries[c]
	if place == nil {
		return nil, false
	}
	e := place.Value.(*entry)
	e.in.Remove(place)
	e.in, t.entries[c] = &t.used, t.used.PushBack(e)
	return e.key, true
}
