package lincheck

import (
	"bytes"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/drover-kv/drover/internal/base/wire"
)

func put(v string) Op { return Op{Kind: wire.Put, Value: v} }
func get(v string) Op { return Op{Kind: wire.Get, Got: v} }
func cas(old, v string) Op {
	return Op{Kind: wire.CompareAndSet, Expected: old, Value: v}
}
func add(delta, got int64) Op { return Op{Kind: wire.Increment, Delta: delta, Number: got} }
func scan(limit uint32, resume string, pairs ...Pair) Op {
	return Op{Kind: wire.Scan, Limit: limit, Resume: resume, Pairs: pairs}
}

// inTurn answers ops one after another, but for those that end in a mark.
func inTurn(steps ...any) []Op {
	var ops []Op
	for _, step := range steps {
		switch step := step.(type) {
		case Op:
			step.Outcome = Answered
			step.Call = time.Duration(10 * len(ops))
			step.Return = step.Call + 5
			ops = append(ops, step)
		case Outcome:
			ops[len(ops)-1].Outcome = step
		case wire.Code:
			ops[len(ops)-1].Code = step
		case string:
			ops[len(ops)-1].Key = step
		case int:
			ops[len(ops)-1].Return = time.Duration(step)
		}
	}
	return ops
}

func TestVerdicts(t *testing.T) {
	a, b := Pair{"a", "1"}, Pair{"b", "2"}
	for _, c := range []struct {
		name string
		ok   bool
		ops  []Op
	}{
		{"fresh read", true, inTurn(put("x"), put("y"), get("y"))},
		{"stale read", false, inTurn(put("x"), put("y"), get("x"))},
		{"old read during a write", true, inTurn(put("x"), put("y"), 100, get("x"), get("y"))},
		{"reads that go back", false, inTurn(put("x"), put("y"), 100, get("y"), get("x"))},
		{"lost write", false, inTurn(put("x"), get(""), wire.No)},
		{"empty is not absent", false, inTurn(put(""), get(""), wire.No)},
		{"invented value", false, inTurn(get("x"))},
		{"read from the future", false, inTurn(get("x"), put("x"), Unknown)},
		{"deleted value returns", false, inTurn(put("x"), Op{Kind: wire.Delete}, get("x"))},
		{"refused write applies", false, inTurn(put("x"), put("y"), NotApplied, get("y"))},
		{"unknown write applies late", true, inTurn(put("x"), Unknown, put("y"), get("y"), get("x"))},
		{"unknown write never applies", true, inTurn(put("x"), put("y"), Unknown, get("x"))},
		{"unknown write applies twice", false, inTurn(put("x"), Unknown, get("x"), put("y"), get("x"))},
		{"doubled increment", false, inTurn(add(1, 1), add(1, 3))},
		{"lost increment", false, inTurn(add(1, 1), add(1, 1))},
		{"unknown increment applies", true, inTurn(add(1, 0), Unknown, add(1, 2))},
		{"unknown increment doubled", false, inTurn(add(1, 0), Unknown, add(1, 3))},
		{"increment of text", true, inTurn(put("x"), add(1, 0), wire.NotInteger)},
		{"overflow", true, inTurn(add(math.MaxInt64, math.MaxInt64), add(1, 0), wire.NotInteger)},
		{"two winners of one swap", false, inTurn(put("x"), cas("x", "y"), 100, cas("x", "z"))},
		{"swap fails for no reason", false, inTurn(put("x"), cas("x", "y"), wire.No)},
		{"unseen write fails a swap", true, inTurn(put("x"), put("z"), Unknown, cas("x", "y"), wire.No)},
		{"chain of unknown swaps", true, inTurn(put("x"), cas("y", "z"), Unknown, cas("x", "y"), Unknown, get("z"))},
		{"insert over a value", false, inTurn(put("x"), Op{Kind: wire.PutIfAbsent, Value: "y"})},
		{"update of nothing", false, inTurn(Op{Kind: wire.PutIfPresent, Value: "y"})},
		{"delete of nothing", false, inTurn(Op{Kind: wire.DeleteIfPresent})},
		{"whole scan", true, inTurn(put("1"), "a", put("2"), "b", scan(0, "", a, b))},
		{"scan skips a key", false, inTurn(put("1"), "a", put("2"), "b", scan(0, "", b))},
		{"scan ends early", false, inTurn(put("1"), "a", put("2"), "b", scan(2, "", a))},
		{"scan at its limit", true, inTurn(put("1"), "a", put("2"), "b", scan(1, "", a))},
		{"scan to be resumed", true, inTurn(put("1"), "a", put("2"), "b", scan(0, "b", a))},
		{"scan out of order", false, inTurn(put("1"), "a", put("2"), "b", scan(0, "", b, a))},
		{"scan invents a key", false, inTurn(scan(0, "", a))},
	} {
		result := Check(c.ops, time.Minute)
		if err := result.Err(); (err == nil) != c.ok || (err != nil && result.Findings[0].Undecided) {
			t.Errorf("%s: want pass=%v, got %v", c.name, c.ok, err)
		}
	}
}

func TestTimeoutIsNotAPass(t *testing.T) {
	result := Check(inTurn(put("x"), get("x")), 0)
	if result.Err() == nil || !result.Findings[0].Undecided {
		t.Fatalf("got %+v", result)
	}
}

func TestPictureShowsTheViolation(t *testing.T) {
	f := Check(inTurn(put("older"), put("newer"), get("older")), time.Minute).Findings[0]
	if want := `no place for get -> "older"`; !strings.Contains(f.Reason, want) {
		t.Errorf("reason %q lacks %q", f.Reason, want)
	}
	var page bytes.Buffer
	if err := f.WritePicture(&page); err != nil || !strings.Contains(page.String(), "newer") {
		t.Errorf("picture: %v", err)
	}
}

// The first part ends with two writes in either order, and only the second part
// tells which.
func TestPartsDoNotFixAnOrderTooSoon(t *testing.T) {
	for _, last := range []string{"x", "y"} {
		var steps []any
		for range partOps - 2 {
			steps = append(steps, put("w"))
		}
		ops := inTurn(append(steps, put("x"), 10*partOps-5, put("y"), get(last))...)
		if err := Check(ops, time.Minute).Err(); err != nil {
			t.Error(err)
		}
	}
}

// randomHistory runs n operations on a correct register. A third are unknown.
func randomHistory(rng *rand.Rand, n int, value func() string) []Op {
	var r register
	ops := make([]Op, n)
	for i := range ops {
		at := time.Duration(10 * i)
		op := Op{Kind: wire.Op(1 + rng.IntN(int(wire.Increment))), Outcome: Answered}
		op.Call, op.Return = at-time.Duration(rng.IntN(20)), at+time.Duration(rng.IntN(20))
		switch op.Kind {
		case wire.Scan, wire.Get:
			op.Kind, op.Got = wire.Get, r.value
		case wire.Increment:
			op.Delta = 1 + rng.Int64N(2)
		case wire.CompareAndSet:
			op.Value, op.Expected = value(), []string{r.value, value()}[rng.IntN(2)]
		case wire.Put, wire.PutIfAbsent, wire.PutIfPresent:
			op.Value = value()
		}
		next, code := r.apply(&op)
		if rng.IntN(3) == 0 {
			op.Outcome = Unknown
			next = []register{r, next}[rng.IntN(2)]
		}
		r, op.Code = next, code
		op.Number, _ = strconv.ParseInt(r.value, 10, 64)
		ops[i] = op
	}
	return ops
}

// plainCheck leaves unknown writes open for ever: slow, but plainly right.
func plainCheck(ops []Op) bool {
	var operations []porcupine.Operation
	for i, op := range ops {
		if op.Outcome == Unknown {
			op.Return = math.MaxInt64
		}
		operations = append(operations, porcupine.Operation{Input: &ops[i], Call: int64(op.Call), Return: int64(op.Return)})
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return register{} },
		Step: func(state, input, _ any) (bool, any) {
			next, ok := state.(register).explains(input.(*Op))
			return ok || input.(*Op).Outcome == Unknown, next
		},
	}, operations)
}

func TestAgreesWithThePlainCheck(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	value := func() string { return []string{"1", "2", "3", "a", "b", "c", "d"}[rng.IntN(7)] }
	verdicts := map[bool]int{}
	for range 5000 {
		ops := randomHistory(rng, 14, value)
		for range 2 {
			op := &ops[rng.IntN(len(ops))]
			op.Got, op.Number, op.Code = value(), rng.Int64N(5), wire.Code(rng.IntN(2))
		}
		want, err := plainCheck(ops), Check(ops, time.Minute).Err()
		if (err == nil) != want {
			t.Fatalf("want pass=%v, got %v for %+v", want, err, ops)
		}
		verdicts[want]++
	}
	if verdicts[true] < 500 || verdicts[false] < 500 {
		t.Errorf("the histories are one-sided: %v", verdicts)
	}
}

// Here most operations overlap, which is where the search leaves orders out. Each
// history is a right one with a single answer changed.
func TestAgreesWithThePlainCheckWhenAllOverlap(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 6))
	value := func() string { return []string{"1", "2", "3", "a", "b"}[rng.IntN(5)] }
	verdicts := map[bool]int{}
	for range 5000 {
		ops := randomHistory(rng, 11, value)
		for i := range ops {
			ops[i].Call -= time.Duration(rng.IntN(60))
			ops[i].Return += time.Duration(rng.IntN(60))
		}
		op := &ops[rng.IntN(len(ops))]
		op.Got, op.Number, op.Code = value(), rng.Int64N(5), wire.Code(rng.IntN(2))
		want, err := plainCheck(ops), Check(ops, time.Minute).Err()
		if (err == nil) != want {
			t.Fatalf("want pass=%v, got %v for %+v", want, err, ops)
		}
		verdicts[want]++
	}
	if verdicts[true] < 500 || verdicts[false] < 500 {
		t.Errorf("the histories are one-sided: %v", verdicts)
	}
}

func TestHundredsOfUnknownWritesOnOneKey(t *testing.T) {
	for seed := range uint64(5) {
		rng := rand.New(rand.NewPCG(3, 4+seed))
		ops := randomHistory(rng, 1200, func() string { return "v" + strconv.Itoa(rng.Int()) })
		result := Check(ops, time.Minute)
		if result.Err() != nil || result.Unknown < 200 {
			t.Fatalf("%d unknown: %v", result.Unknown, result.Err())
		}
	}
}
