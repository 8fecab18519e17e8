package store

import (
	"container/heap"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/ranges"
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

type alarm struct {
	at      clock.Time
	replica *replica.Replica
}

// alarms is a heap. An alarm is never cancelled: waking for nothing is harmless.
type alarms []alarm

func (a alarms) Len() int           { return len(a) }
func (a alarms) Less(i, j int) bool { return a[i].at < a[j].at }
func (a alarms) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }

// Push and Pop only complete heap.Interface. Using them would allocate.
func (a *alarms) Push(any) {}
func (a *alarms) Pop() any { return nil }

func (a *alarms) push(x alarm) {
	*a = append(*a, x)
	heap.Fix(a, len(*a)-1)
}

func (a *alarms) pop() {
	last := len(*a) - 1
	(*a)[0], (*a)[last] = (*a)[last], alarm{}
	if *a = (*a)[:last]; last > 0 {
		heap.Fix(a, 0)
	}
}

// An outbox gathers one turn's messages by peer.
type outbox struct {
	batches map[ranges.NodeID][]wire.Message
	order   []ranges.NodeID
	sent    uint64
}

func (s *Store) send(to ranges.NodeID, m wire.Message) {
	o := &s.outbox
	if o.batches == nil {
		o.batches = map[ranges.NodeID][]wire.Message{}
	}
	batch := o.batches[to]
	if batch == nil {
		o.order = append(o.order, to)
	}
	o.batches[to] = append(batch, m)
}

func (s *Store) flushOutbox() {
	o := &s.outbox
	for _, to := range o.order {
		o.sent += uint64(len(o.batches[to]))
		s.env.Send(to, o.batches[to])
		o.batches[to] = nil
	}
	o.order = o.order[:0]
}

func (s *Store) sendBeat(to ranges.NodeID, beat *wire.Beat) {
	s.outbox.sent++
	s.env.Send(to, []wire.Message{{Kind: wire.KindBeat, Beat: beat}})
}
