package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/liveness"
)

// How long a leader lets a follower stay silent before it sends a Raft heartbeat.
const (
	lostAfter   = 200 * time.Millisecond // It lacks entries: something was lost.
	noticeAfter = time.Second            // It lacks only news that the next write would bring.
	urgentAfter = 10 * time.Millisecond  // A move or a leadership transfer waits for its answer.
)

// A follower is what the leader knows of another replica, voter or not.
type follower struct {
	id   ranges.ReplicaID
	peer *liveness.Peer

	match, applied, hold ranges.Index // From its last answer. match never falls.
	epoch                wire.Epoch   // In which it last said that it supports this leader.

	since   clock.Time // When it last answered, was asked, or began to owe an answer.
	probing bool       // The next append matters even if it is empty.
	warm    bool       // It has cached the range.
	absent  bool       // Its last answer was that it has no data.

	snapshotAt ranges.Index // The position of the snapshot that is being sent to it, or zero.
	outrun     bool         // Its last snapshot was too slow for the range's writes, or for its majority.

	health voterHealth
}

func (l *leadership) follower(id ranges.ReplicaID) *follower {
	for i := range l.followers {
		if l.followers[i].id == id {
			return &l.followers[i]
		}
	}
	return nil
}

// listFollowers matches the followers to the descriptor.
func (r *Replica) listFollowers() {
	followers := make([]follower, 0, len(r.state.Desc.Replicas)-1)
	for _, other := range r.state.Desc.Replicas {
		if known := r.lead.follower(other.ID); known != nil {
			followers = append(followers, *known)
		} else if other.ID != r.id {
			f := follower{id: other.ID, peer: r.env.Peers.Peer(other.Node), since: r.env.Now()}
			f.health = newVoterHealth(&f)
			followers = append(followers, f)
		}
	}
	r.lead.followers = followers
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
	if n := len(m.Entries); n > 0 {
		f.health.sent = max(f.health.sent, ranges.Index(m.Entries[n-1].GetIndex()))
		f.health.inFlight.Observe(r.env.Now(), uint64(f.match), uint64(f.health.sent), health.Limit)
	}
	probing := f.probing
	f.probing = false
	return len(m.Entries) > 0 || probing || (f.applied < l.urgent && l.urgent <= ranges.Index(m.GetCommit()))
}

// heardFollower takes a follower's answer to an append or a Raft heartbeat.
func (r *Replica) heardFollower(id ranges.ReplicaID, m *raftpb.Message, extra wire.Extra) {
	f := r.lead.follower(id)
	if f == nil {
		return
	}
	f.since = r.env.Now()
	f.applied, f.hold, f.warm, f.absent = extra.Applied, extra.Hold, extra.Warm, false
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
	if m.GetReject() {
		f.health.forgetSent() // That append has been answered, and its entries may be the last that f gets.
	}
	if extra.Epoch > f.epoch {
		f.epoch = extra.Epoch
		r.publishLease()
	}
	r.measureAcks(f, health.Limit)
}

// driveFollowers stands in for Raft's heartbeats, for those followers only that are
// up and lack something. When none does, the range falls silent.
func (r *Replica) driveFollowers() {
	l := r.lead
	hold := r.commit
	for i := range l.followers {
		hold = min(hold, l.followers[i].match)
	}
	r.hold = max(r.hold, hold)

	for i := range l.followers {
		f := &l.followers[i]
		timeout := noticeAfter
		switch {
		case !f.peer.Answers() || (r.offering(f.id) && f.match < r.log.Truncated()):
			continue
		case f.epoch != f.peer.Epoch():
			timeout = lostAfter
		case r.spare(f):
			continue
		case f.match < l.last:
			timeout = lostAfter
		case f.applied >= r.commit && f.hold >= r.hold:
			continue
		case f.id == l.transfer.to || f.id == r.state.Desc.Move.Target:
			timeout = urgentAfter
		}
		if r.due(f.since.Add(timeout)) {
			r.sendRaftHeartbeat(f)
			r.due(f.since.Add(timeout))
		}
	}
}

// sendRaftHeartbeat tells f what has committed. Its answer names its epoch of support, and makes
// Raft resend what it lacks.
func (r *Replica) sendRaftHeartbeat(f *follower) {
	f.since = r.env.Now()
	heartbeat := r.newMessage(raftpb.MsgHeartbeat, f.id)
	heartbeat.Commit = new(uint64(min(f.match, r.commit))) // Past match, its log may not be ours.
	r.send(heartbeat)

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

// reassure sends a Raft heartbeat to a follower that is not sure that it has a leader.
func (r *Replica) reassure(id ranges.ReplicaID) {
	if f := r.lead.follower(id); f != nil {
		r.sendRaftHeartbeat(f)
	}
}

// recheck has driveFollowers send a follower a Raft heartbeat at once, if it lacks anything.
func (r *Replica) recheck(id ranges.ReplicaID) {
	if f := r.lead.follower(id); f != nil {
		f.since = 0
	}
}
