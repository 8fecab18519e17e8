package dbfiles

import (
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/drover-kv/drover/internal/disk/direct"
	"github.com/drover-kv/drover/internal/disk/engine/blockcheck"
	"github.com/drover-kv/drover/internal/disk/engine/interval"
)

// A File is a table or a blob file that Pebble's current version uses, or a file of shelves.
type File struct {
	Name    string
	Number  uint64
	Size    int64
	BlobID  uint64 // What tables call a blob file. It outlasts rewrites, unlike the number.
	Virtual bool   // An excise has left only parts of this table.
	Copied  bool   // The engine keeps a copy of this table.

	// Users are the bounds of the tables that this file backs, or that refer to it.
	Users []interval.Interval
}

// An Inspector reads the files of one directory from the disk, past every cache.
type Inspector struct {
	Dir    string
	FS     vfs.FS
	Tables sstable.ReaderOptions

	// CheckDisk, which only a salvage sets, fails while the whole disk does not read. See Insist.
	CheckDisk func() error
}

// Inspect reads all of a file from the disk, and returns its faults. An error says
// nothing about the file. Unless pace is nil, it is called before each read.
func (in *Inspector) Inspect(f File, pace func(bytes int) error) ([]blockcheck.Fault, error) {
	r, err := in.openDirect(in.FS.PathJoin(in.Dir, f.Name), pace)
	if IsMissing(err) || IsUnreadable(err) {
		return []blockcheck.Fault{{Err: err}}, nil
	} else if err != nil {
		return nil, err
	}
	defer r.file.Close()
	var faults []blockcheck.Fault
	switch {
	case r.size != f.Size:
		faults = []blockcheck.Fault{{Err: fmt.Errorf("it has %d bytes, and should have %d", r.size, f.Size)}}
	case IsBlob(f.Name):
		faults = blockcheck.Blob(r, r.size)
	default:
		faults = blockcheck.Table(r, r.size, in.Tables)
	}
	if r.err != nil {
		return nil, r.err
	}
	return faults, nil
}

const (
	// pageBytes is the alignment that direct reads need.
	pageBytes = 4 << 10

	// WindowBytes is how much a directReader reads at a time. A foreground read queues
	// behind no more than this.
	WindowBytes = 256 << 10
)

// A directReader reads a file past the kernel's page cache, where the file system
// allows that. The cache would vouch for a block that has rotted on the disk, and
// a scrub would fill it with cold data.
type directReader struct {
	in   *Inspector
	file vfs.File
	size int64
	pace func(bytes int) error

	window   []byte
	windowAt int64
	faultEnd int64 // A window that ended here could not be read whole.

	err error // The first error that is no fault of the file.
}

func (in *Inspector) openDirect(path string, pace func(bytes int) error) (*directReader, error) {
	file, err := Insist(in, func() (vfs.File, error) { return in.FS.Open(path) })
	if err != nil {
		return nil, err
	}
	info, err := RetryRead(file.Stat)
	if err != nil {
		_ = file.Close() // Nothing was written.
		return nil, err
	}
	if fd := file.Fd(); fd != vfs.InvalidFd {
		direct.Bypass(fd)
	}
	return &directReader{in: in, file: file, size: info.Size(), pace: pace}, nil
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
	if wide := max(end, start+WindowBytes); start >= r.faultEnd || wide < r.faultEnd {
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
		r.window = make([]byte, max(n, int(min(max(r.size, 32<<10), WindowBytes))+pageBytes))
	}
	buf := r.window[:n]
	r.window, r.windowAt = buf[:0], start
	_, err := Insist(r.in, func() (int, error) {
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
	case !IsUnreadable(err):
		r.err = err
	}
	return err
}

// InspectCopy is Inspect for the copy of a table.
func (in *Inspector) InspectCopy(f File, pace func(bytes int) error) (sound bool, err error) {
	f.Name = CopyName(f.Name)
	faults, err := in.Inspect(f, pace)
	return err == nil && len(faults) == 0, err
}

// Properties returns those of a table. If it cannot be opened, opened is false.
func (in *Inspector) Properties(f File) (table sstable.Properties, opened bool, err error) {
	r, err := in.openDirect(in.FS.PathJoin(in.Dir, f.Name), nil)
	if err != nil {
		return table, false, err
	}
	defer r.file.Close()
	table, err = blockcheck.Properties(r, r.size, in.Tables)
	return table, true, err
}

// InspectReference reports whether a table needs only sound blocks of a blob file, which is the given one of its references.
func (in *Inspector) InspectReference(table File, reference int, values File) (sound bool, err error) {
	t, err := in.openDirect(in.FS.PathJoin(in.Dir, table.Name), nil)
	if err != nil {
		return false, err
	}
	defer t.file.Close()
	needed, err := blockcheck.ReferencedBlocks(t, t.size, in.Tables, reference)
	if err != nil {
		return false, err
	}
	v, err := in.openDirect(in.FS.PathJoin(in.Dir, values.Name), nil)
	if IsMissing(err) || IsUnreadable(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer v.file.Close()
	fault := blockcheck.BlobBlocks(v, v.size, needed)
	return fault == nil, v.err
}

// Touch reads the first page of a file.
func (in *Inspector) Touch(path string) error {
	r, err := in.openDirect(path, nil)
	if err != nil {
		return err
	}
	defer r.file.Close()
	return r.load(0, min(r.size, 1))
}
