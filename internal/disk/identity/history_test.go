package identity

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
)

// A disk is what one copy of a store holds.
type disk struct {
	history  History
	position uint64
}

// boot starts the store, and returns whether the witness lets it talk.
func (d *disk) boot(t *testing.T, w *Witness) error {
	t.Helper()
	ended, err := d.history.EndedAt(d.position)
	if err != nil {
		return err
	}
	asked := ended.Explain(w.Seen(1))
	d.history = ended.Begin(rand.Uint64())
	if admitted := w.Admit(1, d.history); (asked == nil) != (admitted == nil) {
		t.Fatalf("asking says %v, but connecting says %v", asked, admitted)
	}
	return asked
}

func (d *disk) write(w *Witness, bytes uint64) {
	d.position += bytes
	w.Observe(1, d.history.Latest().Boot, d.position)
}

func TestCopiesAreCaught(t *testing.T) {
	for name, goOn := range map[string]func(original, backup *disk, w, away *Witness){
		"the original wrote more":   func(original, _ *disk, w, _ *Witness) { original.write(w, 1) },
		"the original booted again": func(original, _ *disk, w, _ *Witness) { original.boot(t, w) },
		"both booted again": func(original, backup *disk, w, away *Witness) {
			original.boot(t, w)
			backup.boot(t, away)
		},
		"the copy has since overtaken the original": func(original, backup *disk, w, away *Witness) {
			original.write(w, 1)
			for range 5 {
				backup.boot(t, away)
				backup.write(away, 1000)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, original := NewWitness(nil), new(disk)
			original.boot(t, w)
			original.write(w, 100)
			backup := *original
			goOn(original, &backup, w, NewWitness(nil))
			for range 3 { // Trying again must not wear the evidence away.
				if err := backup.boot(t, w); !errors.Is(err, ErrOutdated) {
					t.Fatalf("the copy got in: %v", err)
				}
			}
			if err := original.boot(t, w); err != nil {
				t.Fatalf("the original was blamed: %v", err)
			}
		})
	}
}

func TestARunningStoreIsOutdatedByItsCopy(t *testing.T) {
	w, original := NewWitness(nil), new(disk)
	original.boot(t, w)
	clone := *original
	if err := clone.boot(t, w); err != nil {
		t.Fatal(err)
	}
	if err := w.Admit(1, original.history); !errors.Is(err, ErrOutdated) {
		t.Fatalf("two copies may talk at once: %v", err)
	}
}

func TestAnOldLogUnderANewIdentityIsCaughtWithoutPeers(t *testing.T) {
	w, d := NewWitness(nil), &disk{position: 100}
	d.boot(t, w)
	d.boot(t, w)
	d.position = 99
	if err := d.boot(t, NewWitness(nil)); !errors.Is(err, ErrOutdated) {
		t.Fatal(err)
	}
}

// Stores crash before and after recording a boot, witnesses miss boots and
// heartbeats, and lose what they had not saved.
func TestCrashesAreNeverMistaken(t *testing.T) {
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		d, w := new(disk), NewWitness(nil)
		var saved Sightings
		d.boot(t, w)
		for range 300 {
			switch rng.IntN(6) {
			case 0:
				if err := d.boot(t, w); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			case 1:
				for range rng.IntN(2 * maxBoots) {
					d.boot(t, NewWitness(nil))
				}
			case 2:
				d.write(w, rng.Uint64N(100))
			case 3:
				d.position += rng.Uint64N(100) // Written, and never reported.
			case 4:
				saved, _ = w.Since(^uint64(0))
			case 5:
				w = NewWitness(saved)
			}
		}
	}
}

func FuzzDecodeHistory(f *testing.F) {
	f.Add(History{}.Begin(7).Begin(8).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		h, err := DecodeHistory(b)
		if err != nil {
			return
		}
		if again, err := DecodeHistory(h.appendAll(nil)); err != nil || !slices.Equal(h, again) {
			t.Fatalf("%v came back as %v, %v", h, again, err)
		}
	})
}

func TestACopyJudgesASightingThatItsPeersAreNoLongerSent(t *testing.T) {
	w, d := NewWitness(nil), new(disk)
	d.boot(t, w)
	backup := *d
	d.write(w, 1)
	for range 2 * maxBoots {
		backup.boot(t, NewWitness(nil))
	}
	if _, err := DecodeHistory(backup.history.Append(nil)); err != nil || !errors.Is(backup.history.Explain(w.Seen(1)), ErrOutdated) {
		t.Errorf("the copy has worn the evidence away, or cannot be heard: %v", err)
	}
}
