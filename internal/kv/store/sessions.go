package store

import (
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica"
	"github.com/drover-kv/drover/internal/kv/statemachine"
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
	s.sessionGap.Store(int64(max(s.node.Sessions.Gap(), s.node.Peers.SessionGap())))
}

// SessionGap returns the time that must pass between new sessions while this node, or one that shares a range with it,
// is far over its budget, and as how many that of req counts. See sessions.Budget.Gap. Any goroutine may call it.
func (s *Store) SessionGap(req *wire.Request) (gap time.Duration, weight int) {
	return time.Duration(s.sessionGap.Load()), statemachine.SessionWeight(req)
}
