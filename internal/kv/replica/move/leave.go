package move

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica/raftgroup"
	"github.com/drover-kv/drover/internal/kv/replica/view"
)

// The entry that leaves a joint configuration lowers what a range needs for a majority, but only for replicas
// that know it to have committed. If the leader is lost before it has said so, the others would go on waiting
// for a majority of the old voters. So a follower works it out for itself: the leader syncs that entry before
// it sends it, and says so. If the two are a quorum, the entry has committed once the follower acknowledges it.
// If they are not, it relays the entry to the voters that it reaches, as the leader would have, and counts their acknowledgements.
// See journal/bugs/followers-miss-the-end-of-a-move.md.

// maxUnsent bounds the appends that wait for the leader's sync. Raft sends again what is dropped.
const maxUnsent = 256

// A departure is a leader's notes on the entry that leaves the joint configuration.
type departure struct {
	synced ranges.Index // The last entry of this term that the leader has acknowledged to itself.
	unsent []*raftpb.Message
}

// leaving reports whether this leader's log may hold an entry that leaves the joint configuration and has not been
// applied. It commits with Change, which is of this term. Without an incoming leader, a majority of the new voters is one of the old too.
func (m *Mover) leaving(lastChange ranges.Index) bool {
	return m.Changing() && m.State.Desc.Joint() && lastChange > m.State.Applied && m.Member().Role != ranges.Incoming
}

// HoldsBack keeps an append until the leader has synced Change, and reports whether it must wait.
// No change of membership is later in the log than lastChange.
func (m *Mover) HoldsBack(app *raftpb.Message, lastChange ranges.Index) bool {
	d := &m.departure
	if d.synced >= m.Change || len(app.Entries) == 0 || !m.leaving(lastChange) || mutant.On("leader-vouches-before-sync") {
		return false
	}
	if len(d.unsent) < maxUnsent {
		d.unsent = append(d.unsent, app)
	}
	return true
}

// Synced takes the leader's acknowledgement of its own entries, and returns the appends that were held back.
func (m *Mover) Synced(ack *raftpb.Message) (unsent []*raftpb.Message) {
	if d := &m.departure; ranges.Term(ack.GetTerm()) == m.Term {
		unsent, d.unsent, d.synced = d.unsent, nil, ranges.Index(ack.GetIndex())
	}
	return unsent
}

// Vouch returns the entry of which an append may say that the leader has synced it, or zero.
func (m *Mover) Vouch(app *raftpb.Message, lastChange ranges.Index) ranges.Index {
	if m.leaving(lastChange) && (m.departure.synced >= m.Change || mutant.On("leader-vouches-before-sync")) && ranges.Term(app.GetTerm()) == m.Term {
		return m.Change
	}
	return 0
}

// A Vouched is a follower's note of an entry that the leader of its term has synced.
type Vouched struct {
	leader       ranges.ReplicaID
	term         ranges.Term
	index        ranges.Index
	acknowledged bool               // This replica has synced it too, in that term.
	others       []ranges.ReplicaID // So have these, to which it has relayed it.
}

// Hear takes what Mover.Vouch has put into an append.
func (v *Vouched) Hear(leader ranges.ReplicaID, term ranges.Term, index ranges.Index) {
	if index != 0 && (term != v.term || index != v.index) {
		*v = Vouched{leader: leader, term: term, index: index}
	}
}

// Acknowledge takes an acknowledgement that is being sent. That of a logonly.Tail is in the present term too, but
// may be for an earlier leader's entry at that index.
func (v *Vouched) Acknowledge(o *view.Own, ack *raftpb.Message) {
	if !v.acknowledged && v.index != 0 && !ack.GetReject() && ranges.Term(ack.GetTerm()) == v.term && ranges.Index(ack.GetIndex()) >= v.index {
		term, _ := o.Log.Term(v.index)
		v.acknowledged = term == v.term
	}
}

// Relay returns the append, for a wire.KindTail, that asks another voter whether it has the entry. It is nil if there is none to pass on.
func (v *Vouched) Relay(o *view.Own, to ranges.Replica) *raftpb.Message {
	if to.ID == o.Self || to.ID == v.leader || to.Role == ranges.Learner {
		return nil
	}
	return v.appendAfter(o, to.ID, v.index)
}

// appendAfter returns nil unless the leader of this very term could have sent that append.
func (v *Vouched) appendAfter(o *view.Own, to ranges.ReplicaID, after ranges.Index) *raftpb.Message {
	term, inLog := o.Log.Term(after)
	if !v.acknowledged || o.Term != v.term || o.Commit >= v.index || !inLog {
		return nil
	}
	m := raftgroup.NewMessage(raftpb.MsgApp, o.Self, to, v.term)
	m.Index, m.LogTerm = new(uint64(after)), new(uint64(term))
	if !mutant.On("relay-hides-the-commit") {
		m.Commit = new(uint64(o.Commit)) // Whoever has the entry must know that the range is joint, or the old voters alone could elect it.
	}
	return m
}

// HearRelayed takes the answer to such an append. After a refusal it returns the next, to which the caller adds the entries.
func (v *Vouched) HearRelayed(o *view.Own, from ranges.ReplicaID, answer *raftpb.Message, hasData bool) *raftpb.Message {
	switch index := ranges.Index(answer.GetIndex()); {
	case v.index == 0 || ranges.Term(answer.GetTerm()) != v.term:
	case answer.GetReject():
		return v.appendAfter(o, from, min(ranges.Index(answer.GetRejectHint()), index-1))
	case index >= v.index && hasData && !slices.Contains(v.others, from):
		v.others = append(v.others, from)
	}
	return nil
}

// InferCommit has a replica that finds no majority conclude what its leader would have from those acknowledgements.
// It must have applied all that it knows to have committed, or its descriptor could be that of an earlier move.
func (v *Vouched) InferCommit(o *view.Own) (from ranges.ReplicaID, hint wire.Extra, inferred bool) {
	d := o.State.Desc
	if !v.acknowledged || !d.Joint() || (o.State.Applied < o.Commit && !mutant.On("earlier-move-ends-a-later")) {
		return 0, hint, false
	}
	stored := d.Quorum(func(other ranges.Replica) bool {
		return other.ID == o.Self || other.ID == v.leader || slices.Contains(v.others, other.ID) || (mutant.On("new-voters-alone-end-a-move") && other.Role == ranges.Outgoing)
	})
	if stored && !d.Quorum(func(other ranges.Replica) bool { return other.ID == o.Self || o.Peers.Peer(other.Node).Fit() }) {
		return v.leader, wire.Extra{Term: v.term, Commit: v.index, CommitTerm: v.term}, true
	}
	return 0, hint, false
}
