package shelf

import (
	"errors"
	"syscall"
	"testing"
)

// These aim at orders of events that the random tests meet too seldom. Each was written for a planted mistake that those missed.

// once has the disk do something just before the next operation of a kind, and then fail it with what that returns.
func (r *rig) once(kind string, do func() error) {
	r.disk.before = func(op operation) error {
		if op.kind != kind {
			return nil
		}
		r.disk.before = nil
		return do()
	}
}

func TestAGetKeepsItsFiles(t *testing.T) {
	r := newRig(t, tiny)
	r.stage(0, 100, 100)
	r.restart()
	was := r.want.copy()
	r.once("open", func() error {
		r.drop(everything)
		r.checkpoint()
		return r.Sweep()
	})
	if failed := getFor(t, r.Store, was, keyOf(1)); failed != nil {
		t.Fatal(failed)
	}
	r.settle()
	r.hasNoLeftovers()
}

func TestFrozenDataStaysUntilItsCopyIsDurable(t *testing.T) {
	opts, frozen := tiny, &frozenModel{model: newModel()}
	opts.Frozen = frozen
	r := newRig(t, opts)
	frozen.apply([]Write{r.pair(1, 10), r.pair(11, 10)})
	r.want = frozen.copy()
	must(t, errors.Join(r.Adopt(spanOf(0, 10), Size{1, 1 << 20}), r.Adopt(spanOf(10, 20), Size{1, 1 << 20})))
	_, err := r.Tidy(noPause)
	must(t, errors.Join(err, r.Sweep()))
	if len(frozen.released) > 0 {
		t.Fatal("released before any checkpoint")
	}
	r.checkpoint()
	must(t, r.Sweep())
	r.restart()
	if spans := r.FrozenSpans(); len(frozen.released) != 1 || frozen.released[0] != spanOf(0, 10) || len(spans) != 1 || spans[0] != spanOf(10, 20) {
		t.Fatalf("released %v, and still needs %v", frozen.released, spans)
	}
	r.verify()
	r.opts.Frozen = nil
	if _, err := Open(r.optionsOn(r.disk), r.description); !errors.Is(err, ErrNoFrozen) {
		t.Fatal(err)
	}
}

func TestAStageIsKeptAloneAndWhateverBecameOfIt(t *testing.T) {
	r := newRig(t, tiny)
	r.stage(0, 1000, 100)
	r.checkpoint()
	r.stage(1000, 1100, 100)
	r.stage(1100, 1101, 100)
	kept := r.want.copy()
	r.write(r.pair(1, 10))
	r.drop(spanOf(1000, 1101))
	must(t, r.Sweep())
	writes := r.count("write")
	r.keepStages()
	must(t, r.Sweep())
	if *writes != 0 {
		t.Fatalf("%d writes", *writes)
	}
	r.want = kept
	r = r.openOn(r.disk.afterCrash(r.rng))
	r.verify()
	r.restart()
	r.verify()
}

// The kernel reports a failed write once, to whoever asks first. The sync that follows then succeeds.
func TestAFailedWriteBackFailsTheCheckpointThatItHarmed(t *testing.T) {
	r := newRig(t, Options{})
	r.write(r.pair(0, 10))
	cp, err := r.Checkpoint()
	must(t, err)
	r.once("writeback", func() error { return syscall.EIO })
	r.write(r.pair(1, 2*extentBytes))
	if err := cp.Commit(func([]Write) error { panic("saved") }); !errors.Is(err, syscall.EIO) || !errors.Is(r.Apply(nil), syscall.EIO) {
		t.Fatal(err)
	}
}

func TestATrimKeepsWhatWasWrittenAfterItsSuggestion(t *testing.T) {
	r := newRig(t, Options{ShelfBytes: 1 << 20})
	r.stage(0, 1000, 100)
	for i := range 20 {
		r.write(Write{Key: keyOf(i), Delete: true})
	}
	holds(t, r.Store, r.want, manner{})
	r.write(r.pair(5, 10))
	r.settle()
	if stats := r.Stats(); stats.Folds != 1 || r.shelfOf(string(keyOf(5))).span.End != string(keyOf(20)) {
		t.Fatalf("there was no trim: %+v", stats)
	}
	r.verify()
}
