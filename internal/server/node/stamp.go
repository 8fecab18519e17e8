package node

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/disk/identity"
	"github.com/drover-kv/drover/internal/disk/raftlog"
)

// A stamp says when a store last wrote, so that its keys age while only its process is down. It is kept in the machine's
// memory, and not with the store: a disk can move to a clone of a virtual machine, which has the same boot ID and another clock.
// Each part names what it is about, so a stamp that is old or lost only makes keys late. See journal/bug-keys-do-not-age-while-down.md.
type stamp struct {
	Clock uint64 // See clockID.

	// In the boot with this nonce, the log had reached Position by LogAt.
	Nonce    uint64
	Position raftlog.Position
	LogAt    clock.Time

	// The lulls with this hash had been measured by LullsAt.
	Lulls   uint64
	LullsAt clock.Time
}

// ages returns store.Config's LullsAge and LogAge, given the boot before this one.
func (s stamp) ages(now clock.Time, lulls []byte, previous identity.BootRecord) (ofLulls, ofLog time.Duration) {
	if s.LullsAt != 0 && s.Lulls == xxhash.Sum64(lulls) {
		ofLulls = max(now.Sub(s.LullsAt), 0)
	}
	if s.LogAt != 0 && s.Nonce == previous.Nonce && previous.End <= uint64(s.Position) {
		ofLog = max(now.Sub(s.LogAt), 0)
	}
	return ofLulls, ofLog
}

// clockID names the clock that clock.Now reads, or is zero if the system does not say.
func clockID() uint64 {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return 0
	}
	offsets, err := os.ReadFile("/proc/self/timens_offsets")
	if err != nil && !os.IsNotExist(err) {
		return 0
	}
	return xxhash.Sum64(append(boot, offsets...))
}

// A stampFile is used only by the loop. A store that has never had an expiring key creates none.
type stampFile struct {
	stamp
	path   string
	file   *os.File
	failed bool
	buf    []byte
}

func stampPath(id identity.Identity) string {
	return fmt.Sprintf("/dev/shm/drover-%v-%v", id.Cluster, id.Node)
}

// loadStamp takes up the stamp at path, if this user has written it by the given clock.
func loadStamp(path string, clockID uint64) *stampFile {
	f := &stampFile{path: path, stamp: stamp{Clock: clockID}, failed: clockID == 0}
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return f
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return f
	}
	var saved struct {
		Stamp stamp
		Sum   uint32
	}
	if binary.Read(file, binary.LittleEndian, &saved) == nil && saved.Stamp.Clock == clockID && saved.Sum == crc32.ChecksumIEEE(saved.Stamp.append(nil)) {
		f.stamp = saved.Stamp
	}
	return f
}

func (s *stamp) append(b []byte) []byte {
	for _, n := range [...]uint64{s.Clock, s.Nonce, uint64(s.Position), uint64(s.LogAt), s.Lulls, uint64(s.LullsAt)} {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	return b
}

// save gives up for good after an error, which it returns only once.
func (f *stampFile) save() (err error) {
	if f.failed {
		return nil
	}
	if f.file == nil {
		_ = os.Remove(f.path) // If it stays, the next call fails.
		f.file, err = os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	}
	if err == nil {
		f.buf = f.stamp.append(f.buf[:0])
		f.buf = binary.LittleEndian.AppendUint32(f.buf, crc32.ChecksumIEEE(f.buf))
		_, err = f.file.WriteAt(f.buf, 0)
	}
	f.failed = err != nil
	return err
}

func (f *stampFile) close() error {
	if f.file == nil {
		return nil
	}
	return f.file.Close()
}

// saveStamp must precede each write of the log.
func (h *storeHost) saveStamp() {
	if !h.store.HasExpiry() {
		return
	}
	s := h.stamp
	if nonce, position := h.id.History.Latest().Nonce, h.raftLog.Appended(); s.Nonce != nonce || s.Position != position {
		s.Nonce, s.Position, s.LogAt = nonce, position, clock.Now()
	}
	if err := s.save(); err != nil {
		h.cfg.Log.Warn("cannot note the time in memory, so keys may not age while this process is down", "reason", err)
	}
}
