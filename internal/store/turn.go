package store

import (
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/replica"
	"github.com/drover-kv/drover/internal/wire"
)

const (
	// turnSize is how many replicas advance before their messages leave.
	turnSize = 256

	// alarmGrain lets alarms that are close share one wake-up.
	alarmGrain = clock.Time(time.Millisecond)

	// electionGap spaces a node's campaigns, so that losing a peer that led
	// thousands of ranges does not crowd out the ranges that are still serving.
	electionGap   = 100 * time.Microsecond
	electionBurst = 64
)

// turns decides which replicas advance next.
type turns struct {
	ready        []*replica.Replica
	alarms       alarms
	awaitingBeat []*replica.Replica
	nextElection clock.Time

	mu      sync.Mutex
	touched []*replica.Replica // By readers.
}

// Turn does the work that is due, and returns when to call it next at the latest.
func (s *Store) Turn() clock.Time {
	now := s.refreshNow()
	s.wakeDue(now)
	t := &s.turns
	n := 0
	for ; n < len(t.ready) && n < turnSize; n++ { // Advancing one may ready others.
		t.ready[n].Advance()
	}
	rest := copy(t.ready, t.ready[n:])
	clear(t.ready[rest:])
	t.ready = t.ready[:rest]

	next := min(s.tendOrphans(now), s.tendForwards(now), s.tendCleanup(now), s.tendScans(now), s.tendDisk(now))
	s.flushOutbox()
	own := wire.Beat{Healthy: !s.disk.stalled, Stalled: s.disk.stalled, Full: s.node.Settings.DiskFull, Synced: uint64(s.node.Log.Synced())}
	next = min(next, s.node.Peers.Tick(now, own, s.sendBeat))
	if len(t.alarms) > 0 {
		next = min(next, t.alarms[0].at+alarmGrain)
	}
	if len(t.ready) > 0 {
		next = now
	}
	s.now = 0
	return next
}

func (s *Store) refreshNow() clock.Time {
	s.now = s.env.Now()
	return s.now
}

func (s *Store) wakeDue(now clock.Time) {
	t := &s.turns
	for n := 0; n < turnSize/2 && len(t.alarms) > 0 && t.alarms[0].at <= now; n++ {
		t.alarms[0].replica.Wake()
		t.alarms.pop()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.touched = wakeAll(t.touched)
}

// wakeAll wakes the replicas, and returns the emptied list.
func wakeAll(replicas []*replica.Replica) []*replica.Replica {
	for _, r := range replicas {
		r.Wake()
	}
	clear(replicas)
	return replicas[:0]
}
