package store

import "github.com/drover-kv/drover/internal/kv/replica"

// watchSessions keeps the sessions of all replicas within the node's budget. A replica
// may not forget by itself, so the node says that it is over budget, to its own leaders
// here and to the others in its heartbeats, and they shorten their ranges' recall.
//
// It says so until the sessions are down to half the budget, because every leader that
// shares a range with this node is woken each time that it starts to.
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
