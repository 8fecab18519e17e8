package shelf

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// roomy has shelves so large that the pages of a checkpoint do not count.
var roomy = Options{ShelfBytes: 128 << 10, SpillBytes: 4 << 10, Columns: 4, MemoryBytes: 4 << 20}

// churn makes n writes, with all chores done in between. It returns the bytes written for each of theirs, and the most that the disk held.
func (r *rig) churn(n, valueBytes int, key func() int) (written float64, mostBytes int64) {
	before, total := r.Stats().WrittenBytes, 0
	for done := 0; done < n; {
		var writes []Write
		for bytes := 0; bytes < 8<<10; done++ {
			w := r.pair(key(), valueBytes)
			writes, bytes, total = append(writes, w), bytes+len(w.Key)+len(w.Value), total+len(w.Key)+len(w.Value)
		}
		r.write(writes...)
		for worked := true; worked; {
			var err error
			worked, err = r.Tidy(noPause)
			must(r, err)
		}
		if r.Stats().WantsCheckpoint {
			r.checkpoint()
		}
		must(r, r.Sweep())
		mostBytes = max(mostBytes, r.disk.bytes())
		if held := r.Stats().MemoryBytes; held > r.opts.MemoryBytes+32<<10 {
			r.Fatalf("%d bytes of memory: %+v", held, r.Stats())
		}
	}
	return float64(r.Stats().WrittenBytes-before) / float64(total), mostBytes
}

func (r *rig) count(kinds ...string) *int {
	n := 0
	r.disk.before = func(op operation) error {
		if slices.Contains(kinds, op.kind) {
			n++
		}
		return nil
	}
	return &n
}

func TestSteadyWritesTakeBoundedRoomAndWear(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.stage(0, 4000, 1000)
	r.checkpoint()
	written, most := r.churn(12000, 1000, func() int { return r.rng.IntN(4000) })
	if files := float64(most) / float64(r.want.size(everything).Bytes); written > 2.8 || files > 1.6 || r.Stats().ShortOfMemory {
		t.Fatalf("written ×%.2f, files ×%.2f: %+v", written, files, r.Stats())
	}
	r.verify()
}

func TestAColdShelfKeepsItsBase(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.stage(0, 4000, 1000)
	cold := r.shelfOf(string(keyOf(3000))).contents.base
	written, _ := r.churn(8000, 1000, func() int { return r.rng.IntN(pick(r.rng, append(slices.Repeat([]int{200}, 40), 4000)...)) })
	if written > 1.6 || r.Stats().Carries == 0 || r.shelfOf(string(keyOf(3000))).contents.base != cold {
		t.Fatalf("written ×%.2f: %+v", written, r.Stats())
	}
	r.restart()
	r.verify()
}

// The largest tray then holds nothing but what was carried into it.
func TestCarriedValuesAreNotCarriedForEver(t *testing.T) {
	t.Parallel()
	opts := roomy
	opts.Columns = 16
	r := newRig(t, opts)
	r.stage(0, 8000, 1000)
	for _, h := range r.shelves.Values() {
		if h.span.Start >= string(keyOf(2000)) {
			h.column = 0
		}
	}
	for i := 2000; i < 8000; i += 12 {
		r.write(r.pair(i, 1000))
	}
	for range 20 {
		for range 250 {
			r.write(r.pair(r.rng.IntN(2000), 1000))
		}
		r.settle()
	}
	if stats := r.Stats(); stats.Carries == 0 || stats.Folds == 0 {
		t.Fatalf("%+v", stats)
	}
}

func TestSmallValuesBringFoldsForward(t *testing.T) {
	t.Parallel()
	opts := roomy
	opts.MemoryBytes = 96 << 10
	r := newRig(t, opts)
	r.stage(0, 30000, 16)
	for range 20 {
		r.churn(1000, 16, func() int { return r.rng.IntN(30000) })
		if stats := r.Stats(); stats.ListBytes > stats.listRoom {
			t.Fatalf("%+v", stats)
		}
	}
	holds(t, r.Store, r.want, manner{})
}

func TestWithNextToNoMemoryItSaysSoAndWorks(t *testing.T) {
	t.Parallel()
	opts := roomy
	opts.MemoryBytes, opts.OpenFiles = 4<<10, 2
	r := newRig(t, opts)
	r.stage(0, 2000, 1000)
	r.churn(400, 1000, func() int { return r.rng.IntN(2000) })
	r.verify()
	if stats := r.Stats(); !stats.ShortOfMemory || stats.Loads == 0 || r.disk.handles > 2+len(r.trays) {
		t.Fatalf("%d files are open: %+v", r.disk.handles, stats)
	}
}

func TestLongKeysMakeNoLargeIndex(t *testing.T) {
	t.Parallel()
	r := newRig(t, Options{})
	st := r.Stage(everything)
	for i := range 1000 {
		// Neighbours differ only at the end, and every other one from the start.
		w := Write{Key: fmt.Appendf(nil, "%04d%s%d", i/2, bytes.Repeat([]byte{'-'}, 4000), i%2), Value: make([]byte, 2000)}
		must(t, st.Add(w.Key, w.Value))
		r.want.apply([]Write{w})
	}
	must(t, st.Install())
	if stats := r.Stats(); stats.IndexBytes > stats.BaseBytes/16 {
		t.Fatalf("%+v", stats)
	}
	holds(t, r.Store, r.want, manner{back: true})
}

func TestAShelfThatGrowsIsDivided(t *testing.T) {
	t.Parallel()
	r, next := newRig(t, roomy), 0
	written, _ := r.churn(4000, 1000, func() int { next++; return next })
	for _, h := range r.shelves.Values() {
		if h.contents.bytes() > 4*roomy.ShelfBytes || written > 2.8 {
			t.Fatalf("%v has %d bytes; written ×%.2f", h.span, h.contents.bytes(), written)
		}
	}
	r.verify()
}

func TestDeletesAndDropsGiveRoomBack(t *testing.T) {
	t.Parallel()
	for name, remove := range map[string]func(r *rig, from, to int){
		"drops": func(r *rig, from, to int) { r.drop(spanOf(from, to)) },
		"deletes": func(r *rig, from, to int) {
			for i := from; i < to; i++ {
				r.write(Write{Key: keyOf(i), Delete: true})
			}
			r.checkpoint()
		},
	} {
		r := newRig(t, roomy)
		r.stage(0, 4000, 1000)
		r.restart()
		for i := 0; i < 4000; i += 100 {
			remove(r, i, i+90)
		}
		r.settle()
		r.hasNoLeftovers()
		r.verify()
		if stats, data := r.Stats(), r.want.size(everything).Bytes; r.disk.bytes()-stats.TrayBytes > 2*data {
			t.Fatalf("after %s, %d bytes of files for %d: %+v", name, r.disk.bytes(), data, stats)
		}
	}
}

func TestSmallStagesShareAFileAndASyncAndThenAShelf(t *testing.T) {
	t.Parallel()
	r := newRig(t, Options{})
	syncs := r.count("create", "sync")
	for i := range 2000 {
		r.stage(10*i, 10*i+3, 50)
	}
	r.checkpoint()
	if *syncs != 2 {
		t.Fatalf("%d files and syncs", *syncs)
	}
	r.settle()
	if stats := r.Stats(); stats.Shelves > fewShelves || stats.Folds > 2 {
		t.Fatalf("%+v", stats)
	}
	r.restart()
	r.verify()
}

func TestRestartsLeaveFewTrays(t *testing.T) {
	r := newRig(t, Options{Columns: 2})
	for i := range 50 {
		r.write(r.pair(i, 10))
		r.settle()
		r.restart()
	}
	if len(r.trays) > 8 {
		t.Fatalf("%d trays", len(r.trays))
	}
	r.verify()
}

func TestAStartReadsNothingAndAGetOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t, Options{ShelfBytes: 16 << 20})
	r.stage(0, 1000, 1000)
	for i := range tierLists*tierLists + tierLists + 2 {
		r.write(r.pair(i*3, 1000))
		must(t, r.change(func() error { return errors.Join(r.spill(inOrder(r.buffered), false), r.saveRuns()) }))
	}
	r.checkpoint()
	operations := r.count("open", "read", "write", "create", "remove")
	r = r.openOn(r.disk)
	if *operations != 0 {
		t.Fatalf("the start made %d operations", *operations)
	}
	reads := r.count("read")
	getFor(t, r.Store, r.want, keyOf(1))
	if *reads != 2+1+1+1+1 { // Lists of three levels, the index, and a block.
		t.Fatalf("the first get made %d reads", *reads)
	}
	*reads = 0
	for i := range 1000 {
		getFor(t, r.Store, r.want, keyOf(i))
	}
	if *reads != 1000 {
		t.Fatalf("1000 gets made %d reads", *reads)
	}
	r.verify()
}

func TestACheckpointDescribesOnlyWhatChanged(t *testing.T) {
	r := newRig(t, tiny)
	r.stage(0, 5000, 100)
	r.checkpoint()
	r.write(r.pair(7, 10))
	for _, want := range []int{3, 1} { // The shelf, its tray and the head; and then only the head.
		cp, err := r.Checkpoint()
		must(t, err)
		if _, err := r.Checkpoint(); !errors.Is(err, ErrCheckpointOpen) || len(cp.changes) != want {
			t.Fatal(err, cp.changes)
		}
		must(t, cp.Commit(r.save))
	}
}

func TestWeighingReadsLittleAndFindsTheMiddle(t *testing.T) {
	t.Parallel()
	r := newRig(t, Options{})
	r.stage(0, 10000, 1000)
	for range 4000 { // The front is overwritten, the middle shrinks, and the end grows.
		r.write(r.pair(r.rng.IntN(3000), 1000), Write{Key: keyOf(3000 + r.rng.IntN(3000)), Delete: true}, r.pair(9000+r.rng.IntN(5000), 500))
	}
	for _, span := range []ranges.Span{everything, spanOf(0, 5000), spanOf(2000, 12000)} {
		before, got, want := r.Stats().ReadBytes, Size{}, r.want.size(span)
		v, front := r.View(span), ranges.Span{Start: span.Start}
		must(t, v.Weigh(span, func(key []byte, amount Size) {
			if got.Bytes < want.Bytes/2 {
				front.End = string(key)
			}
			got.add(amount)
		}))
		v.Close()
		near := func(got, want int64) bool { return got > want*95/100 && got < want*105/100 }
		if read := r.Stats().ReadBytes - before; !near(got.Bytes, want.Bytes) || !near(got.Pairs, want.Pairs) || !near(2*r.want.size(front).Bytes, want.Bytes) || read > 1200<<10 {
			t.Fatalf("%v weighs %v and not %v, with half in %v, after reading %d bytes", span, got, want, front, read)
		}
	}
}

func TestBadInputIsRefusedAndChangesNothing(t *testing.T) {
	r := newRig(t, tiny)
	r.stage(0, 10, 10)
	for _, keys := range [][]int{{2, 1}, {2, 2}, {0}, {9}} {
		st := r.Stage(spanOf(1, 9))
		for _, i := range keys {
			_ = st.Add(keyOf(i), nil)
		}
		if err := st.Install(); !errors.Is(err, ErrOutOfOrder) {
			t.Fatal(keys, err)
		}
	}
	st := r.Stage(everything)
	st.Abort()
	if st.Install() == nil || !errors.Is(r.Adopt(everything, Size{}), ErrNoFrozen) {
		t.Fatal("an aborted stage, or no frozen data, was taken")
	}
	if err := r.Apply(slices.Repeat([]Write{r.pair(1, 1<<20)}, MaxBatchBytes>>20)); !errors.Is(err, ErrTooLarge) {
		t.Fatal(err)
	}
	r.verify()
	closed, open := r.View(everything), r.View(everything)
	closed.Close()
	closed.Close()
	errs := []error{closed.Scan(everything, nil)}
	r.Close()
	_, _, err := r.Get(keyOf(1), nil)
	for i, err := range append(errs, err, open.ScanBack(everything, nil), r.Apply(nil), r.Drop(everything)) {
		if !errors.Is(err, ErrClosed) {
			t.Fatal(i, err)
		}
	}
}

func TestAQueueDoesNotReadItsPastAgainAndAgain(t *testing.T) {
	t.Parallel()
	for _, back := range []bool{false, true} {
		const pairs, pops = 8000, 3000
		r := newRig(t, Options{ShelfBytes: 8 << 20})
		r.stage(0, pairs, 1000)
		r.checkpoint()
		before, queue := r.Stats(), spanOf(100, pairs-100)
		for range pops {
			var head []byte
			v := r.View(queue)
			must(t, v.scan(queue, manner{back: back}, func(key, _ []byte) bool { head = bytes.Clone(key); return false }))
			v.Close()
			r.write(Write{Key: head, Delete: true})
			_, err := r.Tidy(noPause)
			must(t, err)
		}
		stats := r.Stats()
		read, written := (stats.ReadBytes-before.ReadBytes)/pops, (stats.WrittenBytes-before.WrittenBytes)/pops
		t.Logf("each pop read %d bytes, and wrote %d", read, written)
		if read > 100<<10 || written > 3<<10 || stats.Shelves > 5 || r.want.pairs.Len() != pairs-pops {
			t.Fatalf("%+v", stats)
		}
		holds(t, r.Store, r.want, manner{})
	}
}

func TestWritersDoNotWaitForWholeSyncs(t *testing.T) {
	t.Parallel()
	r := newRig(t, Options{})
	r.disk.syncsWhole = true
	syncs := r.count("writeback", "sync")
	for i := range 100 {
		r.write(r.pair(i, 100<<10))
	}
	if *syncs > 1 {
		t.Fatalf("%d syncs", *syncs)
	}
	r.restart()
	r.verify()
}
