// Package resident bounds what is kept at hand of things that can be loaded again, such as indexes and open files.
//
// It is no map. Whoever owns a thing has its Slot, so a hit is two atomic loads, and takes no lock.
// Slots are emptied by the clock's rule: one that was used since the hand last passed is spared once.
package resident

import (
	"container/list"
	"sync"
	"sync/atomic"
)

// A Pool limits the total cost of the values in its slots. It passes the limit only to hold a single value.
type Pool[T any] struct {
	Limit int64
	Cost  func(*T) int64
	// Evicted, if set, is given each value that leaves its slot. No lock is held. Others may still be using the value.
	Evicted func(*T)

	loads atomic.Int64
	mu    sync.Mutex
	total int64
	full  list.List // Of *Slot[T]. The hand is at the front.
}

// A Slot holds one value, or none. Its zero value is empty. It belongs to one pool.
type Slot[T any] struct {
	value   atomic.Pointer[T]
	used    atomic.Bool
	loading sync.Mutex
	element *list.Element // Under the pool's lock.
}

// Peek returns the value, or nil, and does not count as a use.
func (s *Slot[T]) Peek() *T { return s.value.Load() }

// Get returns the value of s, which it loads if need be. Callers that come meanwhile wait for that load.
func (p *Pool[T]) Get(s *Slot[T], load func() (*T, error)) (*T, error) {
	if v := s.value.Load(); v != nil {
		if !s.used.Load() {
			s.used.Store(true)
		}
		return v, nil
	}
	s.loading.Lock()
	defer s.loading.Unlock()
	if v := s.value.Load(); v != nil {
		return v, nil
	}
	p.loads.Add(1)
	v, err := load()
	if err != nil {
		return nil, err
	}
	s.used.Store(true)
	p.Put(s, v)
	return v, nil
}

// Put fills s, which must be empty and not loading. Until a Get, the value is among the first to go.
func (p *Pool[T]) Put(s *Slot[T], v *T) {
	var evicted []*T
	p.mu.Lock()
	p.total += p.Cost(v)
	// Readers may mark slots as fast as the hand clears them, so it spares them for one round only.
	for spare := p.full.Len(); p.total > p.Limit && p.full.Len() > 0; spare-- {
		first := p.full.Front()
		if other := first.Value.(*Slot[T]); spare > 0 && other.used.Load() {
			other.used.Store(false)
			p.full.MoveToBack(first)
		} else {
			evicted = append(evicted, p.empty(other))
		}
	}
	s.element = p.full.PushBack(s)
	s.value.Store(v)
	p.mu.Unlock()
	p.report(evicted...)
}

// Forget empties s.
func (p *Pool[T]) Forget(s *Slot[T]) {
	var evicted []*T
	p.mu.Lock()
	if s.element != nil {
		evicted = append(evicted, p.empty(s))
	}
	p.mu.Unlock()
	p.report(evicted...)
}

// Clear empties all slots.
func (p *Pool[T]) Clear() {
	var evicted []*T
	p.mu.Lock()
	for p.full.Len() > 0 {
		evicted = append(evicted, p.empty(p.full.Front().Value.(*Slot[T])))
	}
	p.mu.Unlock()
	p.report(evicted...)
}

// Total returns the cost of all values.
func (p *Pool[T]) Total() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.total
}

// Loads returns how often Get has found a slot empty.
func (p *Pool[T]) Loads() int64 { return p.loads.Load() }

func (p *Pool[T]) empty(s *Slot[T]) *T {
	v := s.value.Swap(nil)
	p.full.Remove(s.element)
	s.element, p.total = nil, p.total-p.Cost(v)
	return v
}

func (p *Pool[T]) report(evicted ...*T) {
	if p.Evicted != nil {
		for _, v := range evicted {
			p.Evicted(v)
		}
	}
}
