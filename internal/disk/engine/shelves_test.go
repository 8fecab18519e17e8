package engine_test

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
	"github.com/drover-kv/drover/internal/disk/engine/memengine"
	"github.com/drover-kv/drover/internal/disk/shelf"
)

// These are the tests that name no file of Pebble's data, as they stand.
func TestOnShelves(t *testing.T) {
	OnShelves(t,
		TestConformance, TestEnginesAgree, TestCrashKeepsAPrefix, TestAnyHarmToAnyFileIsHarmlessOrDamage, TestAPowerCutDuringAStartIsNotDamage,
		TestReadersSeeWholeBatchesInOrder, TestCallsAfterCloseFail, TestDamagedJournalIsDamage,
		TestFreezeHasTheLatestWritesOfEverySpace, TestFrozenRecordsAreThoseOfTheirMomentWhetherOrNotFolded,
		TestScanIgnoresRowsCachedAfterItBegan, TestACachedViewIgnoresLaterRows, TestAKeyThatIsWrittenAgainAfterADropIsListed, TestASnapshotIsScannedFromMemoryAtOnce,
		TestWarmCachesASpanAndNoMore, TestWarmingCachesEachRowOnce, TestWarmingNeverCachesAStaleRow, TestAListOfKeysThatAWriteOvertookIsNotKept, TestAScanTeachesTheNextWhichKeysExist, TestScansFromMemorySeeOneMoment,
		TestLostMarkersCostNothing, TestDamageToTheManifestOrJournalOfAStoppedStoreCostsNothing, TestAnArchiveIsReadThroughItsCopies,
		TestTheLastOfTheDiskIsLeftToTheLog, TestAFullDiskGivesBackTheSpaceOfDeletesUnasked, TestANearlyFullDiskKeepsLittleOfWhatWasOverwritten,
		TestAnIdleStoreGivesBackTheSpaceOfDroppedReplicas, TestAnIdleStoreGivesBackTheSpaceOfDeletedKeys, TestSpaceComesBackAfterARestart, TestDiskUseIsKnownAfterARestart,
	)
}

func TestShelvesUnderFailedIO(t *testing.T) {
	if *ioShape < 0 {
		t.Skip("give -io.shape")
	}
	OnShelves(t, TestFailedIO)
}

func openAs(t testing.TB, fs vfs.FS, layout engine.Layout, convert bool) *engine.DB {
	t.Helper()
	db, err := engine.Open("db", engine.Options{FS: fs, MemoryBytes: 8 << 20, Layout: layout, Convert: convert})
	Must(t, err)
	t.Cleanup(func() { db.Close() })
	return db
}

func TestADirectoryOpensAsWhatItIs(t *testing.T) {
	for _, layouts := range [][2]engine.Layout{{engine.OnPebble, engine.OnShelves}, {engine.OnShelves, engine.OnPebble}} {
		fs := vfs.NewMem()
		db := openAs(t, fs, layouts[0], false)
		home := CommitStage(t, db, 2, "a=1")
		Must(t, db.Close())
		db = openAs(t, fs, layouts[1], false)
		Expect(t, "layout", db.Layout(), layouts[0])
		Expect(t, "data", Scan(t, db, home.Space, Everything), "a=1")
	}
}

// Such a directory would otherwise be given new shelves, which would delete the old ones as leftovers.
func TestShelvesWithoutTheirDescriptionAreDamage(t *testing.T) {
	fs := vfs.NewMem()
	db := openAs(t, fs, engine.OnShelves, false)
	CommitStage(t, db, 2, "a=1")
	Must(t, db.Close())
	names, err := fs.List("db")
	Must(t, err)
	for _, name := range slices.DeleteFunc(names, shelf.IsFile) {
		Must(t, fs.RemoveAll("db/"+name))
	}
	for _, layout := range []engine.Layout{engine.OnPebble, engine.OnShelves} {
		_, err := engine.Open("db", engine.Options{FS: fs, Layout: layout})
		Expect(t, "damage", engine.IsDamaged(err), true)
	}
}

func TestAFailedSyncOfShelvesIsFatal(t *testing.T) {
	for _, file := range []string{".tray", ".base", ".sst", "MANIFEST"} {
		var armed atomic.Bool
		fatal := make(chan error, 1)
		db, err := engine.Open("db", engine.Options{
			Layout: engine.OnShelves, OnFatal: func(err error) { fatal <- err },
			FS: Hooked(vfs.NewMem(), func(op errorfs.Op) error {
				if IsSync(op) && strings.Contains(op.Path, file) && armed.Swap(false) {
					return syscall.EIO
				}
				return nil
			}),
		})
		Must(t, err)
		home := CommitStage(t, db, 2)
		armed.Store(true)
		Write(db, home, "a=1")
		stage := db.Stage(3)
		_ = stage.Add([]byte("b"), nil) // Commit returns the first error.
		_, err = stage.Commit([]engine.Record{{}})
		Expect(t, "a call fails", cmp.Or(err, db.FlushNow()) != nil, true)
		Expect(t, "reported", errors.Is(<-fatal, syscall.EIO), true)
		Expect(t, "Close fails", errors.Is(db.Close(), syscall.EIO), true)
		Expect(t, "durable", db.Durable(), 0)
	}
}

func TestShelvesOutlastAFullDisk(t *testing.T) {
	var full atomic.Bool
	var refusals atomic.Int64
	db := openAs(t, Hooked(vfs.NewMem(), func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && shelf.IsFile(op.Path) && full.Load() {
			refusals.Add(1)
			return syscall.ENOSPC
		}
		return nil
	}), engine.OnShelves, false)
	home := CommitStage(t, db, 2)
	full.Store(true)
	stage := db.Stage(3)
	Must(t, stage.Add([]byte("b"), nil))
	_, err := stage.Commit([]engine.Record{{}})
	Expect(t, "a stage fails", errors.Is(err, syscall.ENOSPC), true)
	seq := Write(db, home, "a="+SeparatedValue)
	db.Flush()
	Eventually(t, "another attempt", func() bool { return refusals.Load() > 3 })
	Expect(t, "read", get(t, db, home.Space, "a"), ">"+SeparatedValue)
	Expect(t, "view", Collect(t, db.View(home.Space, Everything).Scan), "a="+SeparatedValue)
	Expect(t, "durable", db.Durable(), 0)
	full.Store(false)
	Eventually(t, "the flush", func() bool { return db.Durable() == seq })
	Expect(t, "records", Load(t, db), "1/r2[{born yes}]")

	full.Store(true)
	Write(db, home, "b="+SeparatedValue)
	Expect(t, "Close gives up", errors.Is(db.Close(), syscall.ENOSPC), true)
}

func TestDamageToShelvesIsNeverServed(t *testing.T) {
	visit := func(_, value []byte) bool {
		Expect(t, "a damaged value is served", strings.Contains(string(value), "icti"), false)
		return true
	}
	for name, read := range map[string]func(db *engine.DB) error{
		"get":   func(db *engine.DB) error { _, _, err := db.Get(1, []byte("k"), nil); return err },
		"scan":  func(db *engine.DB) error { return db.Scan(1, Everything, visit) },
		"back":  func(db *engine.DB) error { return db.ScanBack(1, Everything, visit) },
		"view":  func(db *engine.DB) error { return db.View(1, Everything).Scan(visit) },
		"fold":  (*engine.DB).CompactNow,
		"scrub": (*engine.DB).ScrubNow,
	} {
		for _, kind := range []string{".tray", ".base"} {
			t.Run(name+kind, func(t *testing.T) {
				fs := vfs.NewMem()
				db := openAs(t, fs, engine.OnShelves, false)
				if kind == ".base" {
					CommitStage(t, db, 2, "a=1", "k=victim")
				} else {
					Write(db, CommitStage(t, db, 2, "a=1"), "k=victim")
				}
				Must(t, db.Close())
				damage(t, fs, "victim", kind)
				db = openAs(t, fs, engine.OnShelves, false)
				Expect(t, "damage", engine.IsDamaged(read(db)), true)
				Expect(t, "the DB has stopped", engine.IsDamaged(db.Err()), true)
			})
		}
	}
}

// The power is cut just before syncs, from the start that converts until Pebble has dropped all its data, under writes and drops.
func TestAConversionSurvivesAPowerCutAtAnyStep(t *testing.T) {
	fs, model, rng := vfs.NewCrashableMem(), memengine.New(), rand.New(rand.NewPCG(3, 3))
	db := open(t, fs)
	var homes []engine.Home
	for range 6 {
		homes = append(homes, CommitStage(t, db, 2))
		CommitStage(t, model, 2)
		b := &engine.Batch{}
		for i := range 9000 {
			b.Add(engine.PutData, homes[len(homes)-1], fmt.Appendf(nil, "%02d/%04d", i%60, i), fmt.Appendf(nil, "%0200d", i))
		}
		db.Write(b)
		model.Write(b)
	}
	counter := CommitStage(t, db, 9, "count=0")
	CommitStage(t, model, 9, "count=0")
	Must(t, errors.Join(db.FlushNow(), db.CompactNow(), db.Close()))

	var (
		running atomic.Pointer[engine.DB]
		mu      sync.Mutex
		crashes []crash
		luck    = rand.New(rand.NewPCG(1, 1))
	)
	db = openAs(t, Hooked(LinksUnder{FS: fs, Mu: &mu}, func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if db := running.Load(); IsSync(op) && (db == nil || luck.IntN(16) == 0) && len(crashes) < 40 {
			var c crash
			if db != nil {
				c.durable = db.Durable()
			}
			c.fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: luck.IntN(3) * 50, RNG: luck})
			crashes = append(crashes, c)
		}
		return nil
	}), engine.OnPebble, true)
	running.Store(db)
	Expect(t, "several spans are adopted", db.Metrics().Shelves.Shelves > 3, true)
	batches := []*engine.Batch{}
	for seq := 1; seq <= 200 || db.Metrics().Shelves.FrozenBytes > 0; seq++ {
		b, _ := randomBatch(rng, homes)
		b.Add(engine.PutData, counter, []byte("count"), fmt.Append(nil, seq))
		db.Write(b)
		batches = append(batches, b)
		if seq%20 == 0 {
			Must(t, db.FlushNow())
		}
		time.Sleep(time.Millisecond)
	}
	Must(t, db.FlushNow())
	Eventually(t, "Pebble has dropped the data", func() bool { return db.PebbleHasNoData() })
	Must(t, db.Close())

	crashes = append(crashes, crash{fs: fs.CrashClone(vfs.CrashCloneCfg{}), durable: engine.Seq(len(batches))})
	for i, c := range crashes {
		db := openAs(t, c.fs, engine.OnPebble, i%2 == 0)
		var kept engine.Seq
		_, err := fmt.Sscanf(get(t, db, counter.Space, "count"), ">%d", &kept)
		Must(t, err)
		Expect(t, "the durable batches are kept", kept >= c.durable, true)
		want := model.Clone()
		for _, b := range batches[:kept] {
			want.Write(b)
		}
		Expect(t, "records", Load(t, db), Load(t, want))
		for _, home := range homes {
			Expect(t, "data", Scan(t, db, home.Space, Everything) == Scan(t, want, home.Space, Everything), true)
		}
		if i == len(crashes)/2 && db.Layout() == engine.OnShelves {
			Eventually(t, "the conversion ends after a crash too", func() bool { return db.PebbleHasNoData() })
		}
		Must(t, db.Close())
	}
}

// New keys lie in trays, and a tray goes only once all its shelves have grown by what they have in it. The reserve has no room for that.
func TestShelvesThatHaveFilledTheirDiskGiveBackWhatIsDeleted(t *testing.T) {
	t.Parallel() // It mostly waits for the brake.
	const size, reserve = 128 << 20, 8 << 20
	s := &stock{t: t, fs: vfs.NewMem(), values: map[string]string{}}
	Must(t, s.fs.MkdirAll("db", 0o755))
	var free atomic.Int64
	look := func() int64 { free.Store(size - s.fileBytes()); return free.Load() }
	look()
	db, err := engine.Open("db", engine.Options{FS: s.fs, Layout: engine.OnShelves, MemoryBytes: 32 << 20, Room: func() ranges.Room {
		return ranges.Room{Free: free.Load(), Margin: 2 * reserve, Reserve: reserve}
	}})
	Must(t, err)
	defer db.Close()
	s.db = db
	// A checkpoint can end the shortage between two of the engine's looks. A client would then write on.
	for rng, filled := rand.New(rand.NewPCG(1, 1)), false; !filled || !db.TakesDiskForFull(); {
		if look()-db.UnwrittenBytes() <= reserve {
			filled = true
			time.Sleep(time.Millisecond)
			continue
		}
		for range 100 {
			s.put(stockKey(rng.IntN(stockRanges), rng.IntN(1e7)), "")
		}
	}
	s.deleteEndingIn("01")
	live := int64(len(s.values) * stockValueBytes)
	Eventually(t, "the room comes back", func() bool { return size-look() < live*11/10 })
	s.shrinks(1.1)
}

// This is TestStalledIngestionHoldsUpNobody, which expects a backlog. On shelves not even the committer waits.
func TestAStalledCommitOfAStageHoldsUpNobodyOnShelves(t *testing.T) {
	var armed atomic.Bool
	stalled, resumed := make(chan struct{}), make(chan struct{})
	db := openAs(t, Hooked(vfs.NewMem(), func(op errorfs.Op) error {
		if IsSync(op) && strings.Contains(op.Path, "MANIFEST") && armed.Swap(false) {
			close(stalled)
			<-resumed
		}
		return nil
	}), engine.OnShelves, false)
	home := CommitStage(t, db, 2, "a=0")
	armed.Store(true)
	var stages sync.WaitGroup
	stages.Go(func() { CommitStage(t, db, 3) })
	defer stages.Wait()
	defer close(resumed)
	<-stalled
	var views []engine.View
	for i := range 5 {
		Write(db, home, fmt.Sprint("b=", i))
		views = append(views, db.View(home.Space, Everything))
		db.Flush()
		Expect(t, "get", get(t, db, home.Space, "b"), fmt.Sprint(">", i))
		Expect(t, "scan", Scan(t, db, home.Space, Everything), fmt.Sprint("a=0 b=", i))
	}
	for i, view := range views {
		Expect(t, "view", Collect(t, view.Scan), fmt.Sprint("a=0 b=", i))
	}
	Expect(t, "backlog", db.Backlog(), 0)
}
