package store

import (
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica/raftgroup"
)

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
			room := max(s.node.Limit(maxUnsyncedBytes)-s.node.Log.Unsynced(), 0) / int64(max(s.node.Peers.Sharing(), 1))
			s.sendProbe(p.from, &wire.Probe{Sent: p.probe.Sent, Bulk: p.probe.Bulk, Answer: true, Sync: s.disk.syncTime(now), Grants: true, Room: room})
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

// A large probe is an append to wire.TrialRange, and so meets the same fate as any other. Its commit index is when it left.
const largeProbeBytes = 16 << 10

// largeProbes is a store as it sends and answers them. A link keeps to small packets from the first until one is answered.
type largeProbes Store

func (s *largeProbes) start(to ranges.NodeID, sent clock.Time) {
	s.env.Narrow(to, true)
	entry := &raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(1)), Data: make([]byte, largeProbeBytes)}
	s.send(to, raftpb.MsgApp, uint64(sent), entry)
}

func (s *largeProbes) receive(from ranges.NodeID, m *raftpb.Message) {
	if m.GetType() == raftpb.MsgApp {
		s.send(from, raftpb.MsgAppResp, m.GetCommit())
	} else if s.node.Peers.Passed(from, clock.Time(m.GetCommit()), s.env.Now()) {
		s.env.Narrow(from, false)
	}
}

func (s *largeProbes) send(to ranges.NodeID, kind raftpb.MessageType, sent uint64, entries ...*raftpb.Entry) {
	m := raftgroup.NewMessage(kind, 1, 1, 1)
	m.Commit, m.Entries = &sent, entries
	(*Store)(s).send(to, wire.Message{Kind: wire.KindRaft, Range: wire.TrialRange, From: 1, To: 1, Raft: m})
}
