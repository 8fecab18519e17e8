package lincheck

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/drover-kv/drover/internal/base/wire"
)

var rounds = flag.Int("rounds", 10000, "how many histories TestBreadthFirstAgreesWithThePlainCheck tries")

func byCall(ops []Op) (sorted []*Op) {
	for i := range ops {
		if ops[i].Outcome != Unknown || ops[i].Kind.Writes() {
			sorted = append(sorted, &ops[i])
		}
	}
	slices.SortStableFunc(sorted, func(a, b *Op) int { return cmp.Compare(a.Call, b.Call) })
	return sorted
}

// smallHistory is right, but for up to two changes. Values are few or unique,
// operations overlap little or much, and unknown writes may apply late.
func smallHistory(rng *rand.Rand) []Op {
	values := []int{2, 6, 1000}[rng.IntN(3)]
	value := func() string { return []string{"", "v", "v"}[rng.IntN(3)] + strconv.Itoa(rng.IntN(values)) }
	ops, stretch := randomHistory(rng, 6+rng.IntN(12), value), []int{1, 10, 40}[rng.IntN(3)]
	for i := range ops {
		op := &ops[i]
		if stretch == 1 {
			op.Call, op.Return = time.Duration(10*i-rng.IntN(7)), time.Duration(10*i+rng.IntN(7))
		}
		op.Call -= time.Duration(rng.IntN(stretch))
		op.Return += time.Duration(rng.IntN(stretch))
		if op.Kind.Writes() && rng.IntN(5) == 0 {
			op.Outcome, op.Call = Unknown, op.Call-time.Duration(rng.IntN(150))
		}
	}
	for range rng.IntN(3) {
		switch op, other := &ops[rng.IntN(len(ops))], &ops[rng.IntN(len(ops))]; rng.IntN(3) {
		case 0:
			op.Got, op.Number, op.Code = other.Value, rng.Int64N(5), wire.Code(rng.IntN(2))
		case 1:
			op.Call, op.Return = other.Call, max(other.Call, other.Return)
		case 2:
			*op = Op{Kind: wire.Get, Got: other.Value, Outcome: Answered, Call: op.Return, Return: op.Return}
		}
	}
	return ops
}

// Check would leave such small histories to Porcupine, so this calls the breadth-first search directly.
// Each of its two shortcuts may err, but only in its own direction.
func TestBreadthFirstAgreesWithThePlainCheck(t *testing.T) {
	rng := rand.New(rand.NewPCG(7, 8))
	seen := map[string]int{}
	for range *rounds {
		ops := smallHistory(rng)
		want, sorted := plainCheck(ops), byCall(ops)
		if f := checkBreadthFirst("", sorted, time.Now().Add(time.Minute)); (f == nil) != want || (f != nil && f.Undecided) {
			t.Fatalf("want pass=%v, got %+v for %+v", want, f, ops)
		}
		seen["legal "+strconv.FormatBool(want)]++
		for _, pools := range []bool{false, true} {
			m := newModel(sorted, 1)
			m.pools = pools
			_, _, verdict := m.advanceParts(t.Context(), sorted)
			if passed := verdict == porcupine.Ok; passed != want {
				seen["erred, pools "+strconv.FormatBool(pools)]++
				if passed != pools || !m.narrowed.Load() {
					t.Fatalf("pools=%v: want pass=%v for %+v", pools, want, ops)
				}
			}
		}
	}
	t.Log(seen)
	if len(seen) < 4 || min(seen["legal true"], seen["legal false"]) < *rounds/10 {
		t.Errorf("the histories are one-sided: %v", seen)
	}
}

// lateDelete has unknown writes of which any could excuse each of many bad orders,
// and ends with reads that need every delete among them.
func lateDelete(deletes, reads int) []Op {
	var steps []any
	for range deletes {
		steps = append(steps, Op{Kind: wire.DeleteIfPresent}, Unknown, put("lost"), Unknown, Op{Kind: wire.PutIfPresent, Value: "lost"}, Unknown)
	}
	ops := inTurn(steps...)
	then := func(overlap bool, more ...Op) {
		for _, op := range more {
			op.Outcome, op.Call = Answered, time.Duration(10*len(ops))
			op.Return = op.Call + 5
			if overlap {
				op.Return += 10
			}
			ops, overlap = append(ops, op), false
		}
	}
	absent, fails := Op{Kind: wire.Get, Code: wire.No}, func(v string) Op { op := cas(v, "never"); op.Code = wire.No; return op }
	for i := range 2000 {
		v := "v" + strconv.Itoa(i)
		then(false, put(v))
		then(true, fails(v), put(v+"+"))
		then(true, absent, Op{Kind: wire.DeleteIfPresent})
	}
	for range reads {
		then(false, put("x"), absent)
	}
	return ops
}

func TestIndeterminatesThatAreNeededLateAreDecided(t *testing.T) {
	if err := Check(lateDelete(20, 20), time.Minute).Err(); err != nil {
		t.Errorf("%.200v", err)
	}
	if r := Check(lateDelete(20, 21), time.Minute); len(r.Findings) != 1 || r.Undecided > 0 {
		t.Errorf("one delete too many was not proved wrong: %.200v", r.Err())
	}
}

func TestABreadthFirstSearchThatRunsOutOfTimeDecidesNothing(t *testing.T) {
	if f := checkBreadthFirst("", byCall(inTurn(put("x"), get("x"))), time.Now()); f == nil || !f.Undecided {
		t.Errorf("got %v", f)
	}
}

func TestAFileHoldsWhatWasAdded(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	want := inTurn(put("x"), Unknown, cas("x", "y"), wire.No, add(2, 3), "n", scan(2, "b", Pair{"a", "1"}), get("x"), NotApplied)
	f, err := Create(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, op := range want {
		f.Add(op)
	}
	if err := f.Close(); err != nil {
		t.Fatal(err)
	}
	if got, err := Load(path); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestAPoolCoversAllThatWentIntoIt(t *testing.T) {
	x := register{true, "x"}
	got := pool([]keyState{{x, []effect{1, 1, 3}}, {indeterminate: []effect{2}}, {x, []effect{0, 1, 3, 3, 4}}})
	if want := []keyState{{x, []effect{0, 1, 1, 3, 3, 4}}, {indeterminate: []effect{2}}}; !slices.EqualFunc(got, want, keyState.equal) {
		t.Errorf("got %v, want %v", got, want)
	}
}
