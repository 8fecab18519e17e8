package lincheck

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/drover-kv/drover/internal/base/wire"
)

// A register is the state of one key. The zero register is absent.
type register struct {
	present bool
	value   string
}

// apply is the specification of the store: what op does to r, and its answer.
// It shares no code with the store, or they could be wrong together.
func (r register) apply(op *Op) (next register, code wire.Code) {
	set := register{present: true, value: op.Value}
	when := func(holds bool, next register) (register, wire.Code) {
		if holds {
			return next, wire.OK
		}
		return r, wire.No
	}
	switch op.Kind {
	case wire.Get:
		return when(r.present, r)
	case wire.Put:
		return set, wire.OK
	case wire.Delete:
		return register{}, wire.OK
	case wire.DeleteIfPresent:
		return when(r.present, register{})
	case wire.PutIfAbsent:
		return when(!r.present, set)
	case wire.PutIfPresent:
		return when(r.present, set)
	case wire.CompareAndSet:
		return when(r.present && r.value == op.Expected, set)
	case wire.CompareAndDelete:
		return when(r.present && r.value == op.Expected, register{})
	case wire.Increment:
		return r.increment(op.Delta)
	}
	panic(fmt.Sprintf("lincheck: %v is not an operation on one key", op))
}

func (r register) increment(delta int64) (register, wire.Code) {
	var n int64
	if r.present {
		var err error
		n, err = strconv.ParseInt(r.value, 10, 64)
		if err != nil {
			return r, wire.NotInteger
		}
	}
	sum := n + delta
	if (sum > n) != (delta > 0) {
		return r, wire.NotInteger
	}
	return register{present: true, value: strconv.FormatInt(sum, 10)}, wire.OK
}

// explains reports whether op, applied to r, gives the answer that op got.
func (r register) explains(op *Op) (next register, ok bool) {
	next, code := r.apply(op)
	switch {
	case code != op.Code:
		return next, false
	case code == wire.OK && op.Kind == wire.Get:
		return next, r.value == op.Got
	case code == wire.OK && op.Kind == wire.Increment:
		return next, next.value == strconv.FormatInt(op.Number, 10)
	}
	return next, true
}

// An effect is an index into model.effects.
type effect int32

// A keyState is one state that a key may be in: its register, and its indeterminate writes.
// Those are the writes of unknown outcome that have not applied and still may. It is immutable.
type keyState struct {
	register
	indeterminate []effect // Sorted; an effect appears once for each such write.
}

func (w keyState) equal(other keyState) bool {
	return w.register == other.register && slices.Equal(w.indeterminate, other.indeterminate)
}

// covers reports whether whatever can follow other can also follow w.
func (w keyState) covers(other keyState) bool {
	if w.register != other.register {
		return false
	}
	needed := other.indeterminate
	for _, e := range w.indeterminate {
		if len(needed) > 0 && needed[0] == e {
			needed = needed[1:]
		}
	}
	return len(needed) == 0
}

// A model steps the possible states of one key.
//
// The usual way to check a write of unknown outcome leaves it open for ever, which doubles the
// search with each one. Here such a write ends at its call, where it is added to the state's
// indeterminate writes. One of those is applied only when an answer cannot be explained without
// it. That loses no explanation: a write that may apply now may also apply later.
//
// Indeterminate writes can explain an answer in many ways, and nearly always any will do. So the
// model follows at most width states. An order found like that is a real one, but finding none
// proves something only if the model never narrowed. A model that pools errs the other way: it
// keeps every explanation, and admits false ones.
type model struct {
	effects  []Op
	read     []bool // By effect: some get returned its value, and may need it.
	of       map[*Op]effect
	width    int
	pools    bool
	narrowed atomic.Bool
}

// newModel gives writes that no answer could tell apart the same effect, so that
// the search does not try each in turn.
func newModel(ops []*Op, width int) *model {
	mentioned, read := map[string]bool{}, map[string]bool{}
	unmentioned := "?"
	for _, op := range ops {
		mentioned[op.Got], mentioned[op.Expected] = true, true
		read[op.Got] = op.Got != ""
	}
	for mentioned[unmentioned] {
		unmentioned += "?"
	}
	type class struct {
		kind            wire.Op
		value, expected string
		delta           int64
	}
	m, classes := &model{of: map[*Op]effect{}, width: width}, map[class]effect{}
	for _, op := range ops {
		if op.Outcome != Unknown {
			continue
		}
		c := class{op.Kind, op.Value, op.Expected, op.Delta}
		if _, err := strconv.ParseInt(c.value, 10, 64); err != nil && !mentioned[c.value] {
			c.value = unmentioned
		}
		if _, known := classes[c]; !known {
			classes[c] = effect(len(m.effects))
			m.effects = append(m.effects, Op{Kind: c.kind, Value: c.value, Expected: c.expected, Delta: c.delta})
			m.read = append(m.read, read[c.value])
		}
		m.of[op] = classes[c]
	}
	return m
}

// step returns the states that may follow op; none if op is impossible.
func (m *model) step(ctx context.Context, states []keyState, op *Op) []keyState {
	var next []keyState
	for _, w := range states {
		if op.Outcome == Unknown {
			at, _ := slices.BinarySearch(w.indeterminate, m.of[op])
			next = append(next, keyState{w.register, slices.Insert(slices.Clone(w.indeterminate), at, m.of[op])})
		} else if r, ok := w.explains(op); ok {
			next = include(next, keyState{r, w.indeterminate})
		} else if len(w.indeterminate) > 0 {
			next = m.applyIndeterminate(ctx, w, op, next)
		}
	}
	return next
}

// narrow keeps the search within its width. It may reorder states.
func (m *model) narrow(states []keyState) []keyState {
	if len(states) <= m.width {
		return states
	}
	m.narrowed.Store(true)
	if m.pools {
		return pool(states)
	}
	slices.SortStableFunc(states, func(a, b keyState) int { return m.worth(b) - m.worth(a) })
	return states[:m.width]
}

// pool returns, for each register, the least state that covers all that have it.
func pool(states []keyState) (pooled []keyState) {
	for _, w := range states {
		i := slices.IndexFunc(pooled, func(p keyState) bool { return p.register == w.register })
		if i < 0 {
			pooled = append(pooled, w)
			continue
		}
		var indeterminate []effect
		rest := w.indeterminate
		for _, e := range pooled[i].indeterminate {
			for ; len(rest) > 0 && rest[0] < e; rest = rest[1:] {
				indeterminate = append(indeterminate, rest[0])
			}
			indeterminate = append(indeterminate, e)
			if len(rest) > 0 && rest[0] == e {
				rest = rest[1:]
			}
		}
		pooled[i].indeterminate = append(indeterminate, rest...)
	}
	return pooled
}

// worth guesses how much w's indeterminate writes will be needed.
func (m *model) worth(w keyState) int {
	worth := len(w.indeterminate)
	for _, e := range w.indeterminate {
		if m.read[e] {
			worth += 10
		}
	}
	return worth
}

// applyIndeterminate adds to found every shortest way for from's indeterminate writes to explain op.
func (m *model) applyIndeterminate(ctx context.Context, from keyState, op *Op, found []keyState) []keyState {
	reached := map[register][]keyState{from.register: {from}}
	queue := []keyState{from}
	for tried := 0; tried < len(queue) && ctx.Err() == nil; tried++ {
		if tried > 4*m.width && !m.pools {
			m.narrowed.Store(true)
			break
		}
		w := queue[tried]
		for i, e := range w.indeterminate {
			write := &m.effects[e]
			// Nothing is gained by applying an indeterminate write and then overwriting it blindly.
			wasteful := !write.Kind.Conditional() && len(w.indeterminate) < len(from.indeterminate)
			if wasteful || (i > 0 && w.indeterminate[i-1] == e) {
				continue
			}
			r, _ := w.apply(write)
			if r == w.register {
				continue
			}
			after := keyState{r, slices.Delete(slices.Clone(w.indeterminate), i, i+1)}
			if slices.ContainsFunc(reached[r], func(old keyState) bool { return old.covers(after) }) {
				continue
			}
			reached[r] = append(reached[r], after)
			if r, ok := after.explains(op); ok {
				found = include(found, keyState{r, after.indeterminate})
			} else {
				queue = append(queue, after)
			}
		}
	}
	return found
}

// include adds w to states, of which none covers another.
func include(states []keyState, w keyState) []keyState {
	if slices.ContainsFunc(states, func(old keyState) bool { return old.covers(w) }) {
		return states
	}
	return append(slices.DeleteFunc(states, w.covers), w)
}
