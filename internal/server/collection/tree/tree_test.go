package tree_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/base/wire"
	. "github.com/drover-kv/drover/internal/server/collection/tree"
	"github.com/drover-kv/drover/internal/server/collection/tree/treetest"
)

var name = []byte("k")

type pair struct{ key, value string }

func try(s Store, pageBytes int, use func(*Tree)) error {
	return RunWithPages(s, pageBytes, func(f *Forest) { use(f.Open(name, 1)) })
}

func must(t testing.TB, s Store, pageBytes int, use func(*Tree)) {
	t.Helper()
	if err := try(s, pageBytes, use); err != nil {
		t.Fatal(err)
	}
}

func pairsOf(tr *Tree, from, to int, backward bool) (all []pair) {
	for key, value := range tr.Range(from, to, backward) {
		all = append(all, pair{string(key), string(value)})
	}
	return all
}

// A trial does to a tree and to a slice what its bytes say.
type trial struct {
	testing.TB
	script []byte
	keyed  bool
	model  []pair
}

func (x *trial) draw(below int) (n int) {
	for range 2 {
		if len(x.script) > 0 {
			n, x.script = n<<8|int(x.script[0]), x.script[1:]
		}
	}
	return n % below
}

func (x *trial) text() string {
	padding := []int{0, 0, 0, 0, 0, 0, 0, 0, 1, 2, 5, 5, 12, 25, 60, 150}[x.draw(16)]
	return strings.Repeat("5", padding) + fmt.Sprint(x.draw(1000))[x.draw(2):]
}

func (x *trial) step(tr *Tree) {
	n := len(x.model)
	from := []int{0, n, x.draw(n + 1), x.draw(n + 1)}[x.draw(4)]
	to := from + x.draw(n-from+1)
	key, value := x.text(), x.text()
	rank, found := slices.BinarySearchFunc(x.model, key, func(p pair, key string) int { return strings.Compare(p.key, key) })
	switch op := x.draw(200); {
	case op == 0:
		tr.Remove(from, to)
		x.model = slices.Delete(x.model, from, to)
	case op < 30:
		to = min(to, from+1+op/25*4)
		tr.Remove(from, to)
		x.model = slices.Delete(x.model, from, to)
	case op < 45 && from < n:
		if k, v := tr.At(from); (pair{string(k), string(v)}) != x.model[from] {
			x.Fatalf("rank %d has %q and %q", from, k, v)
		}
		tr.Set(from, []byte(value))
		x.model[from].value = value
	case op < 55:
		want := slices.Clone(x.model[from:to])
		if op%2 == 0 {
			slices.Reverse(want)
		}
		if got := pairsOf(tr, from, to, op%2 == 0); !slices.Equal(got, want) {
			x.Fatalf("ranks %d to %d are %q, not %q", from, to, got, want)
		}
	case !x.keyed:
		tr.Insert(from, []byte(value))
		x.model = slices.Insert(x.model, from, pair{"", value})
	default:
		if r, v, f := tr.Seek([]byte(key)); r != rank || f != found || f && string(v) != x.model[rank].value {
			x.Fatalf("%q is at %d (%v), not at %d (%v)", key, r, f, rank, found)
		}
		if found {
			x.model = slices.Delete(x.model, rank, rank+1)
		}
		if op >= 75 {
			x.model = slices.Insert(x.model, rank, pair{key, value})
		}
		if op < 75 && tr.Delete([]byte(key)) != found || op >= 75 && tr.Put([]byte(key), []byte(value)) == found {
			x.Fatalf("%q was there: %v", key, found)
		}
	}
}

// play also checks after each run that the store has just the tree's pages, and returns the greatest height.
func play(t testing.TB, keyed bool, script []byte) (height int) {
	x, s := &trial{TB: t, script: script, keyed: keyed}, treetest.New()
	for len(x.script) > 0 {
		must(t, s, 64, func(tr *Tree) {
			for range 1 + x.draw(2)*x.draw(20) {
				x.step(tr)
			}
		})
		must(t, s, 64, func(tr *Tree) {
			height = max(height, tr.Height())
			if keys := tr.Audit() + min(len(x.model), 1); keys != len(s.Values) {
				t.Fatalf("the store has %d keys, and the tree %d", len(s.Values), keys)
			} else if got := pairsOf(tr, 0, tr.Len(), false); !slices.Equal(got, x.model) {
				t.Fatalf("the tree has %q, not %q", got, x.model)
			}
		})
	}
	return height
}

func randomBytes(seed byte, n int) []byte {
	b := make([]byte, n)
	rand.NewChaCha8([32]byte{seed}).Read(b)
	return b
}

func TestATreeActsAsASlice(t *testing.T) {
	for seed := range byte(16) {
		if height := play(t, seed%2 == 0, randomBytes(seed, 30_000)); height < 4 {
			t.Errorf("seed %d reached only %d levels", seed, height)
		}
	}
}

func FuzzATreeActsAsASlice(f *testing.F) {
	f.Add(true, randomBytes(0, 3000))
	f.Add(false, randomBytes(1, 3000))
	f.Fuzz(func(t *testing.T, keyed bool, script []byte) { play(t, keyed, script[:min(len(script), 10_000)]) })
}

func numbered(i int) []byte { return fmt.Appendf(nil, "%08d", i) }

// filled returns a store whose tree has n entries, under the even numbers or without keys.
func filled(t testing.TB, n, pageBytes int, keyed bool) *treetest.Store {
	s := treetest.New()
	for from := 0; from < n; from += 100_000 {
		must(t, s, pageBytes, func(tr *Tree) {
			for i := from; i < min(n, from+100_000); i++ {
				if keyed {
					tr.Put(numbered(2*i), numbered(i))
				} else {
					tr.Insert(i, numbered(i))
				}
			}
		})
	}
	return s
}

func TestEveryRangeCanBeRemoved(t *testing.T) {
	const n = 90
	whole := filled(t, n, 64, true)
	for from := range n {
		for to := from + 1; to <= n; to++ {
			s := &treetest.Store{Values: maps.Clone(whole.Values)}
			var want []pair
			must(t, s, 64, func(tr *Tree) { want = slices.Delete(pairsOf(tr, 0, n, false), from, to) })
			must(t, s, 64, func(tr *Tree) { tr.Remove(from, to) })
			must(t, s, 64, func(tr *Tree) {
				if tr.Audit()+min(len(want), 1) != len(s.Values) || !slices.Equal(pairsOf(tr, 0, tr.Len(), false), want) {
					t.Fatalf("after removing %d to %d", from, to)
				}
			})
		}
	}
}

func TestAnOperationTouchesAFewPagesForEachLevel(t *testing.T) {
	for n, levels := range map[int]int{1000: 2, 1_000_000: 4} {
		keyed, list, r := filled(t, n, 1024, true), filled(t, n, 1024, false), rand.New(rand.NewPCG(1, 2))
		for _, op := range []struct {
			name  string
			store *treetest.Store
			do    func(*Tree)
		}{
			{"seek", keyed, func(tr *Tree) { tr.Seek(numbered(r.IntN(2 * n))) }},
			{"ten from a rank", keyed, func(tr *Tree) { i := r.IntN(n - 10); pairsOf(tr, i, i+10, i%2 == 0) }},
			{"put", keyed, func(tr *Tree) { tr.Put(numbered(r.IntN(2*n)), name) }},
			{"remove a rank", keyed, func(tr *Tree) { i := r.IntN(tr.Len()); tr.Remove(i, i+1) }},
			{"push", list, func(tr *Tree) { tr.Insert(tr.Len(), numbered(0)) }},
			{"pop", list, func(tr *Tree) { tr.Remove(0, 1) }},
		} {
			const times = 900
			var reads, writes, mostReads, mostWrites, written int
			for range times {
				op.store.Counts = treetest.Counts{}
				must(t, op.store, 1024, op.do)
				c := op.store.Counts
				reads, writes, written = reads+c.Reads, writes+c.Writes, written+c.WrittenBytes
				mostReads, mostWrites = max(mostReads, c.Reads), max(mostWrites, c.Writes)
			}
			t.Logf("%7d, %-15s: reads %.2f (at most %d), writes %.2f (at most %d) of %d bytes", n, op.name, float64(reads)/times, mostReads, float64(writes)/times, mostWrites, written/times)
			if mostReads > 2*levels || mostWrites > 2*levels || max(reads, writes) > times*(2*levels+1)/2 {
				t.Errorf("%s touches too much of %d entries", op.name, n)
			}
		}
		list.Counts = treetest.Counts{}
		pages := len(list.Values)
		must(t, list, 1024, func(tr *Tree) { tr.Remove(1, tr.Len()-1) })
		if list.Reads > 2*levels+pages/25 || len(list.Values) > 3 {
			t.Errorf("removing %d pages read %d, and left %d", pages, list.Reads, len(list.Values))
		}
	}
}

func TestASmallTreeIsOneKey(t *testing.T) {
	if s := filled(t, 100, 1024, false); len(s.Values) != 1 {
		t.Errorf("800 bytes take %d keys", len(s.Values))
	}
}

func TestALongEntryIsWrittenOnce(t *testing.T) {
	s, long := filled(t, 1000, 1024, false), make([]byte, MaxEntryBytes)
	must(t, s, 1024, func(tr *Tree) { tr.Insert(500, long) })
	s.Counts = treetest.Counts{}
	for i := range 300 {
		must(t, s, 1024, func(tr *Tree) { tr.Insert(500+i/2, name) })
	}
	s.ReadBytes = 0
	for range 500 {
		must(t, s, 1024, func(tr *Tree) { tr.Remove(tr.Len()-1, tr.Len()) })
	}
	if s.WrittenBytes > len(long) || s.ReadBytes > len(long) {
		t.Errorf("its neighbours cost %+v", s.Counts)
	}
}

func TestTheLargestOfEverythingFits(t *testing.T) {
	s, longName := treetest.New(), make([]byte, MaxNameBytes)
	key := func(i int) []byte { return append(make([]byte, MaxKeyBytes-1), byte(i*7%20)) } // So every separator is as long.
	for i := range 40 {
		err := Run(s, func(f *Forest) {
			tr := f.Open(longName, 255)
			tr.SetNote(make([]byte, 64))
			if i < 20 && !tr.Put(key(i), make([]byte, MaxEntryBytes-MaxKeyBytes)) || i >= 20 && !tr.Delete(key(i*3)) {
				t.Fatalf("step %d", i)
			}
		})
		if err != nil {
			t.Fatal(i, err)
		}
	}
	if len(s.Values) != 1 {
		t.Errorf("a note alone takes %d keys", len(s.Values))
	}
}

func TestARunThatFailsWritesNothing(t *testing.T) {
	s := filled(t, 100, 64, true)
	s.Values["string"], s.Writes = []byte("text"), 0
	for i, test := range []struct {
		want error
		use  func(*Forest)
	}{
		{ErrNoTree, func(f *Forest) { f.Open([]byte("string"), 1) }},
		{ErrLongName, func(f *Forest) { f.Replace(make([]byte, MaxNameBytes+1), 1).Insert(0, nil) }},
		{ErrLong, func(f *Forest) { f.Open(name, 1).Put(make([]byte, MaxKeyBytes+1), nil) }},
		{ErrLong, func(f *Forest) { f.Open(name, 1).Set(0, make([]byte, MaxEntryBytes)) }},
		{ErrTooMuch, func(f *Forest) {
			for i := range 17 {
				f.Open(name, 1).Set(i, make([]byte, 1e6))
			}
		}},
	} {
		err := RunWithPages(s, 64, func(f *Forest) {
			f.Open(name, 1).Remove(0, 50)
			test.use(f)
		})
		if err != test.want || s.Writes > 0 {
			t.Errorf("%d: %v, after %d writes", i, err, s.Writes)
		}
	}
}

func TestAReplacedTreeLeavesOnlyPagesOfAnotherID(t *testing.T) {
	s := filled(t, 100, 64, true)
	old := len(s.Values) - 1
	err := RunWithPages(s, 64, func(f *Forest) {
		from, to := f.Open(name, 1), f.Replace(name, 2)
		for key, value := range from.Range(0, 50, false) {
			to.Put(key, value)
		}
	})
	head, headErr := ParseHead(s.Values["k"])
	if err != nil || headErr != nil || head.Kind != 2 {
		t.Fatal(err, headErr, head)
	}
	for key, value := range s.Values {
		owner, id, isPage := OwnerOf([]byte(key))
		if isPage == (key == "k") || isPage == wire.IsHead(value) || isPage && (!bytes.Equal(owner, name) || key >= "k\x01") {
			t.Errorf("%q is taken for a page of %q: %v", key, owner, isPage)
		} else if isPage && id != head.ID {
			delete(s.Values, key)
			old--
		}
	}
	must(t, s, 64, func(tr *Tree) {
		if old != 0 || tr.Audit()+1 != len(s.Values) || tr.Len() != 50 {
			t.Errorf("%d old pages and %d entries are left", old, tr.Len())
		}
	})
}

// A backup by key, a recovery, or a read beside a write can mix keys of two times. The changes here keep every count.
func TestKeysOfTwoTimesNeverGiveAMixture(t *testing.T) {
	s, r, damaged := filled(t, 200, 64, true), rand.New(rand.NewPCG(3, 4)), 0
	read := func(values map[string][]byte) (all []pair, err error) {
		err = try(&treetest.Store{Values: values}, 64, func(tr *Tree) { all = pairsOf(tr, 0, tr.Len(), false) })
		return all, err
	}
	for i := range 50 {
		before := maps.Clone(s.Values)
		must(t, s, 64, func(tr *Tree) {
			tr.Set(r.IntN(200), numbered(1000+i))
			tr.Set(r.IntN(200), numbered(2000+i))
		})
		for key, value := range before {
			if bytes.Equal(value, s.Values[key]) {
				continue
			}
			mixed, lacking := maps.Clone(s.Values), maps.Clone(s.Values)
			mixed[key] = value
			delete(lacking, key)
			_, err := read(mixed)
			if _, lackErr := read(lacking); err != ErrDamaged || key != "k" && lackErr != ErrDamaged {
				t.Fatalf("with an old %q: %v; without it: %v", key, err, lackErr)
			}
			damaged++
		}
	}
	if damaged < 200 {
		t.Errorf("only %d mixtures were tried", damaged)
	}
}

// The Go client can write anything to a head or a page.
func FuzzAnyBytesInAPageGiveAtWorstAnError(f *testing.F) {
	whole := filled(f, 60, 64, true)
	keys := slices.Sorted(maps.Keys(whole.Values))
	for i, key := range keys {
		for at := range whole.Values[key] {
			if at < 8 || i == 0 {
				f.Add(uint8(i), uint8(at), []byte{1})
			}
		}
	}
	f.Fuzz(func(t *testing.T, page, at uint8, junk []byte) {
		s, key := &treetest.Store{Values: maps.Clone(whole.Values)}, keys[int(page)%len(keys)]
		value := s.Values[key]
		cut := min(int(at), len(value))
		s.Values[key] = slices.Concat(value[:cut], junk, value[min(cut+len(junk), len(value)):])
		err := try(s, 64, func(tr *Tree) {
			tr.Put(numbered(31), name)
			pairsOf(tr, 0, tr.Len(), true)
			tr.Remove(tr.Len()/3, tr.Len()/2)
			tr.Delete(numbered(100))
		})
		if err != nil && (s.Writes > 0 || !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrNoTree)) {
			t.Fatalf("%v, after %d writes", err, s.Writes)
		}
	})
}

func TestATreeIsToldFromAStray(t *testing.T) {
	store, random := treetest.New(), rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		if err := RunWithPages(store, 64, func(f *Forest) {
			tree := f.Open([]byte("k"), 4)
			if from := random.IntN(tree.Len() + 1); random.IntN(20) == 0 {
				tree.Remove(from, from+random.IntN(tree.Len()-from+1))
			} else {
				tree.Insert(from, make([]byte, random.IntN(100)))
			}
		}); err != nil {
			t.Fatal(err)
		}
		var sum Balance
		for key, value := range store.Values {
			_, _, more := Weigh([]byte(key), value)
			sum += more
			if wire.IsStray([]byte(key), value) || !wire.IsStray([]byte(key), append(slices.Clip(value), 0)) || key != "k" && more == 0 {
				t.Fatalf("%q: %q", key, value)
			}
		}
		if sum != 0 {
			t.Fatal("a whole tree is out of balance")
		}
	}
}
