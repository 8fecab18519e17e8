package lincheck

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// maxPositions bounds the search's memory. It takes a dozen writes that all
	// overlap to reach it, and those are better left to Porcupine.
	maxPositions = 1 << 14

	// contextOps is the least that a finding shows of what led up to it.
	contextOps = 20
)

// checkBreadthFirst decides ops by following every order at once, so it never backtracks.
//
// Porcupine searches depth first. It may use up an indeterminate write to explain an answer that
// another order explains without one. If that write is needed thousands of operations later,
// Porcupine must undo every way of having wasted it. In a breadth-first search, the state that
// still has the write covers those that do not, as soon as their orders meet.
//
// The states that remain can still be too many. Dropping some can only fail a right history, and
// pooling their indeterminate writes can only pass a wrong one. So a pass counts only if nothing
// was pooled, and a failure only if nothing was dropped.
func checkBreadthFirst(key string, ops []*Op, deadline time.Time) *Finding {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	for width := 1; ; width *= 4 {
		for _, pools := range []bool{false, true} {
			m := newModel(ops, width)
			m.pools = pools
			from, part, verdict := m.advanceParts(ctx, ops)
			switch exact := !m.narrowed.Load(); {
			case verdict == porcupine.Unknown:
				return &Finding{Key: key, Undecided: true}
			case verdict == porcupine.Ok && (exact || !pools):
				return nil
			case verdict == porcupine.Illegal && (exact || pools):
				m.width += contextOps // To show every register that may hold.
				return &Finding{Key: key, model: m.spec(from, part), part: part}
			}
		}
	}
}

// advanceParts carries the states over each moment at which nothing is open. If
// none is left, it returns the last operations, and the states before them.
func (m *model) advanceParts(ctx context.Context, ops []*Op) ([]keyState, []*Op, porcupine.CheckResult) {
	at := mark{states: []keyState{{}}}
	for shown, recent := at, at; at.next < len(ops); {
		end := partEnd(ops, at.next, 1)
		states, complete := m.advance(ctx, at.states, ops[at.next:end])
		if !complete {
			return nil, nil, porcupine.Unknown
		} else if len(states) == 0 {
			return shown.states, ops[shown.next:end], porcupine.Illegal
		}
		at = (mark{end, states})
		if at.next-recent.next >= contextOps {
			shown, recent = recent, at
		}
	}
	return nil, nil, porcupine.Ok
}

// advance returns the states in which any order of ops may end.
func (m *model) advance(ctx context.Context, from []keyState, ops []*Op) (states []keyState, complete bool) {
	f := frontier{number: make(map[*Op]uint64, len(ops))}
	for i, op := range ops {
		f.number[op] = uint64(i)
	}
	f.add(newPosition(from, nil, ops))
	for range ops {
		for _, p := range f.take(m) {
			for _, op := range p.open {
				if p.forced == nil || p.forced == op {
					f.add(p.after(op, m.step(ctx, p.states, op)))
				}
			}
			// A step that ctx cut short has left states out.
			if ctx.Err() != nil || len(f.positions) > maxPositions {
				return nil, false
			}
		}
	}
	for _, p := range f.take(m) {
		states = append(states, p.states...)
	}
	return states, true
}

// A frontier gathers the positions that have placed equally many operations. It sorts
// their states into one position for each register and set of open operations.
type frontier struct {
	number    map[*Op]uint64
	positions []*position
	index     map[place]*position
}

type place struct {
	register
	open string
}

func (f *frontier) add(p *position) {
	var open []byte
	for _, op := range p.open {
		open = binary.AppendUvarint(open, f.number[op])
	}
	if f.index == nil {
		f.index = map[place]*position{}
	}
	for _, w := range p.states {
		at := place{w.register, string(open)}
		if f.index[at] == nil {
			f.index[at] = &position{open: p.open, later: p.later}
			f.positions = append(f.positions, f.index[at])
		}
		f.index[at].states = include(f.index[at].states, w)
	}
}

// take empties f, and returns its positions, each within m's width.
func (f *frontier) take(m *model) []*position {
	taken := f.positions
	for i, p := range taken {
		taken[i] = newPosition(m.narrow(p.states), p.open, p.later)
	}
	f.positions = nil
	clear(f.index)
	return taken
}
