package shelf

import "testing"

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
