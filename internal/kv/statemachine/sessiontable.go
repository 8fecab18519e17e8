package statemachine

import (
	"math/bits"

	"github.com/drover-kv/drover/internal/base/prefetch"
	"github.com/drover-kv/drover/internal/base/wire"
)

// maxFlatSessions bounds the time that a table takes to grow, and what IDs that collide can cost.
const maxFlatSessions = 2048

// A sessionTable is a map whose keys' places are known in advance, and so can be prefetched. Go's takes four misses
// of the processor's cache, one after another, and most writes meet a table that is not cached.
// It holds no pointers for the garbage collector to scan. The zero value is empty.
//
// Invariants, which TestASessionTableAgreesWithAMap checks:
//  1. A session is in slots or in overflow, and never in both.
//  2. At most three quarters of the slots are used, and none is free between a session's home and its place.
type sessionTable struct {
	slots    []sessionSlot
	used     int
	overflow map[wire.SessionID]session // Those that came while the slots had maxFlatSessions.
}

type sessionSlot struct {
	id wire.SessionID
	session
}

func (t *sessionTable) len() int { return t.used + len(t.overflow) }

// home returns where the search for id begins.
func (t *sessionTable) home(id wire.SessionID) int {
	const goldenRatio = 0x9e3779b97f4a7c15
	i, _ := bits.Mul64(uint64(id)*goldenRatio, uint64(len(t.slots)))
	return int(i)
}

func (t *sessionTable) after(i int) int {
	if i+1 == len(t.slots) {
		return 0
	}
	return i + 1
}

// find returns id's place, or else the free one where it belongs. That is not valid if there are no slots.
func (t *sessionTable) find(id wire.SessionID) (i int, found bool) {
	for i = t.home(id); t.used > 0 && t.slots[i].exists; i = t.after(i) {
		if t.slots[i].id == id {
			return i, true
		}
	}
	return i, false
}

func (t *sessionTable) prefetch(id wire.SessionID) {
	i := t.home(id)
	prefetch.Slice(t.slots[i:min(i+2, len(t.slots))])
}

// get returns the zero session if there is none.
func (t *sessionTable) get(id wire.SessionID) session {
	if i, found := t.find(id); found {
		return t.slots[i].session
	}
	return t.overflow[id]
}

func (t *sessionTable) set(id wire.SessionID, s session) {
	s.exists = true
	i, found := t.find(id)
	switch {
	case found:
		t.slots[i].session = s
	case t.used == maxFlatSessions || t.overflow[id].exists:
		if t.overflow == nil {
			t.overflow = map[wire.SessionID]session{}
		}
		t.overflow[id] = s
	case 4*(t.used+1) > 3*len(t.slots):
		t.reserve(t.used + 1)
		t.set(id, s)
	default:
		t.slots[i] = sessionSlot{id, s}
		t.used++
	}
}

// reserve makes room for n sessions in all, and half as many again.
func (t *sessionTable) reserve(n int) {
	old := t.slots
	t.slots = make([]sessionSlot, 2*min(n, maxFlatSessions))
	for _, slot := range old {
		if slot.exists {
			i, _ := t.find(slot.id)
			t.slots[i] = slot
		}
	}
}

func (t *sessionTable) delete(id wire.SessionID) {
	free, found := t.find(id)
	if !found {
		delete(t.overflow, id)
		return
	}
	n := len(t.slots)
	for i := t.after(free); t.slots[i].exists; i = t.after(i) {
		if (i-t.home(t.slots[i].id)+n)%n >= (i-free+n)%n { // The search for it would end at the free slot.
			t.slots[free], free = t.slots[i], i
		}
	}
	t.slots[free] = sessionSlot{}
	t.used--
}

// all yields the sessions in no particular order.
func (t *sessionTable) all(yield func(wire.SessionID, session) bool) {
	for _, slot := range t.slots {
		if slot.exists && !yield(slot.id, slot.session) {
			return
		}
	}
	for id, s := range t.overflow {
		if !yield(id, s) {
			return
		}
	}
}
