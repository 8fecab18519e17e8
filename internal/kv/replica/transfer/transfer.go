// Package transfer hands a range's leadership to another voter: it chooses the successor, and takes the transfer through its phases.
//
// It promises that a successor is told to campaign only once it has the whole log, that the lease has ended by then and
// stays so for the term, and that each phase ends by a deadline. A leader whose transfer has failed waits before the next.
package transfer

import (
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/replica/fitness"
	"github.com/drover-kv/drover/internal/kv/replica/view"
)

// A Host is what a transfer needs of its replica.
type Host interface {
	// Wake has the replica advance soon.
	Wake()
	// WantsWarmth reports whether it is worth waiting for a successor to cache the range, and AskToWarm asks it to.
	WantsWarmth() bool
	AskToWarm(successor *view.Follower)
	// Report has the planner told of a change in Lingers.
	Report()
	// CommitTime proposes the time that has passed on the range's clock.
	CommitTime()
	// HandOver ends the lease, and tells the successor to campaign.
	HandOver(successor ranges.ReplicaID)
}

// A Transfer is a leader's way to hand over its range. It has one under way at a time, which may fail. Each phase
// has a deadline, since Raft would give up only after ticks, and never gets any.
type Transfer struct {
	phase           phase
	to              ranges.ReplicaID
	deadline        clock.Time
	insists, evicts bool
	warmBy          clock.Time // Until when preparing is renewed for a successor that is caching the range.
	renewed         bool

	*view.Leader
	health *fitness.Judge
	past   *History
	host   Host
}

// A History is what a replica remembers of transfers from one term to the next.
type History struct {
	noTransferUntil clock.Time
	lastSuccessor   ranges.ReplicaID // The replica that this one told to campaign. Zero once a leader is heard.
	lastMadeWay     ranges.ReplicaID // The last other replica that stepped down for another.
}

// HeardLeader notes that another replica leads.
func (h *History) HeardLeader() { h.lastSuccessor = 0 }

// MadeWay notes that a leader has stepped down so that another leads.
func (h *History) MadeWay(leader ranges.ReplicaID) { h.lastMadeWay = leader }

// HandedTo reports whether this replica has told successor to campaign, and heard no leader since.
func (h *History) HandedTo(successor ranges.ReplicaID) bool {
	return successor != 0 && successor == h.lastSuccessor
}

type phase uint8

const (
	none      phase = iota
	preparing       // Writes go on while the successor catches up, and warms its cache.
	draining        // Writes wait while the log empties.
	// The successor has been told to campaign, and followers grant it their votes although they
	// support this leader. That message may arrive at any time. So the lease is over for this
	// term, and if the transfer fails, the leader steps down and campaigns for a new term.
	sent
)

var phaseLimit = [...]time.Duration{preparing: time.Second, draining: 150 * time.Millisecond, sent: 250 * time.Millisecond}

// How long a replica waits after a failed transfer before it starts another, so that a successor
// that never takes over cannot keep the range from working. A transfer that fails before the
// phase sent has cost little, and gets the shorter wait.
const (
	transferBackoff      = 3 * time.Second
	earlyTransferBackoff = time.Second
)

// New returns a Transfer with none under way.
func New(l *view.Leader, health *fitness.Judge, past *History, host Host) Transfer {
	return Transfer{Leader: l, health: health, past: past, host: host}
}

// Active reports whether a transfer is under way.
func (t *Transfer) Active() bool { return t.phase != none }

// HoldsWrites reports whether the leader must propose nothing.
func (t *Transfer) HoldsWrites() bool { return t.phase >= draining }

// EndsLease reports whether the successor has been told to campaign.
func (t *Transfer) EndsLease() bool { return t.phase == sent }

// Successor returns zero unless a transfer is under way.
func (t *Transfer) Successor() ranges.ReplicaID { return t.to }

// AwaitsWarmth reports whether f is the successor, and is worth waiting for until it has cached the range.
func (t *Transfer) AwaitsWarmth(f *view.Follower) bool {
	return t.phase == preparing && t.to == f.ID && !f.Warm && !t.evicts && t.host.WantsWarmth()
}

// Lingers reports whether the successor is taking long to cache the range.
func (t *Transfer) Lingers() bool { return t.renewed && t.phase == preparing }

// GiveWay ends a transfer that lingers, so that it holds up no move and no other transfer. For an urgent one it ends any wait for warmth.
func (t *Transfer) GiveWay(urgent bool) {
	if f := t.Follower(t.to); t.Lingers() || urgent && f != nil && t.AwaitsWarmth(f) {
		t.end()
	}
}

// ToAny picks a successor, starts a transfer to it, and reports whether it could. It prefers,
// in this order:
//  1. the replica on node preferredLeader;
//  2. the target of the range's move;
//  3. a follower that has caught up, and then one that has not, in an order that differs by range;
//  4. the successor of the last transfer, which failed. It may reach only this replica, and do
//     nothing but depose it again;
//  5. a follower whose node abstains or is slow, and last of those the one that has last made way.
func (t *Transfer) ToAny(preferredLeader ranges.NodeID) bool {
	return t.ToWilling(preferredLeader) || t.Start(t.past.lastSuccessor) ||
		slices.ContainsFunc(t.Followers, func(f view.Follower) bool { return f.ID != t.past.lastMadeWay && t.Start(f.ID) }) ||
		t.Start(t.past.lastMadeWay)
}

// ToWilling is ToAny with only the first three choices.
func (t *Transfer) ToWilling(preferredLeader ranges.NodeID) bool {
	d := t.State.Desc
	try := func(to ranges.ReplicaID) bool {
		f := t.Follower(to)
		return f != nil && to != t.past.lastSuccessor && t.health.Willing(f) && t.Start(to)
	}
	if preferred, ok := d.On(preferredLeader); (ok && try(preferred.ID)) || try(d.Move.Target) {
		return true
	}
	followers := t.Followers
	for _, mayLag := range [...]bool{false, true} {
		for i := range followers {
			f := &followers[(uint64(i)+uint64(d.ID))%uint64(len(followers))]
			if (mayLag || t.CaughtUp(f)) && try(f.ID) {
				return true
			}
		}
	}
	return false
}

// Start starts a transfer to a follower, and reports whether it could.
func (t *Transfer) Start(to ranges.ReplicaID) bool {
	f := t.Follower(to)
	if f == nil || !t.health.CouldLead(f) || t.phase != none || t.Now() < t.past.noTransferUntil {
		return false
	}
	t.to, t.warmBy = to, t.Now().Add(ranges.WarmthLimit)
	t.enterPhase(preparing)
	if t.AwaitsWarmth(f) {
		t.host.AskToWarm(f)
	}
	t.host.Wake()
	return true
}

// Insist says that the transfer under way is from a node that its peers find slow. If it fails, the leader makes way.
func (t *Transfer) Insist() { t.insists = true }

// Evict is Insist for a node that is stuck. It does not wait for the successor's cache either.
func (t *Transfer) Evict() { t.insists, t.evicts = true, true }

func (t *Transfer) enterPhase(next phase) {
	peer := t.Follower(t.to).Peer
	var more time.Duration
	if next >= draining && !t.insists { // These end with an answer of the successor. To a slow node every peer seems far.
		more = peer.Trip()
	}
	if next == sent { // A busy successor needs several round trips. To give up sooner would cost the range an election.
		more += 6 * peer.Lateness()
	}
	t.phase, t.deadline = next, t.Now().Add(phaseLimit[next]+min(more, phaseLimit[preparing]))
}

func (t *Transfer) end() {
	if t.renewed {
		t.host.Report()
	}
	t.phase, t.to, t.deadline, t.insists, t.evicts, t.renewed = none, 0, 0, false, false, false
}

func (t *Transfer) hasDrainedTo(f *view.Follower) bool {
	return t.phase == draining && f.Applied >= t.Change && f.Match == t.Last && t.State.Applied == t.Last
}

// readySuccessor returns a follower that could take over at once, or zero. That spares the range an election which it would likely win.
func (t *Transfer) readySuccessor() ranges.ReplicaID {
	for i := range t.Followers {
		if f := &t.Followers[i]; t.hasDrainedTo(f) && f.ID != t.past.lastSuccessor && t.health.CouldLead(f) && t.health.Willing(f) {
			return f.ID
		}
	}
	return 0
}

// An Outcome is what a leader must do about its transfer.
type Outcome uint8

const (
	GoOn     Outcome = iota
	MakeWay          // Step down, and let another replica win the election.
	Campaign         // Step down, and try for a new term at once.
)

// Drive takes a transfer to its next phase, or ends it if its deadline has passed.
func (t *Transfer) Drive() Outcome {
	if t.phase == none {
		return GoOn
	}
	successor, _ := t.State.Desc.Replica(t.to)
	f := t.Follower(t.to)
	if f == nil || !successor.Role.InNewSet() || (f.Peer.Stopping() && t.phase != sent) {
		t.end()
		return GoOn
	}
	if t.AwaitsWarmth(f) && t.health.CouldLead(f) && t.Now() < t.warmBy && t.Due(t.deadline) {
		if !t.renewed {
			t.renewed = true
			t.host.Report()
		}
		t.enterPhase(preparing)
		t.host.AskToWarm(f)
	}
	// A successor that has not applied its own promotion would ignore the request to campaign.
	if t.phase == preparing && f.Applied >= t.Change && t.CaughtUp(f) && !t.health.AwaitsRoom() && (!t.AwaitsWarmth(f) || t.Due(t.deadline)) {
		if !mutant.On("expiry-transfer-loses-time") {
			t.host.CommitTime() // The successor may have restarted since the last entry.
		}
		t.enterPhase(draining)
	}
	if t.hasDrainedTo(f) {
		if t.past.lastSuccessor != 0 {
			t.past.noTransferUntil = t.Now().Add(transferBackoff)
		}
		t.past.lastSuccessor = t.to
		t.enterPhase(sent)
		t.host.HandOver(t.to)
	}
	if (mutant.On("leader-transfer-without-deadline") && t.phase == sent) || !t.Due(t.deadline) {
		return GoOn
	}
	switch {
	case t.phase == sent && t.DiskFull() && t.health.MajorityHasRoom():
		return MakeWay // The successor may only be slow, and this replica could do nothing with another term.
	case t.phase == sent:
		t.past.noTransferUntil = t.Now().Add(transferBackoff)
		if mutant.On("lease-after-failed-leader-transfer") {
			t.end()
			t.host.HandOver(t.Self)
			return GoOn
		}
		return Campaign
	case t.DiskFull() && t.health.MajorityHasRoom() && t.health.CatchingUp():
		// No other leader could commit any sooner, and this one serves reads. It does not go back to
		// preparing, since a slow successor would never catch up with the entries that it then proposes.
		t.enterPhase(t.phase)
		t.Due(t.deadline)
	case t.DiskFull() && t.health.MajorityMayHaveRoom() && !t.health.CatchingUp():
		return MakeWay // It can only refuse writes, and proposes nothing that would show a broken link.
	case t.insists && (t.health.Dispensable() || mutant.On("failed-transfer-deposes-needed-leader")):
		if other := t.readySuccessor(); other != 0 {
			t.to = other
			return t.Drive()
		}
		return MakeWay // It is too slow even to transfer its leadership.
	default:
		t.past.noTransferUntil = t.Now().Add(earlyTransferBackoff)
		t.end()
	}
	return GoOn
}
