package shelf

import (
	"fmt"
	"syscall"
	"testing"
)

func TestMoodsAndRoomAgainstAModel(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		w := newWorld(t, 4e6+seed)
		for range 20 {
			spare := pick[int64](w.rng, 0, 3*w.Store.opts.ShelfBytes, mostSize)
			w.Store.opts.Spare, w.Store.opts.BusyTrayBytes = func() int64 { return spare }, pick[int64](w.rng, 0, 1<<20)
			must(w, w.SetMood(pick(w.rng, Usual, Quiet, Thrifty, Patient)))
			if span, _, _ := w.randomSpan(); w.rng.IntN(3) == 0 {
				must(w, w.Rewrite(span))
			}
			w.surveyAll()
			for range 40 {
				w.step()
			}
		}
		w.Store.opts.Spare = w.opts.withDefaults().Spare // Frozen data waits for room.
		w.run(0)
	})
}

func TestAPatientStoreFoldsNothingThatIsAboutToBeDropped(t *testing.T) {
	r := newRig(t, roomy)
	r.stage(0, 4000, 1000)
	must(r, r.SetMood(Patient))
	loads := r.Stats().Loads
	for round := range 4 {
		for i := 20 * round; i < 4000; i += 100 {
			r.drop(spanOf(i, i+20))
			r.settle()
		}
	}
	if stats := r.Stats(); stats.Folds > 0 || stats.Loads > loads {
		t.Fatalf("%+v", stats)
	}
	must(r, r.SetMood(Usual))
	r.settle()
	r.verify()
	if data := r.want.size(everything).Bytes; r.disk.bytes() > 2*data {
		t.Fatalf("%d bytes of files for %d", r.disk.bytes(), data)
	}
}

func TestOnlyABusyStoreKeepsMoreInTrays(t *testing.T) {
	opts := roomy
	opts.BusyTrayBytes = 16 << 20
	r := newRig(t, opts)
	r.stage(0, 4000, 1000)
	for i := range 4000 {
		r.write(r.pair(i, 1000))
	}
	r.settle()
	if stats := r.Stats(); stats.Folds > 0 {
		t.Fatalf("%+v", stats)
	}
	must(r, r.SetMood(Quiet))
	r.settle()
	r.verify()
	if stats := r.Stats(); stats.TrayBytes > stats.BaseBytes/2 {
		t.Fatalf("%+v", stats)
	}
}

// Each delete puts more into a tray than it frees of a base.
func TestDeletesOfLongKeysFreeAFullDisk(t *testing.T) {
	t.Parallel()
	const pairs = 8000
	r := newRig(t, roomy)
	key := func(i int) []byte { return fmt.Appendf(keyOf(i), "%01000d", i) }
	st := r.Stage(everything)
	for i := range pairs {
		must(t, st.Add(key(i), nil))
	}
	must(t, st.Install())
	r.checkpoint()
	size := r.disk.bytes() + 5*roomy.ShelfBytes // What a node has at its reserve.
	r.Store.opts.Spare = func() int64 { return size - r.disk.bytes() }
	r.disk.before = func(op operation) error {
		if op.kind == "write" && !IsTray(op.name) && r.disk.bytes()+op.length > size {
			return syscall.ENOSPC
		}
		return nil
	}
	must(t, r.SetMood(Thrifty))
	for n, i := range r.rng.Perm(pairs) {
		r.write(Write{Key: key(i), Delete: true})
		// Deletes outrun the folds, unless they are slowed.
		for folds := 0; folds == 0 && n%50 == 0 || r.Delay(1<<20).Milliseconds() > 100; folds++ {
			if _, err := r.Tidy(noPause); err != nil || folds > 1000 {
				t.Fatalf("after %d deletes: %v: %+v", n, err, r.Stats())
			}
			r.checkpoint()
			must(t, r.Sweep())
		}
	}
	r.settle()
	r.verify()
	if r.disk.bytes() > roomy.ShelfBytes {
		t.Fatalf("%d bytes are left: %+v", r.disk.bytes(), r.Stats())
	}
}

func TestTheKeysOfOneShelfTakeLittleOfTheMemory(t *testing.T) {
	t.Parallel()
	opts := roomy
	opts.ShelfBytes, opts.MemoryBytes, opts.BusyTrayBytes = 1<<20, 5<<19, 64<<20
	r := newRig(t, opts)
	for i := 0; r.Delay(1<<20).Seconds() < 1; i++ { // No fold runs.
		r.write(Write{Key: fmt.Appendf(keyOf(i), "%0200d", i)})
		if stats := r.Stats(); stats.ListBytes > opts.MemoryBytes/4 {
			t.Fatalf("writers have not been slowed: %+v", stats)
		}
	}
	r.settle()
	r.verify()
	if r.Stats().ListBytes > 0 || r.Braking() > 1 {
		t.Fatalf("%+v", r.Stats())
	}
}
