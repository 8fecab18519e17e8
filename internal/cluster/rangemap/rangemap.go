// Package rangemap is the map of all ranges that every node keeps, so that any node can send a
// client to any key.
//
// Routes may be merged in any order: an older descriptor or leader never replaces a newer one.
// Callers must treat every route as a hint. It may be stale, and there may be gaps between routes.
// One map follows another by calling Changes with a Cursor, and merging the result. Lacking shortens its first sweep.
//
// Routes are kept encoded, in sorted pages, so that 70,000 of them are a few thousand objects with
// nothing in them for the garbage collector to follow. A range never changes its first key, and no
// two ranges share one, so that key is the only index needed. A route leaves the map only when a
// merge or a recovery has replaced its range: see ranges.Descriptor.Replaces.
package rangemap

import (
	"iter"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// A Map is safe for concurrent use. It does no I/O.
type Map struct {
	epoch uint64

	mu     sync.RWMutex
	system ranges.Route
	pages  []*page // In key order. The first starts at the empty key; only it may be empty.
	count  int
	latest stamp
	sum    uint64 // Of the hashes of the user ranges' routes.

	merged  []*ranges.Descriptor // Of routes that have left the map, for TakeMerged.
	dropped int                  // How many others have.
	rebuilt atomic.Bool          // It has been shown a range that a merge or a recovery made.
}

// A stamp counts the changes of one range map.
type stamp uint64

// New returns an empty range map. The epoch must differ from that of any other
// range map, so that one's cursors are not taken for another's, and is not zero.
func New(epoch uint64) *Map { return &Map{epoch: epoch, pages: []*page{{}}} }

// Merge adds what route knows to the range map, returns the two combined, and
// reports whether that was news.
func (m *Map) Merge(route ranges.Route) (merged ranges.Route, learned bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if route.Desc.ID == ranges.SystemRange {
		m.system, learned = m.system.Merge(route)
		return m.system, learned
	}

	if route.Desc.Generation.Era() > 0 {
		m.rebuilt.Store(true)
	}
	at, exact := m.seek(route.Desc.Span.Start)
	var old ranges.Route
	if at.slot >= 0 {
		old = m.pages[at.page].route(at.slot)
	}
	if old.Desc == nil || old.Desc.ID != route.Desc.ID {
		if old.Desc != nil && (old.Desc.Replaces(route.Desc) || exact && !route.Desc.Replaces(old.Desc)) {
			return route, false // Its range has been replaced, or it is from another cluster.
		}
		old = ranges.Route{}
		if route.Desc.Generation.Era() > 0 {
			m.dropReplaced(route.Desc)
			at, exact = m.seek(route.Desc.Span.Start)
		}
	}
	p := m.pages[at.page]
	merged, learned = old.Merge(route)
	if !learned {
		return merged, false
	}
	m.latest++
	if exact {
		m.sum -= p.hash(at.slot)
		p.replace(at.slot, merged, m.latest)
		m.sum += p.hash(at.slot)
	} else {
		p.insert(at.slot+1, merged, m.latest)
		m.sum += p.hash(at.slot + 1)
		m.count++
		m.splitIfFull(at.page)
	}
	return merged, learned
}

// dropReplaced removes the routes of the ranges that d replaces.
func (m *Map) dropReplaced(d *ranges.Descriptor) {
	from, _ := m.seek(d.Span.Start)
	for i := from.page; i < len(m.pages) && (d.Span.End == "" || m.pages[i].first < d.Span.End); i++ {
		p := m.pages[i]
		for slot := len(p.slots) - 1; slot >= 0; slot-- {
			if d.Span.Contains(p.start(slot)) && d.Replaces(p.route(slot).Desc) {
				m.noteDropped(p.route(slot).Desc, d)
				m.sum -= p.hash(slot)
				p.remove(slot)
				m.count--
			}
		}
		if i > 0 && len(p.slots) == 0 {
			m.pages = slices.Delete(m.pages, i, i+1)
			i--
		} else if i > 0 {
			p.first = string(p.start(0))
		}
	}
}

// maxMerged bounds what waits for TakeMerged. Only the planner's node calls that.
const maxMerged = 1024

func (m *Map) noteDropped(old, by *ranges.Descriptor) {
	if by.Generation.Rebuilt() || len(m.merged) == maxMerged {
		m.dropped++
	} else {
		m.merged = append(m.merged, old)
	}
}

// TakeMerged returns the ranges whose routes merges have removed since the last call.
func (m *Map) TakeMerged() []*ranges.Descriptor {
	m.mu.Lock()
	defer m.mu.Unlock()
	merged := m.merged
	m.merged = nil
	return merged
}

// Dropped returns how many routes have been removed that TakeMerged does not list, as are those of ranges that a recovery has replaced.
func (m *Map) Dropped() int {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.dropped
}

// Replaced reports whether a merge or a recovery has replaced the range that d describes, which the map must have been shown.
func (m *Map) Replaced(d *ranges.Descriptor) bool {
	if !m.rebuilt.Load() {
		return false
	}
	holder, holds := m.Lookup([]byte(d.Span.Start))
	return d.ID != ranges.SystemRange && (!holds || holder.Desc.ID != d.ID)
}

// Before returns the route before the one that starts at key.
func (m *Map) Before(key string) (route ranges.Route, found bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	at, exact := m.seek(key)
	if at.slot == 0 && at.page > 0 {
		at = place{at.page - 1, len(m.pages[at.page-1].slots)}
	}
	if !exact || at.slot == 0 {
		return ranges.Route{}, false
	}
	return m.pages[at.page].route(at.slot - 1), true
}

// Healed reports whether the map proves that all the keys that are fenced have been rebuilt since,
// and have three voters again.
func (m *Map) Healed(fences ranges.Fences) bool {
	for _, f := range fences {
		healed := func(route ranges.Route, known bool) bool {
			return known && route.Desc.Generation.Recovery() >= f.Recovery && route.Desc.Replicated()
		}
		if f.System && !healed(m.System()) {
			return false
		}
		for _, span := range f.Spans {
			for more := true; more; {
				route, holds := m.Lookup([]byte(span.Start))
				if !healed(route, holds) {
					return false
				}
				span.Start = route.Desc.Span.End
				more = span.Start != "" && span.Contains([]byte(span.Start))
			}
		}
	}
	return true
}

// A place is the position of a route. Slot -1 lies before a page's first.
type place struct{ page, slot int }

// seek returns the last route that starts at or before key, and whether it
// starts exactly there.
func (m *Map) seek(key string) (place, bool) {
	i := sort.Search(len(m.pages), func(i int) bool { return m.pages[i].first > key }) - 1
	p := m.pages[i]
	slot := sort.Search(len(p.slots), func(j int) bool { return string(p.start(j)) > key }) - 1
	return place{i, slot}, slot >= 0 && string(p.start(slot)) == key
}

// System returns the route of the system range.
func (m *Map) System() (ranges.Route, bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.system, m.system.Desc != nil
}

// Len returns how many user ranges are known.
func (m *Map) Len() int {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.count
}

// Lookup returns the route of the range that holds key. Where a stale span
// overlaps a later range's, the later wins: it was split from the other. In a gap
// it returns false, with the route before the gap if there is one, since that
// range's replicas are the likeliest to know what was split from it.
func (m *Map) Lookup(key []byte) (route ranges.Route, holds bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.lookup(key)
}

// TryLookup is Lookup for a caller that must not wait. It finds nothing while the map is being changed.
func (m *Map) TryLookup(key []byte) (route ranges.Route, holds bool) {
	if !m.mu.TryRLock() {
		return ranges.Route{}, false
	}
	defer m.mu.RUnlock()
	return m.lookup(key)
}

func (m *Map) lookup(key []byte) (route ranges.Route, holds bool) {
	at, _ := m.seek(string(key))
	if at.slot < 0 {
		return ranges.Route{}, false
	}
	route = m.pages[at.page].route(at.slot)
	return route, route.Desc.Span.Contains(key)
}

// From returns up to limit routes in key order, the first being the one that
// Lookup returns or, if there is none, the next. It passes over gaps.
func (m *Map) From(key []byte, limit int) []ranges.Route {
	return m.FromWithin(key, limit, math.MaxInt)
}

// FromWithin is From, but ends with the route that takes their encoded size past bytes.
func (m *Map) FromWithin(key []byte, limit, bytes int) []ranges.Route {
	m.mu.RLock()
	defer m.mu.RUnlock()
	at, _ := m.seek(string(key))
	routes := make([]ranges.Route, 0, min(limit, m.count))
	for at.slot = max(at.slot, 0); at.page < len(m.pages); at = (place{page: at.page + 1}) {
		for p := m.pages[at.page]; at.slot < len(p.slots); at.slot++ {
			if len(routes) == limit || bytes < 0 {
				return routes
			}
			routes, bytes = append(routes, p.route(at.slot)), bytes-len(p.encoded(at.slot))
		}
	}
	return routes
}

// Stretch returns up to limit routes that start at from or later, and where the next one starts. That is empty after the last.
func (m *Map) Stretch(from string, limit int) (routes []ranges.Route, next string) {
	next = m.visit(from, limit, func(p *page, i int) { routes = append(routes, p.route(i)) })
	return routes, next
}

// visit is Stretch without the decoding.
func (m *Map) visit(from string, limit int, f func(p *page, slot int)) (next string) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for p, i := range m.changed(from, 0) {
		if limit == 0 {
			return string(p.start(i))
		}
		f(p, i)
		limit--
	}
	return ""
}

// stretchRoutes is how many routes a walk of the map reads while it holds the lock.
const stretchRoutes = 1024

// IDs yields the ID of the user range that holds a key and those of all later ones, in key order and a stretch
// at a time. It is like All, at a fraction of the cost.
func (m *Map) IDs(from string) iter.Seq[[]ranges.RangeID] {
	if route, holds := m.Lookup([]byte(from)); holds {
		from = route.Desc.Span.Start
	}
	return func(yield func([]ranges.RangeID) bool) {
		for next, more := from, true; more; {
			ids := make([]ranges.RangeID, 0, stretchRoutes)
			next = m.visit(next, stretchRoutes, func(p *page, i int) { ids = append(ids, codec.Uint[ranges.RangeID](codec.NewReader(p.encoded(i)))) })
			more = yield(ids) && next != ""
		}
	}
}

// All yields every user range's route once, in key order. It holds no lock
// while it yields, so it shows some of the changes made meanwhile.
func (m *Map) All(yield func(ranges.Route) bool) {
	for next, more := "", true; more; more = next != "" {
		var routes []ranges.Route
		routes, next = m.Stretch(next, stretchRoutes)
		for _, route := range routes {
			if !yield(route) {
				return
			}
		}
	}
}
