package store

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/liveness"
	"github.com/drover-kv/drover/internal/kv/replica/raftgroup"
)

// A trial is an append to wire.TrialRange, by which a node learns whether its appends get through: see
// liveness.Tracker.Try. Its commit index is when it left. No replica ever sees one.
const trialBytes = 16 << 10 // More than fits a packet, since it may be the large ones that are lost.

// trials sends them, and answers those of other nodes.
type trials struct {
	peers *liveness.Tracker
	port  port
}

func (t *trials) start(to ranges.NodeID, sent clock.Time) {
	entry := &raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(1)), Data: make([]byte, trialBytes)}
	t.send(to, raftpb.MsgApp, uint64(sent), entry)
}

func (t *trials) receive(from ranges.NodeID, m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgApp:
		t.send(from, raftpb.MsgAppResp, m.GetCommit())
	case raftpb.MsgAppResp:
		t.peers.Passed(from, clock.Time(m.GetCommit()), t.port.clock())
	}
}

func (t *trials) send(to ranges.NodeID, kind raftpb.MessageType, sent uint64, entries ...*raftpb.Entry) {
	m := raftgroup.NewMessage(kind, 1, 1, 1)
	m.Commit, m.Entries = &sent, entries
	t.port.send(to, wire.Message{Kind: wire.KindRaft, Range: wire.TrialRange, From: 1, To: 1, Raft: m})
}
