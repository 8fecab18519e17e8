package shelf

import (
	"errors"
	"syscall"
	"testing"
)

func (r *rig) surveyAll() {
	for from, more := "", true; more; {
		from, more = r.survey(from)
	}
}

func TestValuesThatHaveShrunkGiveRoomBack(t *testing.T) {
	t.Parallel()
	for mood, every := range map[Mood]int{Usual: 2, Quiet: 5, Thrifty: 11} {
		r := newRig(t, roomy)
		r.stage(0, 4000, 2000)
		for i := 0; i < 4000; i += every {
			r.write(r.pair(i, 4))
		}
		r.restart()
		must(t, r.SetMood(mood))
		r.surveyAll()
		r.settle()
		r.verify()
		if stats, data := r.Stats(), r.want.size(everything).Bytes; stats.BaseBytes > data*108/100 {
			t.Fatalf("%d bytes of data: %+v", data, stats)
		}
	}
}

// The deletes stay in their buffers, and no pair of the average size would be worth a fold.
func TestDeletingLargeValuesAmongSmallKeysGivesRoomBack(t *testing.T) {
	t.Parallel()
	for _, frozen := range []bool{false, true} {
		opts, old := roomy, &frozenModel{model: newModel()}
		opts.Frozen, opts.AwaitsFrozen = old, func(bool) bool { return true }
		r := newRig(t, opts)
		for i := range 20000 {
			r.write(r.pair(i, map[bool]int{true: 40 << 10}[i%400 == 0]))
		}
		if frozen {
			old.model = r.want.copy()
			must(t, r.Adopt(everything, r.want.size(everything)))
		} else {
			must(t, r.Rewrite(everything))
		}
		must(t, r.SetMood(Thrifty))
		r.settle()
		before := r.Stats().BaseBytes
		for i := 0; i < 20000; i += 400 {
			r.write(Write{Key: keyOf(i), Delete: true})
		}
		r.surveyAll()
		r.settle()
		r.verify()
		if stats := r.Stats(); stats.BaseBytes > before/8 {
			t.Fatalf("the bases had %d bytes: %+v", before, stats)
		}
	}
}

func TestASurveyFoldsNothingThatHasNotShrunk(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.stage(0, 4000, 1000)
	for i := 0; i < 4000; i += 5 {
		r.write(r.pair(i, 1000), Write{Key: append(keyOf(i), 'a')}, Write{Key: append(keyOf(i), 'b')})
	}
	must(t, r.SetMood(Quiet))
	r.surveyAll()
	r.settle()
	reads := r.count("read")
	r.surveyAll()
	if stats := r.Stats(); stats.Folds > 0 || stats.ShrunkBytes > 0 || *reads > 0 {
		t.Fatalf("a second survey made %d reads: %+v", *reads, stats)
	}
}

func TestASurveyTellsOfWhatItCannotRead(t *testing.T) {
	t.Parallel()
	var troubles error
	opts := roomy
	opts.OnTrouble = func(err error) { troubles = errors.Join(troubles, err) }
	r := newRig(t, opts)
	r.stage(0, 10, 10)
	r.write(r.pair(1, 1))
	r.checkpoint()
	r.disk.before = func(operation) error { return syscall.EIO }
	r.surveyAll()
	if !errors.Is(troubles, syscall.EIO) {
		t.Fatal(troubles)
	}
}
