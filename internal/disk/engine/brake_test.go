package engine

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A heldFS lets no compaction begin a file until resume is closed.
type heldFS struct {
	vfs.FS
	resume chan struct{}
}

func (fs heldFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" {
		<-fs.resume
	}
	return fs.FS.Create(name, category)
}

func TestALongCompactionSlowsWritersAndDoesNotStopThem(t *testing.T) {
	const sublevels = 80
	fs := heldFS{vfs.NewMem(), make(chan struct{})}
	db, err := Open("db", Options{FS: fs})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	defer close(fs.resume)
	for round := 0; db.Health().Sublevels < sublevels; round++ {
		done := make(chan struct{})
		go func() {
			defer close(done)
			flushKeys(t, db, byte(round), 2, 1)
		}()
		for waiting := true; waiting; {
			select {
			case <-done:
				waiting = false
			case <-time.After(10 * time.Millisecond):
			}
			if db.Health().Stalled {
				t.Fatalf("writes have stopped after %d flushes", round)
			}
		}
	}
	began := time.Now()
	flushKeys(t, db, 0, 2, 32<<10)
	flushKeys(t, db, 0, 2, 1) // This one is behind the brake.
	if took, least := time.Since(began), brakeFor(64<<10, sublevels); took < least || least < 200*time.Millisecond {
		t.Errorf("64 KiB took %v at %d sublevels, and should take %v", took, sublevels, least)
	}
}
