package engine

import "time"

const (
	// Writers have unbrakedRate, divided by the square of the sublevels of L0 past brakeFrom. See journal/bugs/bulk-load-stops-a-node.md.
	brakeFrom    = 12
	unbrakedRate = 1 << 30

	// Pebble stops all writes at stopSublevels, for as long as a compaction takes. The brake keeps them far from that.
	stopSublevels = 400

	// The store takes a backlog that stands still for a stalled disk.
	longestBrake = time.Second
)

// brakeFor returns how long to wait after so many bytes have gone into Pebble's memtable.
func brakeFor(bytes int64, sublevels int) time.Duration {
	over := float64(max(sublevels-brakeFrom, 0))
	return time.Duration(over * over * float64(bytes) / unbrakedRate * float64(time.Second))
}

// brake holds up the committer, and so writers, through the backlog.
func (db *DB) brake(delay time.Duration) {
	if delay > 0 && !db.closing.Load() {
		db.sleep(min(delay, longestBrake))
	}
}

// settleInPebble follows each layer's commit.
func (db *DB) settleInPebble(l *layer) {
	db.foldIfDue()
	db.brake(brakeFor(l.bytes, db.Health().Sublevels))
}
