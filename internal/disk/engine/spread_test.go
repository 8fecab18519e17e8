package engine

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestBackgroundWritesKeepAheadOfTheIntake(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		name                    string
		intake                  int64
		health                  Health
		flushMiB, compactionMiB int
	}{
		{"quiet", mib, Health{}, 32, 64},
		{"busy", 64 * mib, Health{}, 128, 128},
		{"a little behind", 64 * mib, Health{Sublevels: 6}, 128, 256},
		{"sublevels pile up", mib, Health{Sublevels: 10}, 32, 512},
		{"after a round of L0", mib, Health{DebtBytes: 4 << 30}, 32, 64},
		{"in debt", mib, Health{DebtBytes: 6 << 30}, 32, 128},
		{"dead values pile up", mib, Health{OverdueBytes: 320 * mib}, 32, 128},
	} {
		s := spreader{memtableBytes: UsualMemtableBytes}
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

func openInMemory(t *testing.T) *DB {
	db, err := Open("db", Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return db
}

// flushKeys flushes keys that lie between those of any other round, and returns the work that they brought in.
func flushKeys(t *testing.T, db *DB, round byte, keys, valueBytes int) (intake int64) {
	var b Batch
	for i := range keys {
		b.Add(PutData, Home{Space: 1}, []byte{byte(i >> 8), byte(i), round}, make([]byte, valueBytes))
	}
	same := newLayer(1)
	same.add(&b, 0)
	db.Write(&b)
	if err := db.FlushNow(); err != nil {
		t.Fatal(err)
	}
	return same.work()
}

// Its values stay in their files, so it writes few bytes.
func TestACompactionRestsForItsKeys(t *testing.T) {
	const keys = 40_000
	db := openInMemory(t)
	for round := range byte(2) {
		flushKeys(t, db, round, keys/2, separatedBytes)
	}
	if err := db.CompactNow(); err != nil {
		t.Fatal(err)
	}
	l := &db.spreader.compactions
	l.mu.Lock()
	defer l.mu.Unlock()
	if work := l.work.Load(); work < keys*keyWork || l.free.IsZero() {
		t.Errorf("%d keys were compacted for %d of work, with rests until %v", keys, work, l.free)
	}
}

// Otherwise flushes would fall behind a steady load of such values, until writes stall.
func TestAFlushIsNoMoreWorkThanCameIn(t *testing.T) {
	for _, valueBytes := range []int{0, 16, separatedBytes - 1, separatedBytes, 4096} {
		db := openInMemory(t)
		intake := flushKeys(t, db, 0, 4000, valueBytes)
		if work := db.spreader.flushes.work.Load(); work > intake*5/4 || work < intake*3/4 {
			t.Errorf("values of %d bytes came in as %d of work, and took %d to flush", valueBytes, intake, work)
		}
	}
}

func TestAWritePaysForNoMoreKeysThanItCanHoldAndForNoneOnAFullDisk(t *testing.T) {
	var db DB
	db.spreader.unpaidKeys.Store(1 << 30)
	if first, second := db.keysWork(100), db.keysWork(100); first != 100*keyWork || second != 0 {
		t.Errorf("two writes of 100 bytes pay %d and %d", first, second)
	}
	db.spreader.unpaidKeys.Store(10)
	db.cells.Store(new([][]byte))
	if work := db.keysWork(100); work != 0 {
		t.Errorf("a full disk pays %d", work)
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
