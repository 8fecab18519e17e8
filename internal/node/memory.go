package node

import (
	"context"
	"time"
)

// A budget shares out --memory. What is left is for replicas, requests in
// flight and garbage.
type budget struct {
	total, storage, rows, logCache int64
	inbox                          int
}

func newBudget(total int64) budget {
	return budget{total: total, storage: total / 4, rows: total * 3 / 8, logCache: min(total/16, 512<<20), inbox: int(min(total/64, 32<<20))}
}

// logLimit is how far the log may grow for the sake of a replica that is away.
// Its index is in memory, and with small entries is a good part of its size.
func (b budget) logLimit(disk diskRoom) int64 { return min(b.total, disk.total/8, 4<<30) }

// goLimit leaves room for what the Go runtime does not count.
func (b budget) goLimit() int64 {
	limit := b.total - b.total/16 - b.rows
	if storageOffHeap {
		limit -= b.storage
	}
	return limit
}

func every(ctx context.Context, interval time.Duration, do func()) {
	tick := time.NewTicker(interval)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
			do()
		}
	}
}
