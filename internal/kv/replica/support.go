package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/liveness"
	"github.com/drover-kv/drover/internal/kv/replica/raftgroup"
)

// A promise binds a follower to its leader: it will neither vote nor campaign. The
// leader's lease rests on it, so it is kept here and not in Raft, which forgets its
// leader on any message of a higher term.
//
// Invariant: a promise ends only when
//  1. this node's support for the leader's node ends,
//  2. the leader itself says that it has given up that term, or
//  3. a leader of a later term, whose election one of these allowed, is heard or
//     has left an entry in a candidate's log.
type leaseSupport struct {
	leader ranges.ReplicaID
	peer   *liveness.Peer
	term   ranges.Term
	epoch  wire.Epoch
}

func (r *Replica) supportsLeader() bool {
	return r.support.epoch != 0 && r.support.epoch == r.support.peer.GivenEpoch()
}

// beginSupport promises to follow the leader of term.
func (r *Replica) beginSupport(leader ranges.Replica, term ranges.Term) {
	p := &r.support
	r.lastSuccessor, r.madeWay = 0, 0
	if p.leader != leader.ID {
		p.leader, p.peer = leader.ID, r.env.Peers.Peer(leader.Node)
	}
	p.term, p.epoch = term, p.peer.GivenEpoch()
	if !r.supportsLeader() && !r.env.Peers.Shunned(p.peer, r.env.Now()) {
		r.deferCampaign() // Its heartbeats cannot be far behind.
	}
}

// supportEpoch returns the epoch that an answer to the leader of term may vouch for.
func (r *Replica) supportEpoch(leader ranges.ReplicaID, term ranges.Term) wire.Epoch {
	if r.supportsLeader() && r.support.leader == leader && r.support.term == term && r.term == term {
		return r.support.epoch
	}
	return 0
}

// endSupportFor ends the promise if it was made to leader for no later than term.
func (r *Replica) endSupportFor(leader ranges.ReplicaID, term ranges.Term) {
	if r.support.leader == leader && r.support.term <= term {
		r.support = leaseSupport{}
	}
}

// mayVote reports whether Raft may see a request for a vote.
func (r *Replica) mayVote(candidate ranges.ReplicaID, m *raftpb.Message) bool {
	given := ranges.Term(m.GetTerm()) - 1 // The candidate leads no term up to this.
	r.endSupportFor(candidate, given)
	// An entry of a later term proves that a later leader was elected, whoever holds it.
	// A higher term alone does not, so a removed replica can unseat nobody by campaigning.
	logTerm := ranges.Term(m.GetLogTerm())
	if logTerm > r.support.term {
		r.support = leaseSupport{} // The old leader may be removed, and out of our reach.
	}
	if r.lead != nil && logTerm > r.term {
		r.forceStepDown() // The candidate may have joined since, and then no Raft heartbeat would ask it.
	}
	if raftgroup.IsTransferVote(m) {
		// The leader of the term before asked for this, and its lease has ended.
		r.endSupportFor(r.support.leader, given)
		return !r.supportsLeader()
	}
	switch {
	case r.lead != nil:
		r.reassure(candidate)
		return false
	case r.supportsLeader():
		r.checkLeader()
		return false
	}
	return r.env.Now() >= r.env.Peers.VotesFrom()
}

// checkLeader asks whether the leader still leads. Its node's heartbeats do not say.
func (r *Replica) checkLeader() {
	r.send(r.newMessage(raftpb.MsgHeartbeatResp, r.support.leader))
}

// denyLeading tells a replica that this one does not lead, which frees it if it
// thought so. That must stay true of this term: so a candidate, which may yet win,
// says nothing, and the others wait until a crash cannot take the term away.
func (r *Replica) denyLeading(to ranges.ReplicaID) {
	if r.role != raft.StateCandidate && r.role != raft.StateLeader {
		r.afterSync(heldMessage{seek: to, term: r.term})
	}
}

func (r *Replica) denyLeadingToAll() {
	for _, other := range r.state.Desc.Replicas {
		if other.ID != r.id {
			r.denyLeading(other.ID)
		}
	}
	r.releaseSynced()
}

func (r *Replica) sendSeek(to ranges.ReplicaID, term ranges.Term) {
	m := wire.Message{Kind: wire.KindSeek, Extra: wire.Extra{Term: term}}
	if term == r.term {
		m.Extra = r.commitHint()
	}
	r.sendTo(to, m)
}

func (r *Replica) heardSeek(from ranges.ReplicaID, extra wire.Extra) {
	if r.lead != nil {
		r.reassure(from)
		return
	}
	followed := r.support.leader == from
	r.endSupportFor(from, extra.Term)
	if followed && r.support.leader == 0 {
		r.madeWay = from
		if r.role == raft.StateFollower && r.election.tries > 0 {
			r.election.restart() // Its Raft heartbeats ended our tries, so they are no reason to wait longer.
		}
	}
	r.heardLeaderless()
	r.adoptChange(from, extra)
}
