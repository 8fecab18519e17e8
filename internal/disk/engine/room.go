package engine

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
)

// This file keeps the engine from filling its disk. See journal/full-disk.md.

// UnwrittenBytes returns about how much of the disk the accepted batches have yet
// to take. With large memtables that can be more than a small disk's whole reserve.
func (db *DB) UnwrittenBytes() int64 { return db.Backlog() + db.committer.unflushed.bytes() }

// checkRoom refuses a new table or blob file on a disk that is down to a quarter of its
// reserve. That much is left to the Raft log: a node whose log cannot be written must
// stop, and can then take none of the deletes that would make room.
func (db *DB) checkRoom() error {
	if room := db.opts.Room(); room.Free < room.Reserve/4 {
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
