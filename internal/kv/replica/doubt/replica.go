package doubt

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/kv/replica/view"
)

// askEvery is how often a replica in doubt asks the other voters where they stand.
const askEvery = 300 * time.Millisecond

// A Doubt is the state of a replica whose store has started in doubt. A nil Doubt is that of any other replica.
type Doubt struct {
	*view.Own
	inquiry *Inquiry // Nil once the replica has caught up.
	askAt   clock.Time

	// Once it has caught up: what it must apply and sync for that to last.
	apply ranges.Index
	sync  raftlog.Position
}

// New returns the doubt of a replica that has just been opened.
func New(o *view.Own) *Doubt { return &Doubt{Own: o, inquiry: NewInquiry(o.Self)} }

// Inherit takes over the answers that the same replica had before a snapshot or a skip. A voter that gave one may be down by now.
func (d *Doubt) Inherit(previous *Doubt) {
	if d.Active() && previous.Active() {
		d.inquiry = previous.inquiry
	}
}

// Active reports whether the replica has yet to catch up.
func (d *Doubt) Active() bool { return d != nil && d.inquiry != nil }

// Lasts reports whether the doubt is Active, or would be again after a crash that left the log as far as synced.
func (d *Doubt) Lasts(synced raftlog.Position) bool {
	return d != nil && (d.Active() || d.State.Applied < d.apply || synced < d.sync)
}

// Silent returns the nodes of the voters that have yet to answer. The doubt must be Active.
func (d *Doubt) Silent() []ranges.NodeID { return d.inquiry.Silent(d.Desc()) }

// Ask returns the replicas that are due to be asked where they stand. It asks again and again, since a voter that
// crashes may lose the end of its log. strangers are those that have been heard of beside the descriptor.
func (d *Doubt) Ask(strangers []ranges.Replica) []ranges.Replica {
	if !d.Active() || d.askAt != 0 && !d.Overdue(d.askAt) {
		return nil
	}
	asked := d.inquiry.Voters(d.Desc())
	// Perhaps only a replica that has become a voter since has the descriptor that says so.
	for _, other := range slices.Concat(d.Desc().Replicas, strangers) {
		if other.ID != d.Self && !slices.ContainsFunc(asked, func(a ranges.Replica) bool { return a.ID == other.ID }) {
			asked = append(asked, other)
		}
	}
	d.askAt = d.Now().Add(askEvery)
	d.Overdue(d.askAt)
	return asked
}

// Question returns what to send to those that Ask has returned.
func (d *Doubt) Question(to ranges.ReplicaID) wire.Message {
	extra := wire.Extra{Hold: d.inquiry.WantsEntryAfter(d.Desc(), d.Term)}
	if d.Receipt() != "" || d.State.Dated() { // It wants their ages too.
		extra.Commit = d.Log.Last()
		extra.CommitTerm, _ = d.Log.Term(extra.Commit)
	}
	return wire.Message{Kind: wire.KindAskLog, Range: d.Desc().ID, From: d.Self, To: to, Extra: extra}
}

// Hear takes a wire.KindLogEnd, and reports whether only word from the present leader is missing to end the doubt.
func (d *Doubt) Hear(m *wire.Message) bool {
	if !d.Active() {
		return false
	}
	e := m.Extra
	d.inquiry.Hear(m.From, Answer{Term: e.Term, Log: LogEnd{Term: e.CommitTerm, Index: e.Commit}, Sure: e.Applied != 0, Leads: e.Hold != 0}, m.Desc)
	return !d.MayHaveDeposed(d.Term)
}

// Alone reports whether the replica must not campaign, since its own vote would elect it. Forbids sees only those of others.
func (d *Doubt) Alone() bool {
	return d.Active() && d.State.Desc.Quorum(func(other ranges.Replica) bool { return other.ID == d.Self }) &&
		(!d.mayElectItself() || d.inquiry.MayHaveVoted(d.Term+1))
}

func (d *Doubt) mayElectItself() bool {
	last, _ := d.Log.Term(d.Log.Last())
	return d.inquiry.MayElect(d.State.Desc, LogEnd{Term: last, Index: d.Log.Last()})
}

// Forbids reports whether Raft must not see m, since that would help to elect a leader. It may
// return a refusal to send. The doubt must be Active.
func (d *Doubt) Forbids(m *raftpb.Message) (_ bool, refusal *raftpb.Message) {
	q, term := d.inquiry, ranges.Term(m.GetTerm())
	switch m.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if m.GetType() == raftpb.MsgVote && q.MayHaveVoted(term) { // So that the candidate tries the next at once.
			refusal = d.NewMessage(raftpb.MsgVoteResp, ranges.ReplicaID(m.GetFrom()))
			refusal.Term, refusal.Reject = new(uint64(term)), new(true)
			return true, refusal
		}
		return !q.MayElect(d.State.Desc, LogEnd{Term: ranges.Term(m.GetLogTerm()), Index: ranges.Index(m.GetIndex())}), nil
	case raftpb.MsgPreVoteResp, raftpb.MsgTimeoutNow:
		return !m.GetReject() && !d.mayElectItself(), nil
	case raftpb.MsgVoteResp:
		return !m.GetReject() && (!d.mayElectItself() || q.MayHaveVoted(term)), nil
	}
	return false, nil
}

// MayHaveDeposed reports whether this replica may have helped to elect a leader after that of term, and forgotten it.
func (d *Doubt) MayHaveDeposed(term ranges.Term) bool {
	return d.Active() && !d.inquiry.MayFollow(d.State.Desc, term)
}

// CaughtUp takes an append or a Raft heartbeat that Raft has acted on, and reports whether the doubt may End. The
// committed entry must be of the leader's term, or the leader may not know what has committed.
func (d *Doubt) CaughtUp(m *raftpb.Message) bool {
	commit := ranges.Index(m.GetCommit())
	term, ok := d.Log.Term(commit)
	return ok && commit <= d.Commit && term == d.Term && term == ranges.Term(m.GetTerm()) && !d.MayHaveDeposed(term)
}

// End says that the replica has caught up, with a log that reaches to appended.
func (d *Doubt) End(appended raftlog.Position) {
	if d.Active() {
		d.inquiry, d.apply, d.sync = nil, d.Commit, appended
	}
}

// Entry returns the answer to a wire.KindAskEntry, or nil unless the log has that entry.
func Entry(o *view.Own, to ranges.ReplicaID, index ranges.Index, term ranges.Term) *raftpb.Message {
	if own, ok := o.Log.Term(index); !ok || own != term || index == o.Log.Truncated() {
		return nil
	}
	entries, err := o.Log.Entries(index, index+1, 0)
	if err != nil {
		return nil
	}
	m := o.NewMessage(raftpb.MsgApp, to)
	m.Index, m.Entries = new(uint64(index-1)), entries
	return m
}
