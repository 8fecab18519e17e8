package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
)

const (
	// electionGap spaces a node's campaigns, so that losing a peer that led
	// thousands of ranges does not crowd out the ranges that are still serving. It is longer while the loops lag.
	electionGap   = 100 * time.Microsecond
	electionBurst = 64

	// tendEvery is how long loops that never all rest may put off what can wait, but must be done alone.
	tendEvery = 25 * time.Millisecond

	// atEnd has always come, and so has the store tended at the end of the next turn.
	atEnd = clock.Time(1)
)

// A gate keeps the work on the store as a whole apart from the work on its shards.
//
// After a panic it lets nothing more run, so that no other loop acts on what was left half done.
type gate struct {
	mu     sync.RWMutex
	inside atomic.Int32 // How many run beside each other. See assertExclusive.
	broken atomic.Bool
}

// alone runs f while nothing else runs. Neither it nor beside may be called from within either.
func (g *gate) alone(f func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.run(f)
}

// beside runs f while nothing runs alone.
func (g *gate) beside(f func()) {
	g.mu.RLock()
	defer g.mu.RUnlock()
	g.inside.Add(1)
	defer g.inside.Add(-1)
	g.run(f)
}

func (g *gate) run(f func()) {
	returned := g.broken.Load()
	defer func() {
		if !returned {
			g.broken.Store(true)
		}
	}()
	if !returned {
		f()
	}
	returned = true
}

// scheduler is what the loops have in common.
type scheduler struct {
	gate
	loops    []*Loop
	tendedAt atomic.Int64 // A clock.Time.
	turning  atomic.Int32 // Loops between Begin and End.
	tendAt   atomic.Int64 // A clock.Time: when the store next has something to tend.
	tendBy   atomic.Int64 // A clock.Time: when a loop must stop the others for it.

	running []func() // The posts that are being run.

	mu           sync.Mutex
	posted       []func()
	nextElection clock.Time
}

// Post has the next turn call f while nothing else uses the store. Any goroutine may call it.
func (s *Store) Post(f func()) {
	t := &s.scheduler
	t.mu.Lock()
	defer t.mu.Unlock()
	t.posted = append(t.posted, f)
	t.hurry()
}

// hurry has the store tended at the end of the next step.
func (t *scheduler) hurry() { t.tendBy.Store(0) }

func (t *scheduler) dueBy(now clock.Time) bool { return clock.Time(t.tendBy.Load()) <= now }

func (t *scheduler) hasPosts() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.posted) > 0
}

// postUnhurried is Post for what is not worth stopping other loops. It may wait for tendEvery.
func (t *scheduler) postUnhurried(f func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.posted = append(t.posted, f)
}

func (t *scheduler) runPosted(now clock.Time) {
	t.mu.Lock()
	t.posted, t.running = t.running, t.posted
	t.tendedAt.Store(int64(now))
	t.tendBy.Store(int64(atEnd))
	t.mu.Unlock()
	for _, f := range t.running {
		f()
	}
	t.running = emptied(t.running)
}

// settle does what shards have put off, and what has been posted. It runs alone.
func (s *Store) settle() {
	t := &s.scheduler
	s.refreshNow()
	for _, sh := range s.shards {
		sh.runDeferred()
	}
	for _, sh := range s.shards {
		sh.deliverUnrouted()
		if sh.awaitsTending {
			sh.release()
		}
	}
	t.runPosted(s.clock())
}

// tend does all the work that needs the whole store. It runs alone.
func (s *Store) tend() {
	s.settle()
	t := &s.scheduler
	now := s.refreshNow()
	next := min(s.shed(now), s.tickLeftovers(now), s.histories.tick(now))
	next = min(next, s.early.tick(now, s), s.tickWaiting(now), s.forwards.tick(now), s.tickCleanup(now), s.tickScans(now), s.tickDisk(now))
	next = min(next, s.tickBacklogs(now), s.walks.tick(now))
	s.watchSessions()
	s.node.Peers.ProbeLarge(now, (*largeProbes)(s).start)
	for _, sh := range s.shards {
		sh.ownDesk.flush(s)
	}
	own := wire.Heartbeat{Healthy: !s.disk.stalled, Stalled: s.disk.stalled, Full: s.node.Settings.DiskFull, Synced: uint64(s.disk.shown)}
	own.LowReserve, own.OverSessionBudget, own.Stopping = s.node.Settings.LowReserve, s.node.Sessions.Over, s.node.Resigning
	if s.node.Settings.ClusterVersion >= version.Dates {
		own.Date = s.node.OwnDateAt(now, s.env.Now)
	}
	own.SessionGap = wire.GapOf(s.node.Sessions.Gap())
	next = min(next, s.node.Peers.Tick(now, own, s.sendHeartbeat))
	t.tendAt.Store(int64(min(next, s.node.Peers.Probe(now, uint64(s.disk.shown), s.sendProbe)))) // No probe is worth stopping other loops.
	s.now = 0

	t.tendBy.CompareAndSwap(int64(atEnd), int64(max(min(next, now.Add(tendEvery)), atEnd))) // It fails only if more has been posted.
}

// clock returns the time at which the work began that is running alone, or else that of the first call since then.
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

// electionSlot returns when the next campaign on this node may start. Shards may call it in parallel.
func (t *scheduler) electionSlot(now clock.Time, lagging bool) clock.Time {
	gap := electionGap
	if lagging {
		gap *= 4
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.nextElection = max(t.nextElection, now.Add(-electionBurst*electionGap)).Add(gap)
	return t.nextElection
}
