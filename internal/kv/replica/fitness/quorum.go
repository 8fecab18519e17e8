package fitness

import (
	"cmp"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/replica/view"
)

// quorumGrace is how long a leader goes without a quorum before it steps down.
const quorumGrace = 200 * time.Millisecond

// HasQuorum reports whether the leader has a quorum, and if not, whether it has waited long enough to step down.
func (j *Judge) HasQuorum() (has, givesUp bool) {
	if j.hasQuorum() {
		j.cutOffAt = 0
		return true, false
	}
	j.cutOffAt = cmp.Or(j.cutOffAt, j.Now())
	// One that is ignored has waited long enough.
	return false, !mutant.On("lead-on-without-a-majority") && (j.Ignored() || j.Overdue(j.cutOffAt.Add(quorumGrace)))
}

// CutOff reports whether the leader had no quorum when HasQuorum last looked.
func (j *Judge) CutOff() bool { return j.cutOffAt != 0 }

// hasQuorum reports whether the leader should go on leading. It stands in for Raft's CheckQuorum, and
// has no part in the safety of the lease. It takes a majority of voters whose nodes are live, and that
// do not ignore this leader.
//
// A voter with a stalled disk normally counts. It does not while the range commits nothing and
// another leader might find a better majority.
// Nor does a full one, while the range commits nothing and another voter ignores this leader: it may have
// been sent nothing until just now, and the range has waited long enough.
//
// A voter whose node is late counts as if it were live, if the leader bearsLateness.
func (j *Judge) hasQuorum() bool {
	stuck := (j.Commit < j.Last || j.polls()) && j.progress.Silence(j.Now()) > 0 || j.StalledOut() // Then no write is admitted.
	choosy := stuck && j.mayMissAMajority()
	ignored := stuck && j.Ignored()
	return j.State.Desc.Quorum(func(other ranges.Replica) bool {
		f := j.Follower(other.ID)
		if f == nil {
			return true
		}
		live := (f.Peer.Live() || f.Peer.Late() && j.bearsLateness()) && !f.Disowns()
		return live && (mutant.On("ignored-leader-stays") || !j.Ignores(f)) && !(choosy && f.Peer.Stalled()) && !(ignored && f.Peer.Full())
	})
}

// Ignores reports whether f has long acknowledged nothing, although it seems able to: then
// the fault may be this leader's. A node that works through a long queue of this one's messages
// is overloaded instead, and would serve another leader no sooner. That explains a silence
// of three times its delay, which is enough to find that an append was lost, and send it again.
// One that is sent nothing while its node keeps granting credit to other ranges owes no answer.
func (j *Judge) Ignores(f *view.Follower) bool {
	now := j.Now()
	silence := j.voter(f).acks.Silence(now)
	waits := f.Skipped && now.Sub(f.Peer.Credit.For(f.SkippedBulk).AnsweredAt()) < IgnoredAfter/2
	overloaded := (waits || silence < 3*f.Peer.Delay(now)) && !mutant.On("overload-deposes-leader")
	return !j.voter(f).excused && (silence >= IgnoredAfter+j.Peers.Slack() && !overloaded || j.overtaken(f))
}

// overtaken reports whether f has long owed the acknowledgement of an append, while probes that left well
// after it were answered at once. They wait in the same queues, so no overload explains that, and
// it makes no difference that earlier appends still trickle through. Bulk has a queue of its own, which is waited for if no other leader would help.
func (j *Judge) overtaken(f *view.Follower) bool {
	now := j.Now()
	return j.voter(f).inFlight.Waited(now) >= IgnoredAfter && f.Peer.PromptFor(now.Add(-IgnoredAfter)) >= IgnoredAfter/4 &&
		!(f.Match < f.BulkThrough && j.onlySourceOf(f))
}

// mute reports whether f's disk has stalled, or f has acknowledged nothing for a while, whatever the cause.
// Offers of snapshots excuse the silence of one without data, but it may need a snapshot of what has yet to commit.
func (j *Judge) mute(f *view.Follower) bool {
	silence := j.voter(f).acks.Silence(j.Now())
	if f.Absent {
		silence = j.voter(f).acks.Waited(j.Now())
	}
	return f.Peer.Stalled() || silence >= IgnoredAfter/2
}

// Ignored reports whether some follower ignores this leader.
func (j *Judge) Ignored() bool {
	return slices.ContainsFunc(j.Followers, func(f view.Follower) bool { return j.Ignores(&f) })
}

// CatchingUp reports whether some voter lacks entries, and is getting them. The silence of one that is
// gone, stalled or sent nothing is excused, and so says nothing.
func (j *Judge) CatchingUp() bool {
	return slices.ContainsFunc(j.Followers, func(f view.Follower) bool {
		member, _ := j.State.Desc.Replica(f.ID)
		takesEntries := f.Peer.Answers() && !f.Peer.Stalled() && !f.Disowns() && !j.Spare(&f)
		return member.Role != ranges.Learner && f.Match < j.Last && takesEntries && j.voter(&f).acks.Silence(j.Now()) < IgnoredAfter/2
	})
}

// mayMissAMajority reports whether some follower is out of this leader's reach, and an election could put it in
// the place of a stalled one. That takes a third with a working disk, which may reach it. Or else it is heard here,
// and only withholds its support, which a new term would restore.
func (j *Judge) mayMissAMajority() bool {
	unreached, working, heard := 0, 0, false
	for i := range j.Followers {
		if peer := j.Followers[i].Peer; !peer.Live() || j.Followers[i].Disowns() {
			unreached, heard = unreached+1, heard || peer.HeardLately(j.Now())
		} else if j.Ignores(&j.Followers[i]) {
			unreached++
		} else if !peer.Stalled() {
			working++
		}
	}
	return unreached > 0 && (unreached+working > 1 || heard)
}

// bearsLateness reports whether the leader may rest on voters that are too late to give it a lease, as long
// as the range commits. If they have become late under it and are a quorum without it, the fault is probably
// its own. If they were late from the start, it has won although they were, and another would do no better.
func (j *Judge) bearsLateness() bool {
	return j.progress.Silence(j.Now()) < health.Limit && (j.electedLate || !j.quorumOfFollowers(func(f *view.Follower) bool { return f.Peer.Answers() }))
}

// NeedsLateVoter reports whether the voters that give this leader a steady lease are no majority.
func (j *Judge) NeedsLateVoter() bool {
	return slices.ContainsFunc(j.Followers, func(f view.Follower) bool { return f.Peer.Late() }) && !j.State.Desc.Quorum(func(other ranges.Replica) bool {
		f := j.Follower(other.ID)
		return f == nil || (f.Peer.Live() && !f.Peer.Late())
	})
}

// StalledOut reports whether some disk has stalled, and the live voters whose disks work are no majority.
func (j *Judge) StalledOut() bool {
	own := j.Peers.Stalled()
	if !own && !slices.ContainsFunc(j.Followers, func(f view.Follower) bool { return f.Peer.Stalled() }) {
		return false
	}
	return !j.State.Desc.Quorum(func(other ranges.Replica) bool {
		if f := j.Follower(other.ID); f != nil {
			return f.Peer.Answers() && !f.Peer.Stalled()
		}
		return !own
	})
}
