package engine_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
	"github.com/drover-kv/drover/internal/disk/engine/memengine"
)

// A crash is a disk as a power cut left it, and what had been promised by then.
type crash struct {
	fs      *vfs.MemFS
	durable engine.Seq
	stages  int
}

// TestCrashKeepsAPrefix cuts the power just before syncs, in the middle of
// flushes, compactions and ingestions, and keeps some of what was not synced.
func TestCrashKeepsAPrefix(t *testing.T) {
	var (
		fs      = vfs.NewCrashableMem()
		running atomic.Pointer[engine.DB]
		stages  atomic.Int64
		mu      sync.Mutex
		crashes []crash
		luck    = rand.New(rand.NewPCG(1, 1))
	)
	db := open(t, Hooked(LinksUnder{FS: fs, Mu: &mu}, func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if db := running.Load(); db != nil && IsSync(op) && luck.IntN(8) == 0 && len(crashes) < 60 {
			c := crash{durable: db.Durable(), stages: int(stages.Load())}
			c.fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: luck.IntN(3) * 50, RNG: luck})
			crashes = append(crashes, c)
		}
		return nil
	}))
	model := memengine.New()
	homes := []engine.Home{CommitStage(t, db, 2), CommitStage(t, db, 2)}
	counter := CommitStage(t, db, 9, "count=0")
	CommitStage(t, model, 2)
	CommitStage(t, model, 2)
	CommitStage(t, model, 9, "count=0")
	history := []*memengine.Engine{model.Clone()}
	running.Store(db)
	rng := rand.New(rand.NewPCG(2, 2))
	for seq := 1; seq <= 2000; seq++ {
		b, _ := randomBatch(rng, homes)
		b.Add(engine.PutData, counter, []byte("count"), fmt.Append(nil, seq))
		db.Write(b)
		model.Write(b)
		history = append(history, model.Clone())
		if seq%10 == 0 {
			Must(t, db.View(0, Everything).Scan(func(_, _ []byte) bool { return true })) // Ends a layer.
		}
		if seq%50 == 0 {
			CommitStage(t, db, 7, "a=1", "b=2")
			stages.Add(1)
		}
	}
	Must(t, db.Close())
	crashes = append(crashes, crash{fs.CrashClone(vfs.CrashCloneCfg{}), 2000, 40})
	Expect(t, "a crash came after a flush", crashes[len(crashes)-2].durable > 0, true)
	for _, c := range crashes {
		checkCrash(t, c, counter, history)
	}
}

func checkCrash(t *testing.T, c crash, counter engine.Home, history []*memengine.Engine) {
	db := open(t, c.fs)
	var kept engine.Seq
	_, err := fmt.Sscanf(get(t, db, counter.Space, "count"), ">%d", &kept)
	Must(t, err)
	if kept < c.durable {
		t.Fatalf("batch %d was called durable, but only %d survived", c.durable, kept)
	}
	model := history[kept].Clone()
	stages := strings.Count(Load(t, db), "/r7[")
	if stages < c.stages {
		t.Fatalf("%d stages were committed, but only %d survived", c.stages, stages)
	}
	for range stages {
		CommitStage(t, model, 7, "a=1", "b=2")
	}
	Expect(t, "a fresh space", CommitStage(t, db, 8, "c=3"), CommitStage(t, model, 8, "c=3"))
	Expect(t, "records", Load(t, db), Load(t, model))
	for space := range engine.Space(stages + 6) {
		Expect(t, "data", Scan(t, db, space, Everything), Scan(t, model, space, Everything))
	}
	staged, err := c.fs.List("db/staging")
	Must(t, err)
	Expect(t, "staged files", len(staged), 0)
	Must(t, db.Close())
}

func TestFailedSyncIsFatal(t *testing.T) {
	for _, file := range []string{".sst", ".blob", "MANIFEST"} {
		t.Run(file, func(t *testing.T) {
			var armed atomic.Bool
			fatal := make(chan error, 1)
			db, err := engine.Open("db", engine.Options{
				OnFatal: func(err error) { fatal <- err },
				FS: Hooked(vfs.NewMem(), func(op errorfs.Op) error {
					// Only one sync fails, as on Linux, where the next one lies.
					if IsSync(op) && strings.Contains(op.Path, file) && armed.Swap(false) {
						return syscall.EIO
					}
					return nil
				}),
			})
			Must(t, err)
			armed.Store(true)
			Write(db, engine.Home{Space: 1}, "a="+strings.Repeat("x", 1000))
			db.Flush()
			Expect(t, "reported", errors.Is(<-fatal, syscall.EIO), true)
			_, err = db.Stage(2).Commit([]engine.Record{{}})
			Expect(t, "a stage fails", err != nil, true)
			Expect(t, "Close fails", errors.Is(db.Close(), syscall.EIO), true)
			Expect(t, "durable", db.Durable(), 0)
		})
	}
}

func TestFullDiskIsOutlasted(t *testing.T) {
	for _, file := range []string{".sst", ".blob"} {
		var full atomic.Bool
		var refusals atomic.Int64
		db := open(t, Hooked(vfs.NewMem(), func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, file) && full.Load() {
				refusals.Add(1)
				return syscall.ENOSPC
			}
			return nil
		}))
		full.Store(true)
		value := strings.Repeat("x", 1000)
		seq := Write(db, engine.Home{Space: 9}, "a="+value)
		db.Flush()
		Eventually(t, "another attempt", func() bool { return refusals.Load() > 2 })
		_, err := db.Stage(2).Commit([]engine.Record{{}})
		Expect(t, "a stage fails", errors.Is(err, syscall.ENOSPC), file == ".sst")
		Expect(t, "read", get(t, db, 9, "a"), ">"+value)
		Expect(t, "durable", db.Durable(), 0)
		full.Store(false)
		Eventually(t, "the flush", func() bool { return db.Durable() == seq })

		full.Store(true)
		Write(db, engine.Home{Space: 9}, "b="+value)
		Expect(t, "Close gives up", errors.Is(db.Close(), syscall.ENOSPC), true)
	}
}

// damage flips a bit of text, in the one file of the given kinds that holds it. It leaves copies alone.
func damage(t *testing.T, fs vfs.FS, text string, kinds ...string) {
	names, err := fs.List("db")
	Must(t, err)
	flipped := 0
	for _, name := range names {
		if strings.HasSuffix(name, ".copy") || !slices.ContainsFunc(kinds, func(kind string) bool { return strings.Contains(name, kind) }) {
			continue
		}
		file, err := fs.OpenReadWrite("db/"+name, vfs.WriteCategoryUnspecified)
		Must(t, err)
		content, err := io.ReadAll(file)
		Must(t, err)
		if i := strings.Index(string(content), text); i >= 0 {
			_, err = file.WriteAt([]byte{content[i] ^ 1}, int64(i))
			Must(t, err)
			flipped++
		}
		Must(t, file.Close())
	}
	Expect(t, "files damaged", flipped, 1)
}

func TestDamageIsNeverServed(t *testing.T) {
	visit := func(_, value []byte) bool {
		if strings.Contains(string(value), "icti") {
			t.Errorf("served %.20q", value)
		}
		return true
	}
	reads := map[string]func(db *engine.DB) error{
		"get":  func(db *engine.DB) error { _, _, err := db.Get(1, []byte("k"), nil); return err },
		"scan": func(db *engine.DB) error { return db.Scan(1, Everything, visit) },
		"view": func(db *engine.DB) error { return db.View(1, Everything).Scan(visit) },
	}
	for name, read := range reads {
		for _, padding := range []int{0, 1000} { // Beside its key, and separated.
			t.Run(fmt.Sprint(name, padding), func(t *testing.T) {
				fs := vfs.NewMem()
				db := open(t, fs)
				// The filler keeps the victim out of the block that Open reads.
				for i := range 100 {
					Write(db, engine.Home{Space: 1}, fmt.Sprintf("a%d=%0200d", i, i))
				}
				Write(db, engine.Home{Space: 1}, "k=victim"+strings.Repeat(".", padding))
				Must(t, db.Close())
				damage(t, fs, "victim", ".sst", ".blob")
				fatal := make(chan error, 1)
				db, err := engine.Open("db", engine.Options{FS: fs, OnFatal: func(err error) { fatal <- err }})
				Must(t, err)
				defer db.Close()
				Expect(t, "the read finds damage", engine.IsDamaged(read(db)), true)
				Expect(t, "the node is told", engine.IsDamaged(<-fatal), true)
			})
		}
	}
}

func TestDamagedJournalIsDamage(t *testing.T) {
	for _, padding := range []int{0, 1000} { // Beside its key, and separated.
		fs := vfs.NewMem()
		db := open(t, fs)
		b := &engine.Batch{}
		b.Add(engine.PutRecord, engine.Home{Space: 1}, []byte("r"), []byte("victim"+strings.Repeat(".", padding)))
		db.Write(b)
		Must(t, db.Close())
		damage(t, fs, "victim", ".sst", ".blob")
		_, err := engine.Open("db", engine.Options{FS: fs})
		Expect(t, "Open finds damage", engine.IsDamaged(err), true)
	}
}

func TestLostOrTornFileIsDamage(t *testing.T) {
	tear := func(fs vfs.FS, name string) error {
		file, err := fs.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
		Must(t, err)
		defer file.Close()
		info, err := file.Stat()
		Must(t, err)
		_, err = file.WriteAt([]byte("torn"), info.Size()-20)
		return err
	}
	for i, c := range []struct {
		kind string
		harm func(vfs.FS, string) error
	}{
		{".sst", vfs.FS.Remove}, {".blob", vfs.FS.Remove}, {"MANIFEST", vfs.FS.Remove}, {"marker.manifest", vfs.FS.Remove},
		{".sst", tear}, {".blob", tear},
	} {
		t.Run(fmt.Sprint(i, c.kind), func(t *testing.T) {
			fs := vfs.NewMem()
			db := open(t, fs)
			Write(db, engine.Home{Space: 1}, "k="+strings.Repeat(".", 1000))
			Must(t, db.Close())
			names, err := fs.List("db")
			Must(t, err)
			for _, name := range names {
				if strings.Contains(name, c.kind) {
					Must(t, c.harm(fs, "db/"+name))
				}
			}
			db, err = engine.Open("db", engine.Options{FS: fs, MustExist: true})
			if err == nil {
				defer db.Close()
				_, _, err = db.Get(1, []byte("k"), nil)
			}
			if !engine.IsDamaged(err) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestALostMarkerOfTheFormatCostsNothing(t *testing.T) {
	fs, value := vfs.NewMem(), strings.Repeat(".", 1000)
	db := open(t, fs)
	Write(db, engine.Home{Space: 1}, "k="+value)
	Must(t, db.Close())
	names, err := fs.List("db")
	Must(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, "marker.format-version.") {
			Must(t, fs.Remove("db/"+name))
		}
	}
	db, err = engine.Open("db", engine.Options{FS: fs, MustExist: true})
	Must(t, err)
	defer db.Close()
	got, _, err := db.Get(1, []byte("k"), nil)
	Must(t, err)
	Expect(t, "the value", string(got), value)
}

func TestDamagedManifestIsNotTakenForATornOne(t *testing.T) {
	fs := vfs.NewMem()
	db := open(t, fs)
	for _, key := range []string{"first", "victim", "last"} {
		CommitStage(t, db, 2, key+"=1") // The manifest holds each table's first key.
	}
	Must(t, db.Close())
	damage(t, fs, "victim", "MANIFEST")
	_, err := engine.Open("db", engine.Options{FS: fs})
	Expect(t, "Open finds damage", engine.IsDamaged(err), true)
}

func TestMeasureFetchesNoSeparatedValue(t *testing.T) {
	fs := vfs.NewMem()
	db := open(t, fs)
	Write(db, engine.Home{Space: 1}, "k=victim"+strings.Repeat(".", 994))
	Must(t, db.Close())
	damage(t, fs, "victim", ".sst", ".blob")
	Expect(t, "sizes", measure(t, open(t, fs), 1, Everything, 10), "k:1000")
}

// An ingestion holds up every write to Pebble until its manifest is synced.
func TestStalledIngestionHoldsUpNobody(t *testing.T) {
	var armed atomic.Bool
	stalled, resume := make(chan struct{}), make(chan struct{})
	db := open(t, Hooked(vfs.NewMem(), func(op errorfs.Op) error {
		if IsSync(op) && strings.Contains(op.Path, "MANIFEST") && armed.Swap(false) {
			close(stalled)
			<-resume
		}
		return nil
	}))
	home := CommitStage(t, db, 2, "a=0")
	armed.Store(true)
	var stages sync.WaitGroup
	stages.Go(func() { CommitStage(t, db, 3) })
	<-stalled
	var views []engine.View
	for i := range 5 {
		Write(db, home, fmt.Sprint("b=", i))
		views = append(views, db.View(home.Space, Everything))
		db.Flush()
		Expect(t, "get", get(t, db, home.Space, "b"), fmt.Sprint(">", i))
		Expect(t, "scan", Scan(t, db, home.Space, Everything), fmt.Sprint("a=0 b=", i))
	}
	Expect(t, "backlog", db.Health().BacklogBytes > 0, true)
	close(resume)
	stages.Wait()
	for i, view := range views {
		Expect(t, "view", Collect(t, view.Scan), fmt.Sprint("a=0 b=", i))
	}
	Expect(t, "backlog", db.Backlog(), 0)
}

func TestReadersSeeWholeBatchesInOrder(t *testing.T) {
	db := open(t, vfs.NewMem())
	home := CommitStage(t, db, 2, "a=0", "b=0", "c=0", "token0=")
	var written atomic.Int64
	var readers sync.WaitGroup
	const batches = 30_000
	for range 3 {
		readers.Go(func() {
			for least := int64(0); least < batches && !t.Failed(); least = written.Load() {
				var a, b, c, got int64
				pairs := Scan(t, db, home.Space, Everything)
				_, scanErr := fmt.Sscanf(pairs, "a=%d b=%d c=%d", &a, &b, &c)
				_, getErr := fmt.Sscanf(get(t, db, home.Space, "c"), ">%d", &got)
				if scanErr != nil || getErr != nil || a != b || b != c || a < least || got < c || strings.Count(pairs, "token") != 1 {
					t.Errorf("after batch %d, scanned %q and then got c=%d", least, pairs, got)
				}
			}
		})
	}
	for i := int64(1); i <= batches; i++ {
		Write(db, home, fmt.Sprint("a=", i), "b", fmt.Sprint("b=", i), fmt.Sprint("c=", i),
			fmt.Sprint("token", (i-1)%16), fmt.Sprint("token", i%16, "=")) // Old batches do not hide a later token.
		written.Store(i)
		if i%7 == 0 {
			Must(t, db.View(home.Space, Everything).Close()) // Ends a layer.
		}
	}
	readers.Wait()
}

func TestLargeStagesCommitTogetherWithoutAFlush(t *testing.T) {
	db := engine.WithoutTimedFlushes(func() *engine.DB { return open(t, vfs.NewMem()) })
	Write(db, CommitStage(t, db, 2), "in=memtable")
	Load(t, db)
	value := make([]byte, 1<<20)
	var stages sync.WaitGroup
	for id := range ranges.RangeID(3) {
		stages.Go(func() {
			stage := db.Stage(id)
			for i := range 20 {
				Must(t, stage.Add(LoadKey(i), value))
			}
			home, err := stage.Commit([]engine.Record{{Name: []byte("r")}})
			Must(t, err)
			Expect(t, "pairs", strings.Count(measure(t, db, home.Space, Everything, 99), ":1048576"), 20)
		})
	}
	stages.Wait()
	Eventually(t, "two tables for each", func() bool { return db.Metrics().Tables == 7 })
	Expect(t, "flushes", db.Metrics().Flushes, 0)
}

func TestCallsAfterCloseFail(t *testing.T) {
	db := open(t, vfs.NewMem())
	view, stage := db.View(1, Everything), db.Stage(2)
	Must(t, db.Close())
	_, _, getErr := db.Get(1, nil, nil)
	_, commitErr := stage.Commit(nil)
	for _, err := range []error{getErr, commitErr, view.Scan(nil), db.Scan(1, Everything, nil), db.Load(nil)} {
		Expect(t, "error", err, engine.ErrClosed)
	}
}

// Pebble's manifest comes with a copy, an extent file and a marker, and a quota of blocks shows only at a write.
func TestAShortageAtAnyStepOfAManifestIsToldAsSuch(t *testing.T) {
	for _, step := range []struct {
		kind    errorfs.OpKind
		pattern string
		lack    error
	}{
		{errorfs.OpCreate, "MANIFEST-*.copy", syscall.EMFILE},
		{errorfs.OpFileWrite, "MANIFEST-??????", syscall.EDQUOT},
		{errorfs.OpFileWrite, "MANIFEST-*.copy", syscall.EDQUOT},
		{errorfs.OpFileWriteAt, "SYNCED", syscall.EDQUOT},
	} {
		fs := vfs.NewMem()
		Must(t, open(t, fs).Close())
		_, err := engine.Open("db", engine.Options{MustExist: true, FS: Hooked(fs, func(op errorfs.Op) error {
			if matches, _ := path.Match(step.pattern, fs.PathBase(op.Path)); matches && op.Kind == step.kind {
				return step.lack
			}
			return nil
		})})
		if !errors.Is(err, step.lack) || engine.IsDamaged(err) {
			t.Errorf("at %s, got %v", step.pattern, err)
		}
	}
}

func TestAQuotaAtTheManifestIsToldAsSuch(t *testing.T) {
	fs := vfs.NewMem()
	Must(t, open(t, fs).Close())
	_, err := engine.Open("db", engine.Options{MustExist: true, FS: Hooked(fs, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasPrefix(fs.PathBase(op.Path), "MANIFEST") {
			return syscall.EDQUOT
		}
		return nil
	})})
	if !errors.Is(err, syscall.EDQUOT) {
		t.Errorf("got %v", err)
	}
}
