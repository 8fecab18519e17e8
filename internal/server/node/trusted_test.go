package node

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/drover-kv/drover/internal/base/wake"
	"github.com/drover-kv/drover/internal/disk/identity"
)

func TestATrustedHistoryWarnsOnlyIfItLacksWhatWasSeen(t *testing.T) {
	first := identity.History{}.Begin(1)
	ended, _ := first.EndedAt(100)
	trusted := ended.Begin(2)
	for name, c := range map[string]struct {
		met    identity.History
		synced uint64
		warns  bool
	}{
		"seen before":                  {first, 100, false},
		"seen in that boot":            {trusted, 500, false},
		"seen in a later boot":         {trusted.Begin(3), 500, false},
		"seen further":                 {first, 101, true},
		"seen in another boot":         {ended.Begin(7), 0, true},
		"seen in more boots elsewhere": {ended.Begin(7).Begin(8), 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			inc := newJudge(t)
			dir := inc.dir
			if _, err := inc.witness.vouch(2, string(c.met.Append(nil))); err != nil {
				t.Fatal(err)
			}
			inc.witness.Observe(2, c.met.Latest().Boot, c.synced)
			if err := inc.learnTrusted(identity.Trusted{2: {trusted}}); err != nil {
				t.Fatal(err)
			}
			if fork, warns := dir.Fork(); warns != c.warns {
				t.Errorf("it warns: %v, %+v", warns, fork)
			}
			if kept, _ := dir.LoadTrusted(); len(kept[2]) != 1 || kept[2][0].Latest() != trusted.Latest() {
				t.Errorf("it has kept %v", kept)
			}
		})
	}
}

func TestADamagedRecordOfTrustRaisesNoFalseAlarm(t *testing.T) {
	path := t.TempDir()
	dir, err := identity.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	seen := identity.Sightings{2: {Boot: 3, Nonce: 3}, 3: {Boot: 3, Nonce: 3}}
	if err := errors.Join(dir.SaveSightings(seen), os.WriteFile(filepath.Join(path, "trusted.json"), []byte{0}, 0o600)); err != nil {
		t.Fatal(err)
	}
	inc := &incarnation{cfg: Config{Log: slog.New(slog.DiscardHandler)}, dir: dir, forked: wake.NewSignal()}
	inc.witness, _ = newWitness(dir, inc.cfg.Log)
	warnsOf := func(heard identity.Trusted) bool {
		if err := inc.learnTrusted(heard); err != nil {
			t.Fatal(err)
		}
		_, warns := dir.Fork()
		return warns
	}
	twoBoots := identity.History{}.Begin(1).Begin(2)
	if warnsOf(identity.Trusted{2: {twoBoots}}) {
		t.Fatal("it holds a later boot against a record that it had lost")
	}
	if !warnsOf(identity.Trusted{2: {twoBoots}, 3: {twoBoots}}) {
		t.Error("it excuses a record that is new")
	}
}

func TestASecondTrustIsJudgedWhateverItsBoot(t *testing.T) {
	old := identity.History{}.Begin(1)
	sound := old.Begin(2).Begin(3)
	for name, c := range map[string]struct {
		second identity.History
		kept   int // With two, it must warn.
	}{
		"the same":                       {sound, 1},
		"an earlier one of that disk":    {old.Begin(2), 1},
		"a later one of that disk":       {sound.Begin(4), 1},
		"an old disk with fewer boots":   {old.Begin(7), 2},
		"an old disk with as many boots": {old.Begin(7).Begin(8), 2},
		"an old disk with more boots":    {old.Begin(7).Begin(8).Begin(9), 2},
	} {
		t.Run(name, func(t *testing.T) {
			inc := newJudge(t)
			if _, err := inc.witness.vouch(2, string(sound.Append(nil))); err != nil {
				t.Fatal(err)
			}
			if err := errors.Join(inc.learnTrusted(identity.Trusted{2: {sound}}), inc.learnTrusted(identity.Trusted{2: {c.second}})); err != nil {
				t.Fatal(err)
			}
			kept, _ := inc.dir.LoadTrusted()
			if _, warns := inc.dir.Fork(); warns != (c.kept == 2) || len(kept[2]) != c.kept {
				t.Errorf("it warns: %v, and passes on %v", warns, kept)
			}
		})
	}
}

func newJudge(t *testing.T) *incarnation {
	dir, err := identity.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dir.Close() })
	inc := &incarnation{cfg: Config{Log: slog.New(slog.DiscardHandler)}, dir: dir, forked: wake.NewSignal()}
	inc.witness, _ = newWitness(dir, inc.cfg.Log)
	return inc
}
