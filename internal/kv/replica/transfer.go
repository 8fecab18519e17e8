package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// A leaderTransfer passes the leadership on. It is best effort, and each phase has a
// deadline, since Raft would wait for a tick that never comes.
type leaderTransfer struct {
	phase    transferPhase
	to       ranges.ReplicaID
	deadline clock.Time
}

type transferPhase uint8

const (
	none      transferPhase = iota
	preparing               // Writes go on while the successor catches up, and warms its cache.
	draining                // Writes wait while the log empties.
	// The successor has been told to campaign, and its votes override all
	// promises. That message may arrive at any time, so the lease is over for
	// this term, and the only way on is a new one.
	sent
)

var phaseLimit = [...]time.Duration{preparing: time.Second, draining: 150 * time.Millisecond, sent: 250 * time.Millisecond}

// How long a replica leaves off after a leadership transfer that failed, so that a successor
// that never takes over cannot keep the range from working. One that failed early
// cost little.
const (
	transferBackoff      = 3 * time.Second
	earlyTransferBackoff = time.Second
)

// TransferLeader starts to hand the leadership to the replica on node to.
func (r *Replica) TransferLeader(to ranges.NodeID) error {
	if err := r.mayPropose(); err != nil {
		return err
	}
	successor, ok := r.state.Desc.On(to)
	switch {
	case !ok || !successor.Role.InNewSet():
		return fmt.Errorf("%v has no voter of %v", to, r.Range())
	case successor.ID != r.id && r.env.Peers.Peer(to).Abstains() && r.env.Peers.Peer(to).Slow():
		return fmt.Errorf("%v abstains from leading, because it is slow", to)
	case successor.ID != r.id && r.env.Peers.Peer(to).Abstains():
		return fmt.Errorf("%v abstains from leading, because its followers lately did not acknowledge its entries", to)
	case successor.ID != r.id && !r.startTransfer(successor.ID):
		return ErrBusy
	}
	return nil
}

// HasSuccessor reports whether this replica leads, and another could.
func (r *Replica) HasSuccessor() bool {
	return r.lead != nil && slices.ContainsFunc(r.lead.followers, func(f follower) bool { return r.couldLead(&f) })
}

// Resign starts to hand the leadership to anyone, unless that is under way or has to wait.
func (r *Replica) Resign() {
	if r.lead.serving {
		r.transferToAny(0)
	}
}

func (r *Replica) couldLead(f *follower) bool {
	member, _ := r.state.Desc.Replica(f.id)
	return member.Role.InNewSet() && f.peer.Fit() && !f.peer.Stopping() && !r.full(f)
}

// transferToAny picks a successor: the one on node wish, or else the newest replica
// of a range that is moving, or else one that differs by range and, if possible, has caught up.
// One that has failed to win
// comes last: it may reach only this replica, and do nothing but depose it again. So does one
// whose node abstains or is slow.
func (r *Replica) transferToAny(wish ranges.NodeID) bool {
	return r.transferToWilling(wish) || r.startTransfer(r.lastSuccessor) ||
		slices.ContainsFunc(r.lead.followers, func(f follower) bool { return r.startTransfer(f.id) })
}

// transferToWilling is transferToAny without those that come last.
func (r *Replica) transferToWilling(wish ranges.NodeID) bool {
	d := r.state.Desc
	try := func(to ranges.ReplicaID) bool {
		f := r.lead.follower(to)
		return f != nil && to != r.lastSuccessor && r.willing(f) && r.startTransfer(to)
	}
	if wished, ok := d.On(wish); (ok && try(wished.ID)) || try(d.Move.Target) {
		return true
	}
	followers := r.lead.followers
	for _, mayLag := range [...]bool{false, true} {
		for i := range followers {
			f := &followers[(uint64(i)+uint64(d.ID))%uint64(len(followers))]
			if (mayLag || r.caughtUp(f)) && try(f.id) {
				return true
			}
		}
	}
	return false
}

func (r *Replica) startTransfer(to ranges.ReplicaID) bool {
	l := r.lead
	f := l.follower(to)
	if f == nil || !r.couldLead(f) || l.transfer.phase != none || r.env.Now() < r.noTransferUntil {
		return false
	}
	l.transfer.to = to
	r.enterPhase(preparing)
	if r.awaitsWarmth(f) {
		r.sendRaftHeartbeat(f)
	}
	r.schedule()
	return true
}

func (r *Replica) enterPhase(phase transferPhase) {
	h := &r.lead.transfer
	h.phase, h.deadline = phase, r.env.Now().Add(phaseLimit[phase])
}

func (r *Replica) driveTransfer() {
	l := r.lead
	h := &l.transfer
	if h.phase == none {
		return
	}
	successor, _ := r.state.Desc.Replica(h.to)
	f := l.follower(h.to)
	if f == nil || !successor.Role.InNewSet() || (f.peer.Stopping() && h.phase != sent) {
		*h = leaderTransfer{}
		return
	}
	// A successor that has not applied its own promotion would ignore the call.
	if h.phase == preparing && f.applied >= l.change && r.caughtUp(f) && !r.awaitsRoom() && (!r.awaitsWarmth(f) || r.due(h.deadline)) {
		r.enterPhase(draining)
	}
	if h.phase == draining && f.applied >= l.change && f.match == l.last && r.state.Applied == l.last {
		if r.lastSuccessor != 0 {
			r.noTransferUntil = r.env.Now().Add(transferBackoff)
		}
		r.lastSuccessor = h.to
		r.enterPhase(sent)
		r.publishLease()
		r.raft.TransferLeader(h.to)
	}
	if !r.due(h.deadline) {
		return
	}
	switch {
	case h.phase == sent:
		r.noTransferUntil = r.env.Now().Add(transferBackoff)
		r.forceStepDown()
		r.election.at = r.env.Now()
	case r.full(nil) && r.majorityHasRoom():
		if r.catchingUp() {
			r.enterPhase(preparing) // No other leader could commit any sooner, and this one serves reads.
			r.due(h.deadline)
			return
		}
		r.makeWay() // It can only refuse writes, and proposes nothing that would show a broken link.
	case r.accused():
		r.makeWay() // It is too slow even to hand over.
	default:
		r.noTransferUntil = r.env.Now().Add(earlyTransferBackoff)
		*h = leaderTransfer{}
	}
}
