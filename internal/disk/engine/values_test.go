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
