package store

import (
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/kv/liveness"
	"github.com/drover-kv/drover/internal/kv/replica"
)

const (
	// A node that its peers accuse of a backlog examines its leaders this often.
	shedEvery = 100 * time.Millisecond

	// A node that most peers depose turns its clients away for turnAwayTime, in which its ranges elect other
	// leaders. Clients would otherwise learn of those only from this node, range by range, behind its
	// backlog. The time is limited because a range may have no better leader.
	turnAwayTime = 2 * liveness.SupportDuration
)

// shed has the leaders on a backlogged node step down. It calls them
// directly, because they may be far down the very queue of ready replicas that makes the node slow.
func (s *Store) shed(now clock.Time) (next clock.Time) {
	peers, leads := s.node.Peers, s.node.Leaders.Load() > 0
	switch {
	case !peers.Accused():
		s.ledAccused, s.turnedAway = false, false
	case leads:
		s.ledAccused = true
	}
	// Clients wait here only if the node has led since it was accused, but then also after it has stepped down.
	if s.ledAccused && !s.turnedAway && peers.Deposed() {
		s.turnedAway = true
		s.env.TurnAwayClients(now.Add(turnAwayTime))
	}
	if !peers.Accused() || !leads {
		s.shedAt = 0
		return clock.Never
	}
	if now >= s.shedAt {
		s.shedAt = now.Add(shedEvery)
		s.walks.begin(0, (*replica.Replica).LeaveIfHopeless)
	}
	return s.shedAt
}
