package router

import (
	"sync"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// A table finds the range of a key.
//
// A range's start never changes and ranges never merge, so an entry goes only when a recovery has
// replaced its range. One that has split unnoticed does no harm: each new part shadows it.
type table struct {
	router *Router

	mu     sync.RWMutex
	user   index
	system *rangeState
}

// find returns the range that holds key. If none is known to, it returns false
// and the last range before key, which may be nil.
func (t *table) find(key []byte, system bool) (state *rangeState, ok bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if system {
		return t.system, t.system != nil
	}
	state = t.user.floor(key)
	if state == nil {
		return nil, false
	}
	desc := state.desc.Load()
	if desc == state.gapless.Load() {
		return state, true
	}
	end := desc.Span.End
	if end == "" || t.user.floor([]byte(end)) != state {
		state.gapless.Store(desc)
	}
	return state, end == "" || string(key) < end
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
	start := route.Desc.Span.Start
	state := t.user.floor([]byte(start))
	if state != nil {
		known := state.desc.Load()
		if known.Replaces(route.Desc) || known.Span.Start == start && !route.Desc.Replaces(known) {
			return state
		}
	}
	if route.Desc.Generation.Recovery() > 0 {
		t.user.remove(route.Desc.Span, func(old *rangeState) bool {
			old.gapless.Store(nil) // It may stay, and the one after it go.
			old.replaced.Store(route.Desc.Replaces(old.desc.Load()))
			return old.replaced.Load()
		})
	}
	state = newRangeState(t.router, route)
	t.user.add(start, state)
	return state
}
