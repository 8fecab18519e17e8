package shelf

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wake"
	"github.com/drover-kv/drover/internal/disk/shelf/resident"
)

type fileKind uint8

const (
	trayFile   fileKind = iota
	baseFile            // One base, or many small ones.
	frozenFile          // No file, but a span of Options.Frozen, which is kept and given up like one.
)

var suffixes = [...]string{trayFile: "tray", baseFile: "base", frozenFile: "frozen"}

// A file is only ever appended to, and never after a restart.
//
// It is deleted when its last pin goes. The store's own lasts until no shelf uses the file, and no description
// that a crash could bring back names it. Readers have the others. The tests of crashes check that.
type file struct {
	dir    *directory
	number uint64
	kind   fileKind
	span   ranges.Span // Of a frozenFile.
	size   atomic.Int64
	pins   atomic.Int32
	handle resident.Slot[handle]
	via    io.ReaderAt // Only a stand-in has it, and reads through it. See CheckFile.

	// Its writer's.
	out     vfs.File
	started int64 // How far the disk has been asked to write it.

	// Under the store's writing lock.
	users     map[*shelf]struct{}
	liveBytes int64 // Of bases, as far as shelves still reach them.
	filling   bool  // The store appends to it, and so keeps it without users.
	promised  bool  // A description may name it even if no shelf uses it by then.
	sparse    bool  // So much of it is dead that its users are to be folded.

	// Of a tray: what clearing it would only copy again, and what failed reads keep in it, or in the next.
	carriedBytes, stuckBytes int64
}

// A handle is a file that is open for reading.
type handle struct {
	mu sync.RWMutex
	in vfs.File // Nil once closed.
}

func (h *handle) close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	_ = h.in.Close() // Nothing was written through it.
	h.in = nil
}

// A directory makes, opens and deletes files. Any goroutine may use it.
type directory struct {
	opts       *Options
	lastNumber atomic.Uint64 // Of files and bases.
	handles    resident.Pool[handle]
	buffers    sync.Pool // Of writers of bases.
	closed     atomic.Bool
	created    atomic.Bool // A name may not be durable yet.
	syncsWhole atomic.Bool // SyncTo has waited for a whole sync, as it does everywhere but on ext4. The writing lock is not to be held for that.

	reads, readBytes, writtenBytes atomic.Int64

	mu          sync.Mutex
	doomed      []*file // They have no pins.
	doomedBytes atomic.Int64
	sweepWanted wake.Signal
}

func newDirectory(opts *Options) *directory {
	d := &directory{opts: opts, sweepWanted: wake.NewSignal()}
	d.handles.Limit, d.handles.Cost, d.handles.Evicted = int64(opts.OpenFiles), func(*handle) int64 { return 1 }, (*handle).close
	return d
}

// newFile returns a file with one pin.
func (d *directory) newFile(number uint64, kind fileKind) *file {
	f := &file{dir: d, number: number, kind: kind, users: map[*shelf]struct{}{}}
	f.pin()
	return f
}

func (d *directory) create(kind fileKind, category vfs.DiskWriteCategory) (_ *file, err error) {
	f := d.newFile(d.lastNumber.Add(1), kind)
	f.out, err = d.opts.FS.Create(f.path(), category)
	if err != nil {
		return nil, err
	}
	d.created.Store(true)
	return f, nil
}

// refused tells the store's owner of a read that the disk has refused. A stand-in's errors are its reader's, which
// also fails when its caller gives up. They go back to that caller, and never stop the store.
func (f *file) refused(err error) {
	if f.via == nil {
		f.dir.opts.OnTrouble(f.failed(ranges.Span{}, err))
	}
}

func (f *file) name() string { return fmt.Sprintf("%06d.%s", f.number, suffixes[f.kind]) }

func (f *file) path() string { return f.dir.opts.FS.PathJoin(f.dir.opts.Dir, f.name()) }

// list returns the files that are on the disk, and passes over whatever no store made.
func (d *directory) list() (files []*file, err error) {
	names, err := d.opts.FS.List(d.opts.Dir)
	for _, name := range names {
		digits, suffix, _ := strings.Cut(name, ".")
		number, _ := strconv.ParseUint(digits, 10, 48)
		for _, kind := range []fileKind{trayFile, baseFile} {
			if suffix != suffixes[kind] {
				continue
			}
			if f := d.newFile(number, kind); f.name() == name {
				files = append(files, f)
			}
		}
	}
	return files, err
}

func syncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// append writes b at the end. If that fails, the file is as long as it was, and may be appended to again.
func (f *file) append(b []byte) error {
	n, err := f.out.WriteAt(b, f.size.Load())
	if err == nil && n < len(b) {
		err = io.ErrShortWrite
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", f.path(), err)
	}
	f.size.Add(int64(n))
	f.dir.writtenBytes.Add(int64(n))
	return nil
}

// writeBack hands the disk an extent at a time, so that a sync of another file never queues behind more.
// Its failure is that of a sync: the kernel may have dropped the data, and will not say so again.
func (f *file) writeBack() error {
	end := f.size.Load() &^ (pageBytes - 1)
	if end-f.started < extentBytes {
		return nil
	}
	f.started = end
	if f.dir.syncsWhole.Load() {
		startWriting(f.out, end)
		return nil
	}
	whole, err := f.out.SyncTo(end)
	if err != nil {
		return fmt.Errorf("write back %s: %w", f.path(), err)
	}
	f.dir.syncsWhole.Store(whole)
	return nil
}

func (f *file) sync() error {
	if err := f.out.SyncData(); err != nil {
		return fmt.Errorf("sync %s: %w", f.path(), err)
	}
	return nil
}

// endWriting follows the last sync, or else the file is not wanted. So an error would tell nothing.
func (f *file) endWriting() {
	if f.out != nil {
		_ = f.out.Close()
		f.out = nil
	}
}

// read returns bytes that lie in *buf, which it grows if need be.
func (f *file) read(offset, length int64, buf *[]byte) ([]byte, error) {
	if offset < 0 || length < 0 || length > f.size.Load()-offset {
		return nil, errMalformed
	}
	if int64(cap(*buf)) < length {
		*buf = make([]byte, length)
	}
	b := (*buf)[:length]
	return b, f.readInto(b, offset)
}

func (f *file) readInto(b []byte, offset int64) error {
	in := f.via
	if in == nil {
		h, err := f.lockHandle()
		if err != nil {
			return err
		}
		defer h.mu.RUnlock()
		in = h.in
		f.dir.reads.Add(1)
		f.dir.readBytes.Add(int64(len(b)))
	}
	switch n, err := in.ReadAt(b, offset); {
	case n == len(b) && (err == nil || err == io.EOF):
		return nil
	case errors.Is(err, io.EOF):
		return errCutShort
	default:
		return cmp.Or(err, io.ErrUnexpectedEOF)
	}
}

func (f *file) lockHandle() (*handle, error) {
	for {
		h, err := f.dir.handles.Get(&f.handle, f.open)
		if err != nil {
			return nil, err
		}
		h.mu.RLock()
		if h.in != nil {
			return h, nil
		}
		h.mu.RUnlock()
	}
}

func (f *file) open() (*handle, error) {
	if f.dir.closed.Load() {
		return nil, ErrClosed
	}
	in, err := f.dir.opts.FS.Open(f.path(), vfs.RandomReadsOption)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return &handle{in: in}, err
}

func (f *file) failed(span ranges.Span, err error) error { return &ReadError{span, f.path(), err} }

// stuck reports whether f is a tray that is not filling, and that failed reads keep from being cleared.
func (f *file) stuck() bool { return !f.filling && f.stuckBytes > 0 && f.stuckBytes >= f.size.Load() }

func (f *file) pin() { f.pins.Add(1) }

func (f *file) unpin() {
	switch pins := f.pins.Add(-1); {
	case pins < 0:
		panic("shelf: a file lost a pin that it did not have")
	case pins == 0:
		f.dir.doom(f)
		f.dir.sweepWanted.Raise()
	}
}

func (d *directory) doom(f *file) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.doomed = append(d.doomed, f)
	d.doomedBytes.Add(f.size.Load())
}

func (d *directory) takeDoomed() (files []*file) {
	d.mu.Lock()
	defer d.mu.Unlock()
	files, d.doomed = d.doomed, nil
	return files
}

// sweep deletes the files that have no pins, until stop says otherwise. Those that remain are left for the next call.
func (d *directory) sweep(stop func() bool) (err error) {
	for _, f := range d.takeDoomed() {
		if stop() {
			d.doom(f)
		} else if failure := d.remove(f); failure != nil {
			err = failure
			d.doom(f)
		}
		d.doomedBytes.Add(-f.size.Load())
	}
	return err
}

func (d *directory) remove(f *file) error {
	if f.kind == frozenFile {
		return d.opts.Frozen.Release(f.span)
	}
	f.endWriting()
	d.handles.Forget(&f.handle)
	if err := d.opts.Remove(f.path(), d.doomedBytes.Load() > d.opts.leastTrayBytes()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
