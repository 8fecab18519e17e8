package replica

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/replica/expiry"
	"github.com/drover-kv/drover/internal/kv/replica/raftgroup"
	"github.com/drover-kv/drover/internal/kv/replica/view"
)

// ErrUnreadable is wrapped by the panic of any call that needs an entry which the
// disk will not give back. Raft has no other way out, and cannot be used afterwards.
var ErrUnreadable = errors.New("the log cannot be read")

func newRaftGroup(r *Replica) raftgroup.Group {
	return raftgroup.New(raftgroup.Config{
		ID:             r.Self,
		Storage:        (*raftStorage)(r),
		Log:            (*raftStorage)(r),
		Applied:        r.State.Applied,
		Scratch:        &r.env.raft,
		MaxAppendBytes: view.MaxEntryBytes,
	})
}

// raftStorage shows Raft the replica's log. Entries count as stored from the
// moment they are appended; see handleReady for why that is safe.
type raftStorage Replica

func (s *raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hard := &raftpb.HardState{Term: new(uint64(s.Own.Term)), Vote: new(uint64(s.Vote)), Commit: new(uint64(s.Commit))}
	return hard, confState(s.State.Desc), nil
}

func (s *raftStorage) Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	if ranges.Index(lo) <= s.Log.Truncated() {
		return nil, raft.ErrCompacted
	}
	// Outside Ready, a leader reads entries only to send them.
	r := (*Replica)(s)
	sends := func() bool { return !r.raft.InReady() && r.raft.IsLeader() }
	if ranges.Index(lo) <= r.Log.Lost() && sends() {
		return nil, raft.ErrCompacted // As they soon will be. See DropLost.
	}
	if fetch := r.Log.Fetch(ranges.Index(lo), ranges.Index(hi), maxBytes); fetch != nil && sends() {
		return s.toSend(fetch)
	} else if fetch != nil {
		return r.Log.Outlines(fetch), nil // A campaign looks only at their types, and readPayloads precedes applying.
	}
	entries, err := s.Log.Entries(ranges.Index(lo), ranges.Index(hi), maxBytes)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreadable, err) // Raft panics with it.
	}
	return entries, nil
}

func (s *raftStorage) Term(i uint64) (uint64, error) {
	term, ok := s.Log.Term(ranges.Index(i))
	switch {
	case ok:
		return uint64(term), nil
	case ranges.Index(i) < s.Log.Truncated():
		return 0, raft.ErrCompacted
	}
	return 0, raft.ErrUnavailable
}

func (s *raftStorage) FirstIndex() (uint64, error) { return uint64(s.Log.Truncated()) + 1, nil }
func (s *raftStorage) LastIndex() (uint64, error)  { return uint64(s.Log.Last()), nil }

func (s *raftStorage) Bytes(after, through ranges.Index) int64 {
	return s.Log.BytesAfter(after) - s.Log.BytesAfter(through)
}

// Record appends entries, and notes what has committed.
func (s *raftStorage) Record(commit ranges.Index, entries []*raftpb.Entry) {
	// A commit index alone is not worth a record: the leader will repeat it.
	// It does go into every record with entries, so that a replica that has one
	// change of membership always knows that the one before it committed.
	s.record(commit, entries, len(entries) > 0)
}

func (s *raftStorage) record(commit ranges.Index, entries []*raftpb.Entry, mustSync bool) {
	if s.Commit == s.Log.Last() || commit > s.Commit {
		s.uncommittedSince = s.env.Now()
	}
	s.Commit = commit
	if mustSync {
		state := s.HardState()
		state.Receipt = expiry.ReceiptAfter(&s.Own, entries, state.Receipt, s.env.moment)
		s.disk.needed = s.Log.Append(state, entries)
	}
}

// Snapshot never has one: snapshots bypass Raft. See package move.
func (s *raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

// confState derives Raft's configuration, so that the two can never disagree.
func confState(d *ranges.Descriptor) *raftpb.ConfState {
	cs := &raftpb.ConfState{AutoLeave: new(false)}
	joint := d.Joint()
	for _, r := range d.Replicas {
		id := uint64(r.ID)
		switch r.Role {
		case ranges.Voter, ranges.Incoming:
			cs.Voters = append(cs.Voters, id)
		case ranges.Outgoing:
			cs.LearnersNext = append(cs.LearnersNext, id)
		case ranges.Learner:
			cs.Learners = append(cs.Learners, id)
		}
		if joint && r.Role.InOldSet() {
			cs.VotersOutgoing = append(cs.VotersOutgoing, id)
		}
	}
	if mutant.On("joint-counts-one-set") {
		cs.Learners, cs.LearnersNext, cs.VotersOutgoing = append(cs.Learners, cs.LearnersNext...), nil, nil
	}
	return cs
}

// confChange is one step of a move, in Raft's terms.
func confChange(step ranges.Step, m ranges.Move) *raftpb.ConfChangeV2 {
	cc := &raftpb.ConfChangeV2{}
	change := func(kind raftpb.ConfChangeType, id ranges.ReplicaID) {
		if id != 0 {
			cc.Changes = append(cc.Changes, &raftpb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(uint64(id))})
		}
	}
	switch step {
	case ranges.AddLearner:
		change(raftpb.ConfChangeAddLearnerNode, m.Target)
	case ranges.EnterJoint:
		// Explicit, since Raft's own exit waits for a write that may never come.
		cc.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
		change(raftpb.ConfChangeAddNode, m.Target)
		change(raftpb.ConfChangeAddLearnerNode, m.Source)
	case ranges.LeaveJoint:
	case ranges.RemoveSource:
		change(raftpb.ConfChangeRemoveNode, m.Source)
	case ranges.Abandon:
		change(raftpb.ConfChangeRemoveNode, m.Target)
	default:
		panic(fmt.Sprintf("no change for step %d", step))
	}
	return cc
}
