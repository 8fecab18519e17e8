package replica

import (
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// quorumGrace is how long a leader outlasts its majority's support.
const quorumGrace = 200 * time.Millisecond

// A leadership is all that a replica keeps for one term as leader.
type leadership struct {
	followers []follower

	// first is this term's first entry. Only once it is applied does the leader
	// know that it has every write of its predecessors, and start to serve.
	first   ranges.Index
	last    ranges.Index // The last entry proposed.
	change  ranges.Index // The last entry that may change the descriptor.
	urgent  ranges.Index // The last entry whose commit followers must hear of at once.
	serving bool

	cutOffAt clock.Time     // Since when it has had no majority, or zero.
	progress health.Meter   // Of applying what it has proposed.
	commits  health.Verdict // As the Report has it.

	awaitedHeartbeat uint64 // The count of heartbeats heard when reads last began to wait for one.

	lookahead lookahead
	proposals []proposal

	backlog  backlog
	move     moveProgress
	transfer leaderTransfer
	split    *splitRequest
	meter    meter
}

func (r *Replica) becomeLeader() {
	now, last := r.env.Now(), r.log.Last()
	r.lead = &leadership{first: last, last: last, change: last, commits: health.Unproven}
	r.lead.move.progressAt = now
	r.support, r.madeWay = leaseSupport{}, 0
	if r.election.tries > 0 && !r.election.newborn {
		r.env.Elections.Add(1)
	}
	r.election.restart()
	r.election.pardonAt, r.wasIgnored = 0, false
	r.listFollowers()
	r.env.Leaders.Add(1)
	r.env.Notify(r.Event(Elected))
	r.env.Rerouted(r)
	r.schedule()
}

// stepDown ends the leadership. Writes in the log may yet commit under another
// leader; calls that were still waiting go on waiting, to learn who that is.
func (r *Replica) stepDown() {
	l := r.lead
	r.lease.Store(nil)
	r.traffic.sample.Store(nil)
	r.lead = nil
	r.env.Leaders.Add(-1)
	for _, p := range l.proposals {
		r.giveUp(p)
	}
	if l.split != nil {
		l.split.finish(nil, ErrNotLeader)
	}
	r.env.Notify(r.Event(SteppedDown))
	r.schedule()
}

// forceStepDown ends the lease and makes Raft give up the leadership, which leads to stepDown.
func (r *Replica) forceStepDown() {
	r.lease.Store(nil)
	r.raft.StepDown()
	r.handleReady()
}

// Leads reports whether the replica leads, and has caught up enough to serve.
func (r *Replica) Leads() (ranges.Term, bool) { return r.term, r.lead != nil && r.lead.serving }

// advanceLeader does the duties of a leader.
func (r *Replica) advanceLeader() {
	l := r.lead
	if !l.serving && r.state.Applied >= l.first {
		l.serving = true
		r.publishLease()
	}
	r.expireProposals()
	r.judge()
	if !r.hasQuorum() {
		if l.cutOffAt == 0 {
			l.cutOffAt = r.env.Now()
		}
		if r.ignored() || r.due(l.cutOffAt.Add(quorumGrace)) { // One that is ignored has waited long enough.
			r.loseQuorum()
		}
		return
	}
	l.cutOffAt = 0
	if l.serving {
		r.serveReads()
		r.driveTransfer()
		if r.lead == nil {
			return
		}
		if l.transfer.phase < draining {
			r.proposeWrites()
			r.driveMove()
			r.driveSplit()
			r.driveMeter()
			r.forgetIfIdle()
		}
	}
	r.tendFollowers()
}

// mayPropose is the check for proposals that come from outside Advance.
func (r *Replica) mayPropose() error {
	r.schedule()
	r.handleReady()
	switch {
	case r.lead == nil:
		return ErrNotLeader
	case !r.lead.serving || r.lead.transfer.phase >= draining:
		return ErrBusy
	}
	return nil
}

// propose appends an entry with the given payload, and returns its index.
func (r *Replica) propose(data []byte) ranges.Index { return r.proposed(r.raft.Propose(data)) }

func (r *Replica) proposed(err error) ranges.Index {
	if err != nil {
		panic(r.String() + " is leading, but Raft dropped its proposal: " + err.Error())
	}
	l := r.lead
	for i := range l.followers {
		if f := &l.followers[i]; f.match == l.last {
			f.since = r.env.Now()
		}
	}
	l.last++
	for i := range l.followers {
		r.measureAcks(&l.followers[i], health.Limit)
	}
	r.measureProgress()
	return l.last
}
