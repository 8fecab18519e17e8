package router

import (
	"sync"
	"unsafe"

	"github.com/google/btree"

	"github.com/drover-kv/drover/internal/ranges"
)

// A table finds the range of a key.
//
// A range's start never changes and ranges never merge, so entries are only ever
// added. One that has split unnoticed does no harm: each new part shadows it.
type table struct {
	router *Router

	mu     sync.RWMutex
	user   *btree.BTreeG[tableEntry]
	system *rangeState
}

type tableEntry struct {
	start string
	state *rangeState
}

func newTable(r *Router) *table {
	return &table{router: r, user: btree.NewG(16, func(a, b tableEntry) bool { return a.start < b.start })}
}

// find returns the range that holds key. If none is known to, it returns false
// and the last range before key, which may be nil.
func (t *table) find(key []byte, system bool) (state *rangeState, ok bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if system {
		return t.system, t.system != nil
	}
	// The string does not outlive the search, so the key need not be copied.
	pivot := tableEntry{start: unsafe.String(unsafe.SliceData(key), len(key))}
	t.user.DescendLessOrEqual(pivot, func(e tableEntry) bool {
		state = e.state
		return false
	})
	return state, state != nil && state.desc.Load().Span.Contains(key)
}

// add merges a route in, and moves on any calls that were waiting for it.
func (t *table) add(route ranges.Route) {
	if state := t.stateFor(route); state.id == route.Desc.ID {
		resumeAll(state.update(route))
	}
}

func (t *table) stateFor(route ranges.Route) *rangeState {
	t.mu.Lock()
	defer t.mu.Unlock()
	if route.Desc.ID == ranges.SystemRange {
		if t.system == nil {
			t.system = newRangeState(t.router, route)
		}
		return t.system
	}
	entry, ok := t.user.Get(tableEntry{start: route.Desc.Span.Start})
	if !ok {
		entry = tableEntry{start: route.Desc.Span.Start, state: newRangeState(t.router, route)}
		t.user.ReplaceOrInsert(entry)
	}
	return entry.state
}
