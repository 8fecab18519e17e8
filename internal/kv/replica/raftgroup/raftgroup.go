// Package raftgroup is the only code that touches etcd raft's RawNode.
//
// The library expects a tick every 100 ms for each group, which a node with thousands of
// groups cannot afford. A Group is therefore never ticked. It has a method for each thing that
// a tick would have caused, such as Campaign and StepDown. Some of those methods rely on
// behaviour that the library does not document. This package's tests pin each such behaviour,
// so that an upgrade which changes one fails here. journal/decisions/raft-library.md has the reasons.
//
// A Group promises what Raft does, provided that its caller
//   - appends the entries and the hard state of each Ready to the log, and then calls MarkStored;
//   - holds back the acknowledgements from MarkStored, and all requests for votes, until the log
//     is synced;
//   - calls MarkApplied once it has applied committed entries;
//   - sends heartbeats to followers that lack entries, since Raft repeats nothing unasked;
//   - decides for itself when a follower may vote, and calls ForgetLeader then;
//   - brings a follower that is behind the start of the log up to date by other means.
package raftgroup

import (
	"io"
	"log"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// A Group is one replica's member of a Raft group. It is not safe for concurrent use.
type Group struct {
	raw     *raft.RawNode
	id      ranges.ReplicaID
	scratch *Scratch
}

// Scratch is memory that Groups share if they never run at the same time. The zero value is
// ready for use.
type Scratch struct {
	inReady bool

	// A message that a Group gives to its own Raft, which keeps no part of it. Making one
	// afresh would take five allocations.
	message raftpb.Message
	kind    raftpb.MessageType
	from    uint64
	entry   raftpb.Entry
	entries [1]*raftpb.Entry
}

// Config is what New needs.
type Config struct {
	ID      ranges.ReplicaID
	Storage raft.Storage
	Applied ranges.Index // The last entry that the caller has applied.
	Scratch *Scratch

	// MaxAppendBytes bounds the entries in one message, so that catching a follower up never
	// holds the caller for long. One Ready has at most twice as much to apply.
	MaxAppendBytes uint64
}

// New returns a follower that knows of no leader.
func New(cfg Config) Group {
	raw, err := raft.NewRawNode(&raft.Config{
		ID:      uint64(cfg.ID),
		Storage: cfg.Storage,
		Applied: uint64(cfg.Applied),
		Logger:  quiet,

		// Required, but never used: nothing calls Tick.
		ElectionTick: 2, HeartbeatTick: 1,

		MaxSizePerMsg:            cfg.MaxAppendBytes,
		MaxCommittedSizePerReady: 2 * cfg.MaxAppendBytes,
		MaxInflightMsgs:          1024,
		MaxInflightBytes:         4 << 20,

		AsyncStorageWrites:        true,
		CheckQuorum:               true,
		PreVote:                   true,
		StepDownOnRemoval:         true,
		DisableProposalForwarding: true,
	})
	if err != nil {
		panic(err)
	}
	return Group{raw: raw, id: cfg.ID, scratch: cfg.Scratch}
}

// Step gives Raft a message. It drops Raft's errors, which only say that the message was ignored.
func (g *Group) Step(m *raftpb.Message) { _ = g.raw.Step(m) }

func (g *Group) stepLocal(kind raftpb.MessageType, from uint64, entries []*raftpb.Entry) error {
	s := g.scratch
	s.kind, s.from = kind, from
	s.message.Type, s.message.From, s.message.Entries = &s.kind, &s.from, entries
	err := g.raw.Step(&s.message)
	s.message.Entries, s.entry.Data = nil, nil
	return err
}

// HasReady reports whether Ready has anything to return.
func (g *Group) HasReady() bool { return g.raw.HasReady() }

// Ready returns what Raft wants stored, applied and sent.
func (g *Group) Ready() raft.Ready {
	g.scratch.inReady = true
	rd := g.raw.Ready()
	g.scratch.inReady = false
	return rd
}

// InReady tells a Storage why Raft is reading entries. Within Ready they are to be applied, and
// Storage must return them. At other times a leader wants them for a follower. Storage may then
// answer raft.ErrCompacted rather than wait for the disk, and call ResendFrom once it has them.
func (g *Group) InReady() bool { return g.scratch.inReady }

// IsLeader reports whether Raft leads now, which the last Ready may not have said yet.
func (g *Group) IsLeader() bool { return g.raw.BasicStatus().RaftState == raft.StateLeader }

// MarkStored tells Raft that Storage has the entries of rd, although they are not synced yet.
// It passes to hold each acknowledgement and vote that must wait for the sync. One that is
// addressed to this replica, such as a leader's acknowledgement of its own entry, then goes to Step.
//
// Raft counts only acknowledgements, so an entry still commits only when a majority has it on
// disk. But a leader whose own disk is slow can apply the entry as soon as the others have it.
func (g *Group) MarkStored(rd *raft.Ready, hold func(*raftpb.Message)) {
	for _, m := range rd.Messages {
		if m.GetType() != raftpb.MsgStorageAppend {
			continue
		}
		for _, resp := range m.Responses {
			if resp.GetType() == raftpb.MsgStorageAppendResp {
				g.Step(resp)
			} else {
				hold(resp)
			}
		}
	}
}

// MarkApplied tells Raft that these committed entries have been applied.
func (g *Group) MarkApplied(entries []*raftpb.Entry) {
	_ = g.stepLocal(raftpb.MsgStorageApplyResp, raft.LocalApplyThread, entries)
}

// Propose appends an entry to a leader's log. Raft copies data, so the caller may use it again.
// Propose fails on a follower, and on a leader that has called TransferLeader.
func (g *Group) Propose(data []byte) error {
	s := g.scratch
	s.entry.Data, s.entries[0] = data, &s.entry
	return g.stepLocal(raftpb.MsgProp, uint64(g.id), s.entries[:])
}

// ProposeConfChange is Propose for a change of membership.
func (g *Group) ProposeConfChange(cc *raftpb.ConfChangeV2) error { return g.raw.ProposeConfChange(cc) }

// ApplyConfChange makes a committed change of membership take effect. A leader that is no
// longer a voter steps down.
func (g *Group) ApplyConfChange(cc *raftpb.ConfChangeV2) { g.raw.ApplyConfChange(cc) }

// Campaign asks for pre-votes, and then for votes if a majority grants them.
func (g *Group) Campaign() { _ = g.raw.Campaign() }

// ForgetLeader lets a follower grant votes. Raft ignores candidates until an election timeout
// has passed since it heard from its leader, and without ticks that is for ever.
func (g *Group) ForgetLeader() { _ = g.raw.ForgetLeader() }

// TransferLeader tells a follower to campaign at once, in an election that IsTransferVote marks.
// This leader accepts no further proposal in its term, even if the follower never campaigns.
func (g *Group) TransferLeader(to ranges.ReplicaID) { g.raw.TransferLeader(uint64(to)) }

// IsTransferVote reports whether a request for a vote was caused by TransferLeader. Raft grants
// such a request even while it has a leader.
func IsTransferVote(m *raftpb.Message) bool { return string(m.Context) == "CampaignTransfer" }

// StepDown makes a leader a follower in the same term. Raft has no call for that, so StepDown has
// it check its quorum twice. The first check clears its record of who has answered, and the
// second finds that nobody has.
func (g *Group) StepDown() {
	for range 2 {
		g.Step(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
}

// AdoptCommit raises a follower's commit index on the word of replica from, which need not lead.
// The caller must have checked that its own entry at commit is the one that committed, and
// term must be no lower than its own.
//
// Raft takes a commit index only from a leader. So AdoptCommit forges a heartbeat, and then has
// Raft forget the leader that it seemed to come from.
func (g *Group) AdoptCommit(from ranges.ReplicaID, term ranges.Term, commit ranges.Index) {
	m := NewMessage(raftpb.MsgHeartbeat, from, g.id, term)
	m.Commit = new(uint64(commit))
	g.Step(m)
	g.ForgetLeader()
}

// ResendFrom has the leader of term send entries to each follower whose next entry is first.
// Raft does that on any answer to a heartbeat, so ResendFrom forges the answers.
func (g *Group) ResendFrom(first ranges.Index, term ranges.Term) {
	var followers []ranges.ReplicaID
	g.raw.WithProgress(func(member uint64, _ raft.ProgressType, p tracker.Progress) {
		id := ranges.ReplicaID(member)
		if id == g.id || ranges.Index(p.Next) != first {
			return
		}
		followers = append(followers, id)
		if p.State == tracker.StateReplicate {
			followers = append(followers, id) // The second answer has Raft ask Storage for the entries after these.
		}
	})
	for _, id := range followers {
		g.Step(NewMessage(raftpb.MsgHeartbeatResp, id, g.id, term))
	}
}

// NewMessage returns a message as Raft would make it.
func NewMessage(kind raftpb.MessageType, from, to ranges.ReplicaID, term ranges.Term) *raftpb.Message {
	return &raftpb.Message{Type: kind.Enum(), From: new(uint64(from)), To: new(uint64(to)), Term: new(uint64(term))}
}

// quiet discards Raft's log without formatting it. Panics still panic.
var quiet = quietLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}}

type quietLogger struct{ *raft.DefaultLogger }

func (quietLogger) Infof(string, ...any)    {}
func (quietLogger) Warningf(string, ...any) {}
