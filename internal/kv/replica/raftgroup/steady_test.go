package raftgroup

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// A settler is a member whose host can also serve a steady group.
type settler struct {
	member
	conf *raftpb.ConfState
	hard *raftpb.HardState
}

func newSettler(t *testing.T, id ranges.ReplicaID, conf *raftpb.ConfState) *settler {
	s := &settler{member: member{MemoryStorage: raft.NewMemoryStorage(), t: t}, conf: conf, hard: &raftpb.HardState{}}
	s.Group = New(Config{ID: id, Storage: s, Log: s, Scratch: new(&Scratch{}), MaxAppendBytes: 64})
	return s
}

func (s *settler) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.hard, s.conf, nil
}

func (s *settler) Record(commit ranges.Index, entries []*raftpb.Entry) {
	s.hard.Commit = new(uint64(commit))
	must(s.t, s.Append(entries))
}

func (s *settler) Bytes(after, through ranges.Index) (bytes int64) {
	entries, _ := s.MemoryStorage.Entries(uint64(after+1), uint64(through+1), math.MaxUint64)
	for _, e := range entries {
		bytes += int64(len(e.Data))
	}
	return bytes
}

// drain handles every Ready, and returns copies of all messages, those that must wait for a sync included.
func (s *settler) drain() (out []*raftpb.Message) {
	send := func(m *raftpb.Message) {
		if !raft.IsLocalMsgTarget(m.GetTo()) {
			out = append(out, proto.CloneOf(m))
		}
	}
	for s.HasReady() {
		rd := s.Ready()
		if rd.HardState != nil {
			s.hard = proto.CloneOf(rd.HardState)
		}
		must(s.t, s.Append(rd.Entries))
		s.MarkStored(&rd, send)
		s.apply(rd.CommittedEntries)
		for _, m := range rd.Messages {
			send(m)
		}
		(*s.scratch).Reuse()
	}
	return out
}

// stand describes all of a member that safety rests on.
func (s *settler) stand() string {
	peers := s.steady.peers
	if !s.IsSteady() && s.IsLeader() {
		s.raw.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) { peers = append(peers, peerOf(id, p)) })
	}
	var matches []ranges.Index
	for _, p := range peers {
		matches = append(matches, p.match)
	}
	lastTerm, _ := s.Term(uint64(s.last()))
	return fmt.Sprintf("term %d, vote %d, commit %d, last %d/%d, applied %d, matches %v",
		s.hard.GetTerm(), s.hard.GetVote(), s.hard.GetCommit(), lastTerm, s.last(), len(s.applied), matches)
}

// promises lists the votes and refusals among messages, and the highest acknowledgement in each term.
func promises(messages []*raftpb.Message) string {
	said := map[string]uint64{}
	for _, m := range messages {
		if kind := m.GetType(); kind != raftpb.MsgApp {
			what := fmt.Sprint(kind, " to ", m.GetTo(), " in ", m.GetTerm(), m.GetReject(), m.GetRejectHint(), m.GetLogTerm())
			said[what] = max(said[what], m.GetIndex())
		}
	}
	return fmt.Sprint(said)
}

// twins are a group that settles and one that never does, which are given the same.
type twins struct{ steady, library *settler }

func (tw twins) each(do func(*settler)) {
	do(tw.steady)
	do(tw.library)
}

// A twinCluster has a network that loses, repeats and reorders. A member's messages to itself take it too, as syncs that are late.
type twinCluster struct {
	*testing.T
	*rand.Rand
	members []twins
	network []*raftpb.Message

	writes, steadySteps, rebuilds int
}

func (c *twinCluster) drain(tw twins) {
	sent, want := tw.steady.drain(), tw.library.drain()
	if got, want := tw.steady.stand()+promises(sent), tw.library.stand()+promises(want); got != want {
		c.Fatalf("member %d has\n%s\nand the library\n%s", tw.steady.id, got, want)
	}
	c.network = append(c.network, sent...)
	if c.IntN(4) > 0 {
		tw.steady.Settle()
	}
}

func (c *twinCluster) deliver(m *raftpb.Message) twins {
	tw := c.members[m.GetTo()-1]
	tw.each(func(s *settler) { s.Step(proto.CloneOf(m)) })
	if tw.steady.IsSteady() {
		c.steadySteps++
	}
	return tw
}

func (c *twinCluster) heartbeats(leader *settler) {
	for id, p := range leader.raw.Status().Progress {
		if to := ranges.ReplicaID(id); to != leader.id {
			c.deliver(leader.Heartbeat(to, leader.term(), min(leader.commit(), ranges.Index(p.Match))))
		}
	}
}

func (c *twinCluster) campaign(candidate twins) {
	for _, tw := range c.members {
		tw.each((*settler).ForgetLeader)
	}
	candidate.each((*settler).Campaign)
}

// act does one thing at random. Several may happen to a member before its next Ready.
func (c *twinCluster) act() {
	tw := c.members[c.IntN(len(c.members))]
	switch n := c.IntN(1000); {
	case n < 2:
		c.campaign(tw)
	case n < 3:
		tw.each((*settler).StepDown)
	case n < 30 && tw.steady.IsSteady():
		tw.steady.Resume()
		c.rebuilds++
	case n < 60:
		c.heartbeats(tw.library)
	case n < 200 && tw.library.IsLeader():
		c.writes++
		tw.each(func(s *settler) { must(c.T, s.Propose(fmt.Append(nil, c.writes))) })
	case n < 600:
		c.drain(tw)
	case len(c.network) > 0:
		i, fate := c.IntN(min(len(c.network), 6)), c.IntN(20)
		if fate > 0 {
			c.deliver(c.network[i])
		}
		if fate < 19 {
			c.network = slices.Delete(c.network, i, i+1)
		}
	}
}

func (c *twinCluster) quiet() {
	for _, tw := range c.members {
		c.drain(tw)
	}
	for ; len(c.network) > 0; c.network = c.network[1:] {
		c.drain(c.deliver(c.network[0]))
	}
}

// converge checks that all members apply the same, and a last write, once nothing is lost.
func (c *twinCluster) converge() {
	for turn := range 20 {
		for _, tw := range c.members {
			if tw.library.IsLeader() {
				tw.each(func(s *settler) { must(c.T, s.Propose([]byte("end"))) })
				c.heartbeats(tw.library)
			}
			c.quiet()
		}
		want := c.members[0].library.applied
		if slices.Contains(want, "end") && !slices.ContainsFunc(c.members, func(tw twins) bool { return !slices.Equal(tw.steady.applied, want) }) {
			return
		}
		if !slices.ContainsFunc(c.members, func(tw twins) bool { return tw.library.IsLeader() }) {
			c.campaign(c.members[turn%len(c.members)])
		}
	}
	c.Fatal("the members never came to apply the same")
}

func TestTheSteadyPathAgreesWithTheLibrary(t *testing.T) {
	confs := []*raftpb.ConfState{
		{Voters: []uint64{1, 2, 3}},
		{Voters: []uint64{1, 2, 3}, Learners: []uint64{4}},
		{Voters: []uint64{1, 2, 3, 4, 5}},
		{Voters: []uint64{1, 2}},
		{Voters: []uint64{1}, Learners: []uint64{2}},
		{Voters: []uint64{1, 2, 4}, VotersOutgoing: []uint64{1, 2, 3}, LearnersNext: []uint64{3}},
	}
	var steadySteps, rebuilds int
	for seed := range 60 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, conf := &twinCluster{T: t, Rand: rand.New(rand.NewPCG(uint64(seed), 0))}, confs[seed%len(confs)]
			conf.AutoLeave = new(false)
			for id := range ranges.ReplicaID(len(conf.Voters) + len(conf.Learners) + len(conf.LearnersNext)) {
				c.members = append(c.members, twins{newSettler(t, id+1, conf), newSettler(t, id+1, conf)})
			}
			for range 5000 {
				c.act()
			}
			c.converge()
			steadySteps, rebuilds = steadySteps+c.steadySteps, rebuilds+c.rebuilds
		})
	}
	if steadySteps < 10_000 || rebuilds < 1000 {
		t.Fatalf("only %d messages took the steady path, which was left %d times", steadySteps, rebuilds)
	}
}

func TestASilentFollowerIsSentOnlyAWindowAndThenCatchesUp(t *testing.T) {
	for size, window := range map[int]int{1: maxUnackedAppends, maxUnackedBytes / 4: 4} {
		c := &twinCluster{T: t, Rand: rand.New(rand.NewPCG(1, 0))}
		conf := &raftpb.ConfState{Voters: []uint64{1}, Learners: []uint64{2}, AutoLeave: new(false)}
		for id := range ranges.ReplicaID(2) {
			c.members = append(c.members, twins{newSettler(t, id+1, conf), newSettler(t, id+1, conf)})
		}
		c.campaign(c.members[0])
		c.quiet()
		leader, follower := c.members[0].steady, c.members[1].steady
		leader.Settle()
		follower.Settle()
		pass := func(from *settler) {
			for _, m := range from.drain() {
				c.members[m.GetTo()-1].steady.Step(m)
			}
		}
		for range window + 3 {
			must(t, leader.Propose(make([]byte, size)))
			pass(leader)
		}
		if got := int(follower.last()) - 1; got != window {
			t.Fatalf("a silent follower got %d entries of %d bytes, want %d", got, size, window)
		}
		pass(follower)
		pass(leader)
		if follower.last() != leader.last() || !leader.IsSteady() || !follower.IsSteady() {
			t.Fatalf("the follower has %d of %d entries; steady: %v and %v", follower.last(), leader.last(), leader.IsSteady(), follower.IsSteady())
		}
	}
}
