package engine_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
)

// A directFS counts the bytes that are written past the page cache.
type directFS struct {
	vfs.FS
	bytes *atomic.Int64
}

type directFile struct {
	vfs.File
	bytes *atomic.Int64
}

func (fs directFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	return directFile{f, fs.bytes}, err
}

func (f directFile) count(n int, err error) (int, error) {
	if flags, _ := unix.FcntlInt(f.Fd(), unix.F_GETFL, 0); flags&unix.O_DIRECT != 0 {
		f.bytes.Add(int64(n))
	}
	return n, err
}

func (f directFile) Write(b []byte) (int, error) { return f.count(f.File.Write(b)) }

func (f directFile) WriteAt(b []byte, at int64) (int, error) { return f.count(f.File.WriteAt(b, at)) }

// In Pebble the small stages share a table, which so has slices of both kinds.
func TestOnlyAStageThatIsToBeReadIsCached(t *testing.T) {
	probe, err := os.OpenFile(filepath.Join(t.TempDir(), "probe"), os.O_CREATE|os.O_WRONLY|unix.O_DIRECT, 0o600)
	canWriteDirectly := err == nil // Where it cannot, all goes through the page cache, and the rest holds.
	if canWriteDirectly {
		probe.Close()
	}
	const valueBytes = 1000
	values := make([]byte, 10_000*valueBytes)
	rand.Read(values)
	key := func(i int) []byte { return fmt.Appendf(nil, "%05d", i) }
	value := func(i int) []byte { return values[i*valueBytes:][:valueBytes] }
	stages := []struct {
		pairs int
		skips bool
	}{{2600, true}, {2600, false}, {2600, true}, {10_000, true}, {10_000, false}}
	for _, layout := range []engine.Layout{engine.OnPebble, engine.OnShelves} {
		fs, dir := directFS{vfs.Default, new(atomic.Int64)}, t.TempDir()
		options := engine.Options{FS: fs, Layout: layout, MemoryBytes: 256 << 20, RowCacheBytes: 256 << 20}
		db, err := engine.Open(dir, options)
		Must(t, err)
		var prepared []engine.Stage
		for id, s := range stages {
			before, stage := fs.bytes.Load(), db.Stage(ranges.RangeID(id+2))
			if s.skips {
				stage.SkipCaches()
			}
			for i := range s.pairs {
				Must(t, stage.Add(key(i), value(i)))
			}
			Must(t, stage.Prepare(nil))
			prepared = append(prepared, stage)
			share := float64(fs.bytes.Load()-before) / float64(s.pairs*valueBytes)
			if past := s.skips && canWriteDirectly; past && share < 0.75 || !past && share > 0.25 {
				t.Errorf("%v, %+v: %.2f of it went past the page cache", layout, s, share)
			}
		}
		var spaces []engine.Space
		for id, stage := range prepared {
			home, err := stage.Commit(nil)
			Must(t, err)
			spaces = append(spaces, home.Space)
			Expect(t, "its rows are cached", scanCached(db, home.Space, ranges.Span{End: string(key(2))}) != "unknown", !stages[id].skips)
		}
		Must(t, db.Close())
		db, err = engine.Open(dir, options)
		Must(t, err)
		for id, space := range spaces {
			view, i := db.View(space, Everything), 0
			Must(t, view.Scan(func(k, v []byte) bool {
				if !bytes.Equal(k, key(i)) || !bytes.Equal(v, value(i)) {
					return false
				}
				i++
				return true
			}))
			Must(t, view.Close())
			Expect(t, "pairs that are right", i, stages[id].pairs)
		}
		Must(t, db.Close())
	}
}
