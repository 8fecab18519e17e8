package lincheck

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// partOps is the least length of the parts that a key's history is checked in.
// Porcupine's memory grows with the square of what it is given.
const partOps = 500

// A Finding is a key that did not pass.
type Finding struct {
	Key       string
	Undecided bool   // The check ran out of time, so the key may be innocent.
	Reason    string // For people: what no order of operations explains.

	part  []*Op // Where the check stopped.
	model porcupine.Model
	info  porcupine.LinearizationInfo
}

func (f *Finding) String() string { return fmt.Sprintf("key %q: %s", f.Key, f.Reason) }

// Span returns when the operations at which the check stopped were called.
func (f *Finding) Span() (from, to time.Duration) {
	if len(f.part) == 0 {
		return 0, 0
	}
	return f.part[0].Call, f.part[len(f.part)-1].Call
}

// WritePicture writes a web page that shows the operations around the finding on
// a time line, with the longest order that explains them.
func (f *Finding) WritePicture(w io.Writer) error {
	if f.model.Init == nil {
		return fmt.Errorf("there is no time line for %v", f)
	}
	return porcupine.Visualize(f.model, f.info, w)
}

// A mark is a moment with no operation open, and a state that may hold there.
type mark struct {
	next   int
	states []keyState
}

// checkKey returns nil if ops are linearizable. Porcupine decides most keys at
// once, and copes best when many operations overlap; a breadth-first search copes best with a
// long history that has many indeterminate writes. Either one's verdict is final.
// Between them comes the order in which the writes were given, which can only pass.
func checkKey(key string, ops []*Op, timeout time.Duration) *Finding {
	given := slices.Clone(ops)
	slices.SortStableFunc(ops, func(a, b *Op) int { return cmp.Compare(a.Call, b.Call) })
	began := time.Now()
	f := searchKey(key, ops, began.Add(timeout/32))
	if f != nil && f.Undecided && followsAsGiven(given, began.Add(timeout/16)) {
		return nil
	}
	if f != nil && f.Undecided {
		f = checkBreadthFirst(key, ops, began.Add(timeout/2))
	}
	if f != nil && f.Undecided {
		f = searchKey(key, ops, began.Add(timeout))
	}
	if f != nil {
		f.explain()
	}
	return f
}

// searchKey decides ops, which are in order of call, with Porcupine.
func searchKey(key string, ops []*Op, deadline time.Time) *Finding {
	for width := 2; ; width *= 4 {
		m := newModel(ops, width)
		from, part, verdict := m.searchParts(ops, deadline)
		if verdict == porcupine.Ok {
			return nil
		}
		if verdict == porcupine.Unknown || !m.narrowed.Load() {
			return &Finding{Key: key, Undecided: verdict == porcupine.Unknown, model: m.spec(from, part), part: part}
		}
	}
}

// searchParts goes part by part, starting each from the state that it found for
// the last. That was one of several possible states, so a part that fails is
// tried again together with more and more of what came before. If it fails even
// from the very start, it is returned.
func (m *model) searchParts(ops []*Op, deadline time.Time) ([]keyState, []*Op, porcupine.CheckResult) {
	marks := []mark{{states: []keyState{{}}}}
	for marks[len(marks)-1].next < len(ops) {
		last := marks[len(marks)-1]
		end := partEnd(ops, last.next, partOps)
		for back := 1; ; back *= 2 {
			from := marks[len(marks)-1]
			states, verdict := m.search(from.states, ops[from.next:end], deadline)
			if verdict == porcupine.Ok {
				marks = append(marks, mark{end, states})
				break
			}
			if verdict == porcupine.Unknown || len(marks) == 1 {
				return last.states, ops[last.next:end], verdict
			}
			marks = marks[:max(1, len(marks)-back)]
		}
	}
	return nil, nil, porcupine.Ok
}

// partEnd returns the first place, least or more after start, with nothing open.
func partEnd(ops []*Op, start, least int) int {
	busyUntil := ops[start].Call
	for i := start; i < len(ops); i++ {
		if i-start >= least && ops[i].Call > busyUntil {
			return i
		}
		busyUntil = max(busyUntil, ops[i].closes())
	}
	return len(ops)
}

// closes returns when op ends for the search; see model.
func (op *Op) closes() time.Duration {
	if op.Outcome == Unknown {
		return op.Call
	}
	return op.Return
}

// search looks for an order of ops, and returns the states that it ends in.
func (m *model) search(from []keyState, ops []*Op, deadline time.Time) ([]keyState, porcupine.CheckResult) {
	left := time.Until(deadline)
	if left <= 0 {
		return nil, porcupine.Unknown
	}
	// Porcupine does not return its final state, so a last step hands it out.
	final := make(chan []keyState, 1)
	spec := m.spec(from, ops)
	step := spec.StepContext
	spec.StepContext = func(ctx context.Context, state, input, output any) (bool, any) {
		if input == nil {
			final <- state.(*position).states
			return true, state
		}
		return step(ctx, state, input, output)
	}
	operations := layOut(ops)
	end := slices.MaxFunc(operations, func(a, b porcupine.Operation) int { return cmp.Compare(a.Return, b.Return) }).Return + 1
	verdict := porcupine.CheckOperationsTimeout(spec, append(operations, porcupine.Operation{Call: end, Return: end}), left)
	if verdict != porcupine.Ok {
		return nil, verdict
	}
	return <-final, verdict
}

func (m *model) spec(from []keyState, ops []*Op) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return newPosition(from, nil, ops) },
		StepContext: func(ctx context.Context, state, input, _ any) (bool, any) {
			p, op := state.(*position), input.(*Op)
			if p.forced != nil && p.forced != op {
				return false, nil
			}
			next := m.narrow(m.step(ctx, p.states, op))
			if len(next) == 0 {
				return false, nil
			}
			return true, p.after(op, next)
		},
		// Porcupine compares only states that have placed the same operations.
		Equal: func(a, b any) bool {
			return slices.EqualFunc(a.(*position).states, b.(*position).states, keyState.equal)
		},
		DescribeOperation: func(input, _ any) string { return input.(*Op).String() },
		DescribeState:     func(state any) string { return describeWorlds(state.(*position).states) },
	}
}

// layOut gives each operation a row of the picture in which it overlaps no other.
func layOut(ops []*Op) []porcupine.Operation {
	operations := make([]porcupine.Operation, len(ops))
	var rowsFreeAfter []time.Duration
	for i, op := range ops {
		row := slices.IndexFunc(rowsFreeAfter, func(t time.Duration) bool { return t < op.Call })
		if row < 0 {
			row, rowsFreeAfter = len(rowsFreeAfter), append(rowsFreeAfter, 0)
		}
		rowsFreeAfter[row] = op.closes()
		operations[i] = porcupine.Operation{
			ClientId: row, Input: op, Call: int64(op.Call), Return: int64(op.closes()),
			Metadata: fmt.Sprintf("client %d, from %v to %v", op.Client, op.Call, op.Return),
		}
	}
	return operations
}

func describeWorlds(states []keyState) string {
	texts := make([]string, len(states))
	for i, w := range states {
		texts[i] = "absent"
		if w.present {
			texts[i] = fmt.Sprintf("%.40q", w.value)
		}
		if len(w.indeterminate) > 0 {
			texts[i] += fmt.Sprintf(" with %d indeterminate writes", len(w.indeterminate))
		}
	}
	return strings.Join(texts, " or ")
}

// explain fills in the reason and the picture.
func (f *Finding) explain() {
	const timeout = 2 * time.Second
	ops := f.part
	f.Reason = "VIOLATED: not linearizable"
	if f.Undecided {
		f.Reason = "UNDECIDED: the check ran out of time"
	}
	_, f.info = porcupine.CheckOperationsVerbose(f.model, layOut(ops), timeout)
	var longest []int
	for _, order := range f.info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	ordered := make([]bool, len(ops))
	for _, i := range longest {
		ordered[i] = true
	}
	stuck := -1
	for i, op := range ops {
		if !ordered[i] && (stuck < 0 || op.closes() < ops[stuck].closes()) {
			stuck = i
		}
	}
	if stuck < 0 {
		return
	}
	const around = 8
	f.Reason += fmt.Sprintf("; found no place for %v:", ops[stuck])
	for i := max(0, stuck-around); i < min(len(ops), stuck+around/2); i++ {
		f.Reason += fmt.Sprintf("\n\t[%v, %v] client %d: %v", ops[i].Call, ops[i].Return, ops[i].Client, ops[i])
	}
}
