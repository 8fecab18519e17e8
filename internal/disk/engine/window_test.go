package engine_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
)

// A slowFS makes each read of a file of values take a while, and notes whether two ever overlap.
type slowFS struct {
	vfs.FS
	delay      atomic.Int64
	reading    atomic.Int32
	overlapped atomic.Bool
	failIn     atomic.Int64 // If it is positive, reads fail once there have been so many.
}

func (fs *slowFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, opts...)
	if err != nil || !strings.HasSuffix(name, ".blob") {
		return file, err
	}
	return &slowFile{file, fs}, nil
}

type slowFile struct {
	vfs.File
	fs *slowFS
}

func (f *slowFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.fs.failIn.Load() != 0 && f.fs.failIn.Add(-1) <= 0 {
		f.fs.failIn.Store(-1)
		return 0, errors.New("the disk has gone")
	}
	if f.fs.reading.Add(1) > 1 {
		f.fs.overlapped.Store(true)
	}
	defer f.fs.reading.Add(-1)
	time.Sleep(time.Duration(f.fs.delay.Load()))
	return f.File.ReadAt(p, offset)
}

var scatteredHome = engine.Home{Space: 1}

// scatteredPair has a value of its own for each key. Some are too small to be separated.
func scatteredPair(k int, version string) string {
	return fmt.Sprintf("k%07d=%s", k, strings.Repeat(fmt.Sprintf("%s%07d", version, k), k%256))
}

// openScattered returns a store of so many keys, in which every run of neighbours lies in another file of values.
func openScattered(t testing.TB, keys, run, files int) (*engine.DB, *slowFS) {
	fs := &slowFS{FS: vfs.NewMem()}
	opts := engine.Options{FS: fs, MemoryBytes: 512 << 20, RowCacheBytes: 64 << 20}
	db, err := engine.Open("db", opts)
	Must(t, err)
	t.Cleanup(func() { _ = db.Close() })
	for file := range files {
		for k := range keys {
			if k/run%files == file {
				Write(db, scatteredHome, scatteredPair(k, "a"))
			}
		}
		Must(t, db.FlushNow())
	}
	Must(t, db.CompactNow())
	Must(t, db.Close()) // The row cache has taken in the writes.
	db, err = engine.Open("db", opts)
	Must(t, err)
	return db, fs
}

func TestALongViewReadsSeveralFilesAtOnceAndShowsOneMoment(t *testing.T) {
	const keys = 12_000
	db, fs := openScattered(t, keys, 7, 12)
	for k := 0; k < keys; k += 97 { // These values will come from the row cache, unless they are overwritten.
		get(t, db, scatteredHome.Space, fmt.Sprintf("k%07d", k))
	}
	view := db.CachedView(scatteredHome.Space, Everything)
	defer view.Close()
	fs.delay.Store(int64(time.Millisecond))
	k := 0
	Must(t, view.Scan(func(key, value []byte) bool {
		if got := string(key) + "=" + string(value); got != scatteredPair(k, "a") {
			t.Fatalf("pair %d is %.40s", k, got)
		}
		if k == keys/2 {
			Expect(t, "reads overlapped", fs.overlapped.Load(), true)
			for later := k; later < keys; later += 3 {
				Write(db, scatteredHome, scatteredPair(later, "b"))
			}
			Must(t, db.FlushNow())
			Must(t, db.CompactNow())
		}
		k++
		return true
	}))
	Expect(t, "pairs", k, keys)

	k = 0
	Must(t, view.Scan(func(_, _ []byte) bool { k++; return k < keys/3 }))
	Expect(t, "pairs until told to stop", k, keys/3)
}

func TestALongViewShowsNothingOfAWindowThatItCouldNotRead(t *testing.T) {
	const keys = 12_000
	db, fs := openScattered(t, keys, 7, 12)
	view := db.View(scatteredHome.Space, Everything)
	defer view.Close()
	k := 0
	err := view.Scan(func(key, value []byte) bool {
		if got := string(key) + "=" + string(value); got != scatteredPair(k, "a") {
			t.Fatalf("pair %d is %.40s", k, got)
		}
		if k == keys/4 {
			fs.failIn.Store(5)
		}
		k++
		return true
	})
	if err == nil {
		t.Errorf("no error, after %d of %d pairs", k, keys)
	}
}

// BenchmarkColdView reads 64 MB from 200 files of values.
func BenchmarkColdView(b *testing.B) {
	for _, delay := range []time.Duration{0, time.Millisecond} {
		for _, run := range []int{1, 60} {
			b.Run(fmt.Sprintf("delay=%v/run=%d", delay, run), func(b *testing.B) {
				const keys = 64_000
				db, fs := openScattered(b, keys, run, 200)
				fs.delay.Store(int64(delay))
				before := db.Metrics().FileReads
				b.SetBytes(keys * 1020)
				for b.Loop() {
					view := db.View(scatteredHome.Space, Everything)
					Must(b, view.Scan(func(_, _ []byte) bool { return true }))
					Must(b, view.Close())
				}
				b.ReportMetric(float64(db.Metrics().FileReads-before), "reads")
			})
		}
	}
}

func TestAViewReportsABadBlockOfValuesAsDamageToItsFile(t *testing.T) {
	for part, offset := range map[string]func(int) int{
		"first block": func(int) int { return 100 },
		"later block": func(size int) int { return size / 2 },
		"index":       func(size int) int { return size - 50 },
		"footer":      func(size int) int { return size - 20 },
	} {
		fs := separated(t)
		flip(t, fs, ".blob", offset)
		err := stoppedBy(t, fs, func(db *engine.DB) error {
			view := db.View(1, Everything)
			defer view.Close()
			return view.Scan(func(key, _ []byte) bool {
				t.Errorf("%s: the view shows %s", part, key)
				return false
			})
		})
		if !engine.IsDamaged(err) || !strings.Contains(err.Error(), ".blob is damaged") {
			t.Errorf("%s: got %v", part, err)
		}
	}
}

func TestFetchAgreesWithPebble(t *testing.T) {
	const keys = 3000
	db, _ := openScattered(t, keys, 5, 3)
	compare := func(what string, view engine.View, want string) {
		defer view.Close()
		Expect(t, what+" is what Pebble reads", Collect(t, view.Scan) == want, true)
	}
	scan := func() string { return Scan(t, db, scatteredHome.Space, Everything) }
	older, before := db.View(scatteredHome.Space, Everything), scan()
	for k := range keys {
		if k%3 == 0 || k/200%2 == 0 { // This leaves gaps both within blocks and of many blocks.
			Write(db, scatteredHome, fmt.Sprintf("k%07d=", k))
		}
	}
	Write(db, scatteredHome, "large="+strings.Repeat("x", 300<<10))
	Must(t, db.FlushNow())
	Must(t, db.CompactNow())
	compare("a view of overwritten values", older, before)

	Must(t, db.CatchUp())
	Write(db, scatteredHome, "a=", "z=")
	Must(t, db.FlushNow())
	Must(t, db.CompactNow())
	Eventually(t, "a file of values is rewritten", func() bool { return !strings.HasSuffix(db.Shape(), "rewrites 0") })
	compare("a view of rewritten files", db.View(scatteredHome.Space, Everything), scan())
}

func TestASnapshotsViewHasTheWritesOfAnOpenLayerAndLeavesItOpen(t *testing.T) {
	db, home := openWithRows(t, vfs.NewMem(), ""), engine.Home{Space: 1}
	release := db.HoldCommitter()
	Write(db, home, "=empty", "a", "ab=between", "b=replaced", "c=overwritten", "c=last", "d")
	layers := db.Layers()
	view := db.CachedView(1, Everything)
	sealed := db.Layers() - layers
	Write(db, home, "a=later", "b", "c=later", "e=later")
	release()
	Must(t, db.CatchUp())
	Expect(t, "layers sealed", sealed, 0)
	Expect(t, "view", Collect(t, view.Scan), "=empty ab=between b=replaced c=last")
	for stop := 1; stop <= 4; stop++ {
		visits := 0
		Must(t, view.Scan(func(_, _ []byte) bool { visits++; return visits < stop }))
		Expect(t, "visits", visits, stop)
	}
}
