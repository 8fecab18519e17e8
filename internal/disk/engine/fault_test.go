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
	"github.com/drover-kv/drover/internal/disk/engine/memengine"
)

// hooked calls hook before each operation on fs, and fails it with hook's error.
func hooked(fs vfs.FS, hook func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(hook))
}

func isSync(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSyncTo
}

// A crash is a disk as a power cut left it, and what had been promised by then.
type crash struct {
	fs      *vfs.MemFS
	durable engine.Seq
	stages  int
}

// linksUnder keeps a link apart from a CrashClone. MemFS.Link takes one read lock
// twice, and deadlocks with a clone that starts in between.
type linksUnder struct {
	vfs.FS
	mu *sync.Mutex
}

func (fs linksUnder) Link(oldname, newname string) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.FS.Link(oldname, newname)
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
	db := open(t, hooked(linksUnder{fs, &mu}, func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if db := running.Load(); db != nil && isSync(op) && luck.IntN(8) == 0 && len(crashes) < 60 {
			c := crash{durable: db.Durable(), stages: int(stages.Load())}
			c.fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: luck.IntN(3) * 50, RNG: luck})
			crashes = append(crashes, c)
		}
		return nil
	}))
	model := memengine.New()
	homes := []engine.Home{commitStage(t, db, 2), commitStage(t, db, 2)}
	counter := commitStage(t, db, 9, "count=0")
	commitStage(t, model, 2)
	commitStage(t, model, 2)
	commitStage(t, model, 9, "count=0")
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
			must(t, db.View(0, everything).Scan(func(_, _ []byte) bool { return true })) // Ends a layer.
		}
		if seq%50 == 0 {
			commitStage(t, db, 7, "a=1", "b=2")
			stages.Add(1)
		}
	}
	must(t, db.Close())
	crashes = append(crashes, crash{fs.CrashClone(vfs.CrashCloneCfg{}), 2000, 40})
	expect(t, "a crash came after a flush", crashes[len(crashes)-2].durable > 0, true)
	for _, c := range crashes {
		checkCrash(t, c, counter, history)
	}
}

func checkCrash(t *testing.T, c crash, counter engine.Home, history []*memengine.Engine) {
	db := open(t, c.fs)
	var kept engine.Seq
	_, err := fmt.Sscanf(get(t, db, counter.Space, "count"), ">%d", &kept)
	must(t, err)
	if kept < c.durable {
		t.Fatalf("batch %d was called durable, but only %d survived", c.durable, kept)
	}
	model := history[kept].Clone()
	stages := strings.Count(load(t, db), "/r7[")
	if stages < c.stages {
		t.Fatalf("%d stages were committed, but only %d survived", c.stages, stages)
	}
	for range stages {
		commitStage(t, model, 7, "a=1", "b=2")
	}
	expect(t, "a fresh space", commitStage(t, db, 8, "c=3"), commitStage(t, model, 8, "c=3"))
	expect(t, "records", load(t, db), load(t, model))
	for space := range engine.Space(stages + 6) {
		expect(t, "data", scan(t, db, space, everything), scan(t, model, space, everything))
	}
	staged, err := c.fs.List("db/staging")
	must(t, err)
	expect(t, "staged files", len(staged), 0)
	must(t, db.Close())
}

func TestFailedSyncIsFatal(t *testing.T) {
	for _, file := range []string{".sst", ".blob", "MANIFEST"} {
		t.Run(file, func(t *testing.T) {
			var armed atomic.Bool
			fatal := make(chan error, 1)
			db, err := engine.Open("db", engine.Options{
				OnFatal: func(err error) { fatal <- err },
				FS: hooked(vfs.NewMem(), func(op errorfs.Op) error {
					// Only one sync fails, as on Linux, where the next one lies.
					if isSync(op) && strings.Contains(op.Path, file) && armed.Swap(false) {
						return syscall.EIO
					}
					return nil
				}),
			})
			must(t, err)
			armed.Store(true)
			write(db, engine.Home{Space: 1}, "a="+strings.Repeat("x", 1000))
			db.Flush()
			expect(t, "reported", errors.Is(<-fatal, syscall.EIO), true)
			_, err = db.Stage(2).Commit([]engine.Record{{}})
			expect(t, "a stage fails", err != nil, true)
			expect(t, "Close fails", errors.Is(db.Close(), syscall.EIO), true)
			expect(t, "durable", db.Durable(), 0)
		})
	}
}

func TestFullDiskIsOutlasted(t *testing.T) {
	for _, file := range []string{".sst", ".blob"} {
		var full atomic.Bool
		var refusals atomic.Int64
		db := open(t, hooked(vfs.NewMem(), func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, file) && full.Load() {
				refusals.Add(1)
				return syscall.ENOSPC
			}
			return nil
		}))
		full.Store(true)
		value := strings.Repeat("x", 1000)
		seq := write(db, engine.Home{Space: 9}, "a="+value)
		db.Flush()
		eventually(t, "another attempt", func() bool { return refusals.Load() > 2 })
		_, err := db.Stage(2).Commit([]engine.Record{{}})
		expect(t, "a stage fails", errors.Is(err, syscall.ENOSPC), file == ".sst")
		expect(t, "read", get(t, db, 9, "a"), ">"+value)
		expect(t, "durable", db.Durable(), 0)
		full.Store(false)
		eventually(t, "the flush", func() bool { return db.Durable() == seq })

		full.Store(true)
		write(db, engine.Home{Space: 9}, "b="+value)
		expect(t, "Close gives up", errors.Is(db.Close(), syscall.ENOSPC), true)
	}
}

// damage flips a bit of text, in the one file of the given kinds that holds it. It leaves copies alone.
func damage(t *testing.T, fs vfs.FS, text string, kinds ...string) {
	names, err := fs.List("db")
	must(t, err)
	flipped := 0
	for _, name := range names {
		if strings.HasSuffix(name, ".copy") || !slices.ContainsFunc(kinds, func(kind string) bool { return strings.Contains(name, kind) }) {
			continue
		}
		file, err := fs.OpenReadWrite("db/"+name, vfs.WriteCategoryUnspecified)
		must(t, err)
		content, err := io.ReadAll(file)
		must(t, err)
		if i := strings.Index(string(content), text); i >= 0 {
			_, err = file.WriteAt([]byte{content[i] ^ 1}, int64(i))
			must(t, err)
			flipped++
		}
		must(t, file.Close())
	}
	expect(t, "files damaged", flipped, 1)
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
		"scan": func(db *engine.DB) error { return db.Scan(1, everything, visit) },
		"view": func(db *engine.DB) error { return db.View(1, everything).Scan(visit) },
	}
	for name, read := range reads {
		for _, padding := range []int{0, 1000} { // Beside its key, and separated.
			t.Run(fmt.Sprint(name, padding), func(t *testing.T) {
				fs := vfs.NewMem()
				db := open(t, fs)
				// The filler keeps the victim out of the block that Open reads.
				for i := range 100 {
					write(db, engine.Home{Space: 1}, fmt.Sprintf("a%d=%0200d", i, i))
				}
				write(db, engine.Home{Space: 1}, "k=victim"+strings.Repeat(".", padding))
				must(t, db.Close())
				damage(t, fs, "victim", ".sst", ".blob")
				fatal := make(chan error, 1)
				db, err := engine.Open("db", engine.Options{FS: fs, OnFatal: func(err error) { fatal <- err }})
				must(t, err)
				defer db.Close()
				expect(t, "the read finds damage", engine.IsDamaged(read(db)), true)
				expect(t, "the node is told", engine.IsDamaged(<-fatal), true)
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
		must(t, db.Close())
		damage(t, fs, "victim", ".sst", ".blob")
		_, err := engine.Open("db", engine.Options{FS: fs})
		expect(t, "Open finds damage", engine.IsDamaged(err), true)
	}
}

func TestLostOrTornFileIsDamage(t *testing.T) {
	tear := func(fs vfs.FS, name string) error {
		file, err := fs.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
		must(t, err)
		defer file.Close()
		info, err := file.Stat()
		must(t, err)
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
			write(db, engine.Home{Space: 1}, "k="+strings.Repeat(".", 1000))
			must(t, db.Close())
			names, err := fs.List("db")
			must(t, err)
			for _, name := range names {
				if strings.Contains(name, c.kind) {
					must(t, c.harm(fs, "db/"+name))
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
	write(db, engine.Home{Space: 1}, "k="+value)
	must(t, db.Close())
	names, err := fs.List("db")
	must(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, "marker.format-version.") {
			must(t, fs.Remove("db/"+name))
		}
	}
	db, err = engine.Open("db", engine.Options{FS: fs, MustExist: true})
	must(t, err)
	defer db.Close()
	got, _, err := db.Get(1, []byte("k"), nil)
	must(t, err)
	expect(t, "the value", string(got), value)
}

func TestDamagedManifestIsNotTakenForATornOne(t *testing.T) {
	fs := vfs.NewMem()
	db := open(t, fs)
	for _, key := range []string{"first", "victim", "last"} {
		commitStage(t, db, 2, key+"=1") // The manifest holds each table's first key.
	}
	must(t, db.Close())
	damage(t, fs, "victim", "MANIFEST")
	_, err := engine.Open("db", engine.Options{FS: fs})
	expect(t, "Open finds damage", engine.IsDamaged(err), true)
}

func TestMeasureFetchesNoSeparatedValue(t *testing.T) {
	fs := vfs.NewMem()
	db := open(t, fs)
	write(db, engine.Home{Space: 1}, "k=victim"+strings.Repeat(".", 994))
	must(t, db.Close())
	damage(t, fs, "victim", ".sst", ".blob")
	expect(t, "sizes", measure(t, open(t, fs), 1, everything, 10), "k:1000")
}

// An ingestion holds up every write to Pebble until its manifest is synced.
func TestStalledIngestionHoldsUpNobody(t *testing.T) {
	var armed atomic.Bool
	stalled, resume := make(chan struct{}), make(chan struct{})
	db := open(t, hooked(vfs.NewMem(), func(op errorfs.Op) error {
		if isSync(op) && strings.Contains(op.Path, "MANIFEST") && armed.Swap(false) {
			close(stalled)
			<-resume
		}
		return nil
	}))
	home := commitStage(t, db, 2, "a=0")
	armed.Store(true)
	var stages sync.WaitGroup
	stages.Go(func() { commitStage(t, db, 3) })
	<-stalled
	var views []engine.View
	for i := range 5 {
		write(db, home, fmt.Sprint("b=", i))
		views = append(views, db.View(home.Space, everything))
		db.Flush()
		expect(t, "get", get(t, db, home.Space, "b"), fmt.Sprint(">", i))
		expect(t, "scan", scan(t, db, home.Space, everything), fmt.Sprint("a=0 b=", i))
	}
	expect(t, "backlog", db.Health().BacklogBytes > 0, true)
	close(resume)
	stages.Wait()
	for i, view := range views {
		expect(t, "view", collect(t, view.Scan), fmt.Sprint("a=0 b=", i))
	}
	expect(t, "backlog", db.Backlog(), 0)
}

func TestReadersSeeWholeBatchesInOrder(t *testing.T) {
	db := open(t, vfs.NewMem())
	home := commitStage(t, db, 2, "a=0", "b=0", "c=0", "token0=")
	var written atomic.Int64
	var readers sync.WaitGroup
	const batches = 30_000
	for range 3 {
		readers.Go(func() {
			for least := int64(0); least < batches && !t.Failed(); least = written.Load() {
				var a, b, c, got int64
				pairs := scan(t, db, home.Space, everything)
				_, scanErr := fmt.Sscanf(pairs, "a=%d b=%d c=%d", &a, &b, &c)
				_, getErr := fmt.Sscanf(get(t, db, home.Space, "c"), ">%d", &got)
				if scanErr != nil || getErr != nil || a != b || b != c || a < least || got < c || strings.Count(pairs, "token") != 1 {
					t.Errorf("after batch %d, scanned %q and then got c=%d", least, pairs, got)
				}
			}
		})
	}
	for i := int64(1); i <= batches; i++ {
		write(db, home, fmt.Sprint("a=", i), "b", fmt.Sprint("b=", i), fmt.Sprint("c=", i),
			fmt.Sprint("token", (i-1)%16), fmt.Sprint("token", i%16, "=")) // Old batches do not hide a later token.
		written.Store(i)
		if i%7 == 0 {
			must(t, db.View(home.Space, everything).Close()) // Ends a layer.
		}
	}
	readers.Wait()
}

func TestLargeStagesCommitTogetherWithoutAFlush(t *testing.T) {
	db := open(t, vfs.NewMem())
	write(db, commitStage(t, db, 2), "in=memtable")
	load(t, db)
	value := make([]byte, 1<<20)
	var stages sync.WaitGroup
	for id := range ranges.RangeID(3) {
		stages.Go(func() {
			stage := db.Stage(id)
			for i := range 20 {
				must(t, stage.Add(loadKey(i), value))
			}
			home, err := stage.Commit([]engine.Record{{Name: []byte("r")}})
			must(t, err)
			expect(t, "pairs", strings.Count(measure(t, db, home.Space, everything, 99), ":1048576"), 20)
		})
	}
	stages.Wait()
	eventually(t, "two tables for each", func() bool { return db.Metrics().Tables == 7 })
	expect(t, "flushes", db.Metrics().Flushes, 0)
}

func TestCallsAfterCloseFail(t *testing.T) {
	db := open(t, vfs.NewMem())
	view, stage := db.View(1, everything), db.Stage(2)
	must(t, db.Close())
	_, _, getErr := db.Get(1, nil, nil)
	_, commitErr := stage.Commit(nil)
	for _, err := range []error{getErr, commitErr, view.Scan(nil), db.Scan(1, everything, nil), db.Load(nil)} {
		expect(t, "error", err, engine.ErrClosed)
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
		must(t, open(t, fs).Close())
		_, err := engine.Open("db", engine.Options{MustExist: true, FS: hooked(fs, func(op errorfs.Op) error {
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
	must(t, open(t, fs).Close())
	_, err := engine.Open("db", engine.Options{MustExist: true, FS: hooked(fs, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasPrefix(fs.PathBase(op.Path), "MANIFEST") {
			return syscall.EDQUOT
		}
		return nil
	})})
	if !errors.Is(err, syscall.EDQUOT) {
		t.Errorf("got %v", err)
	}
}
