package fitness

import (
	"slices"

	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/replica/view"
)

// Package liveness defines the words accuse, depose and abstain. A leader whose followers depose its
// node gives up the leadership. If it does not, the lease runs out.

// Willing reports whether f's node neither abstains nor seems slow from here.
func (j *Judge) Willing(f *view.Follower) bool {
	return !f.Peer.Abstains() && f.Peer.State().May(health.Succeed)
}

// CouldLead reports whether f is a voter whose node is able to lead.
func (j *Judge) CouldLead(f *view.Follower) bool {
	member, _ := j.State.Desc.Replica(f.ID)
	return member.Role.InNewSet() && !f.LogOnly && f.Peer.Fit() && !f.Peer.Stopping() && !j.full(f)
}

// Hopeless reports whether this leader is too slow even for a leadership transfer, while the other voters
// are a quorum without it. That is so if they depose its node. It is also so if its entries take long to
// commit and just one of them accuses it, since the rest may have no quick peers to compare it with.
func (j *Judge) Hopeless() bool {
	late := j.progress.Waited(j.Now()) > health.Probation && !mutant.On("late-leader-needs-all-accusers") &&
		slices.ContainsFunc(j.Followers, func(f view.Follower) bool { return f.Peer.Accuses() })
	return j.quorumOfFollowers(func(f *view.Follower) bool { return f.Peer.Deposes(f.Epoch) }) || (late && j.Dispensable())
}

// Dispensable reports whether the other voters are a quorum without this leader. If they are not, an
// election would wait for this slow node at each step, and so would the next leader's entries.
func (j *Judge) Dispensable() bool {
	return j.quorumOfFollowers(func(f *view.Follower) bool { return f.Peer.Live() || f.Peer.Accuses() }) && !j.neededForRoom()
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
func (j *Judge) quorumOfFollowers(test func(*view.Follower) bool) bool {
	return j.State.Desc.Quorum(func(other ranges.Replica) bool {
		f := j.Follower(other.ID)
		return f != nil && (!f.Peer.Stalled() || mutant.On("slow-leader-yields-to-stalled")) && test(f)
	})
}
