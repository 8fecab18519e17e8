package dbfiles

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/base/cores"
	"github.com/drover-kv/drover/internal/disk/shelf"
)

// shelvesFrom is added to the numbers of the files of shelves, which so follow all of Pebble's.
const shelvesFrom = 1 << 50

// FilesOf returns the files that a store of shelves uses, in the order of their numbers.
func FilesOf(store *shelf.Store) (files []File) {
	for _, f := range store.Files() {
		files = append(files, File{Name: f.Name, Number: shelvesFrom + f.Number, Size: f.Size})
	}
	return files
}

// ShelvesNumber returns the number by which the shelves know f.
func (f File) ShelvesNumber() uint64 { return f.Number - shelvesFrom }

// ShelvesDamage returns nil unless err says that shelves are not what was written, or can no longer be read.
func ShelvesDamage(err error) *DamageError {
	failed, isRead := errors.AsType[*shelf.ReadError](err)
	switch damaged := errors.Is(err, shelf.ErrDamaged); {
	case isRead && (damaged || IsUnreadable(err)):
		return &DamageError{failed.Path, failed.Err}
	case damaged:
		return &DamageError{Cause: err}
	}
	return nil
}

// InspectShelves is Inspect for a file of shelves. It reads only what some key still needs, and holds back the files of one shelf at a time.
func (in *Inspector) InspectShelves(store *shelf.Store, f File, pace func(bytes int) error) (findings []shelf.Finding, _ error) {
	for _, span := range store.Users(f.ShelvesNumber()) {
		view, r := store.View(span), &lazyReader{in: in, name: f.Name, pace: pace}
		var trouble error
		err := view.CheckFile(span, f.ShelvesNumber(), r, r.pause, func(found shelf.Finding) {
			if ShelvesDamage(found.ReadError) != nil {
				findings = append(findings, found)
			} else {
				trouble = found.ReadError
			}
		})
		view.Close()
		if err := cmp.Or(r.close(), err, trouble); err != nil {
			return nil, err
		}
	}
	return findings, nil
}

// A lazyReader reads no more pages than it is asked for, since a shelf has only scattered pieces of a tray.
// It opens its file at the first read, when a view holds that.
type lazyReader struct {
	in   *Inspector
	name string
	pace func(bytes int) error

	*directReader
	openErr error
}

func (r *lazyReader) ReadAt(p []byte, offset int64) (int, error) {
	if r.directReader == nil && r.openErr == nil {
		r.directReader, r.openErr = r.in.openDirect(r.in.FS.PathJoin(r.in.Dir, r.name), r.pace)
	}
	switch end := offset + int64(len(p)); {
	case IsMissing(r.openErr):
		return 0, fmt.Errorf("%w: %w", shelf.ErrDamaged, r.openErr)
	case r.openErr != nil:
		return 0, r.openErr
	case end > r.size:
		return 0, io.EOF
	case offset < r.windowAt || end > r.windowAt+int64(len(r.window)):
		if err := r.load(offset, end); err != nil {
			return 0, err
		}
	}
	return copy(p, r.window[offset-r.windowAt:]), nil
}

// pause ends the check once there has been an error that is no fault of the file, as when the store stops.
func (r *lazyReader) pause(int64) error {
	cores.Share()
	if r.directReader == nil {
		return nil
	}
	return r.err
}

// close returns the first error that was no fault of the file.
func (r *lazyReader) close() error {
	if r.directReader == nil {
		return nil
	}
	_ = r.file.Close() // Nothing was written.
	return r.err
}

// ReadingShelves returns a file system on which reads are tried again, as Insist says. wrap is laid over each file beneath that.
func (in *Inspector) ReadingShelves(wrap func(vfs.File) vfs.File) vfs.FS {
	return insistentFS{in.FS, in, wrap}
}

type insistentFS struct {
	vfs.FS
	in   *Inspector
	wrap func(vfs.File) vfs.File
}

func (fs insistentFS) List(dir string) ([]string, error) {
	return RetryRead(func() ([]string, error) { return fs.FS.List(dir) })
}

func (fs insistentFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := Insist(fs.in, func() (vfs.File, error) { return fs.FS.Open(name, opts...) })
	if err != nil {
		return nil, err
	}
	return insistentFile{fs.wrap(file), fs.in}, nil
}

type insistentFile struct {
	vfs.File
	in *Inspector
}

func (f insistentFile) ReadAt(p []byte, offset int64) (int, error) {
	return Insist(f.in, func() (int, error) { return f.File.ReadAt(p, offset) })
}
