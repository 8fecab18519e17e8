package node

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/tether"
)

// diskInterval is short enough that a busy node cannot write through its
// reserve between two looks.
const diskInterval = 250 * time.Millisecond

// diskRoom is the state of the file system that holds the data directory.
type diskRoom struct {
	free, total int64
	full        bool
}

// reserve is the room kept for what makes more room: deletes need the log, and
// compaction writes before it frees.
func (r diskRoom) reserve() int64 { return min(max(r.total/100, 256<<20), 4<<30, r.total/4) }

// levels returns the free space, with the levels by which snapshots are accepted.
func (r diskRoom) levels() ranges.Room {
	return ranges.Room{Free: r.free, Margin: max(2*r.reserve(), min(r.total/10, 16<<30)), Reserve: r.reserve()}
}

// spare is the room before the disk is nearly full.
func (r diskRoom) spare() int64 { return r.free - r.levels().Margin }

// with returns r after a new reading. A full disk needs some margin to stop
// being full, or writes would be taken and refused by turns.
func (r diskRoom) with(free, total int64) diskRoom {
	r.free, r.total = free, total
	need := r.reserve()
	if r.full {
		need += need / 4
	}
	r.full = free < need
	return r
}

// exhausted reports whether dir's disk has used up most of its reserve as well.
func exhausted(dir string) bool {
	room := diskRoom{}.measured(dir)
	return room.free < min(room.reserve()/4, 64<<20)
}

// measured returns r after looking at dir, or unchanged if that fails.
func (r diskRoom) measured(dir string) diskRoom {
	var fs unix.Statfs_t
	if unix.Statfs(dir, &fs) != nil {
		return r
	}
	return r.with(tether.DiskRoom(usable(&fs)))
}

// usable leaves out the blocks that are reserved for root, as df does. Counted
// in the total, a large reserve makes an empty disk look nearly full.
func usable(fs *unix.Statfs_t) (free, total int64) {
	used := fs.Blocks - fs.Bfree
	return int64(fs.Bavail) * int64(fs.Bsize), int64(used+fs.Bavail) * int64(fs.Bsize)
}
