package replica

import (
	"slices"

	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/liveness"
)

// A leader whose followers find its node slow gives the leadership up. If it does not, they
// let its lease run out: see package liveness. This file is the replica's part in both.

// pardonAfter is how long replicas that know each other to be leaderless try to elect a
// leader, before they suspect that their nodes' shunning is what prevents it.
const pardonAfter = 3 * electionTime

// accused reports whether the followers want another leader. That takes all who have a say,
// or a leadership would pass round a ring of nodes that each accuse the next. One whose own
// node abstains has none. Some follower must also be fit to lead instead.
func (r *Replica) accused() bool {
	successor := false
	for i := range r.lead.followers {
		f := &r.lead.followers[i]
		member, _ := r.state.Desc.Replica(f.id)
		switch {
		case !member.Role.InNewSet() || f.peer.Abstains():
		case f.peer.Accuses():
			successor = successor || (r.willing(f) && r.couldLead(f))
		case f.peer.Live():
			return false
		}
	}
	return successor
}

// willing reports whether f's node neither abstains nor seems slow from here.
func (r *Replica) willing(f *follower) bool { return !f.peer.Abstains() && !f.peer.Slow() }

// hopeless reports whether this leader is too slow to be worth a leadership transfer, and the other voters
// could do without it. Either it is about to lose their support; or one of them accuses it and
// its entries take long to commit. The rest may have no quick peers to compare it with.
func (r *Replica) hopeless() bool {
	l := r.lead
	followers := func(are func(*liveness.Peer) bool) bool {
		return r.state.Desc.Quorum(func(other ranges.Replica) bool {
			f := l.follower(other.ID)
			return f != nil && are(f.peer)
		})
	}
	late := l.progress.Waited(r.env.Now()) > health.Probation &&
		slices.ContainsFunc(l.followers, func(f follower) bool { return f.peer.Accuses() })
	return followers((*liveness.Peer).Shuns) || (late && followers(func(p *liveness.Peer) bool { return p.Live() || p.Accuses() }))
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
	default:
		return l.serving && l.transfer.phase == none && r.accused(), l.meter.now.writesPerS
	}
}

// Shed starts to hand the leadership to a node that is not slow, and reports whether it could.
func (r *Replica) Shed() bool { return r.transferToWilling(0) }

// heardLeaderless notes that another replica is looking for a leader. If this one is too, and nodes
// of the range shun each other, that may be why. This one then calls too, so that both know.
//
// Its own unanswered campaign is no such sign. The first follower to shun a leader would
// pardon it before the second had noticed.
func (r *Replica) heardLeaderless() {
	e, now := &r.election, r.env.Now()
	if !r.unled() || e.pardonAt != 0 || !slices.ContainsFunc(r.state.Desc.Replicas, func(other ranges.Replica) bool {
		if other.ID == r.id {
			return false
		}
		peer := r.env.Peers.Peer(other.Node)
		return peer.Shuns() || r.env.Peers.Shunned(peer, now)
	}) {
		return
	}
	e.pardonAt = now.Add(pardonAfter)
	r.denyLeadingToAll()
}

// pardonIfDue has this node support the range's other nodes again.
func (r *Replica) pardonIfDue() {
	e := &r.election
	if e.pardonAt == 0 || !r.due(e.pardonAt) {
		return
	}
	e.pardonAt = 0
	for _, other := range r.state.Desc.Replicas {
		if other.ID != r.id {
			r.env.Peers.Pardon(r.env.Peers.Peer(other.Node), r.env.Now())
		}
	}
}
