package store

import (
	"time"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/replica"
	"github.com/drover-kv/drover/internal/wire"
)

const (
	// handoversAtOnce bounds the handovers that a node starts by itself. More would hold
	// each range's writes for longer.
	handoversAtOnce = 256

	// shedEvery is how often a node that is accused of being slow goes through its leaders.
	shedEvery = 100 * time.Millisecond
)

// shed has the leaders on a slow node give up their leaderships. It calls them directly,
// because their turns to advance may be far down the very backlog that makes the node slow.
func (s *Store) shed(now clock.Time) (next clock.Time) {
	if !s.node.Peers.Accused() || s.node.Leaders.Load() == 0 {
		return clock.Never
	}
	if now >= s.shedAt {
		s.shedAt = now.Add(shedEvery)
		handingOver := 0
		s.each(func(r *replica.Replica) {
			if r.Shed(handingOver < handoversAtOnce) {
				handingOver++
			}
		})
	}
	return s.shedAt
}

// An askedProbe is one that a peer has sent, and that has not been answered.
type askedProbe struct {
	from  ranges.NodeID
	sent  clock.Time
	turns int // That it must still wait.
}

// receiveProbe has a probe wait for as many turns as a replica would that became ready now.
func (s *Store) receiveProbe(from ranges.NodeID, p *wire.Probe) {
	if p.Answer {
		s.node.Peers.Answered(from, p, s.clock())
		return
	}
	ready := 0
	for _, sh := range s.shards {
		ready += len(sh.ready)
	}
	s.probes = append(s.probes, askedProbe{from, p.Sent, ready / (len(s.shards) * s.shardTurn)})
}

// answerProbes says what a sync would add. To wait for a real sync would make a node with
// nothing to write seem quicker than the others.
func (s *Store) answerProbes(now clock.Time) (next clock.Time) {
	sync := s.disk.lastSync
	if s.disk.syncingSince != 0 {
		sync = max(sync, now.Sub(s.disk.syncingSince))
	}
	waiting := s.probes[:0]
	for _, p := range s.probes {
		if p.turns > 0 {
			p.turns--
			waiting = append(waiting, p)
		} else {
			s.sendProbe(p.from, &wire.Probe{Sent: p.sent, Answer: true, Sync: sync})
		}
	}
	s.probes = waiting
	if len(waiting) > 0 {
		return now
	}
	return clock.Never
}

func (s *Store) sendProbe(to ranges.NodeID, p *wire.Probe) {
	s.messagesSent++
	s.env.Send(to, &wire.Message{Kind: wire.KindProbe, Probe: p})
}
