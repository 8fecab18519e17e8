package fitness

import (
	"slices"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/replica/election"
	"github.com/drover-kv/drover/internal/kv/replica/view"
)

// pardonAfter is how long replicas that know each other to be leaderless try to elect a
// leader, before they suspect that their nodes' shunning is what prevents it.
const pardonAfter = 3 * election.Timeout

// A Pardon is a leaderless replica's plan to have its node support the range's other nodes again. The zero Pardon is no plan.
type Pardon struct{ at clock.Time }

// Plan is for a replica without a leader that hears another look for one. If nodes of the range shun each other, the
// shunning may be what prevents an election. Plan then reports true, and the replica must tell the others that it
// has no leader, so that they do the same.
//
// Its own unanswered campaign is no reason for a pardon. The first follower to shun a leader would then
// pardon it before the second had noticed that it is slow.
func (p *Pardon) Plan(o *view.Own) bool {
	now := o.Now()
	if p.at != 0 || !slices.ContainsFunc(o.Desc().Replicas, func(other ranges.Replica) bool {
		if other.ID == o.Self {
			return false
		}
		peer := o.Peers.Peer(other.Node)
		return peer.Shuns() || o.Peers.Shunned(peer, now)
	}) {
		return false
	}
	p.at = now.Add(pardonAfter)
	return true
}

// GrantIfDue carries out the plan.
func (p *Pardon) GrantIfDue(o *view.Own) {
	if p.at == 0 || !o.Due(p.at) {
		return
	}
	p.at = 0
	for _, other := range o.Desc().Replicas {
		if other.ID != o.Self {
			o.Peers.Pardon(o.Peers.Peer(other.Node), o.Now())
		}
	}
}
