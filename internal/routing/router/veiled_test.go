package router

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/rights"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A veiledWorld is a cluster's true ranges, a grant, and the table of one client that lives through all their changes.
type veiledWorld struct {
	*testing.T
	random *rand.Rand
	all    []*ranges.Descriptor // In key order.
	lastID ranges.RangeID
	view   rights.View
	table  table
}

// secret ends most keys that a range begins at. The others may be prefixes too.
const secret = "#secret"

func (w *veiledWorld) word(most int) (word string) {
	for range 1 + w.random.IntN(most) {
		word += string(rune('a' + w.random.IntN(4)))
	}
	return word
}

// key returns one by which a request is routed. A scan or a DeleteRange goes on at a range's bound or just after a key, and a reverse scan just before either.
func (w *veiledWorld) key() string {
	key := w.word(4)
	switch w.random.IntN(8) {
	case 0, 1:
		key = w.all[w.holder(key)].Span.Start
	case 2:
		key += strings.Repeat("\x00", 1+w.random.IntN(2))
	case 3:
		key = (key + strings.Repeat("\xff", wire.MaxBoundBytes))[:wire.MaxBoundBytes-w.random.IntN(50)]
	}
	if w.random.IntN(3) == 0 {
		return string(wire.ScanBack(nil, []byte(key)).Key)
	}
	return key
}

func (w *veiledWorld) holder(key string) int {
	return slices.IndexFunc(w.all, func(d *ranges.Descriptor) bool { return d.Span.Contains([]byte(key)) })
}

func (w *veiledWorld) change() {
	key := w.word(3) + []string{secret, secret, secret, "", "\x00"}[w.random.IntN(5)]
	i := w.holder(key)
	w.lastID++
	switch n := w.random.IntN(10); {
	case n < 5:
		if parts, err := w.all[i].Split([]string{key}, w.lastID); err == nil {
			w.all = slices.Replace(w.all, i, i+1, parts...)
		}
	case n < 7 && i+1 < len(w.all):
		merged, err := w.all[i].Merge(w.all[i+1], w.lastID)
		if err != nil {
			w.Fatal(err)
		}
		w.all = slices.Replace(w.all, i, i+2, merged)
	case n < 8: // It moves, so that only a lookup finds it.
		w.all[i] = w.all[i].Renewed()
		w.all[i].NextReplica++
	default:
		var prefixes []string
		for range w.random.IntN(4) {
			prefixes = append(prefixes, w.word(2))
		}
		w.view.Readable, w.view.Version = rights.New("shop", prefixes, nil).Readable, w.view.Version+1
	}
}

// checked lets a client be told a bound again if it has asked about that, which it knew under an earlier grant.
func (w *veiledWorld) checked(route ranges.Route, asked string) ranges.Route {
	for _, bound := range []string{route.Desc.Span.Start, route.Desc.Span.End} {
		if strings.HasSuffix(bound, secret) && !strings.HasPrefix(asked, bound[:len(bound)-1]) && !w.view.Readable.Contains(bound) || route.Desc.Validate() != nil {
			w.Fatalf("with the grant %q, it is shown %q", w.view.Readable, route.Desc.Span)
		}
	}
	return route
}

func (w *veiledWorld) lookUp(key string, limit int, fresh bool) {
	r := codec.NewReader(wire.Locate{Key: []byte(key), Limit: 1}.Append(nil))
	wire.ReadLocate(r)
	if r.Err() != nil {
		w.Fatalf("a node refuses a lookup of %d bytes", len(key))
	}
	for _, route := range w.view.Routes(key, limit, fresh, func(key string) (routes []ranges.Route) {
		for _, d := range w.all[w.holder(key):] {
			routes = append(routes, ranges.Route{Desc: d})
		}
		return routes
	}) {
		w.table.add(w.checked(route, key))
	}
}

// askOneThatLags asks a node that still has those ranges, or that grant, before or after one that is up to date.
func (w *veiledWorld) askOneThatLags(all []*ranges.Descriptor, view rights.View) {
	defer func(all []*ranges.Descriptor, view rights.View) { w.all, w.view = all, view }(w.all, w.view)
	key := w.key()
	if w.random.IntN(2) == 0 {
		w.reach(key)
	}
	if w.random.IntN(2) == 0 {
		w.all = all
	} else {
		w.view = view
	}
	w.lookUp(key, 4, w.random.IntN(2) == 0)
}

// reach does what a call does, and returns how many tries have failed.
func (w *veiledWorld) reach(key string) (failures int) {
	for misses, refreshes := 0, 0; failures < 20; failures++ {
		state, ok := w.table.find([]byte(key), false)
		if !ok {
			w.lookUp(key, 1+w.random.IntN(4), misses > 0)
			misses++
			continue
		}
		holder, known := w.all[w.holder(key)], state.desc.Load()
		i := slices.IndexFunc(w.all, func(d *ranges.Descriptor) bool { return d.ID == state.id && d.NextReplica == known.NextReplica })
		if !w.view.Readable.Contains(key) || i >= 0 && w.all[i] == holder {
			return failures
		}
		if i >= 0 { // Moved.
			if route := w.view.Hint(ranges.Route{Desc: []*ranges.Descriptor{holder, w.all[i]}[w.random.IntN(2)]}, key, state.id); route != nil && route.Desc.ID == state.id {
				state.update(w.checked(*route, key))
			} else if route != nil {
				w.table.add(w.checked(*route, key))
			}
		}
		if i < 0 || failures >= staleRouteBackoffs {
			w.lookUp(state.desc.Load().Span.Start, 1+min(refreshes, 1), refreshes > 0)
			refreshes++
		}
	}
	state, _ := w.table.find([]byte(key), false)
	w.Fatalf("with the grant %q, %q is in %v %q, and the table keeps to %v %q", w.view.Readable, key,
		w.all[w.holder(key)].ID, w.all[w.holder(key)].Span, state.id, state.desc.Load().Span)
	return failures
}

func TestVeiledRoutesLeadToEveryKey(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := &veiledWorld{T: t, random: rand.New(rand.NewPCG(seed, 0)), lastID: 2, view: rights.View{Version: 1, MaxKey: wire.MaxBoundBytes}}
			w.all = []*ranges.Descriptor{ranges.InitialDescriptor(2, 1)}
			for range 100 {
				all, view := slices.Clone(w.all), w.view
				w.change()
				w.change()
				w.askOneThatLags(all, view)
				for range w.random.IntN(5) {
					key := w.key()
					w.reach(key)
					if w.reach(key) > 0 {
						t.Fatalf("the way to %q is not kept", key)
					}
				}
			}
		})
	}
}
