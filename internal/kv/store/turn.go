package store

import (
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica"
)

const (
	// alarmGrain lets alarms that are close share one wake-up.
	alarmGrain = clock.Time(time.Millisecond)

	// electionGap spaces a node's campaigns, so that losing a peer that led
	// thousands of ranges does not crowd out the ranges that are still serving.
	electionGap   = 100 * time.Microsecond
	electionBurst = 64

	// maxPrefetched replicas, at 2 KB each, fit the cache of any core.
	maxPrefetched = 128
	minPrefetched = 4
)

// scheduler is the state of scheduling that the shards have in common.
type scheduler struct {
	busy              []*shard // The shards that have work in this turn.
	awaitingHeartbeat []*replica.Replica

	parallel       bool // The busy shards are running, perhaps on several goroutines.
	eachPrefetches bool // In this turn, each shard prefetches for itself.

	mu           sync.Mutex
	touched      []*replica.Replica // Replicas that reads on other goroutines want woken.
	nextElection clock.Time
}

// Turn does the work that is due, and returns when to call it next at the latest.
func (s *Store) Turn() clock.Time {
	now := s.refreshNow()
	s.wakeTouched()
	next := s.shed(now)
	s.turnShards()
	next = min(next, s.tickLeftovers(now), s.histories.tick(now))
	next = min(next, s.early.tick(now, s), s.tickWaiting(now), s.forwards.tick(now), s.tickCleanup(now), s.tickScans(now), s.tickDisk(now))
	next = min(next, s.tickBacklogs(now))
	s.watchSessions()
	s.node.Peers.Try(now, s.trials.start)
	s.env.Narrow(s.node.Peers.Narrow(now), s.node.Peers.Troubled())
	s.flushOutbox()
	own := wire.Heartbeat{Healthy: !s.disk.stalled, Stalled: s.disk.stalled, Full: s.node.Settings.DiskFull, Synced: uint64(s.disk.shown)}
	own.LowReserve, own.OverSessionBudget, own.Stopping = s.node.Settings.LowReserve, s.node.Sessions.Over, s.node.Resigning
	own.SessionGap = wire.GapOf(s.node.Sessions.Gap())
	next = min(next, s.node.Peers.Tick(now, own, s.sendHeartbeat))
	next = min(next, s.node.Peers.Probe(now, uint64(s.disk.shown), s.sendProbe), s.answerProbes(now))
	for _, sh := range s.shards {
		next = min(next, sh.next())
	}
	s.now = 0
	return next
}

func (s *Store) turnShards() {
	t, load := &s.scheduler, 0
	t.busy = t.busy[:0]
	for _, sh := range s.shards {
		if n := sh.load(); n > 0 {
			t.busy, load = append(t.busy, sh), load+n
		}
	}
	// Prefetching pays only for several replicas at once, and only on the core that visits them.
	t.eachPrefetches = load >= minPrefetched*len(t.busy)
	if !t.eachPrefetches {
		s.shards[0].prefetch(t.busy...)
	}
	t.parallel = true
	s.env.Spread(len(t.busy), load, s.turnBusy)
	t.parallel = false
	for _, sh := range t.busy {
		sh.runDeferred()
	}
	for _, sh := range t.busy {
		sh.deliverUnrouted()
	}
}

// clock returns the time of this turn, or of the first call since the last.
func (s *Store) clock() clock.Time {
	if s.now == 0 {
		return s.refreshNow()
	}
	return s.now
}

func (s *Store) refreshNow() clock.Time {
	s.now = s.env.Now()
	return s.now
}

func (s *Store) wakeTouched() {
	t := &s.scheduler
	t.mu.Lock()
	defer t.mu.Unlock()
	t.touched = wakeAll(t.touched)
}

// electionSlot returns when the next campaign on this node may start. Shards may call it in parallel.
func (t *scheduler) electionSlot(now clock.Time) clock.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.nextElection = max(t.nextElection, now.Add(-electionBurst*electionGap)).Add(electionGap)
	return t.nextElection
}

// wakeAll wakes the replicas, and returns the emptied list.
func wakeAll(replicas []*replica.Replica) []*replica.Replica {
	for _, r := range replicas {
		r.Wake()
	}
	return emptied(replicas)
}
