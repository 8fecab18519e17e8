package store

import "github.com/drover-kv/drover/internal/kv/replica"

// watchSessions keeps the sessions of all replicas within the node's memory budget. Sessions are
// replicated state, so only a range's leader may decide to forget some. The node therefore
// declares itself over budget, to its own leaders and, in its heartbeats, to those on other
// nodes. Those leaders then keep idle sessions for a shorter time.
//
// The declaration stands until the sessions are down to half the budget, because each new one
// wakes every leader that shares a range with this node.
func (s *Store) watchSessions() {
	switch used := s.node.SessionBytes.Load(); {
	case s.sessionBudget == 0:
	case used <= s.sessionBudget/2:
		s.node.OverSessionBudget = false
	case used > s.sessionBudget && !s.node.OverSessionBudget:
		s.node.OverSessionBudget = true
		s.each((*replica.Replica).Wake)
	}
}
