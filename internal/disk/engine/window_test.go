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
	db, err := engine.Open("db", engine.Options{FS: fs, MemoryBytes: 512 << 20, RowCacheBytes: 64 << 20})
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

// BenchmarkColdView reads 64 MB from 200 files of values. Give it -benchtime 1x, as a second pass finds them cached.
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
