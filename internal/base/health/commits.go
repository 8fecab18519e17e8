package health

import (
	"cmp"
	"iter"
	"sync/atomic"
	"time"
)

const (
	// A batch of up to this size takes about as long to sync as an empty one, so less load would not speed it up.
	lightBatchBytes = 512 << 10

	// A commit is late if it takes this much longer than the way to the farthest peer.
	lateCommit = longQueue / 4
)

// Commits is an observer's measure of its own writes in one window. Admission control keeps an
// overload's queues in clients and sockets, where no probe meets them, so only these show it.
// The zero Commits is ready for use, and Note is safe for concurrent use.
type Commits struct {
	// Sync is how long the observer's last batch took to sync, and SyncedBytes is its size. Only its loop sets them.
	Sync        time.Duration
	SyncedBytes int64

	lastQuickest time.Duration // Of the last window that had a commit.

	late, prompt atomic.Int64
	distance     atomic.Int64 // A time.Duration: that of the farthest peer.
	quickest     atomic.Int64 // A time.Duration: the window's quickest commit, or zero.
	floor        atomic.Int64 // A time.Duration: see Distance.
}

// Distance returns how long a commit takes without any queue. That is the shortest round trip to the farthest
// peer, or more while a peer is late with every answer, or a disk is slow, and no commit does without it. It is safe for concurrent use.
func (c *Commits) Distance() time.Duration {
	return time.Duration(max(c.distance.Load(), c.floor.Load()))
}

// Note takes in how long the observer took to commit an entry.
func (c *Commits) Note(took time.Duration) {
	if quickest := c.quickest.Load(); quickest == 0 || int64(took) < quickest {
		c.quickest.Store(int64(took)) // A race only loses a sample.
	}
	if took > time.Duration(c.distance.Load())+lateCommit {
		c.late.Add(1)
	} else {
		c.prompt.Add(1)
	}
}

// EndWindow ends the window here and on the links, and brings Distance up to date.
// It reports whether most commits were late: the observer then has no room for another's leaders.
func (c *Commits) EndWindow(links iter.Seq[*Link]) (overloaded bool) {
	var farthest, latest, slowest time.Duration
	for l := range links {
		ack, sync := l.floors(c.Sync)
		farthest, latest, slowest = max(farthest, l.distance), max(latest, ack), max(slowest, sync)
		copy(l.windows[1:], l.windows[:])
		l.windows[0] = window{}
	}
	c.distance.Store(int64(farthest))
	c.lastQuickest = cmp.Or(time.Duration(c.quickest.Swap(0)), c.lastQuickest)
	floor := min(latest, c.lastQuickest)
	if floor < longQueue {
		floor = 0 // Nodes that are short of CPU are that late with each other.
	}
	if sync := min(slowest, c.lastQuickest); sync >= longQueue && c.SyncedBytes <= lightBatchBytes {
		floor = max(floor, farthest+2*sync) // An entry waits for the sync that is under way, and then for its own.
	}
	c.floor.Store(int64(floor))
	return c.late.Swap(0) > c.prompt.Swap(0)
}
