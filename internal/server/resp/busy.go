package resp

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

// busyTime is about how long a pack may keep its keys locked on a loaded cluster.
const busyTime = 20 * time.Millisecond

// busyKeys tells which keys several connections of the node use at once. A pack would lock such a key for two commits, or race for it,
// where commands by themselves share one. It may forget a key or mistake it for another, which costs only speed. It is safe for concurrent use.
type busyKeys struct {
	seed  maphash.Seed
	slots [1 << 14]atomic.Uint64
}

// A slot has, from its highest bits down, some of the key's hash, its latest connection, whether that has taken it from another, and the millisecond.
const (
	slotHash  = 0xffffff << 40
	slotConn  = 0xffff << 24
	slotTaken = 1 << 23
	slotTime  = slotTaken - 1
)

// use notes that a connection uses key, and reports whether another has within busyTime.
func (b *busyKeys) use(key []byte, conn int64, now clock.Time) (busy bool) {
	hash := maphash.Bytes(b.seed, key)
	slot := &b.slots[hash%uint64(len(b.slots))]
	old, mine := slot.Load(), hash&slotHash|uint64(conn)<<24&slotConn|uint64(now.Sub(0).Milliseconds())&slotTime
	const ms = uint64(busyTime / time.Millisecond)
	recent := (old^mine)&slotHash == 0 && (mine-old+ms)&slotTime <= 2*ms // Each reader has its own last reading of the clock.
	switch {
	case recent && (old^mine)&slotConn != 0:
		slot.Store(mine | slotTaken)
	case !recent || old&slotTaken == 0:
		slot.Store(mine)
		return false
	}
	return true
}
