package admission

import (
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// A Party stands for the clients that have one credential. Zero is nobody in particular.
type Party uint32

// A Flow is the calls of one party to one range. Two that share a number only share their credit.
type Flow uint64

const urgentBit Flow = 1 << 31

// FlowOf returns the Flow of a party's calls to a range.
func FlowOf(party Party, id ranges.RangeID) Flow { return Flow(party)<<32 | Flow(id)%urgentBit }

// Urgent returns the Flow for those of f's calls on which others depend, or whose callers must learn their
// outcome. They borrow credit before all others, and are never refused. The caller must bound their number.
func (f Flow) Urgent() Flow { return f | urgentBit }

func (f Flow) urgent() bool { return f&urgentBit != 0 }
func (f Flow) party() Party { return Party(f >> 32) }

// turns is the order in which lanes are served. Parties get equal costs, and the lanes of a party equal numbers of calls.
type turns[T any] struct {
	urgent  party[T]
	parties []*party[T] // The first has the turn.
	byID    map[Party]*party[T]
}

type party[T any] struct {
	id    Party
	lanes []*lane[T] // The first has the turn. Some may have become empty.
	debt  Cost       // What it has had beyond its turns.
}

func (t *turns[T]) join(l *lane[T]) {
	if l.listed {
		return
	}
	p := &t.urgent
	if id := l.flow.party(); !l.flow.urgent() {
		if t.byID == nil {
			t.byID = map[Party]*party[T]{}
		}
		if t.byID[id] == nil {
			t.byID[id] = &party[T]{id: id}
			t.parties = append(t.parties, t.byID[id])
		}
		p = t.byID[id]
	}
	l.listed, p.lanes = true, append(p.lanes, l)
}

// next returns the lane whose turn it is, among those in which peek finds a call, or nil.
func (t *turns[T]) next(peek func(*lane[T]) (Cost, bool)) *lane[T] {
	if l := t.urgent.next(peek); l != nil {
		return l
	}
	for asked := 0; asked < len(t.parties); {
		p := t.parties[0]
		t.parties = t.parties[1:]
		p.debt = max(p.debt-smallCost, 0)
		var l *lane[T]
		if p.debt > 0 {
			asked = 0
		} else {
			l = p.next(peek)
			if l == nil && len(p.lanes) == 0 {
				delete(t.byID, p.id)
				continue
			}
			asked++
		}
		t.parties = append(t.parties, p)
		if l != nil {
			return l
		}
	}
	return nil
}

func (p *party[T]) next(peek func(*lane[T]) (Cost, bool)) *lane[T] {
	for range len(p.lanes) {
		l := p.lanes[0]
		p.lanes = p.lanes[1:]
		l.listed = len(l.queue) > 0
		if !l.listed {
			continue
		}
		p.lanes = append(p.lanes, l)
		if cost, found := peek(l); found {
			p.debt = cost
			return l
		}
	}
	return nil
}

// all yields every lane, and then drops the lanes and parties that are empty.
func (t *turns[T]) all(yield func(*lane[T]) bool) {
	more := true
	visit := func(p *party[T]) {
		p.lanes = slices.DeleteFunc(p.lanes, func(l *lane[T]) bool {
			more = more && yield(l)
			l.listed = len(l.queue) > 0
			return !l.listed
		})
	}
	visit(&t.urgent)
	t.parties = slices.DeleteFunc(t.parties, func(p *party[T]) bool {
		visit(p)
		if len(p.lanes) == 0 {
			delete(t.byID, p.id)
		}
		return len(p.lanes) == 0
	})
}
