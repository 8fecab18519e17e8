package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica/fitness"
	"github.com/drover-kv/drover/internal/kv/replica/logonly"
	"github.com/drover-kv/drover/internal/kv/replica/view"
)

// urgentAfter replaces view.NoticeAfter while a move or a leadership transfer waits for the follower's answer.
const urgentAfter = 10 * time.Millisecond

// worthSending drops the empty appends with which Raft announces each commit. They
// and their answers are half its messages, and the next write brings the same news.
func (l *leadership) worthSending(m *raftpb.Message) bool {
	f := l.Follower(ranges.ReplicaID(m.GetTo()))
	if f == nil || m.GetType() != raftpb.MsgApp {
		return true
	}
	if l.health.Spare(f) {
		return false
	}
	probing := f.Probing
	f.Probing = false
	return len(m.Entries) > 0 || probing || (f.Applied < l.Urgent && l.Urgent <= ranges.Index(m.GetCommit()))
}

// heardFollower takes a follower's answer to an append or a Raft heartbeat.
func (r *Replica) heardFollower(id ranges.ReplicaID, m *raftpb.Message, extra wire.Extra) {
	f := r.lead.Follower(id)
	if f == nil {
		return
	}
	f.Since = r.env.Now()
	f.Applied, f.Hold, f.Warm, f.Absent = extra.Applied, extra.Hold, extra.Warm, false
	f.LogOnly = extra.Applied == 0
	switch index := ranges.Index(m.GetIndex()); {
	case m.GetType() == raftpb.MsgHeartbeatResp:
		f.Probing = f.Match < r.lead.Last
	case !m.GetReject():
		f.Match = max(f.Match, index)
		if !f.LogOnly {
			r.copies.HeardFollower(&r.Own, id, index)
		}
	case index <= r.Log.Truncated() && index > f.Match:
		r.sender().Offer(id)
	default:
		f.Probing, f.Hint = true, ranges.Index(m.GetRejectHint())
	}
	if f.SkipsTo != 0 && f.Match >= f.SkipsTo {
		(*spender)(r).leaveBacklog(f)
	}
	if f.LogOnly && !r.offers.UnderWay(id) {
		r.sender().Offer(id)
	}
	if extra.Epoch > f.Epoch {
		f.Epoch = extra.Epoch
		r.publishLease()
	}
	r.lead.health.Heard(f, m.GetReject())
}

// driveFollowers stands in for Raft's heartbeats, for those followers only that are
// up and lack something. When none does, the range falls silent.
func (r *Replica) driveFollowers() {
	l := r.lead
	hold := r.Commit
	for i := range l.Followers {
		hold = min(hold, l.Followers[i].Match)
	}
	r.hold = max(r.hold, hold)

	for i := range l.Followers {
		f := &l.Followers[i]
		if f.Skipped && f.Peer.Answers() {
			(*spender)(r).resume(f)
		}
		if logonly.ShouldSkip(&l.health, f, r.Commit < l.Last || l.lacksCredit) {
			r.inviteOverBacklog(f.ID, f.Peer.Node)
		}
		timeout := view.NoticeAfter
		switch {
		case !f.Peer.Answers() || f.Disowns() || (r.offers.UnderWay(f.ID) && f.Match < r.Log.Truncated()):
			continue
		case f.Epoch != f.Peer.Epoch():
			timeout = view.LostAfter
		case r.lead.health.Spare(f) || f.Skipped:
			continue
		case f.Match < l.Last:
			timeout = view.LostAfter
		case f.Applied >= r.Commit && f.Hold >= r.hold:
			continue
		case f.ID == l.transfer.Successor() || f.ID == r.State.Desc.Move.Target:
			timeout = urgentAfter
		}
		// Thousands of ranges that asked again would be most of a long queue. But each must ask before its excuse ends with that queue.
		if delay := f.Peer.Delay(r.env.Now()); delay > 0 && f.Peer.State() != health.Up {
			timeout = max(timeout, min(delay, fitness.IgnoredAfter/2))
			r.due(r.env.Now().Add(fitness.IgnoredAfter / 4))
		}
		if r.repeatIsDue(f, timeout) {
			r.sendRaftHeartbeat(f)
			r.repeatIsDue(f, timeout)
		}
	}
}

// repeatIsDue is due for the next Raft heartbeat to f.
func (r *Replica) repeatIsDue(f *view.Follower, timeout time.Duration) bool {
	if timeout == urgentAfter {
		return r.due(f.Since.Add(timeout))
	}
	return r.Overdue(f.Since.Add(timeout))
}

// sendRaftHeartbeat tells f what has committed. Its answer names its epoch of support, and makes
// Raft resend what it lacks.
func (r *Replica) sendRaftHeartbeat(f *view.Follower) {
	f.Since = r.env.Now()
	r.send(r.raft.Heartbeat(f.ID, r.Term, min(f.Match, r.Commit))) // Past match, its log may not be ours.
	r.probePastGap(f)
}

// probePastGap asks whether f can go on from the oldest entry that remains, since Raft falls silent when those that it would try
// are gone. If not, f needs a snapshot. One that has skipped its backlog is asked from there: Raft would first wait to read that.
func (r *Replica) probePastGap(f *view.Follower) {
	oldest := r.Log.Truncated()
	if f.Absent || f.LogOnly || f.Applied >= f.SkipsTo {
		oldest = max(oldest, f.SkipsTo)
	}
	if f.Match < oldest {
		term, _ := r.Log.Term(oldest)
		probe := r.NewMessage(raftpb.MsgApp, f.ID)
		probe.Index, probe.LogTerm, probe.Commit = new(uint64(oldest)), new(uint64(term)), new(uint64(oldest))
		f.Probing = true
		r.send(probe)
	}
}

// reassure sends a Raft heartbeat to a follower that is not sure that it has a leader. One whose
// node has ended its support on purpose gets none: it would end each campaign before the votes arrive.
func (r *Replica) reassure(id ranges.ReplicaID) {
	if f := r.lead.follower(id); f != nil && !f.Disowns() {
		r.sendRaftHeartbeat(f)
	}
}

// recheck has driveFollowers send a follower a Raft heartbeat at once, if it lacks anything.
func (l *leadership) recheck(id ranges.ReplicaID) {
	if f := l.Follower(id); f != nil {
		f.Since = 0
	}
}
