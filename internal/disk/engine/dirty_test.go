package engine_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
)

// A dirtyFS counts the bytes that have been written to its files, but not yet handed to the disk.
type dirtyFS struct {
	vfs.FS

	mu                   sync.Mutex
	dirty, most, written int64
}

func (fs *dirtyFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return &dirtyFile{File: file, fs: fs}, err
}

func (fs *dirtyFS) add(bytes int64) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.dirty += bytes
	fs.most, fs.written = max(fs.most, fs.dirty), fs.written+max(bytes, 0)
}

type dirtyFile struct {
	vfs.File
	fs              *dirtyFS
	written, handed int64
}

func (f *dirtyFile) Write(p []byte) (int, error) {
	f.written += int64(len(p))
	f.fs.add(int64(len(p)))
	return f.File.Write(p)
}

func (f *dirtyFile) handOver(through int64) {
	f.fs.add(min(f.handed-through, 0))
	f.handed = max(f.handed, through)
}

func (f *dirtyFile) Sync() error     { f.handOver(f.written); return f.File.Sync() }
func (f *dirtyFile) SyncData() error { f.handOver(f.written); return f.File.SyncData() }

func (f *dirtyFile) SyncTo(length int64) (fullSync bool, err error) {
	f.handOver(length)
	return f.File.SyncTo(length)
}

// A disk serves one queue, so whatever it is handed in one piece holds up the Raft log's sync.
func TestFilesAreNeverLeftDirty(t *testing.T) {
	fs := &dirtyFS{FS: vfs.NewMem()}
	db, err := engine.Open("db", engine.Options{FS: fs, MemoryBytes: 128 << 20})
	Must(t, err)
	defer db.Close()
	const keys = 12_000
	value, stage := make([]byte, 1000), db.Stage(2)
	for i := range keys {
		Must(t, stage.Add(fmt.Appendf(nil, "%08d", i), value))
	}
	home, err := stage.Commit(nil)
	Must(t, err)
	var b engine.Batch
	for i := 0; i < keys; i += 2 {
		b.Add(engine.PutData, home, fmt.Appendf(nil, "%08d", i), value)
	}
	db.Write(&b)
	Must(t, db.FlushNow())
	Must(t, db.CompactNow())
	Must(t, db.Close())
	if fs.written < 20<<20 || fs.most > 2<<20 || fs.dirty != 0 {
		t.Fatalf("of %d bytes written, %d were dirty at once, and %d still are", fs.written, fs.most, fs.dirty)
	}
}
