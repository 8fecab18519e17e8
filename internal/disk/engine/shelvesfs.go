package engine

import (
	"fmt"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/disk/shelf"
)

// A shelvesFS holds the files of shelves to the rules of Pebble's: a failed sync stops the DB, and so does a write that fails
// for anything but a shortage. It leaves the last of the disk to the Raft log, and some before that to trays, since only a checkpoint frees any.
type shelvesFS struct {
	vfs.FS
	s *shelves
}

func (fs shelvesFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f := shelfFile{checkedFile{name: name, db: fs.s.db}, category == shelf.Unread}
	err := f.checkRoom()
	if err == nil && fs.s.described != nil {
		err = f.db.await(fs.s.described) // A file without a description is damage.
	}
	if err == nil {
		f.File, err = fs.FS.Create(name, category)
	}
	if err != nil {
		return nil, err
	}
	return f, nil
}

func (fs shelvesFS) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return checkedFile{dir, name, fs.s.db}, nil
}

// A shelfFile is open for writing.
type shelfFile struct {
	checkedFile
	uncached bool
}

func (f shelfFile) checkRoom() error {
	if room := f.db.opts.Room(); !shelf.IsTray(f.name) && room.ForSmallerCopy() < 0 {
		return fmt.Errorf("the last %d bytes are kept for the log and for checkpoints: %w", room.Free, syscall.ENOSPC)
	}
	return f.db.checkRoom()
}

func (f shelfFile) WriteAt(b []byte, offset int64) (int, error) {
	if err := f.checkRoom(); err != nil {
		return 0, err
	}
	n, err := write(io.NewOffsetWriter(f.File, offset), f.File, b, f.uncached)
	if err != nil && !isShortage(err) {
		return n, f.db.fail(fmt.Errorf("write %s: %w", f.name, err))
	}
	return n, err
}
