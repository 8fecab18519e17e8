// Package reclaim decides what the storage engine must do to get dead bytes off its disk.
// It is pure: its caller surveys Pebble's tables with Take, and compacts the table that Next names.
//
// A dead value goes in two steps. A compaction must bring whatever killed it down
// onto its key; only then is it known to be dead, and its file can be rewritten.
// Pebble compacts to keep its levels in proportion, not to free space, and never
// while idle. So this package asks for the first step, and sets the target of the
// second. See journal/decisions/disk-use.md.
package reclaim

import (
	"bytes"
	"sort"
	"time"
)

const (
	// The levels above the bottom may hide this share of it, or else what they hold
	// in a small store: the eight memtables of the base level, and those of L0.
	hiddenShare     = 1.0 / 8
	hiddenMemtables = 14

	// Dropped spans may keep this share, and a memtable.
	droppedShare = 1.0 / 32
	// While more are being dropped they may keep this: each table would otherwise be
	// compacted again for each neighbour that leaves, and at the moves' expense.
	droppedShareWhileLeaving = 1.0 / 2

	// Files of values are rewritten while more than this share of them is dead. The
	// second takes more than twice as much rewriting as the first.
	deadShareWithRoom       = 0.2
	deadShareWhenNearlyFull = 0.1
	// While replicas leave, a file loses values all the time. One that was rewritten then
	// would soon be due again, and rewrites and their discards slow the Raft log's syncs.
	// A node that is short of CPU bears as much, since it then copies under half as many bytes for each that it frees.
	deadShareWhileLeaving = 0.4
	// What they leave behind is rewritten away at leftBytesPerS, and not all at once, unless more than this is dead.
	deadShareAfterLeaving = 0.6
	leftBytesPerS         = 8 << 20
	// A full disk takes no writes, so it has nothing better to do than to free what is
	// deleted, at any price. It bears this share of waste of each kind.
	wasteShareWhenFull = 1.0 / 64
	// Rewrites have fallen behind when this much more is dead.
	overdueShare = 0.05

	// With room, and little to gain, a push is followed by this many times its length in rest.
	longestRest = 3
)

// A Table is one sorted file of keys.
type Table struct {
	First, Last []byte
	FileBytes   int64
	Bytes       int64 // Of its keys and values, wherever those are stored.

	// What its tombstones hide in lower levels. Pebble's figure for spans is in
	// bytes of tables, and so leaves out separated values: nearly everything.
	DeletedBytes     int64
	DroppedFileBytes int64
}

// A Survey is where dead bytes may be hiding.
type Survey struct {
	BottomBytes  int64
	UpperBytes   int64 // Any of which may have overwritten as much.
	DeletedBytes int64
	DroppedBytes int64

	mostHidden, mostDropped choice
}

// A choice is the table that frees the most for the work of pushing it down.
type choice struct {
	table *Table
	yield float64
}

func (c *choice) consider(t *Table, gain, work int64) {
	if yield := float64(gain) / float64(max(work, 1)); yield > c.yield {
		c.table, c.yield = t, yield
	}
}

// Take surveys the tables of the bottom level, in order, and all those above it.
func Take(upper, bottom []Table) (s Survey) {
	// Sums of the tables before each.
	sums, fileSums := make([]int64, len(bottom)+1), make([]int64, len(bottom)+1)
	for i, t := range bottom {
		sums[i+1], fileSums[i+1] = sums[i]+t.Bytes, fileSums[i]+t.FileBytes
	}
	s.BottomBytes = sums[len(bottom)]
	for i := range upper {
		t := &upper[i]
		from := sort.Search(len(bottom), func(j int) bool { return bytes.Compare(bottom[j].Last, t.First) >= 0 })
		to := sort.Search(len(bottom), func(j int) bool { return bytes.Compare(bottom[j].First, t.Last) > 0 })
		beneath, files := t.Bytes+sums[to]-sums[from], t.FileBytes+fileSums[to]-fileSums[from]
		dropped := int64(float64(t.DroppedFileBytes) * float64(beneath) / float64(max(files, 1)))

		s.UpperBytes += t.Bytes
		s.DeletedBytes += t.DeletedBytes
		s.DroppedBytes += dropped
		if bytes.Equal(t.First, t.Last) {
			continue // It is pushed by naming a key after its first.
		}
		s.mostHidden.consider(t, t.Bytes+t.DeletedBytes+dropped, beneath)
		s.mostDropped.consider(t, dropped, beneath)
	}
	return s
}

// Conditions are what decides how much waste is borne.
type Conditions struct {
	MemtableBytes int64
	DiskBytes     int64   // All of the engine's files.
	RoomBytes     int64   // Until the disk is nearly full; negative past that.
	Full          bool    // The disk takes only deletes, or is close to that, or was a moment ago.
	Leaving       bool    // A replica was dropped a moment ago.
	Busy          bool    // The node is short of CPU, or was a moment ago.
	Left          float64 // See Remains.
}

// Remains are the dead values that replicas or a busy time have left behind, and that need not be gone yet.
type Remains struct{ bytes float64 }

// Step takes how many of valueBytes are dead or dropped, some time after its last call. It returns
// Conditions.Left, which is how much more of them may be dead than usual. A quiet store has no reason to wait.
func (r *Remains) Step(c Conditions, deadBytes, valueBytes int64, elapsed time.Duration, quiet bool) (left float64) {
	switch excess := float64(deadBytes) - deadShareWithRoom*float64(valueBytes); {
	case c.Leaving || c.Busy:
		r.bytes = excess
	case quiet:
		r.bytes = 0
	default:
		r.bytes -= leftBytesPerS * elapsed.Seconds()
	}
	return min(max(r.bytes, 0)/float64(max(valueBytes, 1)), deadShareAfterLeaving-deadShareWithRoom)
}

// ease is 1 while the engine could grow by a quarter, and falls to 0 as the room goes.
func (c Conditions) ease() float64 {
	return min(max(4*float64(c.RoomBytes)/float64(max(c.DiskBytes, 1)), 0), 1)
}

// DeadShare returns how much of the files of values may be dead.
func (c Conditions) DeadShare() float64 {
	if c.Full {
		return wasteShareWhenFull
	}
	withRoom := deadShareWithRoom + c.Left
	if c.Leaving || c.Busy {
		withRoom = max(withRoom, deadShareWhileLeaving)
	}
	return deadShareWhenNearlyFull + (withRoom-deadShareWhenNearlyFull)*c.ease()
}

// RewritesDue reports whether more than that is.
func (c Conditions) RewritesDue(deadBytes, valueBytes int64) bool {
	return float64(deadBytes) > c.DeadShare()*float64(valueBytes)
}

// Overdue returns the dead bytes that show rewrites to be falling behind. Pebble
// starts one only when no other compaction is due, so all must then go faster.
func (c Conditions) Overdue(deadBytes, valueBytes int64) int64 {
	return max(deadBytes-int64((c.DeadShare()+overdueShare)*float64(valueBytes)), 0)
}

// bearable returns how many bytes drops may keep, and how many the upper levels may hide.
func (c Conditions) bearable(bottomBytes float64) (dropped, hidden float64) {
	if c.Full {
		return wasteShareWhenFull * bottomBytes, max(wasteShareWhenFull*bottomBytes, 1)
	}
	share := droppedShare
	if c.Leaving {
		share = max(share, droppedShareWhileLeaving*c.ease())
	}
	// A small store's allowance could be all of a small disk, so it goes with the room.
	smallStore := float64(hiddenMemtables*c.MemtableBytes) * c.ease()
	return share*bottomBytes + float64(c.MemtableBytes), max(hiddenShare*bottomBytes, smallStore, float64(c.MemtableBytes))
}

// Next returns the table to push down, or nil if the waste is bearable. Afterwards
// the caller should rest for rest times as long as that took.
func (s Survey) Next(c Conditions) (push *Table, rest float64) {
	bottom, hidden := float64(s.BottomBytes), float64(s.UpperBytes+s.DeletedBytes)
	mayDrop, mayHide := c.bearable(bottom)
	switch {
	case float64(s.DroppedBytes) > mayDrop:
		push = s.mostDropped.table
	case hidden > mayHide:
		push = s.mostHidden.table
	}
	// There is no rest once half as much again is hidden, or everything is dropped.
	urgency := max(2*(hidden/mayHide-1), float64(s.DroppedBytes)/max(bottom, 1))
	return push, longestRest * c.ease() * max(1-urgency, 0)
}
