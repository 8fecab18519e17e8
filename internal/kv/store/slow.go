package store

import (
	"cmp"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/liveness"
	"github.com/drover-kv/drover/internal/kv/replica"
)

const (
	// A node that its peers accuse of being slow examines its leaders every shedEvery, and transfers
	// leaderships at a rate that would leave it none after shedTime. A node that is merely overloaded
	// thus recovers part of the way, and keeps the rest. If it shed all at once, its peers would be
	// the next to be overloaded. A node whose queue is long goes faster in proportion: see health.Urgency.
	shedEvery = 100 * time.Millisecond
	shedTime  = 2 * time.Second

	// A node that most peers shun turns its clients away for turnAwayTime, in which its ranges elect other
	// leaders. Clients would otherwise learn of those only from this node, range by range, behind its
	// backlog. The time is limited because a range may have no better leader.
	turnAwayTime = 2 * liveness.SupportDuration
)

// shed does leader shedding: the leaders on a slow node give up their leaderships. It calls them
// directly, because they may be far down the very queue of ready replicas that makes the node slow.
func (s *Store) shed(now clock.Time) (next clock.Time) {
	peers, leads := s.node.Peers, s.node.Leaders.Load() > 0
	switch {
	case !peers.Accused():
		s.shedTo, s.turnedAway = nil, false
	case s.shedTo == nil && leads:
		s.shedTo = map[ranges.NodeID]int{}
	}
	// Clients wait here only if the node has led since it was accused, but then also after it has stepped down.
	if s.shedTo != nil && !s.turnedAway && peers.ShunnedByMost() {
		s.turnedAway = true
		s.env.TurnAwayClients(now.Add(turnAwayTime))
	}
	if !peers.Accused() || !leads {
		s.shedAt = 0
		return clock.Never
	}
	if now < s.shedAt {
		return s.shedAt
	}
	elapsed := shedEvery + now.Sub(cmp.Or(s.shedAt, now))
	s.shedAt = now.Add(shedEvery)

	// The busiest range goes last, as it may be the cause and would then slow the next node too.
	var accused []*replica.Replica
	busiest, most := 0, 0.0
	s.each(func(r *replica.Replica) {
		if shed, writesPerS := r.HeedAccusers(); shed {
			if writesPerS > most {
				busiest, most = len(accused), writesPerS
			}
			accused = append(accused, r)
		}
	})
	if last := len(accused) - 1; last > 0 {
		accused[busiest], accused[last] = accused[last], accused[busiest]
	}
	left := 1 + int(float64(len(s.replicas))/ranges.Copies*peers.Urgency()*elapsed.Seconds()/shedTime.Seconds())
	for _, r := range accused {
		if left > 0 && r.Shed(s.shedTo) {
			left--
		}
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
	sent  clock.Time
	turns int // How many more turns it waits.
}

// receiveProbe has a probe wait for as many turns as other work would.
func (s *Store) receiveProbe(from ranges.NodeID, p *wire.Probe) {
	if p.Answer {
		now := s.env.Now()
		s.scheduler.postUnhurried(func() { s.node.Peers.Answered(from, p, now) })
		return
	}
	s.probes.mu.Lock()
	defer s.probes.mu.Unlock()
	s.probes.asked = append(s.probes.asked, askedProbe{from, p.Sent, s.Backlog()})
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
			s.sendProbe(p.from, &wire.Probe{Sent: p.sent, Answer: true, Sync: s.disk.syncTime(now)})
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
	s.env.Send(to, &wire.Message{Kind: wire.KindProbe, Probe: p})
}
