package engine_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
)

const separatedKeys = 90

// separated returns a disk with one table and one file of values, both of many blocks.
func separated(t *testing.T) *vfs.MemFS {
	fs := vfs.NewMem()
	db := open(t, fs)
	for i := range separatedKeys {
		Write(db, engine.Home{Space: 1}, fmt.Sprintf("k%02d=%s", i, SeparatedValue), fmt.Sprintf("k%02ds=%0200d", i, i))
	}
	Must(t, db.Close())
	return fs
}

// flip changes one bit of the only file of a kind that holds data.
func flip(t *testing.T, fs vfs.FS, kind string, offset func(size int) int) {
	names, err := fs.List("db")
	Must(t, err)
	flipped := 0
	for _, name := range names {
		if !strings.HasSuffix(name, kind) {
			continue
		}
		file, err := fs.OpenReadWrite("db/"+name, vfs.WriteCategoryUnspecified)
		Must(t, err)
		content, err := io.ReadAll(file)
		Must(t, err)
		if bytes.Contains(content, []byte("batches")) {
			continue // This is the table of the journal.
		}
		i := offset(len(content))
		_, err = file.WriteAt([]byte{content[i] ^ 1}, int64(i))
		Must(t, errors.Join(err, file.Close()))
		flipped++
	}
	Expect(t, "files damaged", flipped, 1)
}

// thin deletes two in three of the separated values, and so has Pebble rewrite
// their file. Some value in each of its blocks lives on.
func thin(db *engine.DB) error {
	for i := range separatedKeys {
		if i%3 != 0 {
			Write(db, engine.Home{Space: 1}, fmt.Sprintf("k%02d", i))
		}
	}
	if err := db.FlushNow(); err != nil {
		return err
	}
	return db.CompactNow()
}

// stoppedBy runs work, which reads no value, and returns what the node is told.
func stoppedBy(t *testing.T, fs vfs.FS, work func(*engine.DB) error) error {
	fatal := make(chan error, 1)
	db, err := engine.Open("db", engine.Options{FS: fs, OnFatal: func(err error) { fatal <- err }})
	Must(t, err)
	_ = work(db)
	Eventually(t, "the node is told", func() bool { return len(fatal) > 0 })
	if db.Close() == nil {
		t.Error("Close hid the failure")
	}
	return <-fatal
}

// layer piles up more files of values under one table than Pebble allows, so
// that a compaction copies the values.
func layer(db *engine.DB) error {
	for i := range 110 {
		Write(db, engine.Home{Space: 1}, fmt.Sprintf("a%d=%s", i, SeparatedValue), fmt.Sprintf("z%d=%s", i, SeparatedValue))
		if err := db.FlushNow(); err != nil {
			return err
		}
	}
	return db.CompactNow()
}

func TestCopyingDamagedValuesIsDamage(t *testing.T) {
	for by, work := range map[string]func(*engine.DB) error{"rewrite": thin, "compaction": layer} {
		for part, offset := range map[string]func(int) int{
			"first block": func(int) int { return 100 },
			"later block": func(size int) int { return size / 2 },
			"index":       func(size int) int { return size - 50 },
			"footer":      func(size int) int { return size - 20 },
		} {
			t.Run(by+" "+part, func(t *testing.T) {
				fs := separated(t)
				flip(t, fs, ".blob", offset)
				if err := stoppedBy(t, fs, work); !engine.IsDamaged(err) {
					t.Errorf("got %v", err)
				}
			})
		}
	}
}

// The disk fails from each of the rewrite's reads onwards, in turn.
func TestAFailedReadStopsARewrite(t *testing.T) {
	failingAfter := func(good int64, reads *atomic.Int64) vfs.FS {
		return Hooked(separated(t), func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".blob") && reads.Add(1) > good {
				return syscall.EIO
			}
			return nil
		})
	}
	var reads atomic.Int64
	db := open(t, failingAfter(math.MaxInt64, &reads))
	Must(t, thin(db))
	Eventually(t, "the file is rewritten", func() bool { return db.DeadValueBytes() == 0 })
	Expect(t, "the rewrite reads the footer, the index and several runs of values", reads.Load() >= 6, true)
	for good := range reads.Load() {
		if err := stoppedBy(t, failingAfter(good, new(atomic.Int64)), thin); !errors.Is(err, syscall.EIO) {
			t.Errorf("after %d good reads, got %v", good, err)
		}
	}
}

// Only the rewrite may be held for ever: a node waits for its reads before it retires.
func TestAReadThatMeetsDamageDuringARewriteReturns(t *testing.T) {
	disk := separated(t)
	flip(t, disk, ".blob", func(int) int { return 100 })
	began, resume := make(chan struct{}), make(chan struct{})
	defer close(resume)
	hold := sync.OnceFunc(func() { close(began); <-resume })
	db := open(t, Hooked(disk, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".blob") {
			hold()
		}
		return nil
	}))
	Must(t, thin(db))
	<-began
	_, _, err := db.Get(1, []byte("k00"), nil)
	Expect(t, "the read finds damage", engine.IsDamaged(err), true)
}

func TestASoundFileIsRewritten(t *testing.T) {
	fs := separated(t)
	db := open(t, fs)
	blobs := func() (names string) {
		all, err := fs.List("db")
		Must(t, err)
		for _, name := range all {
			if strings.HasSuffix(name, ".blob") {
				names += name
			}
		}
		return names
	}
	old := blobs()
	Must(t, thin(db))
	Eventually(t, "the file is replaced", func() bool { return !strings.Contains(blobs(), old) })
	Expect(t, "a value", get(t, db, 1, "k45"), ">"+SeparatedValue)
	Must(t, db.Close())
}

// Flushes, ingestions and compactions all read tables on Pebble's goroutines.
func TestBackgroundWorkOnADamagedTableIsHarmlessOrDamage(t *testing.T) {
	const places = 40
	for place := range places {
		fs := separated(t)
		// Most places are near the end, where the many small blocks of metadata are.
		flip(t, fs, ".sst", func(size int) int { return (size - 1) - (size-1)*place*place*place/(places*places*places) })
		db, err := engine.Open("db", engine.Options{FS: fs})
		if err == nil {
			stage := db.Stage(2)
			if err = stage.Add([]byte("k"), []byte(SeparatedValue)); err == nil {
				_, err = stage.Commit([]engine.Record{{Name: []byte("born"), Value: []byte("yes")}})
			}
			if err == nil {
				err = thin(db)
			}
			err = errors.Join(err, db.Close())
		}
		if err != nil && !engine.IsDamaged(err) {
			t.Errorf("place %d: %v", place, err)
		}
	}
}

// Pebble does not report a failed rewrite as an error. It tries again at once, and each
// attempt leaves a blob file behind.
func TestARewriteThatCannotOpenItsInputIsNotRepeated(t *testing.T) {
	var created atomic.Int64
	fs := Hooked(separated(t), func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".blob") {
			created.Add(1)
		} else if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, ".blob") {
			return syscall.EMFILE
		}
		return nil
	})
	err := stoppedBy(t, fs, thin)
	Expect(t, "the cause is reported", errors.Is(err, syscall.EMFILE) && !engine.IsDamaged(err), true)
	Expect(t, "attempts", created.Load(), 1)
}

// The sender of a snapshot only tries again. Unless the engine stops, a leader with a bad
// sector would hold up its range's repair for good.
func TestAViewOfAnUnreadableFileStopsTheDB(t *testing.T) {
	fs := Hooked(separated(t), func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".blob") && op.Offset == 0 {
			return syscall.EIO
		}
		return nil
	})
	err := stoppedBy(t, fs, func(db *engine.DB) error {
		return db.View(1, Everything).Scan(func(_, _ []byte) bool { return true })
	})
	Expect(t, "damage", engine.IsDamaged(err) && strings.Contains(err.Error(), ".blob"), true)
}
