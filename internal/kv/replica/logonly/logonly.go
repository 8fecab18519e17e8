// Package logonly has the rules for a voter that has only a log. Such a voter lets a range commit while the snapshot
// that its majority needs is on the way. It skips to a committed entry, and from there on stores, acknowledges and votes
// like any other. It applies nothing, and never leads.
//
// What commits with its help is in one copy of the data, and in its log. The loss of any one disk must still lose nothing:
//  1. It skips only to an entry that two other voters have with their data. Either can then seed it, and its log has the rest.
//     So no second voter skips past what the first has helped to commit. See Copies.
//  2. Its acknowledgement counts only once the leader has synced those entries too, so that Copies can rely on the leader.
//  3. Its acknowledgement commits no change of the descriptor. A replica is therefore removed, and a range split, only
//     when a majority has all before that with its data. See Counts.
//
// If the leader is lost, it may have the longest log, and then gives its Tail to a candidate that has data.
// The simulator checks rules 1 and 3 against the disks. See journal/decisions/log-only-voter.md.
package logonly

import (
	"cmp"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/kv/replica/raftgroup"
	"github.com/drover-kv/drover/internal/kv/replica/view"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// MaxTailBytes bounds one Tail. The candidate's next try gets the next.
const MaxTailBytes = 4 * view.MaxEntryBytes

// Copies is whether a replica knows that another voter has, with its data, all that it has committed.
// Its log says so too, as Own.Backed, so that it still knows after a restart.
//
// Invariant: when an acknowledgement is Counted, the log durably does not say so. The simulator's check of rule 1 covers that.
type Copies struct {
	second bool
	held   int32 // Acknowledgements between Hold and Counted.
}

func (c *Copies) learn(o *view.Own) {
	c.second = true
	if !o.Backed && c.held == 0 {
		o.Backed = true
		o.Log.Append(o.HardState(), nil) // Nothing waits for it.
	}
}

// HeardLeader follows a message from the present leader, which has data and all that has committed.
func (c *Copies) HeardLeader(o *view.Own) { c.learn(o) }

// HeardFollower follows an acknowledgement through index, from a follower that had data when it sent that.
// The follower's Match would not do: a late answer may be from before it skipped.
func (c *Copies) HeardFollower(o *view.Own, from ranges.ReplicaID, index ranges.Index) {
	if o.Backed || index < o.Commit {
		return
	}
	if member, _ := o.Desc().Replica(from); member.Role != ranges.Learner {
		c.learn(o)
	}
}

// Hold takes an acknowledgement from a voter that has only a log. It returns how far the leader's
// log must be synced, besides its entries, before that is Counted.
func (c *Copies) Hold(o *view.Own) raftlog.Position {
	c.held++
	if !o.Backed || mutant.On("second-voter-skips") {
		return 0
	}
	o.Backed = false
	return o.Log.Append(o.HardState(), nil)
}

// Counted follows the leader's use of that acknowledgement.
func (c *Copies) Counted() { c.held, c.second = c.held-1, false }

// Invitation returns the wire.KindSkip that asks a voter to go on without its data. If all the other
// voters await snapshots, the one that had the second copy has lost it.
func (c Copies) Invitation(o *view.Own, allAwait bool) wire.Message {
	s := o.State
	m := wire.Message{
		Kind: wire.KindSkip, Desc: s.Desc, Sum: &wire.Sum{Openings: string(s.Openings().Append(nil))},
		Extra: wire.Extra{Term: s.Term, Commit: s.Applied, CommitTerm: s.AppliedTerm},
	}
	if (c.second || o.Backed) && !allAwait {
		m.Extra.Hold = s.Applied
	}
	return m
}

// AllowsSkip reports whether an Invitation lets its voter skip, and not only go on with the log that it has.
func AllowsSkip(m *wire.Message) bool { return m.Extra.Hold == m.Extra.Commit }

// Accept returns the state on which to open a voter that m invites, and whether its log must skip to that. log is
// that voter's, or nil. The state has no data, and no home. It is nil if the voter has to go on waiting.
func Accept(m *wire.Message, log Log) (state *statemachine.State, skips bool) {
	e := m.Extra
	if e.Commit == 0 || e.CommitTerm == 0 || e.Term < e.CommitTerm {
		return nil, false
	}
	skips = AllowsSkip(m)
	if log != nil {
		term, _ := log.Term(e.Commit)
		skips = skips && term != e.CommitTerm && log.Truncated() < e.Commit
	}
	var openings statemachine.Openings
	switch {
	case skips:
		openings = statemachine.ReadOpenings(codec.NewReader([]byte(m.Sum.Openings)))
	case log == nil:
		return nil, false
	default:
		e.Commit = log.Truncated()
		e.CommitTerm, _ = log.Term(e.Commit)
	}
	return statemachine.Outline(m.Desc, statemachine.Position{Index: e.Commit, Term: e.CommitTerm}, e.Term, openings), skips
}

// A Log is what Accept reads of a raftlog.Group.
type Log interface {
	Term(ranges.Index) (ranges.Term, bool)
	Truncated() ranges.Index
}

// Counts returns how much counts of an acknowledgement through index, from a voter that has only a log.
func Counts(o *view.Own, index ranges.Index) ranges.Index {
	for next := o.Commit + 1; next <= min(index, o.Log.Last()) && !mutant.On("bare-log-commits-a-change"); {
		entries, err := o.Log.Entries(next, min(index, o.Log.Last())+1, MaxTailBytes)
		if err != nil {
			return next - 1
		}
		for _, e := range entries {
			if ChangesDescriptor(e) {
				return next - 1
			}
			next++
		}
	}
	return index
}

// ChangesDescriptor reports whether e is a split, a merge or a step of a move.
func ChangesDescriptor(e *raftpb.Entry) bool {
	if e.GetType() != raftpb.EntryNormal {
		return true
	}
	command, _ := statemachine.Decode(e.Data)
	switch command.(type) {
	case statemachine.Split, statemachine.Merge:
		return true
	}
	return false
}

// Tail takes a request for a pre-vote. If the candidate's log is the shorter, it returns an append for it, to which the caller adds the
// entries. That is in the term of this log's last entry. That term's leader had just this log, and could have sent it.
func Tail(o *view.Own, request *raftpb.Message, candidatesCommit ranges.Index) *raftpb.Message {
	last := o.Log.Last()
	lastTerm, _ := o.Log.Term(last)
	after, theirTerm := ranges.Index(request.GetIndex()), ranges.Term(request.GetLogTerm())
	if cmp.Or(cmp.Compare(theirTerm, lastTerm), cmp.Compare(after, last)) >= 0 || mutant.On("bare-log-keeps-its-tail") {
		return nil
	}
	if own, _ := o.Log.Term(after); own != theirTerm {
		after = max(candidatesCommit, o.Log.Truncated())
	}
	if after >= last {
		return nil
	}
	term, _ := o.Log.Term(after)
	m := raftgroup.NewMessage(raftpb.MsgApp, o.Self, ranges.ReplicaID(request.GetFrom()), lastTerm)
	m.Index, m.LogTerm = new(uint64(after)), new(uint64(term))
	return m
}

// TakeTail returns a Tail as Raft is to see it, or nil. A replica of a later term takes one only to extend
// its log: it may have told that term's leader of entries that the tail would replace. And that leader may have
// replaced the entry that the tail follows, which is no fork.
func TakeTail(o *view.Own, tail *raftpb.Message) *raftpb.Message {
	term := ranges.Term(tail.GetTerm())
	lastTerm, _ := o.Log.Term(o.Log.Last())
	sameEntry := ranges.Term(tail.GetLogTerm()) == lastTerm || mutant.On("outdated-tail-passes-for-a-fork")
	extends := ranges.Index(tail.GetIndex()) == o.Log.Last() && sameEntry
	if tail.GetType() != raftpb.MsgApp || (term < o.Term && !extends) {
		return nil
	}
	m := raftgroup.NewMessage(raftpb.MsgApp, ranges.ReplicaID(tail.GetFrom()), o.Self, max(term, o.Term))
	m.Index, m.LogTerm, m.Commit, m.Entries = new(tail.GetIndex()), new(tail.GetLogTerm()), new(tail.GetCommit()), tail.Entries
	// A leader proposes a change of membership only once it has applied the one before, and its appends say so. A Tail does not.
	// Whoever has the later one must know all the same, or it would count votes and acknowledgements among voters that are long gone.
	if changes := o.UncommittedChanges(tail.Entries); len(changes) > 1 && !mutant.On("tail-hides-the-commit") && !mutant.On("relay-hides-the-commit") {
		m.Commit = new(max(m.GetCommit(), uint64(changes[len(changes)-2])))
	}
	return m
}
