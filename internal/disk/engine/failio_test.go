package engine_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
	"github.com/drover-kv/drover/internal/disk/engine/memengine"
)

// One run takes one shape, as a DB that has halted can never give back its memory.
var ioShape = flag.Int("io.shape", -1, "fail every I/O operation, not a sample, on this shape of data: 0, 1, ...")

// TestFailedIO fails the first operation that some work makes on the disk, then the
// second, and so on, in every way that ioFaults lists. Each call must give an error or
// the answer that a model gives. So must a later start, after an exit or a power cut.
func TestFailedIO(t *testing.T) {
	stride := 1
	if *ioShape < 0 {
		stride = 5
	}
	base := newTrial(t, max(*ioShape, 0))
	for name, work := range ioWorks {
		for i, fault := range ioFaults {
			t.Run(name+"/"+fault.name, func(t *testing.T) {
				t.Parallel()
				sound := i % stride
				for base.fork(t, fault, sound).run(work) {
					sound += stride
				}
				t.Logf("%d operations failed in turn", sound/stride)
			})
		}
	}
}

// ioWorks each prepare, arm the disk, and then do what is to be disturbed.
var ioWorks = map[string]func(*trial){
	"open": nil,
	"load": func(r *trial) { r.arm(); r.compare(readRecords) },
	"get": func(r *trial) {
		r.arm()
		r.compare(func(e engine.Engine, out *strings.Builder) (err error) {
			for i := 0; i < 16 && err == nil; i++ {
				var value []byte
				var found bool
				value, found, err = e.Get(2, trialKey(i), nil)
				if err == nil {
					fmt.Fprintln(out, found, string(value))
				}
			}
			return err
		})
	},
	"scan": func(r *trial) {
		r.change(9, 11) // These are merged in from the overlay.
		r.arm()
		r.compare(func(e engine.Engine, out *strings.Builder) error { return e.Scan(2, Everything, printPairs(out)) })
	},
	"measure": func(r *trial) {
		r.arm()
		r.compare(func(e engine.Engine, out *strings.Builder) error {
			return e.Measure(2, Everything, func(key []byte, n int) bool { return printPairs(out)(key, fmt.Append(nil, n)) })
		})
	},
	"view": func(r *trial) {
		views := map[engine.Engine]engine.View{r.db: r.db.View(2, Everything), r.model: r.model.View(2, Everything)}
		defer views[r.db].Close()
		r.change(1, 4)
		r.flushAndCompact()
		r.arm()
		r.compare(func(e engine.Engine, out *strings.Builder) error { return views[e].Scan(printPairs(out)) })
	},
	"flush": func(r *trial) { r.arm(); r.change(4, 9); r.note(r.db.FlushNow()) },
	"flush in slices": func(r *trial) {
		b := &engine.Batch{}
		for i := range 1500 {
			b.Add(engine.PutData, trialHome(3), trialKey(1000+i), make([]byte, 200+i%100/99*20_000))
		}
		r.arm()
		r.write(b)
		r.note(r.db.FlushNow())
	},
	"compact": func(r *trial) { r.change(11, 13); r.note(r.db.FlushNow()); r.arm(); r.note(r.db.CompactNow()) },
	"rewrite": func(r *trial) { r.arm(); r.change(99, 2); r.flushAndCompact() },
	"drop": func(r *trial) {
		b := &engine.Batch{}
		b.Drop(trialHome(1+r.shape%3), Everything)
		r.arm()
		r.write(b)
		r.flushAndCompact()
	},
	"ingest": (*trial).ingest,
	"close":  func(r *trial) { r.arm(); r.change(4, 9); r.note(r.db.Close()) },
}

// A trial is one run of a DB, beside a model that never fails.
type trial struct {
	t     *testing.T
	shape int // Decides the sizes of keys and values, and so where blocks end.
	disk  *failingDisk
	db    *engine.DB
	model *memengine.Engine

	states []trialState // What a restart may find.
	err    error        // All that the calls have reported.
}

type trialState struct {
	batches  engine.Seq
	contents string
}

func trialKey(i int) []byte { return fmt.Appendf(nil, "k%04d", i) }

func trialHome(n int) engine.Home {
	return engine.Home{Space: engine.Space(n), Range: ranges.RangeID(n)}
}

// newTrial returns a closed store of three replicas that share a table in the lowest
// level. Most shapes have overwrites, deletes and a drop above it.
func newTrial(t *testing.T, shape int) *trial {
	r := &trial{t: t, shape: shape, disk: newFailingDisk(vfs.NewCrashableMem()), model: memengine.New()}
	r.db = open(t, r.disk)
	for id := range ranges.RangeID(3) {
		CommitStage(t, r.db, id+1)
		CommitStage(t, r.model, id+1)
	}
	for _, every := range []int{1, 99} {
		r.change(every, 99)
		r.flushAndCompact()
	}
	if shape%3 != 2 {
		b := &engine.Batch{}
		b.Drop(engine.Home{Space: 2, Range: 99}, ranges.Span{Start: string(trialKey(10)), End: string(trialKey(14))})
		r.change(3, 7)
		r.note(r.db.FlushNow())
		r.write(b)
	}
	Must(t, errors.Join(r.err, r.db.Close()))
	r.model.Persist(r.model.Written())
	return r
}

// fork returns a trial on a copy of the store, which will meet fault after some sound operations.
func (r *trial) fork(t *testing.T, fault ioFault, sound int) *trial {
	next := &trial{t: t, shape: r.shape, disk: newFailingDisk(r.disk.afterCrash(100)), model: r.model.Crash(nil)}
	next.disk.fault, next.disk.sound = fault, sound
	next.remember()
	return next
}

// run reports whether the work got as far as the failure.
func (r *trial) run(work func(*trial)) (failed bool) {
	if work == nil {
		r.disk.setArmed(true)
	}
	// Without a block cache, every read reaches the disk.
	db, err := engine.Open("db", engine.Options{FS: r.disk, MemoryBytes: 1, MustExist: true, OnFatal: func(error) { r.disk.dbStopped.Store(true) }})
	stopped, durable := err, engine.Seq(0)
	r.db = db
	if r.note(err) {
		defer db.Close()
		if work != nil {
			work(r)
		}
		db.AwaitIdle()
	}
	r.disk.setArmed(false)
	if db != nil {
		db.AwaitIdle() // Background work may have met the fault at the last moment.
		durable = db.Durable()
		stopped = db.Err()
		if errors.Is(stopped, engine.ErrClosed) {
			stopped = r.err
		}
	}
	r.checkReports(stopped)
	for _, keptPercent := range []int{0, 50, 100} {
		r.checkRestart(r.disk.afterCrash(keptPercent), durable)
	}
	if stopped == nil {
		r.checkCarriesOn()
	}
	return r.disk.failures > 0
}

func (r *trial) require(holds bool, problem string) {
	r.t.Helper()
	if !holds {
		r.t.Fatalf("after %d sound operations, %q failed: %s\nreported: %v", r.disk.sound, r.disk.first, problem, r.err)
	}
}

// checkReports holds the errors to the rules in readfs.go and fs.go.
func (r *trial) checkReports(stopped error) {
	r.note(stopped)
	fault, op := r.disk.fault, r.disk.first
	unreadable := fault.repeats != never && !fault.canBeOutlasted()
	switch {
	case r.disk.failures == 0, fault.repeats == never && (op.isOneOf(readOps) || op.name == "usage"):
		r.require(r.err == nil, "a passing error must cost nothing")
	case unreadable && op.isOneOf(contentReadOps) && !strings.Contains(op.path, "staging") && !strings.HasSuffix(op.path, "SYNCED"):
		r.require(engine.IsDamaged(stopped), "an unreadable file must stop the DB as damaged")
	case !fault.canBeOutlasted() && op.isOneOf(contentWriteOps) && !strings.HasSuffix(op.path, ".log"):
		r.require(stopped != nil, "a failed write must stop the DB")
	}
	r.require(unreadable || !engine.IsDamaged(r.err), "sound files were called damaged")
	r.require(fault.canBeOutlasted() || stopped != nil || r.disk.failures < fault.limit(), "it was tried again without end")
}

// checkRestart requires a prefix of the batches that includes all the durable ones.
func (r *trial) checkRestart(disk vfs.FS, durable engine.Seq) {
	db, err := engine.Open("db", engine.Options{FS: disk, MemoryBytes: 8 << 20, MustExist: true})
	r.require(err == nil, fmt.Sprint("a restart fails: ", err))
	defer db.Close()
	var got strings.Builder
	err = readAll(db, &got)
	r.require(err == nil, fmt.Sprint("a read after a restart fails: ", err))
	r.require(slices.ContainsFunc(r.states, func(s trialState) bool { return s.batches >= durable && s.contents == got.String() }),
		"a restart finds the wrong contents")
}

// checkCarriesOn requires a DB that has not stopped to work as ever, now that its disk does.
func (r *trial) checkCarriesOn() {
	r.err = nil
	if r.db.Err() == nil {
		r.change(5, 6)
		r.flushAndCompact()
		r.compare(readAll)
		r.note(r.db.Close())
	}
	r.require(r.err == nil, "it does not recover")
	r.require(r.disk.openFiles.Load() == 0, "files were left open")
}

func (r *trial) arm() {
	r.db.AwaitIdle()
	r.disk.setArmed(true)
}

func (r *trial) note(err error) (ok bool) {
	r.err = errors.Join(r.err, err)
	return err == nil
}

// remember adds the model's contents to what a restart may find.
func (r *trial) remember() {
	var contents strings.Builder
	Must(r.t, readAll(r.model, &contents))
	r.states = append(r.states, trialState{r.model.Written(), contents.String()})
}

func (r *trial) write(b *engine.Batch) {
	r.model.Write(b)
	r.remember()
	r.db.Write(b)
}

// change overwrites and deletes keys at intervals, in every replica. Values are beside
// their keys, or in blob files, or either, according to the shape.
func (r *trial) change(putEvery, deleteEvery int) {
	b := &engine.Batch{}
	for n := 1; n <= 3; n++ {
		for i := range 30 + r.shape {
			size := 150 + r.shape*7%100
			if r.shape%4 != 1 && (i%3 != 0 || r.shape%4 == 3) {
				size += 500
			}
			value := fmt.Appendf(nil, "%d.%0*d", r.model.Written(), size, i)
			if i%deleteEvery == 1 {
				b.Add(engine.DeleteData, trialHome(n), trialKey(i), nil)
			} else if i%putEvery == 0 {
				b.Add(engine.PutData, trialHome(n), trialKey(i), value)
			}
			if i < 2 {
				b.Add(engine.PutRecord, trialHome(n), trialKey(i), value)
			}
		}
	}
	r.write(b)
}

func (r *trial) flushAndCompact() {
	if r.note(r.db.FlushNow()) {
		r.note(r.db.CompactNow())
	}
}

// ingest fills a space that lies between two others, as when snapshots end out of order.
func (r *trial) ingest() {
	stage, modelStage := r.db.Stage(4), r.model.Stage(4)
	later := CommitStage(r.t, r.db, 5)
	CommitStage(r.t, r.model, 5)
	b := &engine.Batch{}
	b.Add(engine.PutData, trialHome(3), trialKey(0), nil)
	b.Add(engine.PutData, later, trialKey(0), nil)
	r.write(b)
	r.flushAndCompact()

	fill := func(s engine.Stage) error {
		for i := range 30 {
			_ = s.Add(trialKey(i), []byte(SeparatedValue)) // Commit returns the first error.
		}
		_, err := s.Commit([]engine.Record{{Name: []byte("born")}})
		return err
	}
	without := r.model.Clone()
	Must(r.t, fill(modelStage))
	r.remember()
	r.arm()
	if r.note(fill(stage)) {
		r.states = r.states[len(r.states)-1:]
	} else {
		r.model = without
	}
}

// compare requires the model's answer, or an error and no more than a part of that answer.
func (r *trial) compare(read func(engine.Engine, *strings.Builder) error) {
	var got, want strings.Builder
	Must(r.t, read(r.model, &want))
	complete := r.note(read(r.db, &got))
	r.require(strings.HasPrefix(want.String(), got.String()) && (!complete || got.Len() == want.Len()), "a read gave the wrong answer")
}

func printPairs(out *strings.Builder) func(key, value []byte) bool {
	return func(key, value []byte) bool {
		fmt.Fprintf(out, "%s=%s\n", key, value)
		return true
	}
}

func readRecords(e engine.Engine, out *strings.Builder) error {
	return e.Load(func(home engine.Home, records []engine.Record) error {
		fmt.Fprintf(out, "%v %s\n", home, records)
		return nil
	})
}

func readAll(e engine.Engine, out *strings.Builder) error {
	err := readRecords(e, out)
	for space := engine.Space(1); space <= 5 && err == nil; space++ {
		fmt.Fprintln(out, "space", space)
		err = e.Scan(space, Everything, printPairs(out))
	}
	return err
}

// Every start begins a new manifest. Pebble 2.1.7 makes the marker that names it before
// it has synced the directory, so a power cut could keep the marker and lose the manifest.
func TestAPowerCutDuringAStartIsNotDamage(t *testing.T) {
	disk := vfs.NewCrashableMem()
	db := open(t, disk)
	Write(db, engine.Home{Space: 1}, "k=v")
	Must(t, db.Close())

	var cuts []*vfs.MemFS
	luck := rand.New(rand.NewPCG(1, 1))
	var mu sync.Mutex // A compaction may sync beside the copier.
	Must(t, open(t, Hooked(disk, func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		for i := 0; i < 20 && IsSync(op); i++ {
			cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: luck}))
		}
		return nil
	})).Close())

	for _, cut := range cuts {
		db, err := engine.Open("db", engine.Options{FS: cut, MustExist: true})
		Must(t, err)
		Expect(t, "the key", get(t, db, 1, "k"), ">v")
		Must(t, db.Close())
	}
}
