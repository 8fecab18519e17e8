package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/liveness"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/wire"
)

// How long a leader lets a follower stay silent before it sends a heartbeat.
const (
	lostAfter   = 200 * time.Millisecond // It lacks entries: something was lost.
	noticeAfter = time.Second            // It lacks only news that the next write would bring.
	urgeAfter   = 10 * time.Millisecond  // A move or a handover waits for its answer.

	// quorumGrace is how long a leader outlasts its majority's support.
	quorumGrace = 200 * time.Millisecond
)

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
	triedAt clock.Time // When it last wrote to its log while it could not serve.

	cutOffAt  clock.Time   // Since when no majority has been live, or zero.
	committed ranges.Index // As of the last look at that.

	awaitedBeat uint64 // The count of beats heard when reads last began to wait for one.

	lookahead lookahead
	proposals []proposal
	clockedAt clock.Time // How far the range's clock has been advanced.

	backlog  backlog
	move     moveProgress
	handover handover
	split    *splitRequest
	meter    meter
}

// A follower is what the leader knows of another replica, voter or not.
type follower struct {
	id   ranges.ReplicaID
	node *liveness.Peer

	match, applied, hold ranges.Index
	epoch                wire.Epoch // Of its promise.

	since   clock.Time // When it last answered, was asked, or began to owe an answer.
	probing bool       // The next append matters even if it is empty.
}

func (l *leadership) follower(id ranges.ReplicaID) *follower {
	for i := range l.followers {
		if l.followers[i].id == id {
			return &l.followers[i]
		}
	}
	return nil
}

func (r *Replica) takeOffice() {
	now, last := r.node.Now(), r.log.Last()
	r.lead = &leadership{first: last, last: last, change: last, triedAt: now}
	r.lead.move.progressAt = now
	r.promise = promise{}
	if r.election.tries > 0 && !r.election.newborn {
		r.node.Elections++
	}
	r.election.restart()
	r.listFollowers()
	r.node.Leaders++
	r.node.Notify(r.Event(Elected))
	r.node.Rerouted(r)
	r.schedule()
}

// listFollowers matches the followers to the descriptor.
func (r *Replica) listFollowers() {
	followers := make([]follower, 0, len(r.state.Desc.Replicas)-1)
	for _, other := range r.state.Desc.Replicas {
		if known := r.lead.follower(other.ID); known != nil {
			followers = append(followers, *known)
		} else if other.ID != r.id {
			followers = append(followers, follower{id: other.ID, node: r.node.Peers.Peer(other.Node), since: r.node.Now()})
		}
	}
	r.lead.followers = followers
}

// abdicate ends the leadership. Writes in the log may yet commit under another
// leader; calls that were still waiting go on waiting, to learn who that is.
func (r *Replica) abdicate() {
	l := r.lead
	r.lease.Store(nil)
	r.traffic.sample.Store(nil)
	r.lead = nil
	r.node.Leaders--
	for _, p := range l.proposals {
		r.giveUp(p)
	}
	if l.split != nil {
		l.split.finish(nil, ErrNotLeader)
	}
	r.node.Notify(r.Event(SteppedDown))
	r.schedule()
}

// stepDown makes Raft give up the leadership. The first check clears its record of
// who has answered, so the second finds that nobody has.
func (r *Replica) stepDown() {
	r.lease.Store(nil)
	for range 2 {
		r.step(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
	r.handleReady()
}

// Leads reports whether the replica leads, and has caught up enough to serve.
func (r *Replica) Leads() (ranges.Term, bool) { return r.term, r.lead != nil && r.lead.serving }

// rule does the duties of a leader.
func (r *Replica) rule() {
	l := r.lead
	if !l.serving && r.state.Applied >= l.first {
		l.serving = true
		r.publishLease()
	}
	r.tryDisk()
	r.expireProposals()
	if !r.majorityBehind() {
		if l.cutOffAt == 0 {
			l.cutOffAt = r.node.Now()
		}
		if r.due(l.cutOffAt.Add(quorumGrace)) {
			r.stepDown()
		}
		return
	}
	l.cutOffAt = 0
	if l.serving {
		r.serveReads()
		r.driveHandover()
		if r.lead == nil {
			return
		}
		if l.handover.phase < draining {
			r.proposeWrites()
			r.driveMove()
			r.driveSplit()
			r.driveMeter()
		}
	}
	r.tendFollowers()
}

// tryDisk has a leader that cannot serve yet keep writing. It proposes nothing, and may
// be waiting for a snapshot that is stuck on its own disk. Only a sync would show that.
func (r *Replica) tryDisk() {
	if l := r.lead; !l.serving && r.due(l.triedAt.Add(lostAfter)) {
		r.log.Append(r.hardState(), nil)
		l.triedAt = r.node.Now()
		r.due(l.triedAt.Add(lostAfter))
	}
}

// majorityBehind reports whether to go on leading. That takes a live majority. If it
// has stalled disks in it and commits nothing, while some voter is out of our reach,
// the others may well have a better one.
func (r *Replica) majorityBehind() bool {
	l, d := r.lead, r.state.Desc
	stuck := r.commit < l.last && r.commit == l.committed
	l.committed = r.commit
	choosy := stuck && slices.ContainsFunc(l.followers, func(f follower) bool { return !f.node.Live() })
	return d.Quorum(func(other ranges.Replica) bool {
		f := l.follower(other.ID)
		return f == nil || (f.node.Live() && !(choosy && f.node.Stalled()))
	})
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
			f.since = r.node.Now()
		}
	}
	l.last++
	return l.last
}

// worthSending drops the empty appends with which Raft announces each commit. They
// and their answers are half its messages, and the next write brings the same news.
func (r *Replica) worthSending(m *raftpb.Message) bool {
	l := r.lead
	f := l.follower(ranges.ReplicaID(m.GetTo()))
	if f == nil || m.GetType() != raftpb.MsgApp {
		return true
	}
	if r.spare(f) {
		return false
	}
	probing := f.probing
	f.probing = false
	return len(m.Entries) > 0 || probing || (f.applied < l.urgent && l.urgent <= ranges.Index(m.GetCommit()))
}

func (r *Replica) heardFollower(id ranges.ReplicaID, m *raftpb.Message, extra wire.Extra) {
	f := r.lead.follower(id)
	if f == nil {
		return
	}
	f.since = r.node.Now()
	f.applied, f.hold = extra.Applied, extra.Hold
	switch index := ranges.Index(m.GetIndex()); {
	case m.GetType() == raftpb.MsgHeartbeatResp:
		f.probing = f.match < r.lead.last
	case !m.GetReject():
		f.match = max(f.match, index)
	case index <= r.log.Truncated() && index > f.match:
		r.offerSnapshot(id)
	default:
		f.probing = true
	}
	if extra.Epoch > f.epoch {
		f.epoch = extra.Epoch
		r.publishLease()
	}
}

// tendFollowers stands in for Raft's heartbeats, for those followers only that are
// up and lack something. When none does, the range falls silent.
func (r *Replica) tendFollowers() {
	l := r.lead
	hold := r.commit
	for i := range l.followers {
		hold = min(hold, l.followers[i].match)
	}
	r.hold = max(r.hold, hold)

	for i := range l.followers {
		f := &l.followers[i]
		patience := noticeAfter
		switch {
		case !f.node.Live() || (r.Offering(f.id) && f.match < r.log.Truncated()):
			continue
		case f.epoch != f.node.Epoch():
			patience = lostAfter
		case r.spare(f):
			continue
		case f.match < l.last:
			patience = lostAfter
		case f.applied >= r.commit && f.hold >= r.hold:
			continue
		case f.id == l.handover.to || f.id == r.state.Desc.Move.Target:
			patience = urgeAfter
		}
		if r.due(f.since.Add(patience)) {
			r.heartbeat(f)
			r.due(f.since.Add(patience))
		}
	}
}

// heartbeat tells f what has committed. Its answer renews its promise, and makes
// Raft resend what it lacks.
func (r *Replica) heartbeat(f *follower) {
	f.since = r.node.Now()
	beat := r.newMessage(raftpb.MsgHeartbeat, f.id)
	beat.Commit = new(uint64(min(f.match, r.commit))) // Past match, its log may not be ours.
	r.send(beat)

	// Raft falls silent when the entries that it would try are gone. Ask whether f
	// can go on from the oldest that remain; if not, it needs a snapshot.
	if oldest := r.log.Truncated(); f.match < oldest {
		term, _ := r.log.Term(oldest)
		probe := r.newMessage(raftpb.MsgApp, f.id)
		probe.Index, probe.LogTerm, probe.Commit = new(uint64(oldest)), new(uint64(term)), new(uint64(oldest))
		f.probing = true
		r.send(probe)
	}
}

// recall answers a follower that has lost sight of its leader.
func (r *Replica) recall(id ranges.ReplicaID) {
	if f := r.lead.follower(id); f != nil {
		r.heartbeat(f)
	}
}

// recheck has a follower asked at once for whatever it owes.
func (r *Replica) recheck(id ranges.ReplicaID) {
	if f := r.lead.follower(id); f != nil {
		f.since = 0
	}
}
