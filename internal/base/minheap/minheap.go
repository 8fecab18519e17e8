// Package minheap is a priority queue that allocates nothing for an item.
package minheap

import (
	"cmp"
	"container/heap"
)

// A Heap holds values by their keys, and gives back the least first. The zero Heap is empty.
type Heap[K cmp.Ordered, V any] struct{ items items[K, V] }

// Len returns the number of values.
func (h *Heap[K, V]) Len() int { return len(h.items) }

// Push adds a value.
func (h *Heap[K, V]) Push(key K, value V) {
	h.items = append(h.items, item[K, V]{key, value})
	heap.Fix(&h.items, len(h.items)-1)
}

// Min returns the least key and its value. The heap must not be empty.
func (h *Heap[K, V]) Min() (K, V) { return h.items[0].key, h.items[0].value }

// Pop removes the value of the least key, and returns it.
func (h *Heap[K, V]) Pop() V {
	value, last := h.items[0].value, len(h.items)-1
	h.items[0], h.items[last] = h.items[last], item[K, V]{}
	h.items = h.items[:last]
	if last > 0 {
		heap.Fix(&h.items, 0)
	}
	return value
}

type item[K cmp.Ordered, V any] struct {
	key   K
	value V
}

type items[K cmp.Ordered, V any] []item[K, V]

func (s *items[K, V]) Len() int           { return len(*s) }
func (s *items[K, V]) Less(i, j int) bool { return (*s)[i].key < (*s)[j].key }
func (s *items[K, V]) Swap(i, j int)      { (*s)[i], (*s)[j] = (*s)[j], (*s)[i] }

// Push and Pop only complete heap.Interface. Using them would allocate.
func (*items[K, V]) Push(any) {}
func (*items[K, V]) Pop() any { return nil }
