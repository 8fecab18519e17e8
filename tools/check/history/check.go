package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"strconv"
	"time"

	"github.com/anishathalye/porcupine"
)

const never = time.Duration(math.MaxInt64)

// Check returns one error for each key whose history breaks a promise.
func Check(ops []Op) []error {
	var errs []error
	for key, ops := range ByKey(ops) {
		if err := checkKey(ops); err != nil {
			errs = append(errs, fmt.Errorf("key %s: %w", key, err))
		}
	}
	return errs
}

func checkKey(ops []Op) error {
	for _, op := range ops {
		if op.Outcome == Invalid {
			return fmt.Errorf("an answer that is not documented: %v", op)
		}
	}
	if hasCommands(ops) {
		return checkCommands(ops)
	}
	if isCounter(ops) {
		return checkCounter(ops)
	}
	return checkRegister(ops)
}

func isCounter(ops []Op) bool {
	return slices.ContainsFunc(ops, func(op Op) bool { return op.Kind == Increment })
}

// register is the state of a key that is set and read.
type register struct {
	value string
	reads int       // How many reads of value have taken effect.
	taken [64]int16 // How many commands of each Redis connection have.
}

// A step is an operation, with what is known of its place in any linearization.
type step struct {
	Op
	conn, place int // Its Redis connection, from 1, and how many of that one's steps precede it.
	reader      int // For a read, how many reads of its value were sent before it.
}

// registerModel is a register on which each connection's commands take effect in the order sent.
//
// readers says how often each value was read, for those that were held only once. The model demands
// that these reads come in the order sent, and before the next write. If there is a linearization,
// there is one like that, and the search for it is far shorter.
func registerModel(readers map[string]int) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return register{} },
		Step: func(state, input, _ any) (bool, any) {
			r, s := state.(register), input.(*step)
			if s.conn > 0 && s.conn < len(r.taken) {
				if int(r.taken[s.conn]) != s.place {
					return false, nil
				}
				r.taken[s.conn]++
			}
			switch {
			case s.Kind == Get:
				if s.Value != r.value || readers[s.Value] > 0 && s.reader != r.reads {
					return false, nil
				}
				r.reads++
			case s.Mismatch:
				return s.Expect != r.value, r
			case s.Kind == Swap && s.Expect != r.value, r.reads < readers[r.value]:
				return false, nil
			default:
				r.value, r.reads = s.Value, 0
			}
			return true, r
		},
	}
}

func checkRegister(ops []Op) error {
	seen, err := valuesSeen(ops)
	if err != nil {
		return err
	}
	// A write in doubt whose value was seen has applied. One that was not seen is left
	// out, to keep the search small, and so are the mismatches that it could explain.
	unseen := func(op Op) bool { return op.InDoubt() && op.Value != "" && !seen[op.Value] }
	firstUnseen := never
	for _, op := range ops {
		if unseen(op) {
			firstUnseen = min(firstUnseen, op.Call)
		}
	}
	ops = slices.SortedFunc(slices.Values(ops), func(a, b Op) int {
		return cmp.Or(cmp.Compare(a.Call, b.Call), cmp.Compare(a.Seq, b.Seq))
	})
	conns, places, readers := map[int]int{0: 0}, map[int]int{}, map[string]int{}
	var search []porcupine.Operation
	for _, op := range ops {
		switch {
		case unseen(op), op.Mismatch && op.Return >= firstUnseen:
			continue
		case op.InDoubt():
			op.Return = never
		case op.Outcome != Done:
			continue
		}
		op.Conn = max(op.Conn, 0)
		if _, ok := conns[op.Conn]; !ok {
			conns[op.Conn] = len(conns)
		}
		s := &step{Op: op, conn: conns[op.Conn], place: places[op.Conn], reader: readers[op.Value]}
		places[op.Conn]++
		if op.Kind == Get {
			readers[op.Value]++
		}
		search = append(search, porcupine.Operation{Input: s, Call: int64(op.Call), Return: int64(op.Return)})
	}
	if len(search) == 0 {
		return nil
	}
	if slices.ContainsFunc(ops, func(op Op) bool { return op.Kind == Put && op.Value == "" }) {
		delete(readers, "") // The key can be missing twice.
	}
	switch porcupine.CheckOperationsTimeout(registerModel(readers), search, 20*time.Second) {
	case porcupine.Illegal:
		return fmt.Errorf("not linearizable in each connection's order: a stale read, or a write lost or reordered (%d operations)", len(ops))
	case porcupine.Unknown:
		return fmt.Errorf("undecided: the search of %d operations ran out of time", len(search))
	}
	return nil
}

// valuesSeen returns the values that were read, or an error if one should not exist.
func valuesSeen(ops []Op) (map[string]bool, error) {
	writes := map[string]Op{}
	for _, op := range ops {
		if op.Kind != Get {
			writes[op.Value] = op
		}
	}
	seen := map[string]bool{}
	for _, op := range ops {
		if op.Kind != Get || op.Outcome != Done || op.Value == "" {
			continue
		}
		seen[op.Value] = true
		if w, ok := writes[op.Value]; !ok {
			return nil, fmt.Errorf("a value that nobody wrote: %v", op)
		} else if w.Outcome == Refused || w.Mismatch {
			return nil, fmt.Errorf("a write that was not applied is visible: %v, read by %v", w, op)
		}
	}
	return seen, nil
}

// checkCounter needs no search, since the sums give the order of the operations.
func checkCounter(ops []Op) error {
	type answer struct {
		Op
		sum, rank int
	}
	var answers []answer
	var doubts []time.Duration // When each increment in doubt was sent.
	for _, op := range ops {
		if op.InDoubt() {
			doubts = append(doubts, op.Call)
		} else if op.Outcome == Done {
			sum, err := strconv.Atoi(cmp.Or(op.Value, "0"))
			if err != nil {
				return fmt.Errorf("not a number: %v", op)
			}
			a := answer{op, sum, 2 * sum}
			if op.Kind == Get {
				a.rank++ // After the increment that gave this sum.
			}
			answers = append(answers, a)
		}
	}
	slices.Sort(doubts)
	slices.SortFunc(answers, func(a, b answer) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.Seq, b.Seq))
	})
	var lastSent, before Op // Among all answers so far; among those of a lower rank.
	acknowledged, seq := 0, map[int]int{}
	for i, a := range answers {
		if i > 0 && a.rank != answers[i-1].rank {
			before = lastSent
		} else if i > 0 && a.Kind == Increment {
			return fmt.Errorf("an increment was lost: the same sum answers %v and %v", answers[i-1].Op, a.Op)
		}
		if a.Kind == Increment {
			acknowledged++
		}
		possible := acknowledged + sort.Search(len(doubts), func(i int) bool { return doubts[i] > a.Return })
		switch {
		case a.Return < before.Call:
			return fmt.Errorf("the counter went back: %v, and later %v", a.Op, before)
		case a.sum > possible:
			return fmt.Errorf("an increment applied twice, or although refused: at most %d explain %v", possible, a.Op)
		case a.sum < acknowledged:
			return fmt.Errorf("a sum below the %d increments before it: %v", acknowledged, a.Op)
		case a.Conn != 0 && a.Seq < seq[a.Conn]:
			return fmt.Errorf("out of its connection's order: %v", a.Op)
		}
		seq[a.Conn] = a.Seq
		if a.Call > lastSent.Call {
			lastSent = a.Op
		}
	}
	return nil
}

// A Span is a stretch of a scenario's time.
type Span struct{ From, To time.Duration }

// LongestGap returns the longest part of span that holds none of the times.
func LongestGap(times []time.Duration, span Span) Span {
	var longest Span
	last := span.From
	for _, t := range append(slices.Sorted(slices.Values(times)), span.To) {
		if t < span.From || t > span.To {
			continue
		}
		if t-last > longest.Length() {
			longest = Span{last, t}
		}
		last = t
	}
	return longest
}

// Length returns how long s lasts.
func (s Span) Length() time.Duration { return s.To - s.From }
