package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/disk/raftlog"
)

// A sync costs as much CPU as several writes do, and a disk serves few of them at once. So a
// sync for which many replicas waited is followed by a gap, in which the next batch gathers.
// The gap is counted from the start of the sync, so a slow disk never has one. It grows with
// the number of replicas, so a few callers who wait for their answers hardly meet it, and a lone one never does.
// See journal/decisions/group-commit.md.
const (
	syncGapPerReplica = 150 * time.Microsecond
	maxSyncGap        = 900 * time.Microsecond
)

// inFlight is the disk's work that any loop may start: the log's group commit, and reads.
type inFlight struct {
	reading atomic.Int32 // Read jobs in flight.
	readAt  atomic.Int64 // A clock.Time: when no read was in flight, or a read last ended. Zero means just now.

	beating atomic.Bool // See SetBeating.

	mu           sync.Mutex    // What runs alone need not hold it.
	syncingSince clock.Time    // Zero unless a sync is in flight.
	syncedAt     clock.Time    // When the last sync began.
	lastSync     time.Duration // How long the last completed sync took.
	slowSync     time.Duration // The longest of the last few. It halves in five syncs.
	nextSyncAt   clock.Time    // The next sync begins no sooner.

	// shown is the synced position that heartbeats report. A peer writes each new value to its
	// own disk (see package identity), so the syncs of ProbeLog jobs do not advance it.
	shown raftlog.Position
}

// read runs a Read job, and times it for the detection of stalls. A new leader that is stuck in
// a read proposes nothing, so no sync would ever show that its disk has stopped.
func (d *inFlight) read(env Env, work func() error, done func()) {
	d.reading.Add(1)
	env.Read(work, func() {
		d.readAt.Store(0)
		d.reading.Add(-1)
		done()
	})
}

// read is inFlight.read, for a done that must run alone.
func (s *Store) read(work func() error, done func()) {
	s.disk.read(s.env, work, func() { s.Post(done) })
}

// readsStood returns for how long reads have been in flight and none has ended.
func (d *inFlight) readsStood(now clock.Time) time.Duration {
	if since := clock.Time(d.readAt.Load()); since != 0 && d.reading.Load() > 0 {
		return now.Sub(since)
	}
	d.readAt.Store(int64(now))
	return 0
}

// syncTime returns how long the latest sync took, or has taken.
func (d *inFlight) syncTime(now clock.Time) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.syncingSince == 0 {
		return d.lastSync
	}
	return max(d.lastSync, now.Sub(d.syncingSince))
}

// SetBeating says whether turns come at fixed times. Those then take the place of the gap. Any goroutine may call it.
func (s *Store) SetBeating(beating bool) { s.disk.beating.Store(beating) }

// groupCommit starts a sync if replicas wait for one, or anyway, unless a gap has to pass first.
// It returns when that ends, if they do. What arrives during one sync, or in the gap after it, shares the next.
func (s *Store) groupCommit(now clock.Time, anyway bool) clock.Time {
	d, waiters := &s.disk, 0
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, sh := range s.shards {
		waiters += int(sh.summary.waiters.Load())
	}
	if waiters > 0 && now < d.nextSyncAt && !d.beating.Load() {
		return d.nextSyncAt
	}
	if anyway || waiters > 0 {
		s.syncLog(now, SyncLog, min(time.Duration(waiters-1)*syncGapPerReplica, maxSyncGap))
	}
	return clock.Never
}

// syncLog starts a sync of all that has been appended, unless one is under way.
func (s *Store) syncLog(now clock.Time, job Job, gap time.Duration) {
	d, log := &s.disk, s.node.Log
	bytes, batch := log.Unsynced(), log.Seal()
	if batch == nil {
		return
	}
	d.syncingSince, d.syncedAt, d.nextSyncAt = now, now, now.Add(gap)
	s.env.WriteLog(job, batch, func() {
		s.scheduler.beside(func() {
			d.mu.Lock()
			defer d.mu.Unlock()
			log.Finish(batch)
			d.syncingSince, d.lastSync = 0, s.env.Now().Sub(now)
			d.slowSync = min(max(d.lastSync, 7*d.slowSync/8), 2*stalledAfter)
			commits := &s.node.Peers.Commits
			commits.Sync, commits.SyncedBytes = d.lastSync, bytes
			if job == SyncLog {
				d.shown = log.Synced()
			}
		})
	})
}
