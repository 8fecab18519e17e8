package engine

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

func TestBackgroundWritesKeepAheadOfTheIntake(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		name                    string
		intake                  int64
		health                  Health
		flushMiB, compactionMiB int
	}{
		{"quiet", mib, Health{}, 32, 32},
		{"busy", 64 * mib, Health{}, 256, 256},
		{"sublevels pile up", mib, Health{Sublevels: 11}, 32, 128},
		{"in debt", mib, Health{DebtBytes: 2 << 30}, 32, 64},
		{"dead values pile up", mib, Health{OverdueBytes: 480 * mib}, 32, 128},
	} {
		var s spreader
		start := time.Now()
		s.took(0, start.Add(-time.Second))
		s.took(c.intake, start)
		for l, want := range map[*limiter]int{&s.flushes: c.flushMiB, &s.compactions: c.compactionMiB} {
			written := 0
			for now := start; now.Sub(start) < time.Second; written += sliceBytes {
				now = now.Add(s.delay(l, c.health, now))
			}
			if written/mib != want {
				t.Errorf("%s: %d MiB in a second, want %d", c.name, written/mib, want)
			}
			if d := s.delay(l, Health{Stalled: true}, start); d != 0 {
				t.Errorf("%s: a wait of %v while writes are stalled", c.name, d)
			}
		}
	}
}

// Pebble finishes the compactions that are due before its Open returns.
func TestOpeningWithACompactionDue(t *testing.T) {
	dir := t.TempDir()
	db, err := Open(dir, Options{})
	if err != nil {
		t.Fatal(err)
	}
	if err := db.Close(); err != nil {
		t.Fatal(err)
	}
	raw, err := pebble.Open(dir, &pebble.Options{DisableWAL: true, DisableAutomaticCompactions: true, L0StopWritesThreshold: 100})
	if err != nil {
		t.Fatal(err)
	}
	for table := range byte(12) {
		for key := range byte(64) {
			if err := raw.Set(appendDataKey(nil, 1, []byte{key, table}), make([]byte, 4096), pebble.NoSync); err != nil {
				t.Fatal(err)
			}
		}
		if err := raw.Flush(); err != nil {
			t.Fatal(err)
		}
	}
	if err := raw.Close(); err != nil {
		t.Fatal(err)
	}
	db, err = Open(dir, Options{})
	if err != nil {
		t.Fatal(err)
	}
	if err := db.Close(); err != nil {
		t.Fatal(err)
	}
}
