package engine_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
)

// Pebble frees a span only some time after it has been dropped, so the conversion must not run ahead of that.
func TestAConversionOnADiskThatIsCloseToFullWaitsForPebble(t *testing.T) {
	const reserve = 64 << 20
	s := newStock(t)
	Must(t, s.db.Close())
	var (
		running atomic.Pointer[engine.DB]
		early   atomic.Int64
	)
	fs := Hooked(s.fs, func(op errorfs.Op) error {
		if db := running.Load(); db != nil && op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".base") && db.Metrics().Shelves.RetiredBytes > 0 {
			early.Add(1)
		}
		return nil
	})
	db, err := engine.Open("db", engine.Options{FS: fs, MemoryBytes: 8 << 20, Convert: true, Room: func() ranges.Room {
		return ranges.Room{Free: reserve * 5 / 4, Margin: 2 * reserve, Reserve: reserve}
	}})
	Must(t, err)
	defer db.Close()
	running.Store(db)
	Eventually(t, "several spans are converted", func() bool { m := db.Metrics().Shelves; return m.FrozenBytes == 0 || m.Folds > 2 })
	Expect(t, "there were several", db.Metrics().Shelves.Folds > 1, true)
	Expect(t, "spans that were copied before the last was released", early.Load(), 0)
}

func TestNoCompactionCopiesValuesThatAreAboutToBeConverted(t *testing.T) {
	fs, resumed := vfs.NewMem(), make(chan struct{})
	db := open(t, fs)
	CommitStage(t, db, 2, "a="+SeparatedValue)
	Must(t, db.Close())
	db = openAs(t, Hooked(fs, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, ".blob") {
			<-resumed
		}
		return nil
	}), engine.OnPebble, true)
	copies := db.CompactionsCopyValues()
	close(resumed)
	Expect(t, "values are copied meanwhile", copies, false)
	Eventually(t, "the conversion ends", func() bool { return db.Metrics().Shelves.FrozenBytes == 0 && db.CompactionsCopyValues() })
}

func TestHealthShowsThatFoldsAreBehind(t *testing.T) {
	resumed := make(chan struct{})
	db := openAs(t, Hooked(vfs.NewMem(), func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".base") {
			<-resumed
		}
		return nil
	}), engine.OnShelves, false)
	defer close(resumed)
	home := CommitStage(t, db, 2)
	for i := 0; db.Health().Pressure <= 1; i++ {
		Expect(t, "the pressure rises in time", i < 150, true)
		for Write(db, home, stockKey(0, i)+"="+strings.Repeat(".", 256<<10)); db.Backlog() > 1<<20 && db.Health().Pressure <= 1; {
			time.Sleep(time.Millisecond)
		}
	}
}
