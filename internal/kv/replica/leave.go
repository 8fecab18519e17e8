package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// The entry that leaves a joint configuration lowers what a range needs for a majority, but only for replicas
// that know it to have committed. If the leader is lost before it has said so, the others would go on waiting
// for a majority of the old voters. So a follower works it out for itself: the leader syncs that entry before
// it sends it, and says so. If the two are a quorum, the entry has committed once the follower acknowledges it.
// See journal/bugs/followers-miss-the-end-of-a-move.md.

// maxUnsent bounds the appends that wait for the leader's sync. Raft sends again what is dropped.
const maxUnsent = 256

// A departure is a leader's notes on the entry that leaves the joint configuration.
type departure struct {
	synced ranges.Index // The last entry of this term that the leader has acknowledged to itself.
	unsent []*raftpb.Message
}

// A vouched is an entry that the leader of its term has synced.
type vouched struct {
	leader       ranges.ReplicaID
	term         ranges.Term
	index        ranges.Index
	acknowledged bool // This replica has synced it too, in that term.
}

// leaving reports whether this leader's log may hold an entry that leaves the joint configuration and has not been
// applied. It commits with lead.change, which is of this term. Only a voter of both sets makes a quorum with one other.
func (r *Replica) leaving() bool {
	return r.changing() && r.state.Desc.Joint() && r.lastChange > r.state.Applied && r.self().Role == ranges.Voter
}

// holdsBack keeps an append until the leader has synced lead.change, and reports whether it must wait.
func (r *Replica) holdsBack(m *raftpb.Message) bool {
	d := &r.lead.departure
	if d.synced >= r.lead.change || len(m.Entries) == 0 || !r.leaving() || mutant.On("leader-vouches-before-sync") {
		return false
	}
	if len(d.unsent) < maxUnsent {
		d.unsent = append(d.unsent, m)
	}
	return true
}

// syncedOwn takes the leader's acknowledgement of its own entries.
func (r *Replica) syncedOwn(ack *raftpb.Message) {
	if r.lead == nil || ranges.Term(ack.GetTerm()) != r.term {
		return
	}
	d := &r.lead.departure
	d.synced = ranges.Index(ack.GetIndex())
	unsent := d.unsent
	d.unsent = nil
	for _, m := range unsent {
		r.send(m)
	}
}

// vouch adds to an append that the leader has synced lead.change.
func (r *Replica) vouch(m *raftpb.Message, extra *wire.Extra) {
	if l := r.lead; r.leaving() && (l.departure.synced >= l.change || mutant.On("leader-vouches-before-sync")) && ranges.Term(m.GetTerm()) == r.term {
		extra.Commit = l.change
	}
}

// noteAcknowledged takes an acknowledgement that is being sent.
func (r *Replica) noteAcknowledged(m *raftpb.Message) {
	if v := &r.vouched; !m.GetReject() && ranges.Term(m.GetTerm()) == v.term && ranges.Index(m.GetIndex()) >= v.index {
		v.acknowledged = v.index != 0
	}
}

// inferCommit has a replica that finds no majority conclude what its leader would have from that acknowledgement.
// It must have applied all that it knows to have committed, or its descriptor could be that of an earlier move.
func (r *Replica) inferCommit() {
	v, d := r.vouched, r.state.Desc
	if !v.acknowledged || !d.Joint() || (r.state.Applied < r.commit && !mutant.On("earlier-move-ends-a-later")) {
		return
	}
	stored := d.Quorum(func(other ranges.Replica) bool {
		return other.ID == r.id || other.ID == v.leader || (mutant.On("new-voters-alone-end-a-move") && other.Role == ranges.Outgoing)
	})
	if stored && !d.Quorum(func(other ranges.Replica) bool { return other.ID == r.id || r.env.Peers.Peer(other.Node).Fit() }) {
		r.adoptChange(v.leader, wire.Extra{Term: v.term, Commit: v.index, CommitTerm: v.term})
	}
}
