package lincheck

import (
	"math"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
)

// A position is how far a search has got. Positions are immutable, once
// they have left a frontier.
//
// Porcupine tries every subset of the operations that overlap, and behind a queue
// of seconds there are dozens. But most of them change nothing. One of those that
// may come next, and whose answer fits, can be taken at once: any order that has it
// later is still an order with it moved here. So a position allows nothing else.
// That only ever rules orders out, so it cannot let a wrong history pass.
type position struct {
	states []keyState
	open   []*Op // Not yet placed, and may come next.
	later  []*Op // By call. Each was called after one of open had closed.
	forced *Op   // The only one of open worth trying, if there is one.
}

func newPosition(states []keyState, open, later []*Op) *position {
	closes := time.Duration(math.MaxInt64)
	for _, op := range open {
		closes = min(closes, op.closes())
	}
	for ; len(later) > 0 && later[0].Call <= closes; later = later[1:] {
		open, closes = append(open, later[0]), min(closes, later[0].closes())
	}
	p := &position{states: states, open: open, later: later}
	if i := slices.IndexFunc(open, p.harmless); i >= 0 {
		p.forced = open[i]
	}
	return p
}

// harmless reports whether placing op now closes off nothing. A write of unknown
// outcome only adds an indeterminate write, which need never be applied.
func (p *position) harmless(op *Op) bool {
	if op.Outcome == Unknown {
		return true
	}
	if op.Kind != wire.Get && op.Code == wire.OK {
		return false
	}
	return !slices.ContainsFunc(p.states, func(w keyState) bool {
		_, ok := w.explains(op)
		return !ok
	})
}

// after returns the position once op has led to states.
func (p *position) after(op *Op, states []keyState) *position {
	return newPosition(states, slices.DeleteFunc(slices.Clone(p.open), func(other *Op) bool { return other == op }), p.later)
}
