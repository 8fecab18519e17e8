package router

import (
	"sync"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// A table finds the range of a key.
//
// A range's start never changes, so an entry goes only when a merge or a recovery has
// replaced its range, or to make room: see Config.MaxRoutes. One that has split unnoticed does no harm: each new part shadows it.
type table struct {
	router *Router
	limit  int // Zero for none.

	mu     sync.RWMutex
	user   index
	system *rangeState
	byID   map[ranges.RangeID]*rangeState // Those in user.
	hand   string                         // Where makeRoom goes on.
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
	if t.limit != 0 && !state.found.Load() {
		state.found.Store(true)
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
	if route.Desc.Generation.Era() > 0 {
		t.remove(route.Desc.Span, func(old *rangeState) bool {
			replaces := route.Desc.Replaces(old.desc.Load())
			old.replaced.Store(replaces && route.Desc.Generation.Rebuilt()) // The nodes of a merged range still answer its retries.
			return replaces
		})
	}
	t.makeRoom()
	state = newRangeState(t.router, route)
	state.found.Store(true)
	t.user.add(start, state)
	if t.byID == nil {
		t.byID = map[ranges.RangeID]*rangeState{}
	}
	t.byID[state.id] = state
	return state
}

// len returns the number of user ranges.
func (t *table) len() int {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return len(t.byID)
}

// withID returns a user range, or nil.
func (t *table) withID(id ranges.RangeID) *rangeState {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.byID[id]
}

// remove takes out the ranges that start within span and that drop picks. mu must be held.
func (t *table) remove(span ranges.Span, drop func(*rangeState) bool) {
	t.user.remove(span, func(s *rangeState) bool {
		s.gapless.Store(nil) // It may stay, and the one after it go.
		dropped := drop(s)
		if dropped {
			delete(t.byID, s.id)
		}
		return dropped
	})
}

// makeRoom goes round a full table, a stretch at a time, and drops the ranges that nobody has looked for since its
// last visit. A stretch's first range stays, so that the one before it gets no gap. mu must be held.
func (t *table) makeRoom() {
	if t.limit == 0 || len(t.byID) < t.limit {
		return
	}
	span, first := t.user.stretch(t.hand), true
	t.hand = span.End
	t.remove(span, func(s *rangeState) bool {
		keep := s.found.Swap(false) || first || s.inUse()
		first = false
		return !keep
	})
}
