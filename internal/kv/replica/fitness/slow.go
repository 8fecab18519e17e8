package fitness

import (
	"slices"

	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/liveness"
	"github.com/drover-kv/drover/internal/kv/replica/view"
)

// Package liveness defines the words accuse, shun, pardon and abstain. A leader whose followers accuse its
// node gives up the leadership. If it does not, they shun the node, which lets the lease run out.

// Accused reports whether the followers want another leader. Every live voter must accuse this node,
// apart from those whose own nodes abstain. If one accuser were enough, a leadership could pass round a
// ring of nodes that each accuse the next. Some accuser must also be fit to lead instead. Once most of
// the node's peers accuse it, they speak for all its followers.
func (j *Judge) Accused() bool {
	successor := false
	for i := range j.Followers {
		f := &j.Followers[i]
		member, _ := j.State.Desc.Replica(f.ID)
		switch {
		case !member.Role.InNewSet() || f.Peer.Abstains():
		case f.Peer.Accuses() || j.Peers.AccusedByMost():
			successor = successor || (j.Willing(f) && j.CouldLead(f))
		case f.Peer.Live() && !mutant.On("leader-yields-to-one-accuser"):
			return false
		}
	}
	return successor
}

// Willing reports whether f's node neither abstains nor seems slow from here.
func (j *Judge) Willing(f *view.Follower) bool { return !f.Peer.Abstains() && !f.Peer.Slow() }

// CouldLead reports whether f is a voter whose node is able to lead.
func (j *Judge) CouldLead(f *view.Follower) bool {
	member, _ := j.State.Desc.Replica(f.ID)
	return member.Role.InNewSet() && f.Peer.Fit() && !f.Peer.Stopping() && !j.full(f)
}

// Hopeless reports whether this leader is too slow even for a leadership transfer, while the other voters
// are a quorum without it. That is so if they shun its node. It is also so if its entries take long to
// commit and just one of them accuses it, since the rest may have no quick peers to compare it with.
func (j *Judge) Hopeless() bool {
	late := j.progress.Waited(j.Now()) > health.Probation && !mutant.On("late-leader-needs-all-accusers") &&
		slices.ContainsFunc(j.Followers, func(f view.Follower) bool { return f.Peer.Accuses() })
	return j.quorumOfFollowers((*liveness.Peer).Shuns) || (late && j.Dispensable())
}

// Dispensable reports whether the other voters are a quorum without this leader. If they are not, an
// election would wait for this slow node at each step, and so would the next leader's entries.
func (j *Judge) Dispensable() bool {
	return j.quorumOfFollowers(func(p *liveness.Peer) bool { return p.Live() || p.Accuses() }) && !j.neededForRoom()
}

// neededForRoom reports whether this leader has room, and the followers that have are no quorum without it.
func (j *Judge) neededForRoom() bool {
	return !j.DiskFull() && !j.State.Desc.Quorum(func(other ranges.Replica) bool {
		f := j.Follower(other.ID)
		return f != nil && !j.full(f)
	})
}

// quorumOfFollowers reports whether the followers that pass the test are a quorum. One whose
// disk has stalled does not count, since it can neither vote nor acknowledge.
func (j *Judge) quorumOfFollowers(test func(*liveness.Peer) bool) bool {
	return j.State.Desc.Quorum(func(other ranges.Replica) bool {
		f := j.Follower(other.ID)
		return f != nil && (!f.Peer.Stalled() || mutant.On("slow-leader-yields-to-stalled")) && test(f.Peer)
	})
}

// Heir returns the node to which a slow leader had best shed its leadership, or zero. given counts the leaderships that it
// has shed to each peer, and Heir prefers the follower that has had the fewest. That choice of two is enough to spread
// them almost evenly, even over peers that share very different numbers of ranges with this node.
func (j *Judge) Heir(given map[ranges.NodeID]int) (heir ranges.NodeID) {
	for i := range j.Followers {
		f := &j.Followers[i]
		if j.Willing(f) && j.CouldLead(f) && j.CaughtUp(f) && (heir == 0 || given[f.Peer.Node] < given[heir]) {
			heir = f.Peer.Node
		}
	}
	return heir
}
