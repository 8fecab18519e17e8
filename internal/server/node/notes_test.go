package node

import (
	"log/slog"
	"maps"
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/identity"
)

func TestWhoIsOwedNotes(t *testing.T) {
	dir, err := identity.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	w, err := newWitness(dir, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	connect := func(from ranges.NodeID, h identity.History) { _, _ = w.vouch(from, string(h.Append(nil))) }
	owes := func(when string, want ...ranges.NodeID) {
		t.Helper()
		if got := slices.Sorted(maps.Keys(w.owed)); !slices.Equal(got, want) {
			t.Errorf("%s, notes are owed to %v, and not to %v", when, got, want)
		}
		clear(w.owed)
	}
	first := identity.History{}.Begin(identity.NewNonce(false))
	connect(2, first)
	connect(3, first)
	owes("when they connect", 2, 3)
	w.observe(2, &wire.Heartbeat{Boot: 1, Synced: 100})
	owes("after a heartbeat")
	w.observe(2, &wire.Heartbeat{Boot: 1, Synced: 50})
	owes("after a heartbeat that goes back", 2)
	old, _ := first.EndedAt(50)
	old = old.Begin(identity.NewNonce(false))
	connect(2, old)
	owes("when an old copy connects", 2, 3)
	connect(2, old)
	owes("when it tries again", 2)
}

func TestAWitnessLearnsTheBootsThatAHandshakeLeavesOut(t *testing.T) {
	dir, err := identity.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	w, err := newWitness(dir, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	h := identity.History{}.Begin(identity.NewNonce(false))
	away := identity.Sightings{2: {Boot: 1, Nonce: h[0].Nonce, Synced: 101}}
	for range 100 {
		h, _ = h.EndedAt(100)
		h = h.Begin(identity.NewNonce(false))
	}
	if _, err := w.vouch(2, string(h.Append(nil))); err != nil {
		t.Fatal(err)
	}
	w.learn(2, h.Whole())
	if len(w.compare(away)) != 1 {
		t.Error("it finds no fork")
	}
}
