package engine

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/disk/engine/dbfiles"
	"github.com/drover-kv/drover/internal/disk/engine/readahead"
)

// This file decides what a failed read means, before Pebble sees it:
//
//   - A read is tried again a few times, so a passing error costs nothing.
//   - If the disk still cannot deliver the bytes, the file is damaged.
//   - Any other error, such as a lack of descriptors, says nothing about the file.
//
// Pebble does not check every read that it makes, so one that fails in the end
// stops the DB, which then writes nothing more to the manifest. A file that cannot
// be opened is only an error for the caller. See journal/decisions/failed-io.md.

// checkReadable reports a file as damaged if err, which retries did not end, says
// that it is unreadable. It returns the error for the caller.
func (fs *carefulFS) checkReadable(name string, err error) error {
	if dbfiles.IsUnreadable(err) && !fs.isStaged(name) {
		return fs.db.reportDamage(name, err)
	}
	return err
}

// isStaged reports whether a file belongs to a stage, and so is not yet part of the store.
func (fs *carefulFS) isStaged(name string) bool { return fs.PathBase(fs.PathDir(name)) == stagingDir }

func (fs *carefulFS) List(dir string) ([]string, error) {
	return dbfiles.RetryRead(func() ([]string, error) { return fs.FS.List(dir) })
}

// GetDiskUsage hides a failure, which Pebble would report as one of a compaction, and so stop the
// DB. Pebble wants the figure only to pace itself, and goes on with the last one that it had.
func (fs *carefulFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := fs.FS.GetDiskUsage(path)
	if err != nil {
		return usage, vfs.ErrUnsupported
	}
	// Pebble widens a compaction up to half of this.
	room := fs.db.opts.Room()
	usage.AvailBytes = min(usage.AvailBytes, uint64(max(room.Free-room.Reserve/4, 0)))
	return usage, nil
}

func (fs *carefulFS) Stat(name string) (vfs.FileInfo, error) {
	info, err := dbfiles.RetryRead(func() (vfs.FileInfo, error) { return fs.FS.Stat(name) })
	if !dbfiles.IsTable(name) && !dbfiles.IsBlob(name) {
		return info, err // It may be a directory.
	}
	return info, fs.checkReadable(name, err)
}

// openForReading is Open without the search for damage that Pebble would overlook. It reads ahead unless ahead is nil.
func (fs *carefulFS) openForReading(name string, ahead *readahead.Pool, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := dbfiles.Insist(fs.db.inspector, func() (vfs.File, error) { return fs.FS.Open(name, opts...) })
	if err != nil {
		return nil, fs.checkReadable(name, err)
	}
	// Pebble leaks a file whose Stat fails, so that is done here.
	info, err := dbfiles.RetryRead(file.Stat)
	if err != nil {
		_ = file.Close()
		return nil, fs.checkReadable(name, err)
	}
	file = meteredFile{file, fs.db}
	if ahead != nil && (dbfiles.IsTable(name) || dbfiles.IsBlob(name)) {
		file = ahead.Wrap(file, info.Size())
	}
	return &readFile{file, name, info, fs}, nil
}

// A meteredFile counts and times the reads that reach the file system.
type meteredFile struct {
	vfs.File
	db *DB
}

func (f meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	const mostQuickBytes = 256 << 10 // The collector cannot stop a thread in readIfCached.
	db, began := f.db, time.Now()
	db.fileReads.Add(1)
	defer func() { db.fileReadNanos.Add(int64(time.Since(began))) }()
	var filled, begun bool
	if db.opts.FS == vfs.Default && len(p) <= mostQuickBytes {
		filled, begun = readIfCached(f.Fd(), p, offset)
	}
	if filled {
		return len(p), nil
	}
	db.opts.OnDiskWait(+1)
	defer db.opts.OnDiskWait(-1)
	if begun {
		// Others begin their reads meanwhile. So many are in flight, with no thread or processor for each.
		runtime.Gosched()
		if filled, _ := readIfCached(f.Fd(), p, offset); filled {
			return len(p), nil
		}
	}
	defer func(blocked time.Time) { db.diskWaitNanos.Add(int64(time.Since(blocked))) }(time.Now())
	return f.File.ReadAt(p, offset)
}

// A readFile is any file of the store that is open for reading.
type readFile struct {
	vfs.File
	name string
	info vfs.FileInfo // As it was when opened.
	fs   *carefulFS
}

func (f *readFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := dbfiles.Insist(f.fs.db.inspector, func() (int, error) { return f.File.ReadAt(p, offset) })
	if errors.Is(err, io.EOF) && n < len(p) && !f.fs.isStaged(f.name) {
		// Only tables and blob files are read in this way, and never past their end.
		return n, f.fs.db.reportDamage(f.name, io.ErrUnexpectedEOF)
	}
	return n, f.check(err)
}

func (f *readFile) Read(p []byte) (int, error) {
	n, err := dbfiles.Insist(f.fs.db.inspector, func() (int, error) {
		n, err := f.File.Read(p)
		if n > 0 {
			return n, nil // The next call meets the error again, if it lasts.
		}
		return 0, err
	})
	return n, f.check(err)
}

func (f *readFile) Stat() (vfs.FileInfo, error) { return f.info, nil }

// Close cannot lose anything, as nothing was written.
func (f *readFile) Close() error {
	_ = f.File.Close()
	return nil
}

// check stops the DB if a read has failed for good.
func (f *readFile) check(err error) error {
	switch {
	case err == nil || errors.Is(err, io.EOF) || f.fs.isStaged(f.name):
		return err
	case dbfiles.IsUnreadable(err):
		return f.fs.db.reportDamage(f.name, err)
	}
	return f.fs.db.fail(fmt.Errorf("read %s: %w", f.name, err))
}
