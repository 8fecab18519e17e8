// Package view is the plain data that a replica shows to its parts: where it stands, and what it knows of its
// followers while it leads. The parts only read it, and it has no way back to the replica. So each part owns
// all the state that it changes, and can be tested with a view that is made by hand: see package viewtest.
package view

import (
	"math"
	"slices"

	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/kv/liveness"
	"github.com/drover-kv/drover/internal/kv/replica/raftgroup"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// Settings are what an operator or the disk may change while a node runs.
type Settings struct {
	RangeBytes  int64 // Ranges larger than this split. Zero means never.
	SplitByLoad bool
	KeepWhole   []ranges.RangeID // Never split unasked.
	DiskTight   bool             // The disk is full, or so nearly that a repair may take no more of it.
	DiskFull    bool
	LowReserve  bool // The full disk has used half of its reserve as well.

	HastyMerges bool // Ranges merge whatever their size and use. Only the simulator sets it.
	NoBaselines bool // As in the logs of 0.3.0. Only the simulator sets it.

	LogScrubBytesPerS int64 // The pace at which the log's files are checked. Zero means never.

	Recovered ranges.Recovery // The last recovery that ran to its end.
	Members   []ranges.NodeID // Those that may be up.

	// ClusterVersion says which formats a replica may begin to use. It may be behind that of
	// other nodes, so it must never decide how an entry or a snapshot is read or applied.
	ClusterVersion version.Version
}

// A Timer tells the time, and has its replica advance when something is due. No duty has a timer of its own: each
// asks again whenever the replica advances, so a deadline that is no longer asked for needs no cancelling.
type Timer interface {
	// Now may be a little old, but not older than the call into the replica.
	Now() clock.Time
	// Due reports whether t has come, and if not, sees that the replica advances when it has.
	Due(t clock.Time) bool
}

// Own is where a replica stands. Only Raft and applying change it.
type Own struct {
	Self   ranges.ReplicaID
	Term   ranges.Term
	Vote   ranges.ReplicaID
	Commit ranges.Index
	Backed bool                // What the log is to say of logonly.Copies, which alone changes it.
	State  *statemachine.State // What it has applied.
	Log    *raftlog.Group

	Timer
	Peers    *liveness.Tracker
	Settings *Settings
}

// ID returns the replica's ID.
func (o *Own) ID() ranges.ReplicaID { return o.Self }

// Range returns the range's ID.
func (o *Own) Range() ranges.RangeID { return o.State.Desc.ID }

// Desc returns the applied descriptor.
func (o *Own) Desc() *ranges.Descriptor { return o.State.Desc }

// Applied returns the last entry applied.
func (o *Own) Applied() ranges.Index { return o.State.Applied }

// Committed returns the last entry known to have committed.
func (o *Own) Committed() ranges.Index { return o.Commit }

// Member returns the replica as its descriptor lists it.
func (o *Own) Member() ranges.Replica {
	self, _ := o.State.Desc.Replica(o.Self)
	return self
}

func (o *Own) String() string { return fmt.Sprintf("%v %v/%d", o.Range(), o.Member().Node, o.Self) }

// DiskFull reports whether the replica's own disk is full. The system range ignores that.
func (o *Own) DiskFull() bool { return o.Settings.DiskFull && o.Range() != ranges.SystemRange }

// Receipt returns the encoded aging.Receipt in this replica's log.
func (o *Own) Receipt() string {
	if saved := o.Log.State(); saved.Replica == o.Self {
		return saved.Receipt
	}
	return ""
}

// HardState returns what the log must keep beside the entries.
func (o *Own) HardState() raftlog.State {
	if mutant.On("commit-not-stored") {
		return raftlog.State{Replica: o.Self, Term: o.Term, Vote: o.Vote}
	}
	return raftlog.State{Replica: o.Self, Term: o.Term, Vote: o.Vote, Commit: o.Commit, Backed: o.Backed, Receipt: o.Receipt()}
}

// VotesAlone reports whether the replica is a quorum by itself.
func (o *Own) VotesAlone() bool {
	return o.Desc().Quorum(func(other ranges.Replica) bool { return other.ID == o.Self })
}

// CommitHint returns what another replica needs to learn how far the log has committed.
func (o *Own) CommitHint() wire.Extra {
	term, _ := o.Log.Term(o.Commit)
	return wire.Extra{Term: o.Term, Commit: o.Commit, CommitTerm: term}
}

// UncommittedChanges returns where the log would have changes of membership beyond Commit, once entries were appended.
// They are none if the log cannot take those. It reads nothing from the disk.
func (o *Own) UncommittedChanges(entries []*raftpb.Entry) (at []ranges.Index) {
	if len(entries) == 0 || ranges.Index(entries[0].GetIndex()) > o.Log.Last()+1 {
		return nil
	}
	return o.changesBefore(ranges.Index(entries[0].GetIndex()), entries)
}

// PendingChanges returns where the log has changes of membership beyond Commit.
func (o *Own) PendingChanges() []ranges.Index { return o.changesBefore(o.Log.Last()+1, nil) }

// changesBefore looks at the log up to hi, and then at entries.
func (o *Own) changesBefore(hi ranges.Index, entries []*raftpb.Entry) (at []ranges.Index) {
	var onDisk, inMemory []*raftpb.Entry
	lo := max(o.Commit, o.Log.Truncated()) + 1
	if lo < hi {
		if fetch := o.Log.Fetch(lo, hi, math.MaxUint64); fetch != nil {
			onDisk = o.Log.Outlines(fetch)
			lo += ranges.Index(len(onDisk))
		}
	}
	if lo < hi {
		inMemory, _ = o.Log.Entries(lo, hi, math.MaxUint64) // Only a read can fail.
	}
	for _, e := range slices.Concat(onDisk, inMemory, entries) {
		if index := ranges.Index(e.GetIndex()); index > o.Commit && e.GetType() == raftpb.EntryConfChangeV2 {
			at = append(at, index)
		}
	}
	return at
}

// NewMessage returns a message from the replica in its current term, as Raft would make it.
func (o *Own) NewMessage(kind raftpb.MessageType, to ranges.ReplicaID) *raftpb.Message {
	return raftgroup.NewMessage(kind, o.Self, to, o.Term)
}

// Overdue is Due for a timeout, which lasts longer by the slack that the node has when it runs out.
func (o *Own) Overdue(t clock.Time) bool { return o.Due(o.Peers.NextLook(t, o.Now())) }
