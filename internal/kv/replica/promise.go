package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/liveness"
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
type promise struct {
	leader ranges.ReplicaID
	node   *liveness.Peer
	term   ranges.Term
	epoch  wire.Epoch
}

func (r *Replica) bound() bool {
	return r.promise.epoch != 0 && r.promise.epoch == r.promise.node.Given()
}

// bind promises to follow the leader of term.
func (r *Replica) bind(leader ranges.Replica, term ranges.Term) {
	p := &r.promise
	r.untaken, r.madeWay = 0, 0
	if p.leader != leader.ID {
		p.leader, p.node = leader.ID, r.node.Peers.Peer(leader.Node)
	}
	p.term, p.epoch = term, p.node.Given()
	if !r.bound() && !r.node.Peers.Shunned(p.node, r.node.Now()) {
		r.standBack() // Its beats cannot be far behind.
	}
}

// stamp returns the epoch that an answer to the leader of term may vouch for.
func (r *Replica) stamp(leader ranges.ReplicaID, term ranges.Term) wire.Epoch {
	if r.bound() && r.promise.leader == leader && r.promise.term == term && r.term == term {
		return r.promise.epoch
	}
	return 0
}

// releaseFrom ends the promise if it was made to leader for no later than term.
func (r *Replica) releaseFrom(leader ranges.ReplicaID, term ranges.Term) {
	if r.promise.leader == leader && r.promise.term <= term {
		r.promise = promise{}
	}
}

// mayVote reports whether Raft may see a request for a vote.
func (r *Replica) mayVote(candidate ranges.ReplicaID, m *raftpb.Message) bool {
	given := ranges.Term(m.GetTerm()) - 1 // The candidate leads no term up to this.
	r.releaseFrom(candidate, given)
	// An entry of a later term proves that a later leader was elected, whoever holds it.
	// A higher term alone does not, so a removed replica can unseat nobody by campaigning.
	logTerm := ranges.Term(m.GetLogTerm())
	if logTerm > r.promise.term {
		r.promise = promise{} // The old leader may be removed, and out of our reach.
	}
	if r.lead != nil && logTerm > r.term {
		r.stepDown() // The candidate may have joined since, and then no heartbeat would ask it.
	}
	if string(m.Context) == transferContext {
		// The leader of the term before asked for this, and its lease has ended.
		r.releaseFrom(r.promise.leader, given)
		return !r.bound()
	}
	switch {
	case r.lead != nil:
		r.reassure(candidate)
		return false
	case r.bound():
		r.checkLeader()
		return false
	}
	return r.node.Now() >= r.node.Peers.VotesFrom()
}

// checkLeader asks whether the leader still leads. Its node's beats do not say.
func (r *Replica) checkLeader() {
	r.send(r.newMessage(raftpb.MsgHeartbeatResp, r.promise.leader))
}

// disclaim tells a replica that this one does not lead, which frees it if it
// thought so. That must stay true of this term: so a candidate, which may yet win,
// says nothing, and the others wait until a crash cannot take the term away.
func (r *Replica) disclaim(to ranges.ReplicaID) {
	if r.role != raft.StateCandidate && r.role != raft.StateLeader {
		r.afterSync(heldMessage{seek: to, term: r.term})
	}
}

func (r *Replica) disclaimToAll() {
	for _, other := range r.state.Desc.Replicas {
		if other.ID != r.id {
			r.disclaim(other.ID)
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
	followed := r.promise.leader == from
	r.releaseFrom(from, extra.Term)
	if followed && r.promise.leader == 0 {
		r.madeWay = from
		if r.role == raft.StateFollower && r.election.tries > 0 {
			r.election.restart() // Its heartbeats ended our tries, so they are no reason to wait longer.
		}
	}
	r.heardCall()
	r.adoptChange(from, extra)
}
