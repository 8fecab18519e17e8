package router

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/sizes"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
)

const (
	// A forwarded request is served whoever leads, so it never reveals that the
	// unreachable leader has been replaced. This often, one goes unforwarded.
	probeInterval = 100 * time.Millisecond

	// freedPerAnswer is how fast a queue drains once its range answers again.
	freedPerAnswer = 4

	// After this many backoffs in a row, the route may be stale, and is looked up again.
	staleRouteBackoffs = 5

	minRefresh = 20 * time.Millisecond
	maxRefresh = 500 * time.Millisecond
)

// A rangeState is what the router knows and has outstanding for one range.
//
// The range backs off, not each call. Refused calls wait in its queue while one
// of them at a time tries again, so a hot range without a leader causes a trickle
// of retries rather than a storm, and all go on as soon as there is news.
//
// Invariant: if the queue is not empty, a tick is due. pop checks it.
type rangeState struct {
	router *Router
	id     ranges.RangeID
	desc   atomic.Pointer[ranges.Descriptor] // Set under mu.

	// gapless is a descriptor whose span reaches the next range in the table. While that is desc, a key
	// need not be compared with the span's end, which would take two more misses in the processor's cache.
	gapless atomic.Pointer[ranges.Descriptor]

	// These are moving averages of the rows that reads have brought. They are kept apart because
	// gets favor popular keys, which say nothing of the rows that a scan meets.
	getRows, scanRows sizes.Guess
	replaced          atomic.Bool // A recovery has given its keys to new ranges, so it will never answer again.
	unavailable       atomic.Bool // A replica has said so, and there has been neither news nor a final answer since.
	found             atomic.Bool // See table.makeRoom.

	overloadedAt atomic.Int64 // A clock.Time: when a call last found no room, or was served ahead of others.

	mu     sync.Mutex
	leader ranges.NodeID // Zero when unknown.
	term   ranges.Term   // The term that leader was said to lead.
	newest ranges.Term   // The highest term ever heard of.
	relay  ranges.NodeID // The last node to forward with success.

	calls    int
	sessions []wire.WriteID // Idle ones, each with its last write. A stack, so that the range sees few.
	stamper  wire.Stamper

	queue    []*call
	ticking  bool
	backoffs int // Since the last answer.

	// The first and the last of the latest series of refusals, for lack of space, of undecided writes.
	fullSince, fullAt clock.Time

	nextProbe   clock.Time
	nextRefresh clock.Time
	refreshes   int // Since the last answer.
}

func newRangeState(r *Router, route ranges.Route) *rangeState {
	s := &rangeState{router: r, id: route.Desc.ID, leader: route.Leader, term: route.Term, newest: route.Term}
	s.desc.Store(route.Desc)
	return s
}

func (s *rangeState) end() string { return s.desc.Load().Span.End }

func (s *rangeState) knownLeader() ranges.NodeID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.leader
}

// admit counts a new call if there is room, and gives a write its ID.
func (s *rangeState) admit(write bool) (id wire.WriteID, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.calls >= maxRangeCalls {
		return id, false
	}
	return s.enter(write), true
}

// adopt is admit for a call that a split has moved here, which is exempt from the limit.
func (s *rangeState) adopt(write bool) wire.WriteID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.enter(write)
}

func (s *rangeState) enter(write bool) (id wire.WriteID) {
	s.calls++
	if !write {
		return id
	}
	id = s.takeSession()
	id.Seq++
	return id
}

// takeSession returns an idle session or a new one, with the last number that it has used.
func (s *rangeState) takeSession() (id wire.WriteID) {
	if last := len(s.sessions) - 1; last >= 0 {
		id, s.sessions = s.sessions[last], s.sessions[:last]
		return id
	}
	return wire.WriteID{Session: wire.SessionID(1 + rand.Uint64N(math.MaxUint64))}
}

// openSession is takeSession for a key queue.
func (s *rangeState) openSession() wire.WriteID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.takeSession()
}

// closeSession makes a key queue's session idle again. If id is zero, s may be nil.
func (s *rangeState) closeSession(id wire.WriteID) {
	if id.Session == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sessions = append(s.sessions, id)
}

// leave undoes admit or adopt. Unless id is zero, its session is idle again.
func (s *rangeState) leave(id wire.WriteID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.calls--
	if s.calls < 0 {
		panic(fmt.Sprintf("router: more calls have left %v than entered it", s.id))
	}
	if s.calls == 0 {
		s.backoffs = 0
	}
	if id.Session != 0 {
		s.sessions = append(s.sessions, id)
	}
}

// A target is where to send an attempt. With no conn, node is being dialed; with
// no node either, there is nowhere.
type target struct {
	node    *node
	conn    *transport.Conn
	guess   bool // node is not believed to lead.
	forward bool
}

// A refuser is the last node that refused an attempt of a call, or did not answer it.
type refuser struct {
	node       ranges.NodeID
	canForward bool // It follows a leader and was not asked to forward, or has relayed the leader's request for room.
}

// choose picks the leader if it can be reached, and otherwise the first replica in turn that can.
// If none can, the range may have left them all, and is looked up.
func (s *rangeState) choose(last refuser) target {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.leader != 0 {
		if t := s.reach(s.leader); t.node != nil {
			return t
		}
	}
	replicas := s.desc.Load().Replicas
	first := s.firstInTurn(replicas, last)
	for i := range replicas {
		if t := s.reach(replicas[(first+i)%len(replicas)].Node); t.node != nil {
			t.guess, t.forward = true, s.leader != 0
			if now := clock.Now(); t.forward && t.conn != nil && last.node == 0 && now >= s.nextProbe {
				t.forward, s.nextProbe = false, now.Add(probeInterval)
			}
			return t
		}
	}
	s.refresh(s.router.lookups.silent)
	return target{}
}

// firstInTurn returns where, in the ring of replicas, to begin the search for one that stands in for the leader.
func (s *rangeState) firstInTurn(replicas []ranges.Replica, last refuser) int {
	on := func(node ranges.NodeID) int {
		return slices.IndexFunc(replicas, func(r ranges.Replica) bool { return r.Node == node })
	}
	switch refused, relay := on(last.node), on(s.relay); {
	case refused >= 0 && last.canForward:
		return refused
	case refused >= 0:
		return refused + 1
	case relay >= 0:
		return relay
	case s.leader != 0: // A node that cannot reach the leader cannot forward to it, so its own replica comes last.
		return on(s.router.self) + 1
	}
	return 0
}

func (s *rangeState) reach(id ranges.NodeID) target {
	n := s.router.nodes.get(id)
	conn, dialing := n.reach()
	if conn != nil || dialing {
		return target{node: n, conn: conn}
	}
	if n.addressLookupDue() {
		s.refresh(s.router.lookups.silent)
	}
	return target{}
}

// learn updates the route from an answer. It returns the calls that should leave
// the queue, and whether the answer brought news: a new term or a new descriptor.
func (s *rangeState) learn(from target, resp *wire.Response) (freed []*call, news bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if resp.Code == wire.Overloaded {
		s.noteOverload()
	}
	node := from.node.id
	deposed := resp.Code == wire.Unavailable || resp.Code == wire.Unknown || resp.Code == wire.WrongRange
	if s.leader == node && resp.Code == wire.NotLeader {
		// Its hint counts even without a new term: it may be transferring its leadership.
		s.leader = 0
	}
	if resp.Route != nil && resp.Route.Desc.ID == s.id {
		news = s.merge(*resp.Route)
	}
	if s.leader == node && deposed {
		s.leader = 0
	}
	if resp.Code == wire.WrongRange {
		s.refresh(s.router.lookups.moved)
	}
	served := resp.Code == wire.OK || resp.Code == wire.No || resp.Code == wire.NotInteger
	if served {
		s.backoffs, s.refreshes = 0, 0
		if from.forward {
			s.relay = node
		} else if from.guess {
			s.leader = node
		}
	}
	if down := resp.Code == wire.Unavailable; down != s.unavailable.Load() && (down || news || resp.Code.Final()) {
		s.unavailable.Store(down)
	}
	switch {
	case news:
		freed = s.pop(len(s.queue))
	case resp.Code.Final():
		freed = s.pop(freedPerAnswer)
	}
	if resp.Code.Final() && s.calls > 1 {
		s.noteOverload() // The range is serving, so another call that reaches refusalTimeout has failed from overload.
	}
	return freed, news
}

// update merges in a route from a lookup, and returns the calls that it frees.
func (s *rangeState) update(route ranges.Route) (freed []*call) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.merge(route) {
		s.unavailable.Store(false)
		return s.pop(len(s.queue))
	}
	return nil
}

// merge reports news only for what cannot be news twice, so that two nodes that
// each name the other cannot keep a call from backing off.
func (s *rangeState) merge(route ranges.Route) (news bool) {
	old := s.desc.Load()
	merged, _ := ranges.Route{Desc: old, Leader: s.leader, Term: s.term}.Merge(route)
	news = merged.Desc != old || merged.Term > s.newest
	s.desc.Store(merged.Desc)
	s.leader, s.term, s.newest = merged.Leader, merged.Term, max(s.newest, merged.Term)
	return news
}

func (s *rangeState) noteOverload() { s.overloadedAt.Store(int64(clock.Now())) }

func (s *rangeState) overloadedSince(t clock.Time) bool {
	return clock.Time(s.overloadedAt.Load()) >= t
}

// noteFull records that an undecided write was refused for lack of space, and returns for how long such
// writes have been. One is retried at each tick, so a gap of many ticks ends the series.
func (s *rangeState) noteFull(now clock.Time) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fullAt == 0 || now.Sub(s.fullAt) > refusalTimeout/2 {
		s.fullSince = now
	}
	s.fullAt = now
	return now.Sub(s.fullSince)
}

func (s *rangeState) inUse() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.calls > 0 || len(s.queue) > 0
}

func (s *rangeState) troubled() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.queue) > 0
}

func (s *rangeState) park(c *call) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queue = append(s.queue, c)
	s.schedule()
}

func (s *rangeState) schedule() {
	if !s.ticking && len(s.queue) > 0 {
		s.ticking = true
		time.AfterFunc(backoff(s.backoffs), s.tick)
		s.backoffs++
	}
}

func (s *rangeState) tick() {
	s.mu.Lock()
	freed := s.pop(1)
	if s.router.ctx.Err() != nil {
		freed = append(freed, s.pop(len(s.queue))...)
	} else if len(freed) > 0 && s.backoffs >= staleRouteBackoffs {
		s.refresh(s.router.lookups.silent)
	}
	s.ticking = false
	s.schedule()
	s.mu.Unlock()
	for _, c := range freed {
		c.resumeUnlessLate()
	}
}

// release is pop for a caller that does not hold mu.
func (s *rangeState) release(n int) (freed []*call) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pop(n)
}

// pop takes the n oldest calls that have not ended from the queue.
func (s *rangeState) pop(n int) (freed []*call) {
	if len(s.queue) > 0 && !s.ticking {
		panic(fmt.Sprintf("router: calls are queued for %v with no tick due", s.id))
	}
	for len(s.queue) > 0 && len(freed) < n {
		if c := s.queue[0]; !c.ended.Load() {
			freed = append(freed, c)
		}
		s.queue[0], s.queue = nil, s.queue[1:]
		if len(s.queue) == 0 {
			s.queue = nil
		}
	}
	return freed
}

// refresh looks the route up again in the background, less and less often.
func (s *rangeState) refresh(slots chan struct{}) {
	now := clock.Now()
	if now < s.nextRefresh {
		return
	}
	q := wire.Locate{System: s.id == ranges.SystemRange, Key: []byte(s.desc.Load().Span.Start), Limit: 1, Fresh: s.refreshes > 0}
	if q.Fresh {
		q.Limit = 2 // A recovery may have rebuilt the range's later keys, but not its first.
	}
	if s.router.lookups.askLater(q, slots) {
		s.nextRefresh = now.Add(min(minRefresh<<min(s.refreshes, 20), maxRefresh))
		s.refreshes++
	}
}
