package shelf

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidwall/btree"

	"github.com/drover-kv/drover/internal/base/ranges"
)

var (
	moreSeeds = flag.Int("shelf.times", 1, "run so many times the usual number of seeds")
	firstSeed = flag.Uint64("shelf.from", 0, "the first seed")
)

var everything ranges.Span

func eachSeed(t *testing.T, usual int, test func(t *testing.T, seed uint64)) {
	t.Parallel()
	for i := range uint64(usual * *moreSeeds) {
		t.Run(fmt.Sprint(*firstSeed+i), func(t *testing.T) {
			t.Parallel()
			test(t, *firstSeed+i)
		})
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func noPause(int64) error { return nil }

// A model is what a store should hold.
type model struct{ pairs *btree.Map[string, []byte] }

func newModel() model       { return model{new(btree.Map[string, []byte])} }
func (m model) copy() model { return model{m.pairs.Copy()} }

func (m model) apply(writes []Write) {
	for _, w := range writes {
		if w.Delete {
			m.pairs.Delete(string(w.Key))
		} else {
			m.pairs.Set(string(w.Key), bytes.Clone(w.Value))
		}
	}
}

func (m model) keys(span ranges.Span, back bool) (keys []string) {
	m.pairs.Ascend(span.Start, func(key string, _ []byte) bool {
		within := span.End == "" || key < span.End
		if within {
			keys = append(keys, key)
		}
		return within
	})
	if back {
		slices.Reverse(keys)
	}
	return keys
}

func (m model) value(key string) []byte {
	value, _ := m.pairs.Get(key)
	return value
}

func (m model) drop(span ranges.Span) {
	for _, key := range m.keys(span, false) {
		m.pairs.Delete(key)
	}
}

func (m model) size(span ranges.Span) (size Size) {
	for _, key := range m.keys(span, false) {
		size.add(sizeOf([]byte(key), int64(len(m.value(key)))))
	}
	return size
}

// frozenModel is a Frozen that fails whoever reads what was released.
type frozenModel struct {
	model
	released ranges.Spans
}

func (f *frozenModel) check(span ranges.Span) error {
	for _, released := range f.released {
		if _, overlap := released.Intersect(span); overlap {
			return fmt.Errorf("%v was read after the release of %v", span, released)
		}
	}
	return nil
}

func (f *frozenModel) Get(key, buf []byte) ([]byte, bool, error) {
	value, found := f.pairs.Get(string(key))
	return append(buf, value...), found, f.check(only(key))
}

func (f *frozenModel) Scan(span ranges.Span, back bool, visit func(key, value []byte) bool) error {
	if err := f.check(span); err != nil {
		return err
	}
	for _, key := range f.keys(span, back) {
		if !visit([]byte(key), f.value(key)) {
			break
		}
	}
	return nil
}

func (f *frozenModel) Release(span ranges.Span) error {
	f.released = append(slices.Clip(f.released), span)
	return nil
}

// A rig is a store on a testDisk, its description, and what it should hold.
type rig struct {
	testing.TB
	*Store
	opts        Options
	disk        *testDisk
	rng         *rand.Rand
	description map[string][]byte
	want        model
}

// tiny makes everything happen within a few hundred KB.
var tiny = Options{ShelfBytes: 32 << 10, SpillBytes: 1 << 10, Columns: 3, MemoryBytes: 1 << 20}

func newRig(t testing.TB, opts Options) *rig {
	r := &rig{TB: t, opts: opts, disk: newTestDisk(), rng: rand.New(rand.NewPCG(1, 2)), description: map[string][]byte{}, want: newModel()}
	var err error
	r.Store, err = Create(r.optionsOn(r.disk), r.save)
	must(t, err)
	return r
}

func (r *rig) optionsOn(disk *testDisk) Options {
	opts := r.opts
	opts.FS, opts.Dir = disk, testDir
	return opts
}

func applyTo(description map[string][]byte, changes []Write) {
	for _, w := range changes {
		if w.Delete {
			delete(description, string(w.Key))
		} else {
			description[string(w.Key)] = w.Value
		}
	}
}

func (r *rig) save(changes []Write) error {
	applyTo(r.description, changes)
	return nil
}

// openOn returns a rig with r's description and model, on another disk.
func (r *rig) openOn(disk *testDisk) *rig {
	r.Helper()
	other := &rig{TB: r.TB, opts: r.opts, disk: disk, rng: r.rng, description: maps.Clone(r.description), want: r.want.copy()}
	var err error
	other.Store, err = Open(r.optionsOn(disk), r.description)
	must(r, err)
	return other
}

// restart makes all durable, and then forgets all that is in memory.
func (r *rig) restart() {
	r.Helper()
	r.checkpoint()
	r.Close()
	*r = *r.openOn(r.disk.afterCrash(r.rng))
}

func (r *rig) checkpoint() {
	r.Helper()
	cp, err := r.Checkpoint()
	must(r, err)
	must(r, cp.Commit(r.save))
}

func (r *rig) keepStages() {
	r.Helper()
	cp, err := r.KeepStages()
	must(r, err)
	must(r, cp.Commit(r.save))
}

func (r *rig) write(writes ...Write) {
	r.Helper()
	must(r, r.Apply(writes))
	r.want.apply(writes)
}

func (r *rig) drop(span ranges.Span) {
	r.Helper()
	must(r, r.Drop(span))
	r.want.drop(span)
}

func keyOf(i int) []byte { return fmt.Appendf(nil, "key/%08d", i) }

func spanOf(from, to int) ranges.Span {
	return ranges.Span{Start: string(keyOf(from)), End: string(keyOf(to))}
}

func (r *rig) pair(i, valueBytes int) Write {
	w := Write{Key: keyOf(i), Value: make([]byte, valueBytes)}
	fillRandomly(r.rng, w.Value)
	return w
}

// stage installs keys from one number up to another.
func (r *rig) stage(from, to, valueBytes int) {
	r.Helper()
	st := r.Stage(spanOf(from, to))
	r.want.drop(spanOf(from, to))
	for i := from; i < to; i++ {
		w := r.pair(i, valueBytes)
		must(r, st.Add(w.Key, w.Value))
		r.want.apply([]Write{w})
	}
	must(r, st.Install())
}

// settle does all chores, and returns the errors of reading that they met.
func (r *rig) settle() (met []*ReadError) {
	r.Helper()
	for limit := 200 + 20*r.Stats().Shelves; ; limit-- {
		worked, err := r.Tidy(noPause)
		if failed, ok := errors.AsType[*ReadError](err); ok {
			met = append(met, failed)
		} else {
			must(r, err)
		}
		if !worked {
			break
		} else if limit == 0 {
			r.Fatalf("the chores never end: %+v", r.Stats())
		}
	}
	if r.hasChores(r.currentStats()) {
		r.Fatalf("Run would spin: %+v", r.Stats())
	}
	r.checkpoint()
	must(r, r.Sweep())
	return met
}

// scanFor holds a scan to the model, for up to limit pairs. If the scan fails, it must have shown all before the error's span.
func scanFor(t testing.TB, v *View, want model, span ranges.Span, how manner, limit int) *ReadError {
	t.Helper()
	var keys []string
	if within, overlap := span.Intersect(v.span); overlap {
		keys = want.keys(within, how.back)
	}
	keys = keys[:min(len(keys), limit)]
	n := 0
	err := v.scan(span, how, func(key, value []byte) bool {
		if n >= len(keys) {
			t.Fatalf("scan %+v of %v: %.40q follows the last key", how, span, key)
		}
		if wanted := want.value(keys[n]); string(key) != keys[n] || len(value) != len(wanted) || !how.blank && !bytes.Equal(value, wanted) {
			t.Fatalf("scan %+v of %v: got %.40q = %.8x, want %.40q = %.8x", how, span, key, value, keys[n], wanted)
		}
		n++
		return n < limit
	})
	failed, _ := errors.AsType[*ReadError](err)
	if failed == nil {
		must(t, err)
	}
	if n < len(keys) && (failed == nil ||
		!how.back && keys[n] < failed.Span.Start || how.back && failed.Span.End != "" && keys[n] >= failed.Span.End) {
		t.Fatalf("scan %+v of %v ended before %.40q, with the error %v", how, span, keys[n], err)
	}
	return failed
}

// getFor holds a get to the model. If it fails, the error's span must have the key.
func getFor(t testing.TB, s *Store, want model, key []byte) *ReadError {
	t.Helper()
	got, found, err := s.Get(key, []byte("x"))
	if failed, ok := errors.AsType[*ReadError](err); ok && failed.Span.Contains(key) && !found {
		return failed
	}
	must(t, err)
	if value, present := want.pairs.Get(string(key)); found != present || got[0] != 'x' || !bytes.Equal(got[1:], value) {
		t.Fatalf("get %.40q: got %v %.8x, want %v %.8x", key, found, got[1:], present, value)
	}
	return nil
}

const noLimit = 1 << 40

func holds(t testing.TB, s *Store, want model, how manner) {
	t.Helper()
	v := s.View(everything)
	defer v.Close()
	if failed := scanFor(t, v, want, everything, how, noLimit); failed != nil {
		t.Fatal(failed)
	}
}

// verify reads everything in every way.
func (r *rig) verify() {
	r.Helper()
	for _, how := range []manner{{}, {back: true}, {bulk: true}, {blank: true}} {
		holds(r, r.Store, r.want, how)
	}
	for _, key := range r.want.keys(everything, false) {
		if failed := getFor(r, r.Store, r.want, []byte(key)); failed != nil {
			r.Fatal(failed)
		}
	}
	v, size := r.View(everything), Size{}
	defer v.Close()
	must(r, v.Measure(everything, func(key []byte, valueBytes int) bool {
		size.add(sizeOf(key, int64(valueBytes)))
		return true
	}))
	if findings := r.check(); len(findings) > 0 || size != r.want.size(everything) {
		r.Fatal(findings, size)
	}
	audit(r, r.Store)
}

func (r *rig) check() (findings []Finding) {
	r.Helper()
	v := r.View(everything)
	defer v.Close()
	must(r, v.Check(everything, noPause, func(f Finding) { findings = append(findings, f) }))
	return findings
}

// hasNoLeftovers is for a store that has settled, and has no view or stage.
func (r *rig) hasNoLeftovers() {
	r.Helper()
	var own []string
	for _, f := range r.files {
		if f.pins.Load() != 1 {
			r.Fatalf("%s has %d pins", f.name(), f.pins.Load())
		}
		if f.kind != frozenFile {
			own = append(own, f.name())
		}
	}
	slices.Sort(own)
	if present := r.disk.files(); !slices.Equal(own, present) {
		r.Fatalf("the store has %v, and the disk %v", own, present)
	}
	if stats := r.Stats(); stats.RetiredBytes != 0 || stats.DoomedBytes != 0 {
		r.Fatalf("%+v", stats)
	}
}

// audit checks the invariants of a Store, by entering its shelves into the accounts of another.
func audit(t testing.TB, s *Store) {
	t.Helper()
	s.writing.Lock()
	defer s.writing.Unlock()
	other, reached, buffered := newStore(s.opts), "", 0
	other.chores.mood = s.chores.mood
	users, live := map[*file]int{}, map[*file]int64{}
	for i, h := range s.shelves.Values() {
		if h.span.Start != reached || isEmpty(h.span) || i > 0 && reached == "" || !h.allShown() {
			t.Fatalf("the shelf %v follows one that ends at %q, or hides writes", h.span, reached)
		}
		reached = h.span.End
		h.contents.eachFile(func(f *file) {
			if _, listed := f.users[h]; !listed || s.files[f.number] != f || f.pins.Load() < 1 {
				t.Fatalf("%v uses %s, which does not know that", h.span, f.name())
			}
			users[f]++
		})
		if c := h.contents; c.base != nil {
			live[c.base.file] += c.baseSize.Bytes
			c.base.file.liveBytes -= c.baseSize.Bytes // The next line adds it again.
		}
		other.enter(h)
		other.sums.bufferBytes += h.buffer.memoryBytes()
		if h.buffer.memoryBytes() > 0 {
			buffered++
		}
		if tiers := h.contents.tiers; !slices.IsSortedFunc(tiers, func(a, b tier) int { return int(b.level - a.level) }) || len(tiers) > 8 || len(h.contents.runs) > 12 {
			t.Fatalf("%v has the tiers %+v, and %d runs", h.span, tiers, len(h.contents.runs))
		}
	}
	other.sums.spilledBytes = s.sums.spilledBytes
	for _, f := range s.files {
		if f.kind == baseFile {
			other.sums.baseFileBytes += f.size.Load()
		}
	}
	if reached != "" || other.sums != s.sums || !maps.Equal(other.sharers, s.sharers) || !maps.Equal(other.unsaved, s.unsaved) || buffered != len(s.buffered) {
		t.Fatalf("the shelves end at %q, and the sums are\n%+v, not\n%+v", reached, s.sums, other.sums)
	}
	a, b := &s.chores, &other.chores
	if !slices.Equal(a.due.Values(), b.due.Values()) || !slices.Equal(a.frozen.Values(), b.frozen.Values()) || !slices.Equal(a.unfoldable.Values(), b.unfoldable.Values()) {
		t.Fatal("the sets of chores are wrong")
	}
	for _, f := range s.files {
		if len(f.users) != users[f] || f.liveBytes != live[f] || users[f] == 0 && !f.filling || (s.trays[f.number] == f) != (f.kind == trayFile) {
			t.Fatalf("%s counts %d users of %d, and %d live bytes of %d", f.name(), len(f.users), users[f], f.liveBytes, live[f])
		}
	}
}
