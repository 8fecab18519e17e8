package replica

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

const (
	// electionTime is what a healthy election is allowed before another starts.
	electionTime = 200 * time.Millisecond
	// learnerCheck is how often a learner asks whether it is still wanted.
	learnerCheck = 5 * time.Second
)

// An election is a replica's search for a leader. It replaces Raft's election timeout: a replica
// starts to search when its support for the last leader ends, and backs off after each failed try.
type election struct {
	at       clock.Time // When to act next. Zero while there is a leader.
	tries    uint8
	slotted  bool // at is a slot that the node has reserved for a campaign.
	stranded bool // The last try found that this replica could not campaign, or not win.
	yielded  bool // The last try tied with another replica's, which goes first.
	newborn  bool // The range has not had a leader yet.

	pardonAt clock.Time // See heardLeaderless. Zero if no other replica is known to lack a leader.

	lastChange ranges.Index // No change of membership is later in the log.
	checkAt    clock.Time   // For learners.
}

func (e *election) restart() {
	e.at, e.tries, e.slotted, e.stranded, e.newborn = 0, 0, false, false, false
}

// reconsider ends a stranded replica's long wait, as it may be able to campaign now.
func (e *election) reconsider() {
	if e.stranded {
		e.restart()
	}
}

// advanceFollower does the duties of a replica that does not lead.
func (r *Replica) advanceFollower() {
	e := &r.election
	if !r.supportsLeader() {
		if !r.majorityLive() {
			r.refuseCalls(wire.Unavailable)
		}
		r.pardonIfDue()
		r.seekLeader()
		return
	}
	e.restart()
	e.pardonAt = 0
	r.refuseCalls(wire.NotLeader)
	r.reportWarmth()
	// A learner never campaigns, so it would not find out if it had missed the notice of its removal.
	if r.self().Role == ranges.Learner && r.due(e.checkAt) {
		if e.checkAt != 0 {
			r.checkLeader()
		}
		e.checkAt = r.env.Now().Add(learnerCheck)
		r.due(e.checkAt)
	}
}

func (r *Replica) seekLeader() {
	e, now := &r.election, r.env.Now()
	if e.at == 0 {
		e.at = now.Add(r.campaignDelay())
	}
	if !r.due(e.at) {
		return
	}
	e.stranded = r.self().Role == ranges.Learner || r.env.Resigning || !r.majorityLive()
	switch {
	case r.disk.needed > r.env.Log.Synced() && len(r.disk.held) > 0:
		return // The last try has not left yet. The sync will bring us back.
	case e.stranded && r.role != raft.StateCandidate:
		r.denyLeadingToAll()
	case !r.due(r.env.Peers.VotesFrom()):
		return
	case !e.slotted:
		e.at, e.slotted = r.env.ElectionSlot(), true
		r.seekLeader()
		return
	default:
		e.yielded = false
		r.raft.Campaign()
	}
	// Only a change in liveness or membership can help a stranded replica, and those wake it.
	doublings := min(e.tries, 2)
	if e.stranded {
		doublings = min(e.tries, 6)
	}
	e.at, e.slotted, e.tries = now.Add(r.jitter(electionTime<<doublings)), false, min(e.tries+1, 100)
	r.due(e.at)
}

// campaignDelay returns how long to wait before campaigning. The voters campaign one electionTime
// apart, in an order that differs by range. So votes rarely split, and the leaderships of a lost
// node spread over the other nodes.
//
// A voter whose node is out of touch with this one has no place in the order: it is often the leader
// that has just stepped down for that very reason. Voters whose nodes abstain from leading come after
// the rest, and a leader that has just made way for another comes last of all.
//
// In a joint range, the voters that stay come before the two that change places. A range has a majority
// although both of those are faulty, and it has no time to find that out by electing each in turn.
func (r *Replica) campaignDelay() time.Duration {
	if r.wasIgnored && r.madeWay != r.id && r.env.Peers.Abstains(r.env.Now()) {
		return r.jitter(electionTime/10) + ranges.Copies*electionTime // Another node may abstain for a fault that has ended.
	}
	return r.campaignDelayWithout(0)
}

// campaignDelayWithout is campaignDelay, with a replica that cannot win left out of the order.
func (r *Replica) campaignDelayWithout(loser ranges.ReplicaID) time.Duration {
	// Even the first waits a moment, for the other voters' support to run out too.
	moment := r.jitter(electionTime / 10)
	if r.madeWay == r.id {
		return moment + (ranges.Copies+1)*electionTime
	}
	order := campaignOrder{rank: campaignRank(r.self().Role, r.env.Peers.Abstains(r.env.Now()))}
	for _, other := range r.state.Desc.Replicas {
		if other.ID == r.id {
			order.addSelf()
			continue
		}
		peer := r.env.Peers.Peer(other.Node)
		if other.Role != ranges.Learner && other.ID != r.madeWay && other.ID != loser && peer.GivenEpoch() != 0 && peer.Live() {
			order.addRival(campaignRank(other.Role, peer.Abstains()))
		}
	}
	return moment + time.Duration(order.place(r.Range()))*electionTime
}

// compareCandidate compares this replica's log with that of a candidate that asks for a pre-vote.
//
// If the candidate's log is shorter, it cannot win, so this replica campaigns at once and does not
// wait for its place in the order. It does so even after its own pre-votes have failed, perhaps only
// because the candidate still supported a leader then. If this node abstains, the replica keeps its
// place behind all voters but the candidate, and only cuts its backoff short.
//
// If both ask at once with equal logs, each would grant the other's pre-vote and then vote
// for itself. The one with the higher ID gives up this try instead.
func (r *Replica) compareCandidate(m *raftpb.Message) {
	e, last := &r.election, r.log.Last()
	term, _ := r.log.Term(last)
	length := cmp.Or(cmp.Compare(ranges.Term(m.GetLogTerm()), term), cmp.Compare(ranges.Index(m.GetIndex()), last))
	if length == 0 && r.role == raft.StatePreCandidate && ranges.Term(m.GetTerm()) == r.term+1 && m.GetFrom() < uint64(r.id) {
		e.yielded = true
	}
	waiting := e.tries == 0 || r.role == raft.StatePreCandidate
	if length >= 0 || !waiting || e.slotted || r.madeWay == r.id {
		return
	}
	switch now := r.env.Now(); {
	case !r.env.Peers.Abstains(now):
		e.at = now
	case e.tries > 0:
		e.at = min(e.at, now.Add(r.campaignDelayWithout(ranges.ReplicaID(m.GetFrom()))))
	}
}

// jitter returns between one and one and a half times d.
func (r *Replica) jitter(d time.Duration) time.Duration {
	return d + time.Duration(r.env.Rand.Int64N(int64(d/2)))
}

// deferCampaign puts off this replica's campaign, to leave time for an election that is under way.
func (r *Replica) deferCampaign() {
	if soonest := r.env.Now().Add(electionTime); r.election.at < soonest {
		r.election.at, r.election.slotted = r.env.Now().Add(r.jitter(3*electionTime/2)), false
	}
}

// awaitVotes gives the votes of a new candidate as long as its try gave the pre-votes. With
// only what is left of the try, a voter that is slow to answer would always vote too late.
func (r *Replica) awaitVotes() {
	if e := &r.election; e.tries > 1 && !e.slotted {
		e.at = max(e.at, r.env.Now().Add(r.jitter(electionTime<<min(e.tries-1, 2))))
	}
}

// PlanFirstElection sets when a range that has just split off campaigns: at once on the node that
// led the range that split, and on the others only if that fails.
func (r *Replica) PlanFirstElection(lead bool) {
	r.election.newborn = true
	if lead {
		r.election.at = r.env.Now()
	} else {
		r.election.at = r.election.at.Add(3 * electionTime)
	}
}

func (r *Replica) majorityLive() bool {
	return r.state.Desc.Quorum(func(other ranges.Replica) bool {
		return other.ID == r.id || r.env.Peers.Peer(other.Node).Live()
	})
}

// commitHint returns what another replica needs for adoptCommit.
func (r *Replica) commitHint() wire.Extra {
	term, _ := r.log.Term(r.commit)
	return wire.Extra{Term: r.term, Commit: r.commit, CommitTerm: term}
}

// adoptChange is adoptCommit, if the log may hold a change of membership that this
// replica does not know to have committed.
//
// Without it a range can deadlock with all but its leader up: only a demoted voter
// knows that the joint configuration ended, so it cannot campaign, while the others
// still need its vote and have a shorter log.
func (r *Replica) adoptChange(from ranges.ReplicaID, hint wire.Extra) {
	if r.commit < r.election.lastChange {
		r.adoptCommit(from, hint)
	}
}

// adoptCommit learns from a replica that does not lead how far the log committed.
func (r *Replica) adoptCommit(from ranges.ReplicaID, hint wire.Extra) {
	if hint.Commit <= r.commit {
		return
	}
	r.handleReady()
	if term, ok := r.log.Term(hint.Commit); !ok || term != hint.CommitTerm || r.lead != nil || r.supportsLeader() {
		return
	}
	// The term rises with the commit index, for the reason given on statemachine.State.Term.
	r.raft.AdoptCommit(from, max(r.term, hint.Term), hint.Commit)
	r.handleReady()
}
