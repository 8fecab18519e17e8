package raftgroup

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// IsSteady reports whether the group runs without the library.
func (g *Group) IsSteady() bool { return g.raw == nil }

// Settle drops the library's node, if the invariants of type steady hold. Storage must have all of the last Ready.
func (g *Group) Settle() {
	if g.IsSteady() || g.lastChange > g.applied {
		return
	}
	status := g.raw.BasicStatus()
	s := steady{leader: ranges.ReplicaID(status.Lead), term: ranges.Term(status.GetTerm()), commit: ranges.Index(status.GetCommit()), last: g.lastStored()}
	if s.leader == 0 || status.LeadTransferee != raft.None || !g.isOfTerm(s.last, s.term) || g.HasReady() {
		return
	}
	if s.leader == g.id {
		if _, conf := g.stored(); len(conf.VotersOutgoing) > 0 || !g.isOfTerm(s.commit, s.term) {
			return
		}
		s.peers = g.fewPeers[:0]
		g.raw.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) { s.peers = append(s.peers, peerOf(id, p)) })
		if majorityHas(s.peers) < s.commit {
			return // Other voters committed it, before a move.
		}
	}
	g.raw, g.steady = nil, s
}

func peerOf(id uint64, progress tracker.Progress) peer {
	p := peer{
		id: ranges.ReplicaID(id), match: ranges.Index(progress.Match), next: ranges.Index(progress.Next),
		votes: !progress.IsLearner, probing: progress.State != tracker.StateReplicate, paused: progress.IsPaused(),
	}
	if !p.probing {
		p.unacked = uint16(min(p.next-1-p.match, maxUnackedAppends))
	}
	return p
}

// Resume gives a steady group back to the library. Any method that needs the library does that by itself.
//
// The library can be started only as a follower that knows no leader. So Resume starts it over a stand-in for the
// log, and plays it a short history that ends where the group stands. All that it says meanwhile is dropped.
func (g *Group) Resume() {
	if !g.IsSteady() {
		return
	}
	for _, m := range g.steadyMessages() {
		g.unsent = append(g.unsent, detach(m))
	}
	s, log := g.steady, &standIn{Storage: g.storage, acting: true, term: g.steady.term, last: g.steady.last}
	g.steady = steady{}
	log.hard, log.conf = g.stored()
	if s.leader == g.id {
		g.replayElection(&s, log)
		g.replayAnswers(&s, log)
	} else {
		g.start(log, g.handed)
		g.Step(NewMessage(raftpb.MsgHeartbeat, s.leader, g.id, s.term))
	}
	g.raw.Ready()
	*log = standIn{Storage: g.storage}
	if now := g.raw.BasicStatus(); now.Lead != uint64(s.leader) || now.GetTerm() != uint64(s.term) || now.GetCommit() != uint64(s.commit) {
		panic("the library does not stand where the steady group did")
	}
}

// replayElection has the library win the leader's term again, and append as many entries as the log has.
func (g *Group) replayElection(s *steady, log *standIn) {
	// A new leader takes its whole log for synced, and proposes no change of membership until all of it is applied.
	log.last = min(s.last-1, g.handed)
	for _, p := range s.peers {
		if p.id == g.id && mutant.On("rebuilt-leader-counts-itself-early") {
			log.last = s.last - 1
		} else if p.id == g.id {
			log.last = min(log.last, p.match)
		}
	}
	log.hard = &raftpb.HardState{Term: new(uint64(s.term - 1)), Commit: new(uint64(min(log.last, g.handed)))}
	g.start(log, min(log.last, g.handed))
	_ = g.stepLocal(raftpb.MsgTimeoutNow, uint64(g.id), nil)
	for _, p := range s.peers {
		g.Step(NewMessage(raftpb.MsgVoteResp, p.id, g.id, s.term))
	}
	if n := s.last - log.last - 1; n > 0 { // It has appended one by itself.
		_ = g.stepLocal(raftpb.MsgProp, uint64(g.id), blanks(n))
	}
	rd := g.raw.Ready()
	log.elected, log.last = log.last, s.last
	g.MarkStored(&rd, func(*raftpb.Message) {})
}

// replayAnswers tells the library what each member has acknowledged, and then has it send each what that has been sent.
func (g *Group) replayAnswers(s *steady, log *standIn) {
	for _, p := range s.peers {
		answer := NewMessage(raftpb.MsgAppResp, p.id, g.id, s.term)
		if !p.probing || p.match > 0 {
			answer.Index = new(uint64(p.match))
			g.Step(answer)
		} else if p.next <= log.elected {
			answer.Index, answer.Reject, answer.RejectHint = new(uint64(log.elected)), new(true), new(uint64(p.next-1))
			g.Step(answer)
		}
		if p.probing {
			g.raw.ReportUnreachable(uint64(p.id))
		}
	}
	for _, p := range s.peers {
		log.end = p.next
		if p.probing && p.paused {
			log.end++
		}
		if p.id != g.id {
			g.Step(NewMessage(raftpb.MsgHeartbeatResp, p.id, g.id, s.term))
		}
	}
	log.end = 0
	_ = g.stepLocal(raftpb.MsgStorageApplyResp, raft.LocalApplyThread, []*raftpb.Entry{{Index: new(uint64(g.handed))}})
}

// A standIn is the Storage of a rebuilt node. While it acts, it shows blank entries of one term, and reads nothing.
type standIn struct {
	raft.Storage
	acting  bool
	hard    *raftpb.HardState
	conf    *raftpb.ConfState
	term    ranges.Term
	last    ranges.Index
	elected ranges.Index // What was last at the election.
	end     ranges.Index // It returns no entry from here on.
}

func (s *standIn) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.hard, s.conf, nil
}

func (s *standIn) Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	if !s.acting {
		return s.Storage.Entries(lo, hi, maxBytes)
	}
	return blanks(ranges.Index(max(min(hi, uint64(s.end)), lo) - lo)), nil
}

func (s *standIn) Term(i uint64) (uint64, error) {
	if !s.acting {
		return s.Storage.Term(i)
	}
	return uint64(s.term), nil
}

func (s *standIn) FirstIndex() (uint64, error) {
	if !s.acting {
		return s.Storage.FirstIndex()
	}
	return 1, nil
}

func (s *standIn) LastIndex() (uint64, error) {
	if !s.acting {
		return s.Storage.LastIndex()
	}
	return uint64(s.last), nil
}

func blanks(n ranges.Index) []*raftpb.Entry { return slices.Repeat([]*raftpb.Entry{{}}, int(n)) }
