package engine

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// This file keeps the engine from filling its disk. See journal/decisions/full-disk.md.

// UnwrittenBytes returns about how much of the disk the accepted batches have yet
// to take. With large memtables that can be more than a small disk's whole reserve.
func (db *DB) UnwrittenBytes() int64 {
	if db.shelves != nil {
		return 2*db.Backlog() + db.shelves.store.Stats().UnwrittenBytes // A write may be nearly all key.
	}
	return db.Backlog() + db.committer.unflushed.bytes()
}

// closeToFull is true of a full disk too. A node refuses writes until it has somewhat more than its reserve again.
func closeToFull(room ranges.Room, unwrittenBytes int64) bool {
	return room.Free-unwrittenBytes < room.Reserve*3/2
}

// checkRoom refuses a new table or blob file on a disk that is down to a quarter of its
// reserve. That much is left to the Raft log: a node whose log cannot be written must
// stop, and can then take none of the deletes that would make room.
func (db *DB) checkRoom() error {
	if room := db.opts.Room(); room.OnlyForLog() {
		return fmt.Errorf("the last %d bytes are kept for the log: %w", room.Free, syscall.ENOSPC)
	}
	return nil
}

// unflushed counts the bytes of the batches that are only in Pebble's memtables.
type unflushed struct {
	mu   sync.Mutex
	runs []batchRun // Oldest first.
}

// A batchRun is consecutive batches, which count until the last of them is durable.
type batchRun struct {
	last  Seq
	bytes int64
}

// batchRunBytes ends a run. It bounds both the error of the count and its memory.
const batchRunBytes = 1 << 20

func (u *unflushed) add(last Seq, bytes int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if n := len(u.runs); n > 0 && u.runs[n-1].bytes < batchRunBytes {
		u.runs[n-1] = batchRun{last, u.runs[n-1].bytes + bytes}
	} else {
		u.runs = append(u.runs, batchRun{last, bytes})
	}
}

func (u *unflushed) forgetThrough(durable Seq) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.runs = slices.DeleteFunc(u.runs, func(run batchRun) bool { return run.last <= durable })
}

func (u *unflushed) bytes() (total int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, run := range u.runs {
		total += run.bytes
	}
	return total
}

// Cells bound the size of a compaction on a full disk, which must fit in a part of the reserve. A small
// flush of scattered deletes would otherwise make a few tables, each above a large share of the store.
// So the keys are divided into cells, and no new table reaches from one into the next.
const (
	cellsInReserve = 8
	maxCells       = 256 // Each flush may make a table for each.
)

// updateCells divides the keys when the disk becomes full. The cells then stay as they are, since
// tables that overlap in part go into one compaction.
func (db *DB) updateCells(full bool) {
	if !full {
		db.cells.Store(nil)
	} else if db.cells.Load() == nil {
		if levels, err := db.pebble.SSTables(); err == nil {
			db.cells.Store(new(cellBounds(levels, db.opts.Room().Reserve)))
		}
	}
}

// cellBounds returns keys, in order, at which tables of the bottom level begin.
func cellBounds(levels [][]pebble.SSTableInfo, reserve int64) (bounds [][]byte) {
	tables := slices.Concat(levels...)
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	var total, inCell int64
	for _, t := range tables {
		total += int64(t.Size)
	}
	for _, t := range levels[len(levels)-1] {
		for ; len(tables) > 0 && bytes.Compare(tables[0].Smallest.UserKey, t.Smallest.UserKey) < 0; tables = tables[1:] {
			inCell += int64(tables[0].Size)
		}
		if inCell > 0 && inCell+int64(t.Size) > max(reserve/cellsInReserve, total/maxCells) {
			bounds, inCell = append(bounds, bytes.Clone(t.Smallest.UserKey)), 0
		}
	}
	return bounds
}

// withinCell returns the earlier of end, which is nil if there is none, and the end of first's cell.
func (db *DB) withinCell(first, end []byte) []byte {
	if bounds := db.cells.Load(); bounds != nil {
		i := sort.Search(len(*bounds), func(i int) bool { return bytes.Compare((*bounds)[i], first) > 0 })
		if i < len(*bounds) && (end == nil || bytes.Compare((*bounds)[i], end) < 0) {
			return (*bounds)[i]
		}
	}
	return end
}
