package engine_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
)

// An ioFault is one way for a disk to fail.
type ioFault struct {
	name    string
	err     syscall.Errno
	ops     []string // That it affects; nil for all.
	repeats repetition
}

type repetition int

const (
	never repetition = iota
	atOnePlace
	everywhere
)

var (
	contentReadOps  = strings.Fields("read pread")
	contentWriteOps = strings.Fields("write pwrite sync syncdata syncto")
	readOps         = strings.Fields("read pread open stat fstat list")
	descriptorOps   = strings.Fields("open create opendir list lock")
	allocatingOps   = strings.Fields("create link rename mkdir write pwrite sync syncdata")

	// opNames are in the order of errorfs.OpKind.
	opNames = strings.Fields(`create link open opendir remove removeall rename reuse mkdir lock list preallocate
		stat usage close read pread write pwrite fstat sync syncdata syncto flush`)

	ioFaults = []ioFault{
		{"one error", syscall.EIO, nil, never},
		{"dead disk", syscall.EIO, nil, everywhere},
		{"bad sector", syscall.EIO, readOps, atOnePlace},
		{"no read works", syscall.EIO, contentReadOps, everywhere},
		{"no memory", syscall.ENOMEM, readOps, everywhere},
		{"no descriptor once", syscall.EMFILE, descriptorOps, never},
		{"no descriptors", syscall.EMFILE, descriptorOps, everywhere},
		{"no space once", syscall.ENOSPC, allocatingOps, never},
		{"no space", syscall.ENOSPC, allocatingOps, everywhere},
	}
)

// canBeOutlasted reports whether the fault is a shortage, which the engine may wait out.
func (f ioFault) canBeOutlasted() bool { return f.err != syscall.EIO }

// limit returns the number of failures after which the disk works again.
func (f ioFault) limit() int {
	if f.canBeOutlasted() {
		return 12
	}
	return 1000
}

// A diskOp is one operation, at one place.
type diskOp struct {
	name, path string
	offset     int64
}

func (op diskOp) isOneOf(names []string) bool { return slices.Contains(names, op.name) }
func (op diskOp) String() string              { return fmt.Sprint(op.name, " ", op.path, " at ", op.offset) }

// A failingDisk lets some operations through once it is armed, and then has its fault.
type failingDisk struct {
	vfs.FS
	mem       *vfs.MemFS
	fault     ioFault
	sound     int
	openFiles atomic.Int64
	cloning   sync.Mutex

	mu        sync.Mutex // The fields below may be read without it while the disk is not armed.
	armed     bool
	seen      int
	failures  int
	first     diskOp
	waitedOut bool // See letFirstReadFinish.

	dbStopped atomic.Bool
}

func newFailingDisk(mem *vfs.MemFS) *failingDisk {
	d := &failingDisk{mem: mem}
	d.FS = Hooked(LinksUnder{FS: mem, Mu: &d.cloning}, func(op errorfs.Op) error {
		if name := opNames[op.Kind]; name != "write" && name != "pread" { // A failingFile has these.
			return d.inject(diskOp{name, op.Path, op.Offset})
		}
		return nil
	})
	return d
}

func (d *failingDisk) setArmed(armed bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.armed = armed
}

// letFirstReadFinish holds up any operation but a read while the DB may still be retrying
// the read that failed first. On a dead disk, the failure of a write in the background
// would otherwise race with that read to be the reason why the DB stops.
// The caller holds mu, so that no read can fail first between this check and op's own failure.
func (d *failingDisk) letFirstReadFinish(op diskOp) {
	for naps := 0; d.armed && d.fault.name == "dead disk" && d.first.name == "pread" && !strings.Contains(d.first.path, "staging") && op.name != "pread"; naps++ {
		d.waitedOut = d.waitedOut || naps == 1000 // They are counted, since time also passes while the process stands still.
		if d.dbStopped.Load() || d.waitedOut {
			return
		}
		d.mu.Unlock()
		time.Sleep(time.Millisecond)
		d.mu.Lock()
	}
}

func (d *failingDisk) inject(op diskOp) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.letFirstReadFinish(op)
	if !d.armed || (d.fault.ops != nil && !op.isOneOf(d.fault.ops)) {
		return nil
	}
	d.seen++
	switch {
	case d.seen <= d.sound:
		return nil
	case d.failures == 0:
		d.first = op
	case d.fault.repeats == never, d.fault.repeats == atOnePlace && op != d.first, d.failures == d.fault.limit():
		return nil
	}
	d.failures++
	return &os.PathError{Op: op.name, Path: op.path, Err: d.fault.err}
}

// afterCrash returns a copy of the disk that has kept some of what was not synced.
func (d *failingDisk) afterCrash(keptPercent int) *vfs.MemFS {
	d.cloning.Lock()
	defer d.cloning.Unlock()
	return d.mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: rand.New(rand.NewPCG(1, uint64(d.sound)))})
}

func (d *failingDisk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, opts...)
	return d.track(name, file, err)
}

func (d *failingDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return d.track(name, file, err)
}

func (d *failingDisk) track(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	d.openFiles.Add(1)
	return &failingFile{file, d, name}, nil
}

// A failingFile does half of a read or write that fails, and can fail to close.
type failingFile struct {
	vfs.File
	disk *failingDisk
	path string
}

func (f *failingFile) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.disk.inject(diskOp{"pread", f.path, offset}); err != nil {
		n, _ := f.File.ReadAt(p[:len(p)/2], offset)
		return n, err
	}
	return f.File.ReadAt(p, offset)
}

func (f *failingFile) Write(p []byte) (int, error) {
	if err := f.disk.inject(diskOp{name: "write", path: f.path}); err != nil {
		n, _ := f.File.Write(bytes.Clone(p[:len(p)/2])) // MemFS may overwrite what it is given.
		return n, err
	}
	return f.File.Write(p)
}

func (f *failingFile) Close() error {
	f.disk.openFiles.Add(-1)
	return cmp.Or(f.File.Close(), f.disk.inject(diskOp{name: "close", path: f.path}))
}
