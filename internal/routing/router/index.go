package router

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/drover-kv/drover/internal/base/ranges"
)

const (
	maxLeafEntries = 128

	// headsPerLine is how many heads fill a line of the processor's cache.
	headsPerLine = 8
)

// An index orders ranges by their start.
//
// A search is on the way of every request, and its time goes on cache misses. A
// B-tree of strings takes one for each comparison, so here each level packs its
// keys into one array, and shifts them to add one. A binary search still waits for one
// miss after another. So a leaf also has a number for each key, its head, and a search first
// steps through those in order, which lets the processor fetch them together.
type index struct {
	leaves level[*level[*rangeState]] // Each under the least key that it may hold.
}

// A level is a sorted list of keys, each with a value.
type level[V any] struct {
	packed []byte
	ends   []uint32 // Where in packed each key ends.
	values []V

	shared int      // The length of the prefix that all keys have.
	heads  []uint64 // Nil if there are more keys than a leaf has.
}

// headOf returns the first eight bytes of rest, padded with zeros. Of two keys with the
// same prefix, the one whose rest has the lesser head is the lesser.
func headOf(rest []byte) uint64 {
	var head [8]byte
	copy(head[:], rest)
	return binary.BigEndian.Uint64(head[:])
}

// start returns where in packed the key at position i begins, or would.
func (l *level[V]) start(i int) int {
	if i == 0 {
		return 0
	}
	return int(l.ends[i-1])
}

// key's result is valid until the level changes.
func (l *level[V]) key(i int) []byte { return l.packed[l.start(i):l.ends[i]] }

// floor returns the position of the last key that is not after key, or -1.
func (l *level[V]) floor(key []byte) int {
	from, to := l.narrow(key)
	return from + sort.Search(to-from, func(i int) bool { return string(l.key(from+i)) > string(key) }) - 1
}

// narrow returns positions such that the keys before from are less than key, and those from to on are greater.
func (l *level[V]) narrow(key []byte) (from, to int) {
	if l.heads == nil || len(key) < l.shared {
		return 0, len(l.ends)
	}
	head := headOf(key[l.shared:])
	for from+headsPerLine <= len(l.heads) && l.heads[from+headsPerLine-1] < head {
		from += headsPerLine
	}
	for from < len(l.heads) && l.heads[from] < head {
		from++
	}
	for to = from; to < len(l.heads) && l.heads[to] == head; {
		to++
	}
	if string(key[:l.shared]) != string(l.packed[:l.shared]) { // This comes last so that its miss overlaps the others.
		return 0, len(l.ends)
	}
	return from, to
}

// clone returns a copy of some entries, with no room to spare.
func (l *level[V]) clone(from, to int) level[V] {
	part := level[V]{
		packed: slices.Clone(l.packed[l.start(from):l.start(to)]),
		ends:   slices.Clone(l.ends[from:to]),
		values: slices.Clone(l.values[from:to]),
	}
	part.shift(0, -l.start(from))
	part.setHeads()
	return part
}

// shift moves the ends of the keys from position i on.
func (l *level[V]) shift(i, by int) {
	for ; i < len(l.ends); i++ {
		l.ends[i] += uint32(by)
	}
}

// prefix returns the length of the prefix that all keys have. There must be one key at least.
func (l *level[V]) prefix() (n int) {
	for first, last := l.key(0), l.key(len(l.ends)-1); n < len(first) && first[n] == last[n]; {
		n++
	}
	return n
}

func (l *level[V]) setHeads() {
	if len(l.ends) == 0 || len(l.ends) > maxLeafEntries {
		l.heads = nil
		return
	}
	l.shared, l.heads = l.prefix(), slices.Grow(l.heads[:0], len(l.ends))
	for i := range l.ends {
		l.heads = append(l.heads, headOf(l.key(i)[l.shared:]))
	}
}

func (l *level[V]) insert(i int, key []byte, value V) {
	at := l.start(i)
	l.packed, l.ends, l.values = slices.Insert(l.packed, at, key...), slices.Insert(l.ends, i, uint32(at)), slices.Insert(l.values, i, value)
	l.shift(i, len(key))
	if l.heads != nil && len(l.ends) <= maxLeafEntries && l.prefix() == l.shared {
		l.heads = slices.Insert(l.heads, i, headOf(key[l.shared:]))
	} else {
		l.setHeads()
	}
}

func (l *level[V]) remove(i int) {
	from, to := l.start(i), l.start(i+1)
	l.packed, l.ends, l.values = slices.Delete(l.packed, from, to), slices.Delete(l.ends, i, i+1), slices.Delete(l.values, i, i+1)
	l.shift(i, from-to)
	l.setHeads()
}

// floor returns the last range that starts at or before key, or nil.
func (x *index) floor(key []byte) *rangeState {
	i := x.leaves.floor(key)
	if i < 0 {
		return nil
	}
	leaf := x.leaves.values[i]
	if j := leaf.floor(key); j >= 0 {
		return leaf.values[j]
	}
	return nil
}

// add takes a start that is not there yet.
func (x *index) add(start string, state *rangeState) {
	if len(x.leaves.values) == 0 {
		// The first leaf stands under the least key, so that every key has a leaf.
		x.leaves.insert(0, nil, new(level[*rangeState]))
	}
	key := []byte(start)
	i := x.leaves.floor(key)
	leaf := x.leaves.values[i]
	leaf.insert(leaf.floor(key)+1, key, state)
	if len(leaf.values) > maxLeafEntries {
		const half = maxLeafEntries / 2
		right := leaf.clone(half, len(leaf.values))
		*leaf = leaf.clone(0, half)
		x.leaves.insert(i+1, right.key(0), &right)
	}
}

// remove takes out the ranges that start within span and that drop picks.
func (x *index) remove(span ranges.Span, drop func(*rangeState) bool) {
	leaves := &x.leaves
	for i := max(leaves.floor([]byte(span.Start)), 0); i < len(leaves.values) && (span.End == "" || string(leaves.key(i)) < span.End); i++ {
		leaf := leaves.values[i]
		for j := len(leaf.values) - 1; j >= 0; j-- {
			if span.Contains(leaf.key(j)) && drop(leaf.values[j]) {
				leaf.remove(j)
			}
		}
		// Every leaf but the first stands under the start of its first range.
		if i == 0 || len(leaf.values) > 0 && slices.Equal(leaf.key(0), leaves.key(i)) {
			continue
		}
		leaves.remove(i)
		if len(leaf.values) == 0 {
			i--
		} else {
			leaves.insert(i, leaf.key(0), leaf)
		}
	}
}

// stretch returns the span from start to the end of a leaf, in which at least a full leaf's ranges start, if so many follow.
func (x *index) stretch(start string) ranges.Span {
	span, n := ranges.Span{Start: start}, 0
	for i := max(x.leaves.floor([]byte(start)), 0); i+1 < len(x.leaves.values) && span.End == ""; i++ {
		n += len(x.leaves.values[i].values)
		if n >= maxLeafEntries {
			span.End = string(x.leaves.key(i + 1))
		}
	}
	return span
}
