package identity

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/knownbug"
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

func TestTwoWitnessesFindAFork(t *testing.T) {
	for name, c := range map[string]struct {
		forgets, bootsToo, doubts, want bool
	}{
		"a crash":                        {},
		"a copy of blocks":               {forgets: true, want: true},
		"a copy that knows it":           {forgets: true, doubts: true},
		"two copies that have booted":    {bootsToo: true, want: true},
		"two, of which the one knows it": {bootsToo: true, doubts: true},
	} {
		a, b := NewWitness(nil), NewWitness(nil)
		first := History{}.Begin(NewNonce(false))
		ended, _ := first.EndedAt(100)
		_ = errors.Join(a.Admit(1, first), b.Admit(1, ended.Begin(NewNonce(c.doubts))))
		a.Observe(1, 1, 100)
		if c.forgets {
			a.Observe(1, 1, 101)
		}
		if c.bootsToo {
			_ = a.Admit(1, ended.Begin(NewNonce(false)))
		}
		if one, other := a.All().Forks(b.All()), b.All().Forks(a.All()); (len(one) > 0) != c.want || !slices.Equal(one, other) {
			t.Errorf("%s: they find %v and %v", name, one, other)
		} else if a.All().Forgotten(b.All(), one) != c.want {
			t.Errorf("%s: the first does not know whether what it saw has been forgotten", name)
		}
	}
}

func TestTwoWitnessesFindAForkAfterManyBoots(t *testing.T) {
	a, b := NewWitness(nil), NewWitness(nil)
	h := History{}.Begin(NewNonce(false))
	_ = a.Admit(1, h)
	a.Observe(1, 1, 101)
	for range 5 {
		h, _ = h.EndedAt(100)
		h = h.Begin(NewNonce(false))
		_ = b.Admit(1, h)
	}
	if len(a.All().Forks(b.All())) == 0 {
		t.Error("they find no fork")
	}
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

// The second witness admits the copy at each of its boots, and restarts as often.
func TestAWitnessKeepsMoreBootsThanAHandshakeTells(t *testing.T) {
	dir, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	a, b := NewWitness(nil), NewWitness(nil)
	h := History{}.Begin(NewNonce(false))
	_ = a.Admit(1, h)
	sound := a.All()
	a.Observe(1, 1, 101)
	for range maxBoots + 2*recentBoots {
		h, _ = h.EndedAt(100)
		h = h.Begin(NewNonce(false))
		told, _ := DecodeHistory(h.Append(nil))
		admitted := b.Admit(1, told)
		saved := dir.SaveSightings(b.All())
		seen, loaded := dir.LoadSightings()
		if err := errors.Join(admitted, saved, loaded); err != nil {
			t.Fatal(err)
		}
		b = NewWitness(seen)
	}
	if found, imagined := a.All().Forks(b.All()), sound.Forks(b.All()); len(found) != 1 || len(imagined) != 0 {
		t.Errorf("they find %v, and %v if nothing was forgotten", found, imagined)
	}
	if often, _ := dir.loadSightings(sightingsFile, dir.Identity().Cluster); len(often[1].Before) > recentBoots {
		t.Errorf("%d boots are written every second", len(often[1].Before))
	}
}

// No peer admits the copy until it has booted more often than a handshake tells.
func TestTwoWitnessesFindAForkAfterManyUnseenBoots(t *testing.T) {
	for _, wholeComesFirst := range []bool{false, true} {
		dir, err := Open(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		defer dir.Close()
		a, b := NewWitness(nil), NewWitness(nil)
		h := History{}.Begin(NewNonce(false))
		_ = a.Admit(1, h)
		sound := a.All()
		a.Observe(1, 1, 101)
		for range 2 * maxBoots {
			h, _ = h.EndedAt(100)
			h = h.Begin(NewNonce(false))
		}
		first, _ := DecodeHistory(h.Append(nil))
		second, _ := DecodeHistory(h.Whole())
		if wholeComesFirst {
			first, second = second, first
		}
		err = errors.Join(b.Admit(1, first), dir.SaveSightings(b.All()))
		b.Observe(1, h.Latest().Boot, 7)
		err = errors.Join(err, b.Admit(1, second), dir.SaveSightings(b.All()))
		seen, loaded := dir.LoadSightings()
		if err := errors.Join(err, loaded); err != nil {
			t.Fatal(err)
		}
		if found, imagined := a.All().Forks(seen), sound.Forks(seen); len(found) != 1 || len(imagined) != 0 || seen[1].Synced != 7 {
			t.Errorf("they find %v, and %v if nothing was forgotten; the second has seen it at %d", found, imagined, seen[1].Synced)
		}
	}
}

// The witness has as many boots as it may keep, so that filling a gap does not change their number.
func TestBootsThatFillAGapAreSavedAtTheLimit(t *testing.T) {
	dir, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	h := make(History, keptBoots)
	for i := range h {
		h[i] = BootRecord{Boot: wire.Boot(i + 1), Nonce: NewNonce(false), End: 100}
	}
	b := NewWitness(Sightings{2: {}, 3: {}, 4: {}, 5: {}})
	forgotten := h[len(h)-2*maxBoots]
	for _, told := range []History{h[:len(h)-3*maxBoots], h[len(h)-maxBoots:], h} {
		if err := errors.Join(b.Admit(1, told), dir.SaveSightings(b.All())); err != nil {
			t.Fatal(err)
		}
	}
	seen, err := dir.LoadSightings()
	if away := (Sightings{1: {Boot: forgotten.Boot, Nonce: forgotten.Nonce, Synced: 101}}); err != nil || len(away.Forks(seen)) != 1 {
		t.Errorf("they find no fork: %v", err)
	}
}

func TestWitnessesKnowWhenTheyCannotJudge(t *testing.T) {
	away := Sightings{1: {Boot: 2}}
	for name, c := range map[string]struct {
		seen Sighting
		want int
	}{
		"never seen":              {},
		"the same boot":           {seen: Sighting{Boot: 2}},
		"that boot is remembered": {seen: Sighting{Boot: 4, Before: []BootRecord{{Boot: 2}, {Boot: 3}}}},
		"it is not":               {seen: Sighting{Boot: 4, Before: []BootRecord{{Boot: 3}}}, want: 1},
		"noted by 0.1.0":          {seen: Sighting{Boot: 3}, want: 1},
	} {
		other := Sightings{1: c.seen}
		if one, two := away.Unjudged(other), other.Unjudged(away); len(one) != c.want || len(two) != c.want {
			t.Errorf("%s: they cannot judge %v and %v", name, one, two)
		}
	}
}

// The only other witness runs 0.1.0, which keeps a store's latest boot and none before.
func TestAForkIsFoundBesideAWitnessOfTheFirstVersion(t *testing.T) {
	if knownbug.Expect(t, "fork-beyond-comparison", "they find no fork") {
		return
	}
	a, b := NewWitness(nil), NewWitness(nil)
	h := History{}.Begin(NewNonce(false))
	_ = a.Admit(1, h)
	a.Observe(1, 1, 101)
	h, _ = h.EndedAt(100)
	_ = b.Admit(1, h.Begin(NewNonce(false)))
	if len(a.All().Forks(Sightings{1: b.Seen(1)})) == 0 {
		t.Error("they find no fork")
	}
}
