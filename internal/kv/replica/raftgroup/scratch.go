package raftgroup

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// maxLent bounds the messages that a Scratch keeps. Any more are left to the garbage collector.
const maxLent = 1024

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

	messages []*wholeMessage
	lent     int               // How many of them are in use.
	listed   []*raftpb.Message // The Messages of steady groups' Readys, end to end.
}

// A wholeMessage is a message with all the numbers that it points to.
type wholeMessage struct {
	raftpb.Message
	from, to, term, logTerm, index, commit uint64
	kind                                   raftpb.MessageType
}

// reset sets every field, since a borrower may have changed any.
func (m *wholeMessage) reset(kind raftpb.MessageType, from, to, term uint64) *wholeMessage {
	*m = wholeMessage{}
	m.kind, m.from, m.to, m.term = kind, from, to, term
	m.Type, m.From, m.To, m.Term, m.LogTerm, m.Index, m.Commit = &m.kind, &m.from, &m.to, &m.term, &m.logTerm, &m.index, &m.commit
	return m
}

// Reuse says that the messages which Groups have returned so far have been sent. A caller may keep
// votes, refusals and the appends of a joint configuration for longer, and no others.
func (s *Scratch) Reuse() {
	for _, m := range s.messages[:s.lent] {
		m.Entries = nil
	}
	clear(s.listed)
	s.lent, s.listed = 0, s.listed[:0]
}

// lend returns a message that lasts until Reuse.
func (s *Scratch) lend(kind raftpb.MessageType, from, to ranges.ReplicaID, term ranges.Term) *wholeMessage {
	if s.lent == maxLent {
		return new(wholeMessage).reset(kind, uint64(from), uint64(to), uint64(term))
	}
	if s.lent == len(s.messages) {
		s.messages = append(s.messages, new(wholeMessage))
	}
	s.lent++
	return s.messages[s.lent-1].reset(kind, uint64(from), uint64(to), uint64(term))
}

// list returns an empty list of messages, to be filled and given to keep.
func (s *Scratch) list() []*raftpb.Message {
	if s.listed == nil {
		s.listed = make([]*raftpb.Message, 0, maxLent)
	}
	return s.listed[len(s.listed):]
}

// keep makes a list last until Reuse.
func (s *Scratch) keep(list []*raftpb.Message) []*raftpb.Message {
	s.listed = s.listed[:min(len(s.listed)+len(list), maxLent)]
	return slices.Clip(list)
}

// detach returns a copy of a lent message, which outlasts Reuse.
func detach(lent *raftpb.Message) *raftpb.Message {
	m := new(wholeMessage).reset(lent.GetType(), lent.GetFrom(), lent.GetTo(), lent.GetTerm())
	m.logTerm, m.index, m.commit, m.Entries = lent.GetLogTerm(), lent.GetIndex(), lent.GetCommit(), lent.Entries
	return &m.Message
}

// Acknowledgement returns the message with which this replica tells the leader of term that it has
// the entries through index. It lasts until Scratch.Reuse.
func (g *Group) Acknowledgement(leader ranges.ReplicaID, term ranges.Term, index ranges.Index) *raftpb.Message {
	m := (*g.scratch).lend(raftpb.MsgAppResp, g.id, leader, term)
	m.index = uint64(index)
	return &m.Message
}

// Heartbeat returns a leader's heartbeat, which lasts until Scratch.Reuse.
func (g *Group) Heartbeat(to ranges.ReplicaID, term ranges.Term, commit ranges.Index) *raftpb.Message {
	m := (*g.scratch).lend(raftpb.MsgHeartbeat, g.id, to, term)
	m.commit = uint64(commit)
	return &m.Message
}
