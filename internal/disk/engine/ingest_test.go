package engine_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
)

// overtaken returns a stage whose space lies between those of two replicas. Both
// have taken writes since it began, and those are in the lowest level.
func overtaken(t *testing.T, db *engine.DB, keys int, value string) (first engine.Home, arriving engine.Stage, last engine.Home) {
	first, arriving, last = CommitStage(t, db, 1), db.Stage(2), CommitStage(t, db, 3)
	for i := range keys {
		pair := fmt.Sprintf("k%05d=%s", i, value)
		Write(db, first, pair)
		Write(db, last, pair)
	}
	Must(t, db.FlushNow())
	Must(t, db.CompactNow())
	Must(t, arriving.Add([]byte("k"), []byte("v")))
	return first, arriving, last
}

// If Pebble cuts a table to make room for a snapshot, it takes a failed seek for the
// end of the table, and drops the keys beyond it. That needs the cut to fall on the
// edge of a block, which the number of keys decides.
func TestAFailedReadDuringAnIngestionLosesNoKey(t *testing.T) {
	for try := range 40 * 6 {
		keys, failingRead := 500+try/6, int64(1+try%6)
		t.Run(fmt.Sprintf("%d keys, read %d", keys, failingRead), func(t *testing.T) {
			t.Parallel()
			var failing atomic.Bool
			var reads atomic.Int64
			var badSector atomic.Pointer[errorfs.Op]
			disk := vfs.NewCrashableMem()
			db, err := engine.Open("db", engine.Options{FS: Hooked(disk, func(op errorfs.Op) error {
				if op.Kind != errorfs.OpFileReadAt || !failing.Load() || strings.Contains(op.Path, "staging") {
					return nil
				}
				if reads.Add(1) == failingRead {
					badSector.Store(&op)
				}
				if bad := badSector.Load(); bad != nil && *bad == op {
					return syscall.EIO
				}
				return nil
			})})
			Must(t, err)
			first, arriving, last := overtaken(t, db, keys, strings.Repeat("v", 100))
			failing.Store(true)
			_, _ = arriving.Commit(nil) // It may fail, and may stop the DB.
			failing.Store(false)
			_ = db.Close()

			db = open(t, disk.CrashClone(vfs.CrashCloneCfg{}))
			for _, home := range []engine.Home{first, last} {
				Expect(t, "keys after a restart", strings.Count(Scan(t, db, home.Space, Everything), "="), keys)
			}
		})
	}
}

// A rewrite of a blob file keeps every value that a table refers to, even in a part
// that has been cut off and dropped. It would free nothing, and be due again at once.
func TestAnIdleStoreStopsRewritingAfterAnIngestion(t *testing.T) {
	db, err := engine.Open("db", engine.Options{FS: vfs.NewMem()})
	Must(t, err)
	defer db.Close()
	first, arriving, _ := overtaken(t, db, 1500, SeparatedValue)
	_, err = arriving.Commit(nil)
	Must(t, err)
	Drop(db, first, Everything)
	Must(t, db.FlushNow())
	Must(t, db.CompactNow())
	Eventually(t, "no dead value is left to rewrite", func() bool { return db.DeadValueBytes() == 0 })
}

func TestASnapshotThatWasOvertakenGoesStraightToTheLowestLevel(t *testing.T) {
	db := open(t, vfs.NewMem())
	_, arriving, _ := overtaken(t, db, 100, "v")
	_, err := arriving.Commit(nil)
	Must(t, err)
	Expect(t, "tables ingested into the lowest level", db.IngestedAtTheBottom(), 3)
}

// Pebble does not notice every failed read, so any later edit might lose keys.
func TestNoManifestEditFollowsAFailedRead(t *testing.T) {
	var failed atomic.Bool
	var edits atomic.Int64
	db := open(t, Hooked(separated(t), func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".blob") {
			failed.Store(true)
			return syscall.ENOMEM
		} else if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "MANIFEST") && failed.Load() {
			edits.Add(1)
		}
		return nil
	}))
	Write(db, engine.Home{Space: 1}, "k00=new")
	Must(t, db.FlushNow())
	db.AwaitIdle()
	_, _, err := db.Get(1, []byte("k01"), nil)
	Expect(t, "the read fails, and not as damage", errors.Is(err, syscall.ENOMEM) && !engine.IsDamaged(err), true)
	_ = db.CompactNow() // It reads no blob file.
	Expect(t, "edits", edits.Load(), 0)
}

func TestSmallSnapshotsThatFollowEachOtherShareATable(t *testing.T) {
	fs := vfs.NewCrashableMem()
	db, err := engine.Open("db", engine.Options{FS: fs})
	Must(t, err)
	defer db.Close()
	var stages []engine.Stage
	for id := range ranges.RangeID(7) {
		stages = append(stages, db.Stage(id))
		Must(t, stages[id].Add([]byte("k"), fmt.Append(nil, uint64(id))))
	}
	prepare := func(ids ...int) {
		for _, id := range ids {
			Must(t, stages[id].Prepare([]engine.Record{{Name: []byte("r")}}))
		}
	}
	homes := map[int]engine.Home{}
	commit := func(ids ...int) {
		for _, id := range ids {
			homes[id], err = stages[id].Commit(nil)
			Must(t, err)
		}
	}
	prepare(0, 1, 2, 4) // The one between is still on its way.
	commit(1, 0, 2, 4)
	Expect(t, "tables", db.IngestedAtTheBottom(), 2)
	prepare(3, 5, 6)
	commit(3)
	stages[5].Abort()
	_, err = stages[6].Commit(nil)
	Expect(t, "it fails with the one that it shares a table with", err != nil, true)
	Expect(t, "tables in the end", db.IngestedAtTheBottom(), 3)

	crashed, err := engine.Open("db", engine.Options{FS: fs.CrashClone(vfs.CrashCloneCfg{})})
	Must(t, err)
	defer crashed.Close()
	for id, home := range homes {
		Expect(t, "after a crash", Scan(t, crashed, home.Space, Everything), fmt.Sprint("k=", id))
	}
	Expect(t, "aborted", Scan(t, crashed, homes[4].Space+1, Everything)+Scan(t, crashed, homes[4].Space+2, Everything), "")
}
