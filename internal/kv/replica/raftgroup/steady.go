package raftgroup

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// steady is all that changes in a group while one leader appends, and the membership stays as it is. It takes the
// library's place for that long, which is nearly always. See journal/decisions/steady-path.md.
//
// Invariants, which Group.Settle establishes, and TestTheSteadyPathAgreesWithTheLibrary checks:
//  1. The last entry is of this term. So a follower's log is a prefix of its leader's.
//  2. At a leader the entry at commit is of this term, so any later one commits by being counted.
//  3. At a leader, commit is the highest index that a majority has acknowledged.
//  4. No change of membership is yet to be applied, and a leader's is not joint.
type steady struct {
	leader       ranges.ReplicaID // Zero unless the group is steady.
	pending      bool             // There may be something to send.
	owesPulse    bool             // A heartbeat is yet to be answered.
	term         ranges.Term
	last, commit ranges.Index
	owesAck      ranges.Index // A leader owes it to itself.
	peers        []peer       // A leader's, with itself, in order of ID.
}

// A peer is how far a member has got, as its leader knows.
type peer struct {
	match   ranges.Index // Acknowledged.
	next    ranges.Index // The first entry to send.
	told    ranges.Index // The commit index in its last append.
	id      ranges.ReplicaID
	unacked uint16 // No fewer than the appends that it has yet to acknowledge.
	votes   bool
	probing bool // It may lack the entry before next, so it gets one append at a time.
	paused  bool // It gets nothing more until it answers.
	due     bool // It gets an append even if there are no entries for it.
}

// steadyStep reports whether it has dealt with m. If not, it has changed nothing.
func (g *Group) steadyStep(m *raftpb.Message) bool {
	s, from := &g.steady, ranges.ReplicaID(m.GetFrom())
	if ranges.Term(m.GetTerm()) != s.term {
		return false
	}
	switch kind := m.GetType(); {
	case s.leader == g.id:
		for i := range s.peers {
			if s.peers[i].id == from {
				return g.hear(&s.peers[i], m)
			}
		}
	case from != s.leader:
	case kind == raftpb.MsgApp:
		return g.follow(m)
	case kind == raftpb.MsgHeartbeat && ranges.Index(m.GetCommit()) <= s.last && len(m.Context) == 0:
		g.record(ranges.Index(m.GetCommit()), nil)
		s.owesPulse, s.pending = true, true
		return true
	}
	return false
}

// follow takes an append, unless it reaches back to an earlier term or changes the membership.
func (g *Group) follow(m *raftpb.Message) bool {
	s, after := &g.steady, ranges.Index(m.GetIndex())
	switch end := after + ranges.Index(len(m.Entries)); {
	case after < s.commit:
		s.owesAck = max(s.owesAck, s.commit)
	case ranges.Term(m.GetLogTerm()) != s.term:
		return false
	case after > s.last:
		refusal := NewMessage(raftpb.MsgAppResp, g.id, s.leader, s.term)
		refusal.Index, refusal.Reject, refusal.RejectHint, refusal.LogTerm = new(uint64(after)), new(true), new(uint64(s.last)), new(uint64(s.term))
		g.unsent = append(g.unsent, refusal)
	case (after < s.last && !g.isOfTerm(after, s.term)) || slices.ContainsFunc(m.Entries, changesMembership):
		return false
	default:
		g.record(min(ranges.Index(m.GetCommit()), end), m.Entries[min(s.last, end)-after:])
		s.owesAck = max(s.owesAck, end)
	}
	s.pending = true
	return true
}

func changesMembership(e *raftpb.Entry) bool { return e.GetType() != raftpb.EntryNormal }

func (g *Group) isOfTerm(i ranges.Index, term ranges.Term) bool {
	t, err := g.storage.Term(uint64(i))
	return err == nil && ranges.Term(t) == term
}

// record passes on whatever is new of commit and entries.
func (g *Group) record(commit ranges.Index, entries []*raftpb.Entry) {
	if s := &g.steady; commit > s.commit || len(entries) > 0 {
		s.commit, s.last = max(s.commit, commit), s.last+ranges.Index(len(entries))
		g.log.Record(s.commit, entries)
	}
}

// An ownEntry is an entry with all the numbers that it points to, in one allocation.
type ownEntry struct {
	raftpb.Entry
	term, index uint64
}

func (g *Group) steadyPropose(data []byte) {
	s := &g.steady
	e := &ownEntry{term: uint64(s.term), index: uint64(s.last + 1)}
	e.Term, e.Index, e.Data = &e.term, &e.index, bytes.Clone(data)
	(*g.scratch).entries[0] = &e.Entry
	g.record(s.commit, (*g.scratch).entries[:])
	(*g.scratch).entries[0] = nil
	s.owesAck, s.pending = s.last, true
}

// hear takes a member's answer, unless the leader would have to search for where their logs part.
func (g *Group) hear(p *peer, m *raftpb.Message) bool {
	s, index := &g.steady, ranges.Index(m.GetIndex())
	switch {
	case m.GetType() == raftpb.MsgHeartbeatResp:
		p.paused, p.due = false, p.due || p.match < s.last || p.probing
	case m.GetType() != raftpb.MsgAppResp || index > s.last:
		return false
	case m.GetReject() && p.probing:
		return index != p.next-1 // Any other refusal is out of date.
	case m.GetReject() && index > p.match:
		p.next, p.told, p.unacked, p.probing, p.paused, p.due = p.match+1, min(p.told, p.match), 0, true, false, true
	case !m.GetReject() && (index > p.match || (index == p.match && p.probing)):
		if p.probing || p.next <= index {
			p.next = index + 1
		}
		p.match, p.probing, p.paused = index, false, false
		p.unacked = uint16(min(ranges.Index(p.unacked), p.next-1-index))
		p.due = p.due || p.told < min(s.commit, p.next-1)
		if index > s.commit {
			g.commitCounted()
		}
	default:
		return true
	}
	s.pending = s.pending || (p.id != g.id && (p.due || p.next <= s.last))
	return true
}

// commitCounted commits what a majority has acknowledged.
func (g *Group) commitCounted() {
	s := &g.steady
	if index := majorityHas(s.peers); index > s.commit {
		g.record(index, nil)
		for i := range s.peers {
			s.peers[i].due = true
		}
		s.pending = true
	}
}

// majorityHas returns the highest index that more than half of the voters have acknowledged.
func majorityHas(peers []peer) (index ranges.Index) {
	for i := range peers {
		voters, have := 0, 0
		for j := range peers {
			p := &peers[j]
			if p.votes {
				voters++
			}
			if p.match >= peers[i].match && (p.votes || mutant.On("steady-counts-learner")) {
				have++
			}
		}
		if have > voters/2 || (have == voters/2 && mutant.On("steady-commits-on-a-minority")) {
			index = max(index, peers[i].match)
		}
	}
	return index
}

// steadyMessages returns what there is to send, in the Scratch's memory.
func (g *Group) steadyMessages() []*raftpb.Message {
	s, list := &g.steady, (*g.scratch).list()
	if s.owesAck != 0 {
		list = append(list, g.Acknowledgement(s.leader, s.term, s.owesAck))
	}
	if s.owesPulse {
		list = append(list, &(*g.scratch).lend(raftpb.MsgHeartbeatResp, g.id, s.leader, s.term).Message)
	}
	if s.pending {
		var read []*raftpb.Entry // Most often all followers lack the same.
		for i := range s.peers {
			if p := &s.peers[i]; p.id != g.id {
				list = g.appendsFor(p, &read, list)
			}
		}
	}
	s.owesAck, s.owesPulse, s.pending = 0, false, false
	return (*g.scratch).keep(list)
}

// appendsFor adds to list as many appends as p may have. read is the entries that were last read from Storage.
func (g *Group) appendsFor(p *peer, read *[]*raftpb.Entry, list []*raftpb.Message) []*raftpb.Message {
	s, due := &g.steady, p.due
	for p.due = false; !p.paused && (due || p.next <= s.last); due = false {
		var entries []*raftpb.Entry
		term, err := g.storage.Term(uint64(p.next - 1))
		if err == nil && p.next <= s.last && !g.windowIsFull(p) {
			if len(*read) == 0 || (*read)[0].GetIndex() != uint64(p.next) {
				*read, err = g.storage.Entries(uint64(p.next), uint64(s.last+1), g.maxAppendBytes)
			}
			entries = *read
		}
		if isCompacted(err) {
			break
		}
		m := (*g.scratch).lend(raftpb.MsgApp, g.id, p.id, s.term)
		m.index, m.logTerm, m.commit, m.Entries = uint64(p.next-1), term, uint64(s.commit), entries
		list, p.told = append(list, &m.Message), s.commit
		if p.probing {
			p.paused = len(entries) > 0
			break
		}
		if len(entries) > 0 {
			p.next, p.unacked = p.next+ranges.Index(len(entries)), p.unacked+1
		}
		p.paused = g.windowIsFull(p)
	}
	return list
}

func (g *Group) windowIsFull(p *peer) bool {
	return p.unacked >= maxUnackedAppends || (p.unacked > 0 && g.log.Bytes(p.match, p.next-1) >= maxUnackedBytes)
}

// mayHandOut reports whether the next Ready has entries to apply. They wait for those before them, which bounds their memory.
func (g *Group) mayHandOut() bool { return g.handed < g.steady.commit && g.applied == g.handed }
