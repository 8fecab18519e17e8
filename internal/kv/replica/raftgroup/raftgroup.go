// Package raftgroup is the only code that touches etcd raft's RawNode.
//
// The library expects a tick every 100 ms for each group, which a node with thousands of
// groups cannot afford. A Group is therefore never ticked. It has a method for each thing that
// a tick would have caused, such as Campaign and StepDown. Some of those methods rely on
// behaviour that the library does not document. This package's tests pin each such behaviour,
// so that an upgrade which changes one fails here. journal/decisions/raft-library.md has the reasons.
//
// While one leader only appends, a Group does without the library, whose node costs a write more
// than all else in the event loop: see steady.go. For anything else, rebuild.go makes the node anew.
//
// A Group promises what Raft does, provided that its caller
//   - appends the entries and the hard state of each Ready to the log, and then calls MarkStored;
//   - holds back the acknowledgements from MarkStored, and all requests for votes, until the log
//     is synced;
//   - keeps no message past Scratch.Reuse but those that it allows;
//   - calls MarkApplied once it has applied committed entries;
//   - sends heartbeats to followers that lack entries, since Raft repeats nothing unasked;
//   - decides for itself when a follower may vote, and calls ForgetLeader then;
//   - brings a follower that is behind the start of the log up to date by other means.
package raftgroup

import (
	"errors"
	"io"
	"log"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// A Group is one replica's member of a Raft group. It is not safe for concurrent use.
type Group struct {
	id      ranges.ReplicaID
	raw     *raft.RawNode // Nil while the group is steady.
	scratch **Scratch
	storage raft.Storage
	log     Log

	handed, applied ranges.Index // The last entries that Ready has returned to be applied, and that MarkApplied was given.
	lastChange      ranges.Index // No change of membership is later in the log.
	maxAppendBytes  uint64

	unsent   []*raftpb.Message // For the next Ready. They were made while the group was steady.
	steady   steady
	fewPeers [ranges.Copies]peer // The array of its peers, if they fit.
}

// What a follower may have been sent, and not have acknowledged.
const (
	maxUnackedAppends = 1024
	maxUnackedBytes   = 4 << 20
)

// A Log is what a steady group needs beyond Storage.
type Log interface {
	// Record does at once what a Ready with these entries and this commit index asks for. It must not keep the slice.
	Record(commit ranges.Index, entries []*raftpb.Entry)
	// Bytes returns the size of the entries after one index and through another.
	Bytes(after, through ranges.Index) int64
}

// Config is what New needs.
type Config struct {
	ID      ranges.ReplicaID
	Storage raft.Storage // Its InitialState must always be up to date.
	Log     Log
	Applied ranges.Index // The last entry that the caller has applied.
	Scratch **Scratch    // The caller may point it at another between calls.

	// MaxAppendBytes bounds the entries in one message, so that catching a follower up never
	// holds the caller for long. One Ready has at most twice as much to apply.
	MaxAppendBytes uint64
}

// New returns a follower that knows of no leader.
func New(cfg Config) Group {
	g := Group{id: cfg.ID, scratch: cfg.Scratch, storage: cfg.Storage, log: cfg.Log, maxAppendBytes: cfg.MaxAppendBytes}
	g.handed, g.applied, g.lastChange = cfg.Applied, cfg.Applied, g.lastStored()
	g.start(cfg.Storage, cfg.Applied)
	return g
}

func (g *Group) start(storage raft.Storage, applied ranges.Index) {
	raw, err := raft.NewRawNode(&raft.Config{
		ID:      uint64(g.id),
		Storage: storage,
		Applied: uint64(applied),
		Logger:  quiet,

		// Required, but never used: nothing calls Tick.
		ElectionTick: 2, HeartbeatTick: 1,

		MaxSizePerMsg:            g.maxAppendBytes,
		MaxCommittedSizePerReady: 2 * g.maxAppendBytes,
		MaxInflightMsgs:          maxUnackedAppends,
		MaxInflightBytes:         maxUnackedBytes,

		AsyncStorageWrites:        true,
		CheckQuorum:               true,
		PreVote:                   true,
		StepDownOnRemoval:         true,
		DisableProposalForwarding: true,
	})
	check(err)
	g.raw = raw
}

// check treats an error of Storage as the library does.
func check(err error) {
	if err != nil {
		panic(err)
	}
}

// isCompacted is check, but for the one error that Storage may give a leader.
func isCompacted(err error) bool {
	if errors.Is(err, raft.ErrCompacted) {
		return true
	}
	check(err)
	return false
}

func (g *Group) lastStored() ranges.Index {
	last, err := g.storage.LastIndex()
	check(err)
	return ranges.Index(last)
}

func (g *Group) stored() (*raftpb.HardState, *raftpb.ConfState) {
	hard, conf, err := g.storage.InitialState()
	check(err)
	return hard, conf
}

// library returns the library's node, which it rebuilds if the group is steady.
func (g *Group) library() *raft.RawNode {
	g.Resume()
	return g.raw
}

// Step gives Raft a message. It drops Raft's errors, which only say that the message was ignored.
func (g *Group) Step(m *raftpb.Message) {
	if !g.IsSteady() || !g.steadyStep(m) {
		_ = g.library().Step(m)
	}
}

func (g *Group) stepLocal(kind raftpb.MessageType, from uint64, entries []*raftpb.Entry) error {
	s := *g.scratch
	s.kind, s.from = kind, from
	s.message.Type, s.message.From, s.message.Entries = &s.kind, &s.from, entries
	err := g.raw.Step(&s.message)
	s.message.Entries, s.entry.Data = nil, nil
	return err
}

// HasReady reports whether Ready has anything to return.
func (g *Group) HasReady() bool {
	if g.IsSteady() {
		return g.steady.pending || g.mayHandOut()
	}
	return len(g.unsent) > 0 || g.raw.HasReady()
}

// Ready returns what Raft wants stored, applied and sent.
func (g *Group) Ready() (rd raft.Ready) {
	if g.IsSteady() {
		rd.Messages = g.steadyMessages()
	}
	(*g.scratch).inReady = true
	if !g.IsSteady() {
		rd = g.raw.Ready()
	} else if g.mayHandOut() {
		var err error
		rd.CommittedEntries, err = g.storage.Entries(uint64(g.handed+1), uint64(g.steady.commit+1), 2*g.maxAppendBytes)
		check(err)
	}
	(*g.scratch).inReady = false
	g.handed += ranges.Index(len(rd.CommittedEntries))
	for _, e := range rd.Entries {
		if changesMembership(e) {
			g.lastChange = ranges.Index(e.GetIndex())
		}
	}
	if g.unsent != nil {
		rd.Messages, g.unsent = append(g.unsent, rd.Messages...), nil
	}
	return rd
}

// InReady tells a Storage why Raft is reading entries. Within Ready they are to be applied, and
// Storage must return them. At other times a leader wants them for a follower. Storage may then
// answer raft.ErrCompacted rather than wait for the disk, and call ResendFrom once it has them.
func (g *Group) InReady() bool { return (*g.scratch).inReady }

// IsLeader reports whether Raft leads now, which the last Ready may not have said yet.
func (g *Group) IsLeader() bool {
	return g.steady.leader == g.id || (!g.IsSteady() && g.raw.BasicStatus().RaftState == raft.StateLeader)
}

// MarkStored tells Raft that Storage has the entries of rd, although they are not synced yet.
// It passes to hold each acknowledgement and vote that must wait for the sync. One that is
// addressed to this replica, such as a leader's acknowledgement of its own entry, then goes to Step.
//
// Raft counts only acknowledgements, so an entry still commits only when a majority has it on
// disk. But a leader whose own disk is slow can apply the entry as soon as the others have it.
func (g *Group) MarkStored(rd *raft.Ready, hold func(*raftpb.Message)) {
	rest := rd.Messages[:0]
	for _, m := range rd.Messages {
		if m.GetType() == raftpb.MsgAppResp {
			hold(m)
			continue
		}
		rest = append(rest, m)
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
	rd.Messages = rest
}

// MarkApplied tells Raft that these committed entries have been applied.
func (g *Group) MarkApplied(entries []*raftpb.Entry) {
	g.applied += ranges.Index(len(entries))
	if !g.IsSteady() {
		_ = g.stepLocal(raftpb.MsgStorageApplyResp, raft.LocalApplyThread, entries)
	}
}

// Propose appends an entry to a leader's log. Raft copies data, so the caller may use it again.
// Propose fails on a follower, and on a leader that has called TransferLeader.
func (g *Group) Propose(data []byte) error {
	if g.steady.leader == g.id {
		g.steadyPropose(data)
		return nil
	}
	g.Resume()
	s := *g.scratch
	s.entry.Data, s.entries[0] = data, &s.entry
	return g.stepLocal(raftpb.MsgProp, uint64(g.id), s.entries[:])
}

// ProposeConfChange is Propose for a change of membership.
func (g *Group) ProposeConfChange(cc *raftpb.ConfChangeV2) error {
	return g.library().ProposeConfChange(cc)
}

// ApplyConfChange makes a committed change of membership take effect. A leader that is no
// longer a voter steps down.
func (g *Group) ApplyConfChange(cc *raftpb.ConfChangeV2) { g.raw.ApplyConfChange(cc) }

// Campaign asks for pre-votes, and then for votes if a majority grants them.
func (g *Group) Campaign() { _ = g.library().Campaign() }

// ForgetLeader lets a follower grant votes. Raft ignores candidates until an election timeout
// has passed since it heard from its leader, and without ticks that is for ever.
func (g *Group) ForgetLeader() { _ = g.library().ForgetLeader() }

// TransferLeader tells a follower to campaign at once, in an election that IsTransferVote marks.
// This leader accepts no further proposal in its term, even if the follower never campaigns.
func (g *Group) TransferLeader(to ranges.ReplicaID) { g.library().TransferLeader(uint64(to)) }

// IsTransferVote reports whether a request for a vote was caused by TransferLeader. Raft grants
// such a request even while it has a leader.
func IsTransferVote(m *raftpb.Message) bool { return string(m.Context) == "CampaignTransfer" }

// StepDown makes a leader a follower in the same term. Raft has no call for that, so StepDown has
// it check its quorum twice. The first check clears its record of who has answered, and the
// second finds that nobody has. An only voter passes both, and goes on leading.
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
// Raft does that on any answer to a heartbeat, so ResendFrom forges the answers. Storage must have
// the entries until the next Ready has been taken.
func (g *Group) ResendFrom(first ranges.Index, term ranges.Term) {
	if g.IsSteady() {
		g.steady.pending = true // A follower that Storage has put off is not paused.
		return
	}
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

// Rewind tells the leader of term that a follower was not sent what Raft has made for it after an entry, and has that made again.
func (g *Group) Rewind(id ranges.ReplicaID, after ranges.Index, term ranges.Term) {
	if !g.IsSteady() {
		g.raw.ReportUnreachable(uint64(id)) // The library can go back only to the last acknowledgement.
		g.Step(NewMessage(raftpb.MsgHeartbeatResp, id, g.id, term))
		return
	}
	for i := range g.steady.peers {
		if p := &g.steady.peers[i]; p.id == id {
			p.next = min(p.next, max(after, p.match)+1)
			p.unacked = uint16(min(ranges.Index(p.unacked), p.next-1-p.match))
			p.paused, p.due, g.steady.pending = false, true, true
		}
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
