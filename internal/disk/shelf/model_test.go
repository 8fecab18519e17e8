package shelf

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// A world does seeded, random things to a rig, on one goroutine. Others happen in the pauses of a fold, and between the halves of a checkpoint.
type world struct {
	*rig
	keys, valueBytes int
	padding          string // It makes keys long.
	weights          []int  // Of the actions.
	frozen           *frozenModel

	durable   model // As of the description.
	open      *Checkpoint
	openModel model
	installed []*heldStage // Since the last checkpoint began.
	views     []heldView
	stages    []*heldStage
	folding   bool

	crashEverywhere bool
	failOneIn       int
	faults          int // How many have been injected.
	trace           *xxhash.Digest
	did             Stats
	crashes         int
}

type heldView struct {
	*View
	want model
}

type heldStage struct {
	*Stage
	left  []string
	added []Write
}

func pick[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

func newWorld(t *testing.T, seed uint64) *world {
	rng := rand.New(rand.NewPCG(seed, 0))
	w := &world{
		keys: pick(rng, 30, 300, 300, 1500), valueBytes: pick(rng, 4, 100, 100, 700), padding: strings.Repeat("-", pick(rng, 0, 0, 0, 200)),
		frozen: &frozenModel{model: newModel()}, durable: newModel(), trace: xxhash.New(),
	}
	w.rig = newRig(t, Options{
		ShelfBytes: pick[int64](rng, 8<<10, 16<<10, 64<<10), SpillBytes: pick[int64](rng, 1, 512, 4<<10), Columns: pick(rng, 1, 2, 5),
		MemoryBytes: pick[int64](rng, 2<<10, 64<<10, 8<<20), OpenFiles: pick(rng, 1, 100), Frozen: w.frozen,
	})
	w.rng, w.disk.before = rng, w.before
	for _, a := range w.actions() {
		w.weights = append(w.weights, a.weight*pick(rng, a.least, 2, 2, 6)) // Each world favours some, and may lack others.
	}
	if rng.IntN(3) == 0 {
		w.adopt()
	}
	return w
}

func (w *world) key(i int) []byte {
	if i == 0 {
		return nil
	}
	return fmt.Appendf(nil, "%c%s%04d%s", 'a'+i*5/(w.keys+1), w.padding, i/3, []string{"", "\x00", "\xff"}[i%3])
}

func (w *world) randomKey() []byte {
	if w.rng.IntN(3) == 0 {
		return w.key(w.rng.IntN(w.keys/20 + 1))
	}
	return w.key(w.rng.IntN(w.keys))
}

func (w *world) randomValue() []byte {
	n := w.rng.IntN(2*w.valueBytes + 1)
	if w.rng.IntN(300) == 0 {
		n = w.rng.IntN(20 << 10)
	}
	value := make([]byte, n)
	fillRandomly(w.rng, value)
	return value
}

// randomSpan returns one that is mostly short, and the numbers of its keys. It may be empty, backward or endless.
func (w *world) randomSpan() (span ranges.Span, from, to int) {
	from = w.rng.IntN(w.keys)
	to = min(max(from-1+w.rng.IntN(pick(w.rng, 4, w.keys/10, w.keys/10, w.keys)), 1), w.keys)
	span = ranges.Span{Start: string(w.key(from)), End: string(w.key(to))}
	if to == w.keys {
		span.End = ""
	}
	return span, from, to
}

func (w *world) adopt() {
	for i := range w.keys {
		if w.rng.IntN(3) > 0 {
			w.frozen.apply([]Write{{Key: w.key(i), Value: w.randomValue()}})
		}
	}
	w.want = w.frozen.copy()
	for from := 0; from < w.keys; from += w.keys / 5 {
		span := ranges.Span{Start: string(w.key(from)), End: string(w.key(from + w.keys/5))}
		must(w, w.Adopt(span, w.frozen.size(span)))
	}
	w.beginCheckpoint()
	w.commit()
}

// before sees each operation of the disk.
func (w *world) before(op operation) error {
	fmt.Fprint(w.trace, op)
	if w.crashEverywhere && op.changesDisk() {
		w.tryCrash()
	}
	if w.failOneIn == 0 || w.rng.IntN(w.failOneIn) > 0 {
		return nil
	}
	w.faults++
	if op.kind == "read" || op.kind == "write" {
		return pick[error](w.rng, syscall.EIO, syscall.ENOSPC, errSilentlyShort)
	}
	return syscall.EIO
}

// tryCrash opens what a crash would leave now, and leaves the world as it is.
func (w *world) tryCrash() {
	w.crashes++
	opts := w.optionsOn(w.disk.afterCrash(w.rng))
	opts.Frozen, opts.MemoryBytes = &frozenModel{w.frozen.model, w.frozen.released}, 1<<20
	s, err := Open(opts, w.description)
	must(w, err)
	must(w, s.Sweep())
	holds(w, s, w.durable, manner{bulk: true})
	s.Close()
}

// ok reports whether f succeeded. It may fail only if the disk did meanwhile, and must not call that damage.
func (w *world) ok(f func() error) bool {
	w.Helper()
	faults := w.faults
	err := f()
	if err != nil && (w.faults == faults && w.failure == nil || errors.Is(err, ErrDamaged)) {
		w.Fatal(err)
	}
	return err == nil
}

func asError(failed *ReadError) error {
	if failed == nil {
		return nil
	}
	return failed
}

type action struct {
	weight, least int
	do            func()
}

func (w *world) actions() []action {
	return []action{
		{60, 1, w.writeSome}, {15, 1, w.getSome}, {8, 1, w.scanSome}, {3, 0, w.dropSome}, {8, 0, w.stageSome}, {5, 0, w.viewSome},
		{16, 1, w.checkpointSome}, {10, 0, w.tidy}, {4, 1, func() { w.ok(w.Sweep) }}, {1, 0, w.crash},
		{1, 0, func() { span, _, _ := w.randomSpan(); w.ok(func() error { return w.Renew(span) }) }},
		{1, 1, func() { w.ok(w.Retry) }},
	}
}

func (w *world) step() {
	total := 0
	for _, weight := range w.weights {
		total += weight
	}
	n := w.rng.IntN(total)
	for i, a := range w.actions() {
		if n < w.weights[i] {
			a.do()
			break
		}
		n -= w.weights[i]
	}
	audit(w, w.Store)
	if w.failure != nil {
		if w.Apply(nil) == nil {
			w.Fatal("a store that has failed took a write")
		}
		w.crash()
	}
}

func (w *world) writeSome() {
	writes := make([]Write, 1+w.rng.IntN(pick(w.rng, 1, 8, 40)))
	deleteOneIn, next, ascend := pick(w.rng, 1, 5, 5, 5, 1000, 1000), w.rng.IntN(w.keys), w.rng.IntN(4) == 0
	for i := range writes {
		writes[i] = Write{w.randomKey(), w.randomValue(), w.rng.IntN(deleteOneIn) == 0}
		if ascend {
			writes[i].Key = w.key((next + i) % w.keys)
		}
	}
	if w.ok(func() error { return w.Apply(writes) }) {
		w.want.apply(writes)
	}
	for _, write := range writes {
		clear(write.Key)
		clear(write.Value)
	}
}

func (w *world) getSome() {
	for range 8 {
		w.ok(func() error { return asError(getFor(w, w.Store, w.want, w.randomKey())) })
	}
}

func (w *world) scanView(v *View, want model) {
	span, _, _ := w.randomSpan()
	span = pick(w.rng, span, everything)
	how := pick(w.rng, manner{}, manner{back: true}, manner{back: true}, manner{bulk: true}, manner{blank: true})
	w.ok(func() error { return asError(scanFor(w, v, want, span, how, pick(w.rng, 1, 10, noLimit))) })
	if w.rng.IntN(4) > 0 {
		return
	}
	var got, wanted Size
	last, later := "", 0
	weighed := w.ok(func() error {
		return v.Weigh(span, func(key []byte, amount Size) {
			if string(key) < last || !span.Contains(key) {
				w.Fatalf("weighing %v, %q follows %q", span, key, last)
			}
			last = string(key)
			got.add(amount)
		})
	})
	if within, overlap := span.Intersect(v.span); overlap {
		wanted = want.size(within)
	}
	for _, p := range v.parts {
		n := int(p.later().keys)
		if p.buffer != nil {
			n += len(p.buffer.entries)
		}
		later = max(later, n)
	}
	if weighed && later < samples && got != wanted {
		w.Fatalf("%v weighs %v, not %v", span, got, wanted)
	}
}

func (w *world) scanSome() {
	v := w.View(everything)
	defer v.Close()
	w.scanView(v, w.want)
}

func (w *world) viewSome() {
	i := w.rng.IntN(3)
	if i >= len(w.views) {
		span, _, _ := w.randomSpan()
		w.views = append(w.views, heldView{w.View(pick(w.rng, span, everything)), w.want.copy()})
		return
	}
	w.scanView(w.views[i].View, w.views[i].want)
	if w.rng.IntN(3) == 0 {
		w.views[i].Close()
		w.views = slices.Delete(w.views, i, i+1)
	}
}

func (w *world) dropSome() {
	span, _, _ := w.randomSpan()
	if w.ok(func() error { return w.Drop(span) }) {
		w.want.drop(span)
	}
}

func (w *world) stageSome() {
	i := w.rng.IntN(2)
	if i >= len(w.stages) {
		span, from, to := w.randomSpan()
		st := &heldStage{Stage: w.Stage(span)}
		for ; from < to; from += 1 + w.rng.IntN(2) {
			st.left = append(st.left, string(w.key(from)))
		}
		i, w.stages = len(w.stages), append(w.stages, st)
	}
	st, sound := w.stages[i], true
	for n := w.rng.IntN(w.keys); sound && n > 0 && len(st.left) > 0; n, st.left = n-1, st.left[1:] {
		write := Write{Key: []byte(st.left[0]), Value: w.randomValue()}
		sound, st.added = w.ok(func() error { return st.Add(write.Key, write.Value) }), append(st.added, write)
	}
	switch n := w.rng.IntN(8); {
	case !sound || n == 0:
		st.Abort()
	case len(st.left) > 0:
		return
	case n < 3:
		if w.ok(st.Finish) {
			return
		}
		st.Abort()
	case w.ok(st.Install):
		w.want.drop(st.span)
		w.want.apply(st.added)
		w.installed = append(w.installed, st)
	}
	w.stages = slices.Delete(w.stages, i, i+1)
}

func (w *world) checkpointSome() {
	if w.open == nil {
		pick(w.rng, w.beginCheckpoint, w.beginCheckpoint, w.beginKeepingStages)()
		if w.rng.IntN(3) == 0 {
			return
		}
	}
	w.commit()
}

func (w *world) beginCheckpoint() {
	w.ok(func() (err error) {
		w.openModel = w.want.copy()
		w.open, err = w.Checkpoint()
		if err == nil {
			w.installed = nil
		}
		return err
	})
}

func (w *world) beginKeepingStages() {
	w.openModel = w.durable.copy()
	for _, st := range w.installed {
		w.openModel.drop(st.span)
		w.openModel.apply(st.added)
	}
	w.installed = nil
	w.ok(func() (err error) {
		w.open, err = w.KeepStages()
		return err
	})
}

func (w *world) commit() {
	cp := w.open
	if cp == nil {
		return
	}
	w.open = nil
	w.ok(func() error {
		return cp.Commit(func(changes []Write) error {
			err := w.before(operation{kind: "save"})
			if err == nil || w.rng.IntN(2) == 0 { // A save that fails may have happened.
				applyTo(w.description, changes)
				w.durable = w.openModel
			}
			if w.crashEverywhere {
				w.tryCrash()
			}
			return err
		})
	})
}

var errEndedFold = errors.New("the test ends this fold")

func (w *world) tidy() {
	if w.folding {
		return
	}
	w.folding = true
	defer func() { w.folding = false }()
	busy := pick(w.rng, 0, 2, 6)
	for range 1 + w.rng.IntN(3) {
		w.ok(func() error {
			budget := 20
			_, err := w.Tidy(func(int64) error {
				for n := w.rng.IntN(busy + 1); n > 0 && budget > 0; n, budget = n-1, budget-1 {
					w.step()
				}
				if w.rng.IntN(300) == 0 {
					return errEndedFold
				}
				return nil
			})
			if errors.Is(err, errEndedFold) {
				return nil
			}
			return err
		})
	}
}

func (w *world) letGo() {
	for _, v := range w.views {
		v.Close()
	}
	for _, st := range w.stages {
		st.Abort()
	}
	w.views, w.stages = nil, nil
}

// crash goes on with what a crash leaves.
func (w *world) crash() {
	if w.folding {
		return
	}
	w.count()
	w.letGo()
	w.disk, w.want, w.open, w.installed = w.disk.afterCrash(w.rng), w.durable.copy(), nil, nil
	w.opts.Columns = pick(w.rng, w.opts.Columns, 1, 3)
	var err error
	w.Store, err = Open(w.optionsOn(w.disk), maps.Clone(w.description))
	must(w, err)
	if w.rng.IntN(2) == 0 { // Otherwise it goes on with nothing loaded.
		holds(w, w.Store, w.want, manner{})
	}
	w.disk.before = w.before
}

func (w *world) count() {
	stats := w.Stats()
	w.did.Folds, w.did.Carries, w.did.Loads = w.did.Folds+stats.Folds, w.did.Carries+stats.Carries, w.did.Loads+stats.Loads
}

// run ends by checking that the store comes to rest, and leaks nothing.
func (w *world) run(steps int) {
	for range steps {
		w.step()
	}
	w.failOneIn, w.crashEverywhere = 0, false
	w.commit()
	w.letGo()
	must(w, w.Retry())
	if met := w.settle(); len(met) > 0 {
		w.Fatal(met)
	}
	w.verify()
	w.hasNoLeftovers()
	if spans := w.FrozenSpans(); len(spans) > 0 {
		w.Fatalf("%v are still frozen", spans)
	}
	w.count()
	w.Close()
	if w.disk.handles != 0 {
		w.Fatalf("%d files are still open", w.disk.handles)
	}
	w.Logf("%d folds, %d carries, %d loads, %d crashes, %d faults", w.did.Folds, w.did.Carries, w.did.Loads, w.crashes, w.faults)
}

func TestAgainstAModel(t *testing.T) {
	eachSeed(t, 16, func(t *testing.T, seed uint64) { newWorld(t, seed).run(1000) })
}

func TestACrashAtEveryWriteAndSync(t *testing.T) {
	eachSeed(t, 12, func(t *testing.T, seed uint64) {
		w := newWorld(t, 1e6+seed)
		w.crashEverywhere = true
		w.run(200)
	})
}

func TestFailedAndShortIO(t *testing.T) {
	eachSeed(t, 24, func(t *testing.T, seed uint64) {
		w := newWorld(t, 2e6+seed)
		w.failOneIn = pick(w.rng, 10, 50, 300)
		w.run(600)
	})
}

func TestASeedDecidesEveryOperationOfTheDisk(t *testing.T) {
	eachSeed(t, 2, func(t *testing.T, seed uint64) {
		var traces [2]uint64
		for i := range traces {
			w := newWorld(t, 3e6+seed)
			w.failOneIn = 200
			w.run(500)
			traces[i] = w.trace.Sum64()
		}
		if traces[0] != traces[1] {
			t.Fatal("two runs of one seed differ")
		}
	})
}
