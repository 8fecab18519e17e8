package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

const (
	// pacedSessions is how many of the latest sessions a sessionPacer is sure to tell from new ones.
	pacedSessions = 1 << 13

	// paceSlack makes up for connections that sleep for longer than they were asked to.
	paceSlack = 10 * time.Millisecond

	// maxPaceWait keeps connections that take a turn and hang up from lengthening the wait without bound.
	maxPaceWait = time.Second
)

// watchSessions keeps the sessions of all replicas within the node's memory budget. Sessions are
// replicated state, so only a range's leader may decide to forget some. The node therefore
// declares itself over budget, to its own leaders and, in its heartbeats, to those on other
// nodes. Those leaders then keep idle sessions for a shorter time.
//
// The declaration stands until the sessions are down to half the budget, because each new one
// wakes every leader that shares a range with this node.
func (s *Store) watchSessions() {
	switch used := s.node.Sessions.Bytes.Load(); {
	case s.sessionBudget == 0:
	case used <= s.sessionBudget/2:
		s.node.Sessions.Over = false
	case used > s.sessionBudget && !s.node.Sessions.Over:
		s.node.Sessions.Over = true
		s.each((*replica.Replica).Wake)
	}
	s.pacer.gap.Store(int64(max(s.node.Sessions.Gap(), s.node.Peers.SessionGap())))
}

// A sessionPacer spaces out new sessions while this node, or one that shares a range with it, is far over its budget.
// Nothing can be forgotten within 6 s, so only their rate bounds them then.
type sessionPacer struct {
	gap atomic.Int64 // See sessions.Budget.Gap.

	mu    sync.Mutex
	turns [wire.Queues]clock.Time // The last that was given in each queue.

	// The turns that the latest sessions have taken. One that has dropped out only takes them again.
	latest, earlier map[pacedSession]int
}

type pacedSession struct {
	home ranges.RangeID
	id   wire.SessionID
}

// Pace returns how long a connection must wait before it submits req, or reads on. So each holds one turn at a time, and a flood
// delays a new session of another connection in its queue by one turn. Any goroutine may call it.
func (s *Store) Pace(req *wire.Request, queue wire.Queue) time.Duration {
	p := &s.pacer
	gap := time.Duration(p.gap.Load())
	if gap == 0 || !req.Op.Remembered() {
		return 0
	}
	now := s.env.Now()
	if req.Deadline < now {
		return 0 // It cannot enter the log.
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	turns := p.owed(pacedSession{req.Range, req.ID.Session}, statemachine.SessionWeight(req))
	if turns == 0 {
		return 0
	}
	turn := &p.turns[queue]
	*turn = min(max(*turn, now.Add(-paceSlack)).Add(time.Duration(turns)*gap), now.Add(maxPaceWait))
	return max(turn.Sub(now), 0)
}

// owed returns how many turns a session must take to weigh so much, and counts them as taken.
func (p *sessionPacer) owed(session pacedSession, weight int) int {
	taken := max(p.latest[session], p.earlier[session])
	if p.latest == nil || len(p.latest) >= pacedSessions {
		p.latest, p.earlier = map[pacedSession]int{}, p.latest
	}
	p.latest[session] = max(taken, weight)
	return max(weight-taken, 0)
}
