package lincheck

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// maxPositions bounds a sweep's memory. It takes a dozen writes that all
	// overlap to reach it, and those are better left to Porcupine.
	maxPositions = 1 << 14

	// contextOps is the least that a finding shows of what led up to it.
	contextOps = 20
)

// sweepKey decides ops by following every order at once, so it never goes back.
//
// Porcupine follows one order, and takes a doubt to excuse it wherever a better
// order needed none. When a doubt is really needed, thousands of operations later,
// it must undo all the ways to have wasted it. In a sweep the thrifty order covers
// the wasteful ones as soon as they meet.
//
// The worlds that remain can still be too many. Dropping some can only fail a
// right history, and pooling their doubts can only pass a wrong one. So a pass
// counts only from the first, and a failure only from the second, or from a sweep
// that did neither.
func sweepKey(key string, ops []*Op, deadline time.Time) *Finding {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	for width := 1; ; width *= 4 {
		for _, pools := range []bool{false, true} {
			m := newModel(ops, width)
			m.pools = pools
			from, part, verdict := m.sweepParts(ctx, ops)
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

// sweepParts carries the worlds over each moment at which nothing is open. If
// none is left, it returns the last operations, and the worlds before them.
func (m *model) sweepParts(ctx context.Context, ops []*Op) ([]world, []*Op, porcupine.CheckResult) {
	at := mark{worlds: []world{{}}}
	for shown, recent := at, at; at.next < len(ops); {
		end := partEnd(ops, at.next, 1)
		worlds, complete := m.sweep(ctx, at.worlds, ops[at.next:end])
		if !complete {
			return nil, nil, porcupine.Unknown
		} else if len(worlds) == 0 {
			return shown.worlds, ops[shown.next:end], porcupine.Illegal
		}
		at = (mark{end, worlds})
		if at.next-recent.next >= contextOps {
			shown, recent = recent, at
		}
	}
	return nil, nil, porcupine.Ok
}

// sweep returns the worlds in which any order of ops may end.
func (m *model) sweep(ctx context.Context, from []world, ops []*Op) (worlds []world, complete bool) {
	f := frontier{number: make(map[*Op]uint64, len(ops))}
	for i, op := range ops {
		f.number[op] = uint64(i)
	}
	f.add(newPosition(from, nil, ops))
	for range ops {
		for _, p := range f.take(m) {
			for _, op := range p.open {
				if p.forced == nil || p.forced == op {
					f.add(p.after(op, m.step(ctx, p.worlds, op)))
				}
			}
			// A step that ctx cut short has left worlds out.
			if ctx.Err() != nil || len(f.positions) > maxPositions {
				return nil, false
			}
		}
	}
	for _, p := range f.take(m) {
		worlds = append(worlds, p.worlds...)
	}
	return worlds, true
}

// A frontier gathers the positions that have placed equally many operations.
//
// Invariant: the worlds of each position have one register, and no two positions
// have both the same register and the same operations open.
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
	for _, w := range p.worlds {
		at := place{w.register, string(open)}
		if f.index[at] == nil {
			f.index[at] = &position{open: p.open, later: p.later}
			f.positions = append(f.positions, f.index[at])
		}
		f.index[at].worlds = include(f.index[at].worlds, w)
	}
}

// take empties f, and returns its positions, each within m's width.
func (f *frontier) take(m *model) []*position {
	taken := f.positions
	for i, p := range taken {
		taken[i] = newPosition(m.narrow(p.worlds), p.open, p.later)
	}
	f.positions = nil
	clear(f.index)
	return taken
}
