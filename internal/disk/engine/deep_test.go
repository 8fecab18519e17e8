package engine_test

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
)

const deepKeys = 4000

func deepPair(k int) string { return fmt.Sprintf("k%04d=%s", k, SeparatedValue) }

// overwriteSome flushes one key in every step, and returns what merging them down wrote.
func overwriteSome(t *testing.T, db *engine.DB, home engine.Home, first, step int) (compactedBytes int64) {
	before := db.CompactedBytesNow()
	for k := first; k < deepKeys; k += step {
		Write(db, home, deepPair(k))
	}
	Must(t, db.FlushNow())
	Must(t, db.CompactNow())
	return db.CompactedBytesNow() - before
}

func TestASnapshotsValuesAreCopiedOnlyByTheirFirstCompaction(t *testing.T) {
	db := open(t, vfs.NewMem())
	var pairs []string
	for k := range deepKeys {
		pairs = append(pairs, deepPair(k))
	}
	home := CommitStage(t, db, 1, pairs...)
	overwriteSome(t, db, home, 0, 100)
	for first := 1; first < 4; first++ {
		if wrote := overwriteSome(t, db, home, first, 100); wrote > deepKeys*int64(len(SeparatedValue))/10 {
			t.Errorf("compaction %d wrote %d bytes", first+1, wrote)
		}
	}
}

func TestAViewOfManyFilesOfValuesTakesFewReads(t *testing.T) {
	const files = 20
	home := engine.Home{Space: 1}
	db, err := engine.Open("db", engine.Options{FS: vfs.NewMem()})
	Must(t, err)
	defer db.Close()
	for first := range files {
		overwriteSome(t, db, home, first, files)
	}
	before, pairs := db.Metrics().FileReads, 0
	view := db.View(home.Space, Everything)
	Must(t, view.Scan(func(_, _ []byte) bool { pairs++; return true }))
	Must(t, view.Close())
	Expect(t, "pairs", pairs, deepKeys)
	if reads := db.Metrics().FileReads - before; reads > deepKeys/20 {
		t.Errorf("%d pairs took %d reads", pairs, reads)
	}
}

func TestMemtablesGrowOnlyWithBothMemoryAndDisk(t *testing.T) {
	const mib, gib, tib = 1 << 20, 1 << 30, 1 << 40
	for _, c := range []struct{ memory, disk, want int64 }{
		{512 * mib, 4 * tib, 64 * mib},
		{16 * gib, 20 * gib, 128 * mib},
		{gib, 40000 * mib, 200 * mib},
		{896 * mib, 250 * gib, 192 * mib},
		{16 * gib, 250 * gib, 256 * mib},
		{16 * gib, tib, 512 * mib},
		{64 * gib, 16 * tib, gib},
	} {
		Expect(t, fmt.Sprint(c), engine.Options{MemoryBytes: c.memory, DiskBytes: c.disk}.MemtableBytes(), c.want)
	}
}

func TestTheRowCacheLendsMemoryWhileThereAreManyKeys(t *testing.T) {
	var lent atomic.Int64
	db, err := engine.Open("db", engine.Options{FS: vfs.NewMem(), MemoryBytes: 4 << 20, RowCacheBytes: 3 << 19, OnLoan: lent.Store})
	Must(t, err)
	defer db.Close()
	home, key := engine.Home{Space: 1}, func(k int) string { return fmt.Sprintf("%0300d", k) }
	const keys = 20_000
	for k := range keys {
		Write(db, home, key(k)+"="+SeparatedValue)
	}
	Must(t, db.FlushNow())
	Eventually(t, "every stripe has lent", func() bool {
		Expect(t, "a key", get(t, db, 1, key(rand.IntN(keys))), ">"+SeparatedValue)
		return lent.Load() == 3<<18
	})
	Drop(db, home, Everything)
	Must(t, db.FlushNow())
	Must(t, db.CompactNow())
	Eventually(t, "nearly all is taken back", func() bool { return lent.Load() <= 1<<16 })
}

func TestTheRowCacheLendsMemoryToTheHeap(t *testing.T) {
	var lent atomic.Int64
	db, err := engine.Open("db", engine.Options{FS: vfs.NewMem(), MemoryBytes: 4 << 20, RowCacheBytes: 16 << 20, OnHeapLoan: lent.Store})
	Must(t, err)
	defer db.Close()
	Write(db, engine.Home{Space: 1}, "key=value")
	for _, c := range []struct{ asked, lent int64 }{{3 << 20, 3 << 20}, {1 << 40, 12 << 20}, {1 << 10, 0}} {
		db.LendToHeap(c.asked)
		Eventually(t, fmt.Sprint(c.lent, " bytes are lent"), func() bool { return lent.Load() == c.lent })
		Expect(t, "the key", get(t, db, 1, "key"), ">value")
	}
}
