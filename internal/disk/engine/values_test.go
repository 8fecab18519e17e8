package engine_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"

	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
)

func TestAGetSeesWhatOnlyTheMemtableHas(t *testing.T) {
	db, err := engine.Open("db", engine.Options{FS: vfs.NewMem()})
	Must(t, err)
	defer db.Close()
	home := engine.Home{Space: 1}
	Write(db, home, "a=old", "b=old", "c=old", "d=old")
	Must(t, db.FlushNow())
	Write(db, home, "a=new", "b")
	Drop(db, home, ranges.Span{Start: "c", End: "d"})
	Must(t, db.CatchUp())
	for key, want := range map[string]string{"a": "new", "b": "", "c": "", "d": "old"} {
		value, _, err := db.Get(1, []byte(key), nil)
		Must(t, err)
		Expect(t, key, string(value), want)
	}
}

// The files are real, since those are cut shorter as they are removed.
func TestMissesAreRightWhileFilesOfValuesComeAndGo(t *testing.T) {
	const keys = 1500
	db, err := engine.Open(t.TempDir(), engine.Options{RowCacheBytes: 1 << 20})
	Must(t, err)
	defer db.Close()
	pair := func(k int) string { return fmt.Sprintf("%04d=%s", k, strings.Repeat(fmt.Sprintf("%04d", k), 1000)) }
	overwrite := func() {
		for k := range keys {
			Write(db, engine.Home{Space: 1}, pair(k))
		}
		Must(t, db.FlushNow())
		Must(t, db.CompactNow())
	}
	readAll := func() {
		for k := range keys {
			key, want, _ := strings.Cut(pair(k*7%keys), "=")
			if value, _, err := db.Get(1, []byte(key), nil); err != nil || string(value) != want {
				t.Errorf("key %s is %.12q, %v", key, value, err)
				return
			}
		}
	}
	overwrite()
	readAll()
	if db.OpenValueBytes() == 0 {
		t.Fatal("no read passed by Pebble's cache")
	}
	var reader sync.WaitGroup
	var done atomic.Bool
	reader.Go(func() {
		for !done.Load() && !t.Failed() {
			readAll()
		}
	})
	for range 4 {
		overwrite()
	}
	done.Store(true)
	reader.Wait()
	overwrite()
	Eventually(t, "removed files are closed", func() bool { return db.OpenValueBytes() == 0 })
}

// The row cache is far too small, so most reads go by the key index's places. Writes, listings and compactions race with them.
func TestAListedPlaceIsNeverStale(t *testing.T) {
	const keys, versions = 1200, 40
	db, err := engine.Open("db", engine.Options{FS: vfs.NewMem(), RowCacheBytes: 1 << 20})
	Must(t, err)
	defer db.Close()
	var written [keys]atomic.Int64
	write := func(k, version int) {
		Write(db, engine.Home{Space: 1}, fmt.Sprintf("%04d=%04d %04d %8000s", k, k, version, ""))
		written[k].Store(int64(version))
	}
	for k := range keys {
		write(k, 0)
	}
	var others sync.WaitGroup
	var done atomic.Bool
	for range 2 {
		others.Go(func() {
			for n := 0; (!done.Load() || n%keys != 0) && !t.Failed(); n++ {
				k, key, version := n*7%keys, 0, int64(0)
				least := written[k].Load()
				value, _, err := db.Get(1, fmt.Appendf(nil, "%04d", k), nil)
				if _, bad := fmt.Sscanf(string(value), "%d %d", &key, &version); err != nil || bad != nil || key != k || version < least {
					t.Errorf("key %d is %.9q (%v) after version %d was written", k, value, err, least)
				}
				if n%100 == 0 {
					db.WarmNow(1, Everything, n%1000 == 0)
				}
			}
		})
	}
	for version := 1; version <= versions; version++ {
		for k := version % 10; k < keys; k += 10 {
			write(k, version)
		}
		if version%3 == 0 {
			Drop(db, engine.Home{Space: 1}, ranges.Span{Start: "x"}) // It holds nothing, but its page is forgotten.
		}
		Must(t, db.FlushNow())
	}
	done.Store(true)
	others.Wait()
}

func TestAListedKeyIsReadWithoutItsTable(t *testing.T) {
	db, err := engine.Open("db", engine.Options{FS: vfs.NewMem(), RowCacheBytes: 1 << 20})
	Must(t, err)
	defer db.Close()
	value := strings.Repeat(".", 8000)
	for k := range 1000 {
		Write(db, engine.Home{Space: 1}, fmt.Sprintf("%04d=%s", k, value))
	}
	Must(t, db.FlushNow())
	db.WarmNow(1, Everything, false)
	k := 500
	Eventually(t, "a get takes one read, and no block of Pebble's", func() bool { // Background work may add to either.
		k++
		before := db.Metrics()
		Expect(t, "the value", get(t, db, 1, fmt.Sprintf("%04d", k%1000)), ">"+value)
		after := db.Metrics()
		return after.FileReads == before.FileReads+1 && after.CacheHits+after.CacheMisses == before.CacheHits+before.CacheMisses
	})
}

func TestAScanKeepsItsValuesThroughARewriteOfTheirFile(t *testing.T) {
	db, err := engine.Open("db", engine.Options{FS: vfs.NewMem(), RowCacheBytes: 1 << 20})
	Must(t, err)
	defer db.Close()
	valueOf := func(key string) string { return strings.Repeat(key, 100) }
	Write(db, engine.Home{Space: 1}, "a=first")
	for i := range separatedKeys {
		key := fmt.Sprintf("k%02d", i)
		Write(db, engine.Home{Space: 1}, key+"="+valueOf(key))
	}
	Must(t, db.FlushNow())
	seen := 0
	Must(t, db.Scan(1, Everything, func(key, value []byte) bool {
		if seen == 0 {
			Must(t, thin(db))
			Eventually(t, "the rewrite", func() bool { return db.DeadValueBytes() == 0 })
		} else {
			Expect(t, string(key), string(value), valueOf(string(key)))
		}
		seen++
		return true
	}))
	Expect(t, "pairs", seen, 1+separatedKeys)
}

// Tables share a file of values, and end in the middle of its blocks. Every other has its values copied, and then the file
// is rewritten without those. The key index still has their old places, at which others of the same length now lie.
func TestAPlaceThatARewriteHasFilledAgainGivesNoOtherKeysValue(t *testing.T) {
	for range 10 { // Pebble's own compactions often merge the tables first.
		readByPlacesThatAreGone(t)
	}
}

func readByPlacesThatAreGone(t *testing.T) {
	const tables, keysInTable = 24, 61
	options := engine.Options{FS: vfs.NewMem(), RowCacheBytes: 16 << 20}
	db, err := engine.Open("db", options)
	Must(t, err)
	key := func(k int) string { return fmt.Sprintf("%04d", k) }
	value := func(k int) string { return strings.Repeat(key(k), 75) }
	home, cuts := engine.Home{Space: 1}, []string{}
	Write(db, home, key(1)+"=")
	Must(t, db.FlushNow())
	for k := range tables * keysInTable {
		Write(db, home, key(k)+"="+value(k))
		if k%keysInTable == 0 {
			cuts = append(cuts, key(k))
		}
	}
	Must(t, db.Close())
	db, err = engine.Open("db", options) // With no rows.
	Must(t, err)
	defer db.Close()
	Must(t, db.CompactSpan(1, Everything, cuts, false))
	db.WarmNow(1, Everything, false)
	for table := 1; table < tables; table += 2 {
		middle := key(table*keysInTable + 1)
		Write(db, home, middle+"+=")
		Must(t, db.FlushNow())
		Must(t, db.CompactSpan(1, ranges.Span{Start: middle, End: middle + "~"}, cuts, true))
	}
	db.AwaitIdle()
	for k := range tables * keysInTable {
		Expect(t, key(k), get(t, db, 1, key(k))[:5], ">"+key(k))
	}
}
