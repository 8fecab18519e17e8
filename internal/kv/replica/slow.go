package replica

import (
	"slices"

	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/liveness"
	"github.com/drover-kv/drover/internal/kv/replica/election"
)

// This file is the replica's part in dealing with a slow node. Package liveness defines the words
// accuse, shun, pardon and abstain. A leader whose followers accuse its node gives up the
// leadership. If it does not, they shun the node, which lets the lease run out.

// pardonAfter is how long replicas that know each other to be leaderless try to elect a
// leader, before they suspect that their nodes' shunning is what prevents it.
const pardonAfter = 3 * election.Timeout

// accused reports whether the followers want another leader. Every live voter must accuse this node,
// apart from those whose own nodes abstain. If one accuser were enough, a leadership could pass round a
// ring of nodes that each accuse the next. Some accuser must also be fit to lead instead. Once most of
// the node's peers accuse it, they speak for all its followers.
func (r *Replica) accused() bool {
	successor := false
	for i := range r.lead.followers {
		f := &r.lead.followers[i]
		member, _ := r.state.Desc.Replica(f.id)
		switch {
		case !member.Role.InNewSet() || f.peer.Abstains():
		case f.peer.Accuses() || r.env.Peers.AccusedByMost():
			successor = successor || (r.willing(f) && r.couldLead(f))
		case f.peer.Live() && !mutant.On("leader-yields-to-one-accuser"):
			return false
		}
	}
	return successor
}

// willing reports whether f's node neither abstains nor seems slow from here.
func (r *Replica) willing(f *follower) bool { return !f.peer.Abstains() && !f.peer.Slow() }

// hopeless reports whether this leader is too slow even for a leadership transfer, while the other voters
// are a quorum without it. That is so if they shun its node. It is also so if its entries take long to
// commit and just one of them accuses it, since the rest may have no quick peers to compare it with.
func (r *Replica) hopeless() bool {
	l := r.lead
	late := l.progress.Waited(r.env.Now()) > health.Probation && !mutant.On("late-leader-needs-all-accusers") &&
		slices.ContainsFunc(l.followers, func(f follower) bool { return f.peer.Accuses() })
	return r.quorumOfFollowers((*liveness.Peer).Shuns) || (late && r.dispensable())
}

// dispensable reports whether the other voters are a quorum without this leader. If they are not, an
// election would wait for this slow node at each step, and so would the next leader's entries.
func (r *Replica) dispensable() bool {
	return r.quorumOfFollowers(func(p *liveness.Peer) bool { return p.Live() || p.Accuses() }) && !r.neededForRoom()
}

// neededForRoom reports whether this leader has room, and the followers that have are no quorum without it.
func (r *Replica) neededForRoom() bool {
	return !r.full(nil) && !r.state.Desc.Quorum(func(other ranges.Replica) bool {
		f := r.lead.follower(other.ID)
		return f != nil && !r.full(f)
	})
}

// quorumOfFollowers reports whether the followers that pass the test are a quorum. One whose
// disk has stalled does not count, since it can neither vote nor acknowledge.
func (r *Replica) quorumOfFollowers(test func(*liveness.Peer) bool) bool {
	return r.state.Desc.Quorum(func(other ranges.Replica) bool {
		f := r.lead.follower(other.ID)
		return f != nil && (!f.peer.Stalled() || mutant.On("slow-leader-yields-to-stalled")) && test(f.peer)
	})
}

// HeedAccusers steps down if this leader is hopelessly slow. Otherwise it reports whether the
// leader should Shed, and how busy its range is.
func (r *Replica) HeedAccusers() (shed bool, writesPerS float64) {
	if r.lead != nil {
		r.handleReady() // Raft may have stepped down since the last Advance.
	}
	switch l := r.lead; {
	case l == nil:
		return false, 0
	case r.hopeless():
		r.makeWay()
		r.refuseCalls(wire.NotLeader)
		return false, 0
	case r.Range() == ranges.SystemRange:
		return false, 0 // No client waits for it, and the planner's work would make the next node slow in turn.
	default:
		return l.serving && l.transfer.phase == none && r.accused(), l.meter.now.writesPerS
	}
}

// Shed starts to transfer the leadership to a node that is not slow, and reports whether it could.
// given counts the leaderships that this node has shed to each peer. Shed prefers the follower that has
// had the fewest, and adds to the count. That choice of two is enough to spread them almost evenly, even
// over peers that share very different numbers of ranges with this node.
func (r *Replica) Shed(given map[ranges.NodeID]int) bool {
	var preferred ranges.NodeID
	for i := range r.lead.followers {
		f := &r.lead.followers[i]
		if r.willing(f) && r.couldLead(f) && r.caughtUp(f) && (preferred == 0 || given[f.peer.Node] < given[preferred]) {
			preferred = f.peer.Node
		}
	}
	if !r.transferToWilling(preferred) {
		return false
	}
	given[r.lead.follower(r.lead.transfer.to).peer.Node]++
	return true
}

// heardLeaderless notes that another replica is looking for a leader. If this one has none either, and
// nodes of the range shun each other, the shunning may be what prevents an election. This replica then
// plans a pardon, and tells the others that it has no leader, so that they do the same.
//
// Its own unanswered campaign is no reason for a pardon. The first follower to shun a leader would then
// pardon it before the second had noticed that it is slow.
func (r *Replica) heardLeaderless() {
	now := r.env.Now()
	if !r.unled() || r.pardonAt != 0 || !slices.ContainsFunc(r.state.Desc.Replicas, func(other ranges.Replica) bool {
		if other.ID == r.id {
			return false
		}
		peer := r.env.Peers.Peer(other.Node)
		return peer.Shuns() || r.env.Peers.Shunned(peer, now)
	}) {
		return
	}
	r.pardonAt = now.Add(pardonAfter)
	r.denyLeadingToAll()
}

// pardonIfDue has this node support the range's other nodes again.
func (r *Replica) pardonIfDue() {
	if r.pardonAt == 0 || !r.due(r.pardonAt) {
		return
	}
	r.pardonAt = 0
	for _, other := range r.state.Desc.Replicas {
		if other.ID != r.id {
			r.env.Peers.Pardon(r.env.Peers.Peer(other.Node), r.env.Now())
		}
	}
}
