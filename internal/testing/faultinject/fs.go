package faultinject

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/drover-kv/drover/internal/disk/raftlog"
)

// A logFile is a file of the Raft log on a disk that obeys the Proxy.
type logFile struct {
	raftlog.OSFile
	agent  *agent
	isMark bool         // A batch waits for the disk once, at its frame, so that a delay is that of the whole batch.
	waited *atomic.Bool // A write has waited since the last sync.
}

func (f logFile) ReadAt(b []byte, offset int64) (int, error) {
	if err := f.agent.readError(); err != nil {
		return 0, err
	}
	return f.OSFile.ReadAt(b, offset)
}

// WriteAt waits before it writes, so a node that is killed meanwhile loses the write, as
// it would in a power cut.
func (f logFile) WriteAt(b []byte, offset int64) (int, error) {
	if !f.isMark && !f.waited.Load() {
		f.agent.awaitDisk()
		f.waited.Store(true)
	}
	return f.OSFile.WriteAt(b, offset)
}

func (f logFile) Sync() error {
	f.waited.Store(false)
	return f.OSFile.Sync()
}

// Descriptor lets the log write through io_uring, except while the disk is to be slow.
func (f logFile) Descriptor() (fd int, ok bool) {
	if f.agent.slowsDisk() {
		return 0, false
	}
	return f.OSFile.Descriptor()
}

// A dataFS holds the storage engine's files on a disk that obeys the Proxy.
type dataFS struct {
	vfs.FS
	agent     *agent
	readDelay time.Duration
}

// Unwrap shows the engine that the files are real, so that it deletes them gradually.
func (fs dataFS) Unwrap() vfs.FS { return fs.FS }

func (fs dataFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.wrap(fs.FS.Create(name, category))
}

func (fs dataFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return fs.wrap(fs.FS.Open(name, opts...))
}

func (fs dataFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return fs.wrap(fs.FS.OpenReadWrite(name, category, opts...))
}

func (fs dataFS) OpenDir(name string) (vfs.File, error) { return fs.wrap(fs.FS.OpenDir(name)) }

func (fs dataFS) wrap(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return dataFile{file, fs}, nil
}

type dataFile struct {
	vfs.File
	fs dataFS
}

func (f dataFile) ReadAt(b []byte, offset int64) (int, error) {
	block(f.fs.readDelay)
	if err := f.fs.agent.readError(); err != nil {
		return 0, err
	}
	return f.File.ReadAt(b, offset)
}

func (f dataFile) Sync() error {
	defer f.fs.agent.awaitDisk()
	return f.File.Sync()
}

func (f dataFile) SyncData() error {
	defer f.fs.agent.awaitDisk()
	return f.File.SyncData()
}

func (f dataFile) SyncTo(length int64) (fullSync bool, err error) {
	defer f.fs.agent.awaitDisk()
	return f.File.SyncTo(length)
}

// block waits in a system call, and so holds its thread and its Go processor as a real read
// does. time.Sleep would give up both, and hide what a slow disk does to the scheduler.
func block(d time.Duration) {
	end := time.Now().Add(d)
	for left := d; left > 0; left = time.Until(end) {
		timeout := unix.NsecToTimeval(left.Nanoseconds())
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // A signal ends it early, and the loop waits again.
	}
}
