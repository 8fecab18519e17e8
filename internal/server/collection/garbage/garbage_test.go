package garbage

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/server/collection/tree"
	"github.com/drover-kv/drover/internal/server/collection/tree/treetest"
)

// A world has keys, and lets a test act before each step of a walk.
type world struct {
	*treetest.Store
	t         *testing.T
	restoring bool
	touches   int64 // Any change that it counts ends all watches.

	steps  int
	before func(step int)
}

func newWorld(t *testing.T) *world { return &world{Store: treetest.New(), t: t, before: func(int) {}} }

func (w *world) run(use func(*tree.Forest)) {
	if err := tree.RunWithPages(w.Store, 64, use); err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) push(name string, n int) {
	w.run(func(f *tree.Forest) {
		for range n {
			f.Open([]byte(name), 1).Insert(0, []byte(strings.Repeat("e", 40)))
		}
	})
}

// length reads every page.
func (w *world) length(name string) (n int) {
	w.run(func(f *tree.Forest) {
		t := f.Open([]byte(name), 1)
		for range t.Range(0, t.Len(), false) {
			n++
		}
	})
	return n
}

func (w *world) step() {
	w.steps++
	w.before(w.steps)
}

func (w *world) do(req wire.Request) (r wire.Response, _ error) {
	w.step()
	switch req.Op {
	case wire.Scan:
		for _, key := range slices.Sorted(maps.Keys(w.Values)) {
			if key >= string(req.Key) && len(r.Pairs) == int(req.Limit) {
				r.Resume = []byte(key)
				break
			} else if key >= string(req.Key) {
				r.Pairs = append(r.Pairs, wire.Pair{Key: []byte(key)})
			}
		}
	case wire.Get:
		value, found := w.Values[string(req.Key)]
		r = wire.Response{Code: map[bool]wire.Code{false: wire.No}[found], Value: value, Number: w.touches}
	case wire.Commit:
		t := wire.ReadTransaction(codec.NewReader(req.Value))
		if slices.ContainsFunc(t.Conditions, func(c wire.Condition) bool { return c.Number != w.touches }) {
			return wire.Response{Code: wire.No}, nil
		}
		for _, step := range t.Steps {
			delete(w.Values, string(step.Key))
		}
	}
	return r, nil
}

func (w *world) walk() (deleted int, _ error) {
	w.steps = 0
	restoring := func() (bool, error) { w.step(); return w.restoring, nil }
	return Collector{Do: w.do, Restoring: restoring, Pace: func(int) error { return nil }}.Walk(nil, nil)
}

func TestAWalkTakesAllDeadPagesAndNothingElse(t *testing.T) {
	w := newWorld(t)
	for _, name := range []string{"deleted", "live", "made again", "overwritten", "renamed"} {
		w.push(name, 3*keysAtOnce)
	}
	w.push("torn", 10)
	w.Values["torn"], w.Values[string(wire.MessageKey(1, 1))] = []byte(wire.HeadMark), []byte("message")
	w.Values["overwritten"] = []byte("text")
	w.run(func(f *tree.Forest) { f.Copy(f.Open([]byte("renamed"), 1), []byte("new name")) })
	for _, name := range []string{"deleted", "made again", "renamed"} {
		delete(w.Values, name)
	}
	dead := func(key string, _ []byte) bool {
		owner, _, isPage := wire.OwnerOf([]byte(key))
		return isPage && slices.Contains([]string{"deleted", "made again", "overwritten", "renamed"}, string(owner))
	}
	garbage := maps.Clone(w.Values)
	maps.DeleteFunc(garbage, func(key string, value []byte) bool { return !dead(key, value) })
	w.push("made again", 20)
	want := maps.Clone(w.Values)
	maps.DeleteFunc(want, func(key string, _ []byte) bool { return garbage[key] != nil })

	if n, err := w.walk(); n != len(garbage) || err != nil || !maps.EqualFunc(w.Values, want, slices.Equal) {
		t.Errorf("of %d dead pages it took %d, and left %d keys of %d: %v", len(garbage), n, len(w.Values), len(want), err)
	}
	if n := w.length("new name"); n != 3*keysAtOnce {
		t.Errorf("the renamed one has %d entries", n)
	}
	if n, _ := w.walk(); n != 0 || w.steps > 10 {
		t.Errorf("a second walk took %d pages in %d steps", n, w.steps)
	}
}

// A restore writes pages and head in any order, under their old ID, once it has found their keys gone.
func TestAWalkTakesNoPageOfARestoreWheneverThatBeginsOrEnds(t *testing.T) {
	const never = 9
	for begins := range never {
		for ends := begins; ends <= never; ends++ {
			w := newWorld(t)
			w.push("list", 20)
			backup := maps.Clone(w.Values)
			delete(w.Values, "list")
			w.before = func(step int) {
				if step == begins {
					w.restoring, w.touches = true, w.touches+1
					maps.Copy(w.Values, backup)
					delete(w.Values, "list")
				}
				if step == ends {
					w.restoring, w.Values["list"] = false, backup["list"]
				}
			}
			w.before(0)
			_, err := w.walk()
			for step := w.steps + 1; step <= never; step++ {
				w.before(step)
			}
			if err != nil && err != ErrRestoring || !maps.EqualFunc(w.Values, backup, slices.Equal) {
				t.Errorf("from step %d to step %d: %d keys of %d are left: %v", begins, ends, len(w.Values), len(backup), err)
			}
		}
	}
}

func TestAWalkSparesACollectionThatTakesTheKeyMeanwhile(t *testing.T) {
	for at := 1; at <= 6; at++ {
		for how, takeKey := range map[string]func(*world){
			"a push": func(w *world) { w.push("list", 30) },
			"a rename": func(w *world) {
				w.run(func(f *tree.Forest) { f.Copy(f.Open([]byte("other"), 1), []byte("list")) })
			},
		} {
			t.Run(fmt.Sprint(how, " before step ", at), func(t *testing.T) {
				w := newWorld(t)
				w.push("list", 20)
				w.push("other", 30)
				delete(w.Values, "list")
				w.before = func(step int) {
					if step == at {
						takeKey(w)
					}
				}
				if n, err := w.walk(); n == 0 || err != nil || w.length("list") != 30 {
					t.Errorf("it took %d pages: %v", n, err)
				}
			})
		}
	}
}
