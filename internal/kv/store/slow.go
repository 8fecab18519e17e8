package store

import (
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/liveness"
	"github.com/drover-kv/drover/internal/kv/replica"
)

const (
	// A node that its peers accuse of a backlog examines its leaders this often.
	shedEvery = 100 * time.Millisecond

	// A node that most peers shun turns its clients away for turnAwayTime, in which its ranges elect other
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
	if s.ledAccused && !s.turnedAway && peers.ShunnedByMost() {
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

type askedProbes struct {
	mu    sync.Mutex
	asked []askedProbe
}

// An askedProbe is one that a peer has sent, and that has not been answered.
type askedProbe struct {
	from  ranges.NodeID
	probe *wire.Probe
	turns int // How many more turns it waits.
}

// receiveProbe has a probe wait for as many turns as other work would.
func (s *Store) receiveProbe(from ranges.NodeID, p *wire.Probe) {
	if p.Answer {
		now := s.env.Now()
		s.node.Peers.Granted(from, p, now)
		if !p.Bulk {
			s.scheduler.postUnhurried(func() { s.node.Peers.Answered(from, p, now) })
		}
		return
	}
	s.probes.mu.Lock()
	defer s.probes.mu.Unlock()
	s.probes.asked = append(s.probes.asked, askedProbe{from, p, s.Backlog()})
}

// answerProbes answers the probes that have waited long enough. Each answer states how long a sync
// takes here, instead of waiting for one: a node with nothing to write would otherwise seem
// faster than the others.
func (s *Store) answerProbes(now clock.Time) (next clock.Time) {
	s.probes.mu.Lock()
	defer s.probes.mu.Unlock()
	waiting := s.probes.asked[:0]
	for _, p := range s.probes.asked {
		if p.turns > 0 {
			p.turns--
			waiting = append(waiting, p)
		} else {
			answer := &wire.Probe{Sent: p.probe.Sent, Bulk: p.probe.Bulk, Answer: true, Sync: s.disk.syncTime(now)}
			if s.node.Settings.ClusterVersion >= version.LinkCredit {
				room := s.node.Limit(maxUnsyncedBytes) - s.node.Log.Unsynced()
				answer.Grants, answer.Room = true, max(room, 0)/int64(max(s.node.Peers.Sharing(), 1))
			}
			s.sendProbe(p.from, answer)
		}
	}
	s.probes.asked = waiting
	if len(waiting) > 0 {
		return now
	}
	return clock.Never
}

func (s *Store) sendProbe(to ranges.NodeID, p *wire.Probe) {
	s.messagesSent.Add(1)
	s.env.Send(to, &wire.Message{Kind: wire.KindProbe, Probe: p, Bulk: p.Bulk && !p.Answer})
}
