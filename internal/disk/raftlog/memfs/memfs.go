// Package memfs is a raftlog.FS in memory that can lose power, fill up and rot.
// All that it does follows from the calls and the random source given to it.
package memfs

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"

	"github.com/drover-kv/drover/internal/disk/raftlog"
)

const sectorBytes = 512

// An Op is a kind of change to an FS.
type Op string

// The changes that a hook sees.
const (
	Create   Op = "create"
	Write    Op = "write"
	SyncFile Op = "sync"
	Remove   Op = "remove"
	SyncDir  Op = "sync directory"
)

// An FS is one directory. It is safe for concurrent use.
type FS struct {
	mu      sync.Mutex
	files   map[string]*inode
	durable map[string]*inode // The directory as last synced.
	boot    int               // Files opened before a crash are dead after it.
	hook    func(Op, string) error
	reads   int
	onRead  func()
	failing int // How many of the next reads fail.
}

type inode struct {
	data        []byte
	durableSize int
	// For each sector changed since the last sync, all that it has held, from the
	// durable content on and except for the present one.
	history map[int][][]byte
	// The sectors that cannot be read until all of each is written again.
	unreadable []int
}

// New returns an empty directory.
func New() *FS { return &FS{files: map[string]*inode{}, durable: map[string]*inode{}} }

// Reads returns how many times any file has been read.
func (m *FS) Reads() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.reads
}

// OnRead has f called at every read. It must not call the FS.
func (m *FS) OnRead(f func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.onRead = f
}

// SetHook has hook called before every change, with the file's name. If it
// returns an error, the change fails with that. It may call the FS.
func (m *FS) SetHook(hook func(op Op, name string) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hook = hook
}

// change runs apply under the lock, if the hook lets it.
func (m *FS) change(op Op, name string, apply func() error) error {
	m.mu.Lock()
	hook := m.hook
	m.mu.Unlock()
	if hook != nil {
		if err := hook(op, name); err != nil {
			return fmt.Errorf("%s %s: %w", op, name, err)
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return apply()
}

// List implements raftlog.FS.
func (m *FS) List() ([]string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.files)), nil
}

// Open implements raftlog.FS.
func (m *FS) Open(name string) (raftlog.File, error) {
	m.mu.Lock()
	f := &handle{fs: m, name: name, inode: m.files[name], boot: m.boot}
	m.mu.Unlock()
	if f.inode != nil {
		return f, nil
	}
	f.inode = &inode{history: map[int][][]byte{}}
	if err := m.change(Create, name, func() error { m.files[name] = f.inode; return nil }); err != nil {
		return nil, err
	}
	return f, nil
}

// Remove implements raftlog.FS.
func (m *FS) Remove(name string) error {
	return m.change(Remove, name, func() error {
		if m.files[name] == nil {
			return fs.ErrNotExist
		}
		delete(m.files, name)
		return nil
	})
}

// Sync implements raftlog.FS.
func (m *FS) Sync() error {
	return m.change(SyncDir, "", func() error { m.durable = maps.Clone(m.files); return nil })
}

// Crash cuts the power. Each unsynced creation and removal may be lost, and each
// unsynced sector keeps any one of the contents that it has had. Open files
// stop working. To model the death of only a process, just open the log again.
func (m *FS) Crash(rng *rand.Rand) {
	m.mu.Lock()
	defer m.mu.Unlock()
	names := slices.AppendSeq(slices.Collect(maps.Keys(m.files)), maps.Keys(m.durable))
	slices.Sort(names)
	survivors := map[string]*inode{}
	for _, name := range slices.Compact(names) {
		n := m.files[name]
		if n != m.durable[name] && rng.IntN(2) == 0 {
			n = m.durable[name]
		}
		if n != nil {
			n.crash(rng)
			survivors[name] = n
		}
	}
	m.files, m.durable = survivors, maps.Clone(survivors)
	m.boot++
}

func (n *inode) crash(rng *rand.Rand) {
	// Losing all, nothing and very little are each as telling as losing half.
	loss := [...]float64{0, 0.1, 0.5, 1}[rng.IntN(4)]
	for _, sector := range slices.Sorted(maps.Keys(n.history)) {
		if past := n.history[sector]; rng.Float64() < loss {
			clear(n.sector(sector))
			copy(n.sector(sector), past[rng.IntN(len(past))])
		}
	}
	if rng.Float64() < loss {
		n.data = n.data[:n.durableSize+rng.IntN(2)*rng.IntN(len(n.data)-n.durableSize+1)]
	}
	n.sync()
}

func (n *inode) sector(i int) []byte {
	return n.data[i*sectorBytes : min(len(n.data), (i+1)*sectorBytes)]
}

func (n *inode) sync() {
	n.durableSize = len(n.data)
	clear(n.history)
}

// Clone returns an independent copy, in which the same changes are unsynced. It
// has no hook.
func (m *FS) Clone() *FS {
	m.mu.Lock()
	defer m.mu.Unlock()
	copies := map[*inode]*inode{}
	cloneDir := func(dir map[string]*inode) map[string]*inode {
		dir = maps.Clone(dir)
		for name, n := range dir {
			if copies[n] == nil {
				c := &inode{data: slices.Clone(n.data), durableSize: n.durableSize, history: maps.Clone(n.history), unreadable: slices.Clone(n.unreadable)}
				for sector, past := range c.history {
					c.history[sector] = slices.Clip(past)
				}
				copies[n] = c
			}
			dir[name] = copies[n]
		}
		return dir
	}
	return &FS{files: cloneDir(m.files), durable: cloneDir(m.durable)}
}

// Corrupt durably replaces a file's content with what damage makes of it.
func (m *FS) Corrupt(name string, damage func(content []byte) []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.files[name]
	n.data = damage(n.data)
	n.sync()
}

// Content returns a copy of what a file holds, unreadable sectors included.
func (m *FS) Content(name string) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.files[name] == nil {
		return nil
	}
	return slices.Clone(m.files[name].data)
}

// Flip inverts one byte of a file. Unlike Corrupt, it makes no unsynced write durable.
func (m *FS) Flip(name string, offset int) {
	m.harm(name, offset, func(sector []byte) {
		if within := offset % sectorBytes; within < len(sector) {
			sector[within] ^= 0xff
		}
	})
}

// Zero is like Flip, but clears the sector around offset.
func (m *FS) Zero(name string, offset int) {
	m.harm(name, offset, func(sector []byte) { clear(sector) })
}

// Misplace is like Flip, but gives the sector around offset the content of that around from.
func (m *FS) Misplace(name string, offset, from int) {
	other := m.Content(name)[from/sectorBytes*sectorBytes:]
	m.harm(name, offset, func(sector []byte) { copy(sector, other) })
}

// ZeroParity clears the parity of a segment that has its own.
func (m *FS) ZeroParity(name string) {
	from, to := raftlog.ParityOf(name)
	for offset := from; offset < to; offset += sectorBytes {
		m.Zero(name, offset)
	}
	for _, offset := range raftlog.BalanceOf(name, m.Content(name)) {
		m.Zero(name, offset)
	}
}

// harm changes the sector around offset, if there is one, whichever content a crash leaves it.
func (m *FS) harm(name string, offset int, change func(sector []byte)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	n, sector := m.files[name], offset/sectorBytes
	if n == nil || offset >= len(n.data) {
		return
	}
	change(n.sector(sector))
	past := slices.Clone(n.history[sector]) // A Clone of the FS shares these.
	for i := range past {
		past[i] = slices.Clone(past[i])
		change(past[i])
		n.history[sector] = past
	}
}

// Spoil makes the sector around offset fail every read with EIO, until it is overwritten.
func (m *FS) Spoil(name string, offset int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.files[name]
	n.unreadable = append(n.unreadable, offset/sectorBytes)
}

// FailReads makes the next n reads, of any file, fail with EIO.
func (m *FS) FailReads(n int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.failing = n
}

type handle struct {
	fs    *FS
	name  string
	inode *inode
	boot  int // -1 once closed.
}

func (h *handle) check() error {
	if h.boot != h.fs.boot {
		return fs.ErrClosed
	}
	return nil
}

func (h *handle) ReadAt(b []byte, offset int64) (int, error) {
	h.fs.mu.Lock()
	defer h.fs.mu.Unlock()
	if err := h.check(); err != nil {
		return 0, err
	}
	h.fs.reads++
	if h.fs.onRead != nil {
		h.fs.onRead()
	}
	if h.fs.failing > 0 {
		h.fs.failing--
		return 0, syscall.EIO
	}
	for _, sector := range h.inode.unreadable {
		if start := sector * sectorBytes; start < int(offset)+len(b) && int(offset) < start+sectorBytes {
			return 0, syscall.EIO
		}
	}
	n := copy(b, h.inode.data[min(int(offset), len(h.inode.data)):])
	if n < len(b) {
		return n, io.EOF
	}
	return n, nil
}

func (h *handle) WriteAt(b []byte, offset int64) (written int, err error) {
	err = h.fs.change(Write, h.name, func() error {
		if err := h.check(); err != nil {
			return err
		}
		n, end := h.inode, int(offset)+len(b)
		n.data = append(n.data, make([]byte, max(0, end-len(n.data)))...)
		for sector := int(offset) / sectorBytes; sector*sectorBytes < end; sector++ {
			// A crash cannot tell whether a sector that keeps its content was written.
			from, to := max(int(offset), sector*sectorBytes), min(end, (sector+1)*sectorBytes)
			if !bytes.Equal(n.data[from:to], b[from-int(offset):to-int(offset)]) {
				n.history[sector] = append(n.history[sector], slices.Clone(n.sector(sector)))
			}
		}
		written = copy(n.data[offset:], b)
		n.unreadable = slices.DeleteFunc(n.unreadable, func(sector int) bool {
			return int(offset) <= sector*sectorBytes && (sector+1)*sectorBytes <= end
		})
		return nil
	})
	return written, err
}

func (h *handle) Size() (int64, error) {
	h.fs.mu.Lock()
	defer h.fs.mu.Unlock()
	return int64(len(h.inode.data)), h.check()
}

func (h *handle) Sync() error {
	return h.fs.change(SyncFile, h.name, func() error {
		err := h.check()
		if err == nil {
			h.inode.sync()
		}
		return err
	})
}

func (h *handle) Close() error {
	h.fs.mu.Lock()
	defer h.fs.mu.Unlock()
	err := h.check()
	h.boot = -1
	return err
}
