package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/kv/replica/fork"
	"github.com/drover-kv/drover/internal/kv/replica/logonly"
	"github.com/drover-kv/drover/internal/kv/replica/raftgroup"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// This file connects a replica to package logonly.

// OpenLogOnly starts a voter on what logonly.Accept has returned. The host must give it nothing but messages,
// of which none is a wire.KindAbsent, and must not truncate its log.
func OpenLogOnly(env *Env, outline *statemachine.State) *Replica {
	r := Open(env, outline, 0)
	r.logOnly = true
	return r
}

// inviteLogOnly asks the receiver of a snapshot to vote and acknowledge meanwhile, if the range needs it to.
func (r *Replica) inviteLogOnly(to ranges.ReplicaID) {
	if r.sender().Needs(to) {
		r.sendTo(to, r.invitation())
		r.reassure(to) // No other probe goes to a voter while its snapshot is on the way.
	}
}

// inviteOverBacklog asks a follower to skip the entries that it is being sent, if it may, and could then
// commit all that waits. It asks for its snapshot once it has skipped.
func (r *Replica) inviteOverBacklog(to ranges.ReplicaID, node ranges.NodeID) {
	l := r.lead
	(*raftStorage)(r).recall(node, new(raftlog.Recall), func() {
		if r.lead != l {
			return
		}
		if m := r.invitation(); logonly.AllowsSkip(&m) && logonly.Counts(&r.Own, r.Log.Last()) == r.Log.Last() {
			m.CopyBytes = r.State.Size.Credible()
			r.sendTo(to, m)
			if f := l.Follower(to); f != nil {
				f.SkipsTo = m.Extra.Commit
			}
		}
	})
}

func (r *Replica) invitation() wire.Message {
	return r.copies.Invitation(&r.Own, r.sender().SeedsAllVoters())
}

// heardLogOnly takes a leader's acknowledgement from such a voter. Raft sees it once the leader's own log is synced.
func (r *Replica) heardLogOnly(from ranges.Replica, index ranges.Index, extra wire.Extra) {
	l := r.lead
	(*raftStorage)(r).recall(from.Node, new(raftlog.Recall), func() {
		if r.lead != l {
			return
		}
		ack := raftgroup.NewMessage(raftpb.MsgAppResp, from.ID, r.Self, r.Term)
		ack.Index = new(uint64(logonly.Counts(&r.Own, index)))
		r.heardFollower(from.ID, ack, extra)
		r.disk.needed = max(r.disk.needed, r.copies.Hold(&r.Own))
		r.afterSync(heldMessage{raft: ack})
	})
}

// giveTail sends an append, unless it is nil, with the entries that follow. This replica does not lead.
func (r *Replica) giveTail(to ranges.Replica, tail *raftpb.Message) {
	if tail == nil {
		return
	}
	first, end := ranges.Index(tail.GetIndex())+1, LogEnd(r.Log)
	send := func(entries []*raftpb.Entry, err error) {
		if err == nil && LogEnd(r.Log) == end { // Otherwise there is another try. The log has noted any damage.
			tail.Entries = entries
			r.sendTo(to.ID, wire.Message{Kind: wire.KindTail, Raft: tail})
			r.Wake()
		}
	}
	if first > r.Log.Last() {
		send(nil, nil)
		return
	}
	if fetch := r.Log.Fetch(first, r.Log.Last()+1, logonly.MaxTailBytes); fetch != nil {
		r.env.ReadBacklog(to.Node, fetch.Do, func() { send(r.Log.FinishFetch(fetch)) })
		return
	}
	send(r.Log.Entries(first, r.Log.Last()+1, logonly.MaxTailBytes))
}

// takeTail lengthens the log of a replica without a leader. The sender does not lead, and gets no support.
func (r *Replica) takeTail(tail *raftpb.Message) {
	r.handleReady()
	m := logonly.TakeTail(&r.Own, tail)
	if m == nil || !r.unled() {
		return
	}
	stopIf(fork.CheckAppend(&r.Own, m))
	before := LogEnd(r.Log)
	r.raft.Step(m)
	r.raft.ForgetLeader()
	r.handleReady()
	if LogEnd(r.Log) != before {
		r.election.EndBackoff()
	}
}
