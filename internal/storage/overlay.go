package storage

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"sync/atomic"

	"github.com/drover-kv/drover/internal/ranges"
)

// A tick numbers the Ops written since the storage was opened, from 1.
type tick uint64

const (
	maxHeight   = 8   // With a quarter rising to each level, good for 65,000 nodes.
	maxSlabSize = 256 // Nodes are allocated this many at a time.
)

// A node is one write of a key. Nodes are ordered by key, then latest first.
type node struct {
	space    Space
	readHere bool
	key      []byte
	at       tick
	op       *Op
	next     [maxHeight]atomic.Pointer[node]
}

func (n *node) before(space Space, key []byte) bool {
	if n.space != space {
		return n.space < space
	}
	return bytes.Compare(n.key, key) < 0
}

func (n *node) is(space Space, key []byte) bool {
	return n != nil && n.space == space && bytes.Equal(n.key, key)
}

// nextKey returns the first node of the following key.
func (n *node) nextKey() *node {
	next := n.next[0].Load()
	for next.is(n.space, n.key) {
		next = next.next[0].Load()
	}
	return next
}

type drop struct {
	*Op
	at tick
}

// A layer is consecutive batches that Pebble may not have yet. Their data is
// indexed by a skip list with one writer and no lock, so that no reader can
// hold up the protocol loop. Nothing is ever removed from a layer: it is
// sealed, committed as one batch and forgotten whole.
type layer struct {
	head  node
	drops atomic.Pointer[[]drop]

	refreshing atomic.Bool // The row cache has begun to take this layer's writes.

	// The rest is the writer's until the layer is sealed, then the committer's.
	slab    []node
	batches []*Batch
	last    Seq
	bytes   int64
	then    []func() // To run when Pebble holds exactly this layer and those before.
}

// add indexes b, whose Ops follow tick at, and returns the tick of the last.
func (l *layer) add(b *Batch, at tick) tick {
	const opOverheadBytes = 96
	l.batches = append(l.batches, b)
	for i := range b.Ops {
		op := &b.Ops[i]
		at++
		l.bytes += int64(opOverheadBytes + len(op.Key) + len(op.Value))
		switch op.Kind {
		case PutData, DeleteData:
			l.insert(op, at, b.ReadHere)
		case Drop:
			drops := append(l.dropped(), drop{op, at})
			l.drops.Store(&drops)
		}
	}
	return at
}

func (l *layer) insert(op *Op, at tick, readHere bool) {
	if len(l.slab) == cap(l.slab) {
		l.slab = make([]node, 0, min(2*cap(l.slab)+4, maxSlabSize))
	}
	l.slab = l.slab[:len(l.slab)+1]
	n := &l.slab[len(l.slab)-1]
	n.space, n.key, n.at, n.op, n.readHere = op.Home.Space, op.Key, at, op, readHere

	var path [maxHeight]*node
	l.seek(n.space, n.key, &path)
	height := min(1+bits.TrailingZeros32(rand.Uint32())/2, maxHeight)
	for level := range height {
		n.next[level].Store(path[level].next[level].Load())
		path[level].next[level].Store(n)
	}
}

// seek returns the first node at or after key, and leaves in path the last node
// before it on each level.
func (l *layer) seek(space Space, key []byte, path *[maxHeight]*node) *node {
	prev := &l.head
	var stop *node
	for level := maxHeight - 1; level >= 0; level-- {
		next := prev.next[level].Load()
		for next != nil && next != stop && next.before(space, key) {
			prev, next = next, next.next[level].Load()
		}
		path[level], stop = prev, next
	}
	return stop
}

// first returns the first node at or after key that was written by tick now.
func (l *layer) first(space Space, key []byte, now tick) *node {
	var path [maxHeight]*node
	return skipUnwritten(l.seek(space, key, &path), now)
}

func skipUnwritten(n *node, now tick) *node {
	for n != nil && n.at > now {
		n = n.next[0].Load()
	}
	return n
}

func (l *layer) dropped() []drop {
	if drops := l.drops.Load(); drops != nil {
		return *drops
	}
	return nil
}

// An overlay is the layers that Pebble may not have yet, oldest first. Only the
// last takes writes. The slice never changes.
type overlay []*layer

// find returns the latest write of key by tick now, if there is one.
func (o overlay) find(space Space, key []byte, now tick) *Op {
	for i := len(o) - 1; i >= 0; i-- {
		if n := o[i].first(space, key, now); n.is(space, key) {
			return n.op
		}
	}
	return nil
}

// drops reports whether o drops any part of span.
func (o overlay) drops(space Space, span ranges.Span) bool {
	for _, l := range o {
		for _, d := range l.dropped() {
			if d.Home.Space == space && startsBeforeEnd(span, *d.Span) && startsBeforeEnd(*d.Span, span) {
				return true
			}
		}
	}
	return false
}

func startsBeforeEnd(a, b ranges.Span) bool { return b.End == "" || a.Start < b.End }

// A cursor walks the latest write of each key in a span of an overlay.
type cursor struct {
	space Space
	span  ranges.Span
	now   tick
	heads []*node // One for each layer.
}

func (o overlay) cursor(space Space, span ranges.Span, now tick) cursor {
	c := cursor{space: space, span: span, now: now, heads: make([]*node, len(o))}
	start := []byte(span.Start)
	for i, l := range o {
		c.heads[i] = l.first(space, start, now)
	}
	return c
}

// next returns the write of the next key, or nil after the last.
func (c *cursor) next() *Op {
	var least *node
	for _, n := range c.heads {
		if n != nil && (least == nil || !least.before(n.space, n.key)) {
			least = n // Of equal keys, the later layer's wins.
		}
	}
	if least == nil || least.space != c.space || !c.span.Contains(least.key) {
		return nil
	}
	for i, n := range c.heads {
		if n.is(least.space, least.key) {
			c.heads[i] = skipUnwritten(n.nextKey(), c.now)
		}
	}
	return least.op
}
