package router

import (
	"encoding/binary"
	"slices"
	"sort"
	"strings"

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
// keys into one string, and is rewritten to add one. A binary search still waits for one
// miss after another. So a leaf also has a number for each key, its head, and a search first
// steps through those in order, which lets the processor fetch them together.
type index struct {
	leaves level[*level[*rangeState]] // Each under the least key that it may hold.
}

// A level is a sorted list of keys, each with a value.
type level[V any] struct {
	packed string
	ends   []uint32 // Where in packed each key ends.
	values []V

	shared int      // The length of the prefix that all keys have.
	heads  []uint64 // Nil if there are more keys than a leaf has.
}

// headOf returns the first eight bytes of rest, padded with zeros. Of two keys with the
// same prefix, the one whose rest has the lesser head is the lesser.
func headOf[K string | []byte](rest K) uint64 {
	var head [8]byte
	copy(head[:], rest)
	return binary.BigEndian.Uint64(head[:])
}

func (l *level[V]) key(i int) string {
	if i == 0 {
		return l.packed[:l.ends[0]]
	}
	return l.packed[l.ends[i-1]:l.ends[i]]
}

// floor returns the position of the last key that is not after key, or -1.
func (l *level[V]) floor(key []byte) int {
	from, to := l.narrow(key)
	return from + sort.Search(to-from, func(i int) bool { return l.key(from+i) > string(key) }) - 1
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
	if string(key[:l.shared]) != l.packed[:l.shared] { // This comes last so that its miss overlaps the others.
		return 0, len(l.ends)
	}
	return from, to
}

func (l *level[V]) keys() []string {
	keys := make([]string, len(l.ends), len(l.ends)+1)
	for i := range keys {
		keys[i] = l.key(i)
	}
	return keys
}

func pack[V any](keys []string, values []V) level[V] {
	l := level[V]{packed: strings.Join(keys, ""), ends: make([]uint32, len(keys)), values: values}
	end := 0
	for i, key := range keys {
		end += len(key)
		l.ends[i] = uint32(end)
	}
	if len(keys) == 0 || len(keys) > maxLeafEntries {
		return l
	}
	for first, last := keys[0], keys[len(keys)-1]; l.shared < len(first) && first[l.shared] == last[l.shared]; {
		l.shared++
	}
	l.heads = make([]uint64, len(keys))
	for i, key := range keys {
		l.heads[i] = headOf(key[l.shared:])
	}
	return l
}

func (l *level[V]) insert(i int, key string, value V) {
	*l = pack(slices.Insert(l.keys(), i, key), slices.Insert(l.values, i, value))
}

func (l *level[V]) remove(i int) {
	*l = pack(slices.Delete(l.keys(), i, i+1), slices.Delete(l.values, i, i+1))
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
		x.leaves.insert(0, "", new(level[*rangeState]))
	}
	i := x.leaves.floor([]byte(start))
	leaf := x.leaves.values[i]
	leaf.insert(leaf.floor([]byte(start))+1, start, state)
	if len(leaf.values) > maxLeafEntries {
		keys, half := leaf.keys(), maxLeafEntries/2
		right := pack(keys[half:], slices.Clone(leaf.values[half:]))
		*leaf = pack(keys[:half], slices.Clone(leaf.values[:half]))
		x.leaves.insert(i+1, keys[half], &right)
	}
}

// remove takes out the ranges that start within span and that drop picks.
func (x *index) remove(span ranges.Span, drop func(*rangeState) bool) {
	leaves := &x.leaves
	for i := max(leaves.floor([]byte(span.Start)), 0); i < len(leaves.values) && (span.End == "" || leaves.key(i) < span.End); i++ {
		leaf := leaves.values[i]
		for j := len(leaf.values) - 1; j >= 0; j-- {
			if span.Contains([]byte(leaf.key(j))) && drop(leaf.values[j]) {
				leaf.remove(j)
			}
		}
		// Every leaf but the first stands under the start of its first range.
		if i == 0 || len(leaf.values) > 0 && leaf.key(0) == leaves.key(i) {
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
			span.End = x.leaves.key(i + 1)
		}
	}
	return span
}
