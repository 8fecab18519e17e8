package shelf

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	testDir     = "/data/shelves"
	sectorBytes = 512
)

// A testDisk is one directory in memory. Unlike Pebble's MemFS it tears pages, forgets what a failed sync did not
// write, and loses names in any order.
type testDisk struct {
	vfs.FS // Nil: the store must need nothing else.

	// before is called ahead of each operation, without the lock. If it returns an error, the operation fails, perhaps half done.
	before func(op operation) error

	mu           sync.Mutex
	names        map[string]*inode
	durableNames map[string]*inode
	handles      int
	syncsWhole   bool // SyncTo says that it has synced all, as off ext4. It has not, since nothing may rest on that.
}

type operation struct {
	kind           string // One of create, write, writeback, sync, syncdir, remove, open, read, list; and save for the description.
	name           string
	offset, length int64
}

func (op operation) changesDisk() bool {
	return op.kind != "open" && op.kind != "read" && op.kind != "list"
}

// errSilentlyShort makes a read or write do half, and return no error.
var errSilentlyShort = fmt.Errorf("short")

type inode struct {
	data, durable []byte // Neither is changed in place once the file is only read, so disks can share them.
	dirty         map[int]bool
	writing       bool
}

func newTestDisk() *testDisk {
	return &testDisk{names: map[string]*inode{}, durableNames: map[string]*inode{}}
}

func (d *testDisk) ask(op operation) error {
	if d.before == nil {
		return nil
	}
	return d.before(op)
}

// afterCrash returns what a power cut could leave. A page that was being written may be old, new, a mixture, or
// garbage, even where it held durable bytes.
func (d *testDisk) afterCrash(rng *rand.Rand) *testDisk {
	d.mu.Lock()
	defer d.mu.Unlock()
	left, either := newTestDisk(), maps.Clone(d.durableNames)
	maps.Copy(either, d.names)
	luck := rng.IntN(4) // None of what is not durable, all of it, or some.
	survives := func() bool { return luck == 1 || luck > 1 && rng.IntN(2) == 0 }
	for _, name := range slices.Sorted(maps.Keys(either)) {
		if now, was := d.names[name] != nil, d.durableNames[name] != nil; now != was && now != survives() {
			continue
		}
		n := either[name]
		if len(n.dirty) == 0 && !n.writing {
			left.names[name] = &inode{data: n.durable, durable: n.durable}
			continue
		}
		data := bytes.Clone(n.durable)
		if len(n.data) > len(data) && survives() {
			data = append(data, make([]byte, len(n.data)-len(data))...)
		}
		for _, page := range slices.Sorted(maps.Keys(n.dirty)) {
			for at := page * pageBytes; at < min((page+1)*pageBytes, len(data), len(n.data)); at += sectorBytes {
				sector := data[at:min(at+sectorBytes, len(data))]
				if survives() {
					copy(sector, n.data[at:])
				} else if luck == 3 {
					fillRandomly(rng, sector)
				}
			}
		}
		left.names[name] = &inode{data: data, durable: data}
	}
	left.durableNames = maps.Clone(left.names)
	return left
}

func fillRandomly(rng *rand.Rand, b []byte) {
	var word uint64
	for i := range b {
		if i%8 == 0 {
			word = rng.Uint64()
		}
		b[i], word = byte(word), word>>8
	}
}

// clone returns the files as they now are.
func (d *testDisk) clone() *testDisk {
	d.mu.Lock()
	defer d.mu.Unlock()
	c := newTestDisk()
	for name, n := range d.names {
		data := bytes.Clone(n.data)
		c.names[name] = &inode{data: data, durable: data}
	}
	c.durableNames = maps.Clone(c.names)
	return c
}

func (d *testDisk) files() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Sorted(maps.Keys(d.names))
}

func (d *testDisk) bytes() (total int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, n := range d.names {
		total += int64(len(n.data))
	}
	return total
}

func (d *testDisk) PathJoin(parts ...string) string    { return path.Join(parts...) }
func (d *testDisk) PathDir(name string) string         { return path.Dir(name) }
func (d *testDisk) MkdirAll(string, os.FileMode) error { return nil }

func (d *testDisk) List(string) ([]string, error) {
	if err := d.ask(operation{kind: "list"}); err != nil {
		return nil, err
	}
	return d.files(), nil
}

func (d *testDisk) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	name = path.Base(name)
	if err := d.ask(operation{kind: "create", name: name}); err != nil {
		return nil, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.names[name] != nil || d.durableNames[name] != nil {
		panic("a name was used twice: " + name)
	}
	d.names[name] = &inode{dirty: map[int]bool{}, writing: true}
	d.handles++
	return &testFile{d: d, name: name, n: d.names[name], writer: true}, nil
}

func (d *testDisk) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	name = path.Base(name)
	if err := d.ask(operation{kind: "open", name: name}); err != nil {
		return nil, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.names[name] == nil {
		return nil, fs.ErrNotExist
	}
	d.handles++
	return &testFile{d: d, name: name, n: d.names[name]}, nil
}

func (d *testDisk) OpenDir(name string) (vfs.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.handles++
	return &testFile{d: d, name: name}, nil
}

// Remove empties the file even for those who have it open, as a gradual deletion does.
func (d *testDisk) Remove(name string) error {
	name = path.Base(name)
	if err := d.ask(operation{kind: "remove", name: name}); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	n := d.names[name]
	if n == nil {
		return fs.ErrNotExist
	}
	*n = inode{}
	delete(d.names, name)
	return nil
}

type testFile struct {
	vfs.File
	d              *testDisk
	name           string
	n              *inode
	writer, closed bool
}

// begin takes the disk's lock, for the caller to give up.
func (f *testFile) begin(kind string, offset int64, length int) error {
	err := f.d.ask(operation{kind, f.name, offset, int64(length)})
	f.d.mu.Lock()
	if f.closed {
		panic("a closed file was used: " + f.name)
	}
	return err
}

func (f *testFile) Close() error {
	f.d.mu.Lock()
	defer f.d.mu.Unlock()
	if f.closed {
		panic("a file was closed twice: " + f.name)
	}
	f.closed = true
	f.d.handles--
	if f.writer {
		f.n.writing = false
	}
	return nil
}

func unlessSilent(err error) error {
	if err == errSilentlyShort {
		return nil
	}
	return err
}

func (f *testFile) ReadAt(b []byte, offset int64) (int, error) {
	err := f.begin("read", offset, len(b))
	defer f.d.mu.Unlock()
	data := f.n.data[min(offset, int64(len(f.n.data))):]
	if err != nil {
		clear(b)
		return copy(b[:len(b)/2], data), unlessSilent(err)
	}
	if n := copy(b, data); n < len(b) {
		return n, io.EOF
	}
	return len(b), nil
}

func (f *testFile) WriteAt(b []byte, offset int64) (int, error) {
	err := f.begin("write", offset, len(b))
	defer f.d.mu.Unlock()
	if err != nil {
		b = b[:len(b)/2]
	}
	n, end := f.n, int(offset)+len(b)
	n.data = append(n.data, make([]byte, max(end-len(n.data), 0))...)
	copy(n.data[offset:], b)
	for page := int(offset) / pageBytes; page*pageBytes < end; page++ {
		n.dirty[page] = true
	}
	return len(b), unlessSilent(err)
}

// SyncTo makes nothing durable. As in Linux, pages whose write has failed count as clean.
func (f *testFile) SyncTo(int64) (bool, error) {
	err := f.begin("writeback", 0, 0)
	defer f.d.mu.Unlock()
	if err != nil {
		clear(f.n.dirty)
		return false, syscall.EIO
	}
	return f.d.syncsWhole, nil
}

func (f *testFile) Fd() uintptr { return vfs.InvalidFd }

func (f *testFile) SyncData() error {
	err := f.begin("sync", 0, 0)
	defer f.d.mu.Unlock()
	n := f.n
	defer clear(n.dirty)
	if err != nil {
		return syscall.EIO
	}
	durable := append(n.durable, make([]byte, len(n.data)-len(n.durable))...)
	for page := range n.dirty {
		copy(durable[page*pageBytes:], n.data[page*pageBytes:min((page+1)*pageBytes, len(n.data))])
	}
	n.durable = durable
	return nil
}

func (f *testFile) Sync() error {
	err := f.begin("syncdir", 0, 0)
	defer f.d.mu.Unlock()
	if err != nil {
		return syscall.EIO
	}
	if f.name == testDir {
		f.d.durableNames = maps.Clone(f.d.names)
	}
	return nil
}
