package store

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/replica"
	"github.com/drover-kv/drover/internal/wire"
)

// Receive takes a message from another node. The store does not keep m itself.
func (s *Store) Receive(from ranges.NodeID, m *wire.Message) {
	switch m.Kind {
	case wire.KindBeat:
		s.node.Peers.Receive(from, m.Beat, s.refreshNow())
		s.turns.awaitingBeat = wakeAll(s.turns.awaitingBeat)
	case wire.KindForward:
		s.serveForward(from, m.Forward)
	case wire.KindAnswer:
		s.answerForward(m.Forward)
	case wire.KindRemoved:
		if m.Desc.ID == m.Range && m.Desc.Removed(m.To) {
			s.remove(m.Range, m.To)
		}
	default:
		s.deliver(from, m)
	}
}

// deliver passes m to its replica. No message ever creates one.
func (s *Store) deliver(from ranges.NodeID, m *wire.Message) {
	if m.Kind == wire.KindRaft && len(m.Raft.Entries) > 0 && s.node.Log.Unsynced() > maxUnsyncedBytes {
		return // The leader will send it again.
	}
	switch r := s.replicas[m.Range]; {
	case r != nil && r.ID() == m.To:
		r.Receive(from, m)
	case !s.fenced(m.Range, m.To):
		s.orphans.add(from, *m, s.node.Now())
	case m.Kind == wire.KindRaft && m.Raft.GetType() == raftpb.MsgHeartbeatResp:
		// The sender still follows a replica that is gone for good.
		term := ranges.Term(m.Raft.GetTerm())
		s.send(from, wire.Message{Kind: wire.KindSeek, Range: m.Range, From: m.To, To: m.From, Extra: wire.Extra{Term: term}})
	}
}

// Unreachable says that messages to node were lost, and that new ones may pass.
func (s *Store) Unreachable(node ranges.NodeID) { s.peerChanged(node) }

func (s *Store) peerChanged(node ranges.NodeID) {
	s.each(func(r *replica.Replica) { r.PeerChanged(node) })
}

// Submit takes a valid request, and calls reply exactly once, on the loop.
func (s *Store) Submit(req *wire.Request, reply func(wire.Response)) {
	r := s.replicas[req.Range]
	switch {
	case r == nil:
		reply(wire.Response{Code: wire.WrongRange})
	case req.Forward && s.forward(r, req, reply):
	default:
		r.Submit(req, reply)
	}
}

// TryRead serves a Get or a Scan under the range's lease, waiting for the disk if
// it must. Any goroutine may call it. If it declines, Submit the request.
func (s *Store) TryRead(req *wire.Request, buf []byte) (resp wire.Response, ok bool, err error) {
	if r, found := s.readable.Load(req.Range); found {
		return r.(*replica.Replica).TryRead(req, buf)
	}
	return wire.Response{}, false, nil
}
