package store

import (
	"cmp"
	"slices"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/replica"
)

// walkedPerAdvance gives the length of a walk's stretch. Most visits find nothing to do.
const walkedPerAdvance = 32

// walks visits all replicas when something has happened to a node, a stretch at a time, so that no
// turn takes longer for a store that holds more. The system range never waits for its place.
// See journal/decisions/a-planner-that-is-short-of-cpu.md.
type walks struct {
	store *Store
	open  []walk // At most one about each node.
}

type walk struct {
	about ranges.NodeID // A peer, or zero for this node.
	visit func(*replica.Replica)
	next  string // The first key of those that are left.
	again bool   // There has been more news since it began.
}

// begin has every replica visited from now on, and those of the first stretch at once. All walks about one node must do the same.
func (ws *walks) begin(about ranges.NodeID, visit func(*replica.Replica)) {
	if system := ws.store.replicas[ranges.SystemRange]; system != nil {
		visit(system)
	}
	if i := slices.IndexFunc(ws.open, func(w walk) bool { return w.about == about }); i >= 0 {
		ws.open[i].again = true
		return
	}
	ws.stretch(walk{about: about, visit: visit})
}

// ofPeer is begin for the replicas that a peer concerns. Moves make many peers that share a range or two for a moment.
func (ws *walks) ofPeer(node ranges.NodeID, visit func(*replica.Replica)) {
	s := ws.store
	ids, listed := s.node.Peers.Concerned(node, walkedPerAdvance*s.advancesPerTurn, func(id ranges.RangeID) bool {
		return s.waiting.byRange[id] != nil || s.replicas[id] != nil && s.replicas[id].Concerns(node) // A waiting voter passes on its support.
	})
	if !listed {
		ws.begin(node, visit)
		return
	}
	ids = slices.DeleteFunc(ids, func(id ranges.RangeID) bool { return s.replicas[id] == nil })
	slices.SortFunc(ids, func(a, b ranges.RangeID) int {
		return cmp.Or(cmp.Compare(s.replicas[a].Desc().Span.Start, s.replicas[b].Desc().Span.Start), cmp.Compare(a, b))
	})
	for _, id := range ids {
		visit(s.replicas[id])
	}
}

// tick takes one walk a stretch further.
func (ws *walks) tick(now clock.Time) (next clock.Time) {
	if len(ws.open) == 0 {
		return clock.Never
	}
	w := ws.open[0]
	ws.open = ws.open[1:]
	ws.stretch(w)
	return now
}

// stretch goes on with w, and leaves it open unless that ends it.
func (ws *walks) stretch(w walk) {
	s, ended := ws.store, true
	var some []*replica.Replica // A visit may change byStart.
	s.byStart.ascend(w.next, func(start string, r *replica.Replica) bool {
		if len(some) == walkedPerAdvance*s.advancesPerTurn {
			w.next, ended = start, false
		} else {
			some = append(some, r)
		}
		return ended
	})
	if ended && w.again {
		w.next, w.again, ended = "", false, false
	}
	if !ended {
		ws.open = append(ws.open, w)
		s.scheduler.hurry()
	}
	for _, r := range some {
		w.visit(r)
	}
}
