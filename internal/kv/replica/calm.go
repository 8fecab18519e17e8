package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica/merge"
)

// A write takes its leader three Advances, and gives most of its duties nothing to do. So a leader that has done them all, and has
// nothing under way, is calm: it leaves those out, and never touches their memory. See journal/decisions/cold-replicas.md.
//
// Any Wake ends that, and so does any deadline of theirs. Only requests, plain answers of followers and the applying of writes do not.
// The meter of a calm leader is running, so that no duty waits for longer than meter.Period.
//
// Invariant: a calm leader is atRest. In the simulator, staysCalm checks it.

// isPlainAnswer reports whether m says no more than how far a follower with data has got.
func isPlainAnswer(m *wire.Message) bool {
	kind := m.Raft.GetType()
	return m.Kind == wire.KindRaft && (kind == raftpb.MsgAppResp || kind == raftpb.MsgHeartbeatResp) && !m.Raft.GetReject() && m.Extra.Applied != 0
}

// atRest reports whether the duties that a calm leader leaves out have nothing under way.
func (l *leadership) atRest() bool {
	return l.Serving && !l.Changing() && !l.Desc().Move.Active() && !l.move.TimesCopies() && !l.transfer.Active() && !l.split.Active() &&
		!merge.Needed(l.State) && !l.merger.Busy() && l.baseline.passed && l.baseline.taken == nil && l.meter.Running()
}

// staysCalm reports whether this Advance of a leader may be advanceCalmly.
func (r *Replica) staysCalm() bool {
	if r.due(r.timer.calmUntil) || !r.lead.health.AllWell() {
		return false
	}
	if r.env.Unsettle > 0 && !r.lead.atRest() {
		panic(r.String() + " is calm, but has something under way")
	}
	return true
}

// advanceCalmly is what remains of advanceLeader.
func (r *Replica) advanceCalmly() {
	l := r.lead
	(*txnHost)(r).drive()
	r.serveReads()
	l.expiry.AllowForFreeze(len(r.calls.writes.calls) > 0)
	r.proposeWrites()
	if l.split.WantsScan() {
		r.env.WantScan(r)
	}
	l.expiry.Drive()
	r.driveFollowers()
}
