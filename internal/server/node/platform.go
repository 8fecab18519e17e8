package node

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/kv/replica"
	"github.com/drover-kv/drover/internal/net/transport"
)

// A Platform is the network, the file system and the clock that a node runs on. A field that is zero
// stands for the operating system's, and drover leaves them all so. drover-lab sets them
// to inject faults beneath the same code.
type Platform struct {
	// Dialer opens every connection that the node makes.
	Dialer transport.Dialer

	// Clock is the whole process's, and names its machine.
	Clock *clock.Substitute

	// WrapLogFile is laid over each file of the Raft log.
	WrapLogFile func(raftlog.OSFile) raftlog.OSFile

	// DataFS holds the storage engine's files.
	DataFS vfs.FS

	// DiskSize returns the bytes that the disk has, given those that the system reports.
	DiskSize func(free, total int64) (int64, int64)

	// Drops reports whether the network loses a message to another node. A Dialer cannot
	// do that, since it sees only a stream of bytes. The event loop calls it.
	Drops func(*wire.Message) bool

	// Observe is told of each event of the node's replicas. The event loop calls it.
	Observe func(ranges.NodeID, replica.Event)

	// WallClockError is added to each reading of the wall clock by which keys and backups age.
	WallClockError func() time.Duration

	// MaxPinnedBytes is how much log one move may keep, or zero for the usual amount.
	MaxPinnedBytes int64

	// Beat is the time between the loop's rounds, whatever its load. Zero leaves that to the node, and a negative one means no beat.
	// One of 1 ms saves a tenth of the CPU on a fast network too, but adds 2 to 3 ms to a write. See journal/decisions/the-beat.md.
	Beat time.Duration
}

func (p Platform) today() clock.Date {
	if p.WallClockError == nil {
		return clock.Today()
	}
	return clock.Today().Add(p.WallClockError())
}
