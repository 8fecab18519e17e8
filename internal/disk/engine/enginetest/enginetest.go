// Package enginetest has what the tests of the engine, its scrub and package salvage share. Importing it shortens their waits.
package enginetest

import (
	"fmt"
	"path"
	"reflect"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/disk/engine/dbfiles"
	"github.com/drover-kv/drover/internal/disk/salvage"
)

func init() {
	engine.ShortenWaits(true)
	engine.ShortenRetries()
	salvage.OutagePause = 0
}

// OnShelves runs tests again, with every new directory on shelves.
func OnShelves(t *testing.T, tests ...func(*testing.T)) {
	engine.SetUsualLayout(engine.OnShelves)
	t.Cleanup(func() { engine.SetUsualLayout(engine.OnPebble) })
	for _, test := range tests {
		t.Run(path.Ext(runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name())[1:], test)
	}
}

// UseRealTimes undoes the shortening of the engine's waits until t ends.
func UseRealTimes(t testing.TB) {
	engine.ShortenWaits(false)
	t.Cleanup(func() { engine.ShortenWaits(true) })
}

var Everything ranges.Span

func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func Expect[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s:\n got %v\nwant %v", what, got, want)
	}
}

func Eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}

// CommitStage stores pairs, given as key=value, and one record.
func CommitStage(t testing.TB, e engine.Engine, id ranges.RangeID, pairs ...string) engine.Home {
	t.Helper()
	stage := e.Stage(id)
	for _, pair := range pairs {
		key, value, _ := strings.Cut(pair, "=")
		Must(t, stage.Add([]byte(key), []byte(value)))
	}
	home, err := stage.Commit([]engine.Record{{Name: []byte("born"), Value: []byte("yes")}})
	Must(t, err)
	return home
}

// Write puts each key=value, and deletes each bare key.
func Write(e engine.Engine, home engine.Home, changes ...string) engine.Seq {
	b := &engine.Batch{}
	for _, change := range changes {
		if key, value, put := strings.Cut(change, "="); put {
			b.Add(engine.PutData, home, []byte(key), []byte(value))
		} else {
			b.Add(engine.DeleteData, home, []byte(key), nil)
		}
	}
	return e.Write(b)
}

func Drop(e engine.Engine, home engine.Home, span ranges.Span) engine.Seq {
	b := &engine.Batch{}
	b.Drop(home, span)
	return e.Write(b)
}

func Collect(t testing.TB, scan func(visit func(key, value []byte) bool) error) string {
	t.Helper()
	var pairs []string
	Must(t, scan(func(key, value []byte) bool {
		pairs = append(pairs, string(key)+"="+string(value))
		return true
	}))
	return strings.Join(pairs, " ")
}

func Scan(t testing.TB, e engine.Engine, space engine.Space, span ranges.Span) string {
	t.Helper()
	return Collect(t, func(visit func(key, value []byte) bool) error { return e.Scan(space, span, visit) })
}

func Load(t testing.TB, e engine.Engine) string {
	t.Helper()
	var homes []string
	Must(t, e.Load(func(home engine.Home, records []engine.Record) error {
		var list []string
		for _, r := range records {
			list = append(list, "{"+string(r.Name)+" "+string(r.Value)+"}")
		}
		homes = append(homes, fmt.Sprintf("%d/%v[", home.Space, home.Range)+strings.Join(list, " ")+"]")
		return nil
	}))
	return strings.Join(homes, " ")
}

var SeparatedValue = strings.Repeat(".", 1000)

func LoadKey(i int) []byte { return fmt.Appendf(nil, "shipment/%012d", i) }

// Hooked calls hook before each operation on fs, and fails it with hook's error.
func Hooked(fs vfs.FS, hook func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(hook))
}

func IsSync(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSyncTo
}

// LinksUnder keeps a link apart from a CrashClone. MemFS.Link takes one read lock
// twice, and deadlocks with a clone that starts in between.
type LinksUnder struct {
	vfs.FS
	Mu *sync.Mutex
}

func (fs LinksUnder) Link(oldname, newname string) error {
	fs.Mu.Lock()
	defer fs.Mu.Unlock()
	return fs.FS.Link(oldname, newname)
}

// Blame returns a report of damage, which may name its file.
func Blame(path string, named bool) error {
	if !named {
		path = ""
	}
	return &dbfiles.DamageError{Path: path, Cause: pebble.ErrCorruption}
}

// FullSpeed is a rate at which the scrub never waits.
const FullSpeed = 1 << 60

// AwaitWholeScrub returns after a pass that began after the call.
func AwaitWholeScrub(t *testing.T, db *engine.DB) {
	passes := db.Metrics().ScrubPasses
	db.SetScrubRate(FullSpeed)
	Eventually(t, "a whole pass", func() bool { return db.Metrics().ScrubPasses > passes+1 })
}

// FailReads fails the reads of tables, or of all files, for as long as outage says.
func FailReads(suffix string, outage func() bool) func(errorfs.Op) error {
	return func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileReadAt || op.Kind == errorfs.OpFileRead) && strings.HasSuffix(op.Path, suffix) && outage() {
			return syscall.EIO
		}
		return nil
	}
}
