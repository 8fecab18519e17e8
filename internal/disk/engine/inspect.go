package engine

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/disk/direct"
	"github.com/drover-kv/drover/internal/disk/engine/blockcheck"
)

// A liveFile is a table or a blob file that Pebble's current version uses.
type liveFile struct {
	name    string
	number  uint64
	size    int64
	blobID  uint64 // What tables call a blob file. It outlasts rewrites, unlike the number.
	virtual bool   // An excise has left only parts of this table.

	// users are the bounds of the tables that this file backs, or that refer to it.
	users []interval
}

// liveFiles returns the files in the order of their numbers. A large storage has millions of
// references to blob files, so their users are listed only for a salvage.
func (db *DB) liveFiles() ([]liveFile, error) {
	// Pebble takes a version apart once it is replaced. Only an iterator holds one, and
	// it does not say which.
	version := db.pebble.DebugCurrentVersion()
	hold, err := db.pebble.NewIter(nil)
	if err != nil {
		return nil, err
	}
	if db.pebble.DebugCurrentVersion() != version {
		if err := hold.Close(); err != nil {
			return nil, err
		}
		return db.liveFiles()
	}
	files, blobUsers := map[uint64]liveFile{}, map[uint64][]interval{}
	for _, level := range version.Levels {
		for table := range level.All() {
			bounds := interval{string(table.Smallest().UserKey), string(table.Largest().UserKey) + "\x00"}
			number := table.TableBacking.DiskFileNum
			files[uint64(number)] = liveFile{
				name: fmt.Sprintf("%v.sst", number), number: uint64(number), size: int64(table.TableBacking.Size),
				virtual: table.Virtual, users: append(files[uint64(number)].users, bounds),
			}
			if !db.bare {
				continue
			}
			for _, reference := range table.BlobReferences {
				blobUsers[uint64(reference.FileID)] = append(blobUsers[uint64(reference.FileID)], bounds)
			}
		}
	}
	for blob := range version.BlobFiles.All() {
		number := blob.Physical.FileNum
		files[uint64(number)] = liveFile{
			name: fmt.Sprintf("%v.blob", number), number: uint64(number), size: int64(blob.Physical.Size),
			blobID: uint64(blob.FileID), users: blobUsers[uint64(blob.FileID)],
		}
	}
	byNumber := func(a, b liveFile) int { return cmp.Compare(a.number, b.number) }
	return slices.SortedFunc(maps.Values(files), byNumber), hold.Close()
}

// isLive reports whether f is still in use. If so it has been all along, as numbers are not reused.
func (db *DB) isLive(f liveFile) bool {
	files, _ := db.liveFiles() // It fails only if Pebble is closed.
	return slices.ContainsFunc(files, func(live liveFile) bool { return live.number == f.number })
}

// inspect reads all of a file from the disk, and returns its faults. An error says
// nothing about the file. Unless pace is nil, it is called before each read.
func (db *DB) inspect(f liveFile, pace func(bytes int) error) ([]blockcheck.Fault, error) {
	r, err := db.openDirect(db.fs.PathJoin(db.dir, f.name), pace)
	if isMissing(err) || isUnreadable(err) {
		return []blockcheck.Fault{{Err: err}}, nil
	} else if err != nil {
		return nil, err
	}
	defer r.file.Close()
	var faults []blockcheck.Fault
	switch {
	case r.size != f.size:
		faults = []blockcheck.Fault{{Err: fmt.Errorf("it has %d bytes, and should have %d", r.size, f.size)}}
	case isBlob(f.name):
		faults = blockcheck.Blob(r, r.size)
	default:
		faults = blockcheck.Table(r, r.size, db.readerOptions)
	}
	if r.err != nil {
		return nil, r.err
	}
	return faults, nil
}

const (
	// pageBytes is the alignment that direct reads need.
	pageBytes = 4 << 10

	// windowBytes is how much a directReader reads at a time. A foreground read queues
	// behind no more than this.
	windowBytes = 256 << 10
)

// A directReader reads a file past the kernel's page cache, where the file system
// allows that. The cache would vouch for a block that has rotted on the disk, and
// a scrub would fill it with cold data.
type directReader struct {
	db   *DB
	file vfs.File
	size int64
	pace func(bytes int) error

	window   []byte
	windowAt int64
	faultEnd int64 // A window that ended here could not be read whole.

	err error // The first error that is no fault of the file.
}

func (db *DB) openDirect(path string, pace func(bytes int) error) (*directReader, error) {
	file, err := insist(db, func() (vfs.File, error) { return db.opts.FS.Open(path) })
	if err != nil {
		return nil, err
	}
	info, err := retryRead(file.Stat)
	if err != nil {
		_ = file.Close() // Nothing was written.
		return nil, err
	}
	if fd := file.Fd(); fd != vfs.InvalidFd {
		direct.Bypass(fd)
	}
	return &directReader{db: db, file: file, size: info.Size(), pace: pace}, nil
}

func (r *directReader) ReadAt(p []byte, offset int64) (int, error) {
	end := offset + int64(len(p))
	if offset < 0 || end > r.size {
		return 0, io.ErrUnexpectedEOF
	}
	if offset < r.windowAt || end > r.windowAt+int64(len(r.window)) {
		if err := r.slide(offset, end); err != nil {
			return 0, err
		}
	}
	return copy(p, r.window[offset-r.windowAt:]), nil
}

// slide moves the window over the given bytes. Near a bad sector it reads no more than
// those, so that one sector does not condemn the blocks around it.
func (r *directReader) slide(start, end int64) error {
	if wide := max(end, start+windowBytes); start >= r.faultEnd || wide < r.faultEnd {
		if r.load(start, min(wide, r.size)) == nil {
			return nil
		}
		r.faultEnd = wide
	}
	return r.load(start, end)
}

func (r *directReader) load(start, end int64) error {
	start -= start % pageBytes
	n := int(end-start+pageBytes-1) / pageBytes * pageBytes
	if r.err == nil && r.pace != nil {
		r.err = r.pace(n)
	}
	if r.err != nil {
		return r.err
	}
	if cap(r.window) < n {
		// Go aligns an allocation to a page if it is over 32 KiB. A whole window for each
		// of many tiny files would keep an idle node's collector busy.
		r.window = make([]byte, max(n, int(min(max(r.size, 32<<10), windowBytes))+pageBytes))
	}
	buf := r.window[:n]
	r.window, r.windowAt = buf[:0], start
	_, err := insist(r.db, func() (int, error) {
		got, err := r.file.ReadAt(buf, start)
		if int64(got) >= end-start {
			return got, nil // The last page of a file is short.
		}
		return got, err
	})
	switch {
	case err == nil:
		r.window = buf[:end-start]
	case err == io.EOF:
		err = io.ErrUnexpectedEOF
	case !isUnreadable(err):
		r.err = err
	}
	return err
}
