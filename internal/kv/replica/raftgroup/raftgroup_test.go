package raftgroup

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// Each test pins a behaviour of etcd raft that package replica relies on. If one fails after an
// upgrade of the library, the code that its comment names must change before the test does.

// A member is a Group with the least host that keeps the package's rules.
type member struct {
	Group
	*raft.MemoryStorage
	t *testing.T

	slowDisk bool              // The log is never synced.
	held     []*raftpb.Message // What waits for the sync.
	applied  []string          // The payloads of normal entries, where not empty.

	evicted bool // Entries that Raft wants for a follower are refused.
}

func (m *member) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{}, &raftpb.ConfState{Voters: []uint64{1, 2, 3}, AutoLeave: new(false)}, nil
}

func (m *member) Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	if m.evicted && !m.InReady() {
		return nil, raft.ErrCompacted
	}
	return m.MemoryStorage.Entries(lo, hi, maxBytes)
}

func (m *member) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

func (m *member) term() ranges.Term    { return ranges.Term(m.raw.BasicStatus().GetTerm()) }
func (m *member) commit() ranges.Index { return ranges.Index(m.raw.BasicStatus().GetCommit()) }

func (m *member) last() ranges.Index {
	last, _ := m.LastIndex()
	return ranges.Index(last)
}

// work handles one Ready, and returns the messages that may leave.
func (m *member) work() (out []*raftpb.Message) {
	if m.HasReady() {
		rd := m.Ready()
		must(m.t, m.Append(rd.Entries))
		m.MarkStored(&rd, func(ack *raftpb.Message) { m.held = append(m.held, ack) })
		m.apply(rd.CommittedEntries)
		out = slices.DeleteFunc(rd.Messages, func(msg *raftpb.Message) bool { return raft.IsLocalMsgTarget(msg.GetTo()) })
	}
	if !m.slowDisk {
		out, m.held = append(out, m.held...), nil
	}
	return out
}

func (m *member) apply(entries []*raftpb.Entry) {
	for _, e := range entries {
		if e.GetType() == raftpb.EntryConfChangeV2 {
			var cc raftpb.ConfChangeV2
			must(m.t, proto.Unmarshal(e.Data, &cc))
			m.ApplyConfChange(&cc)
		} else if len(e.Data) > 0 {
			m.applied = append(m.applied, string(e.Data))
		}
	}
	if len(entries) > 0 {
		m.MarkApplied(entries)
	}
}

// A cluster is three voters and the network between them.
type cluster struct {
	one, two, three *member
	lose            func(*raftpb.Message) bool
	sent            []*raftpb.Message // During the last settle, lost or not.
}

// newCluster returns a quiet cluster that member one leads in term 1.
func newCluster(t *testing.T) *cluster {
	scratch := &Scratch{}
	start := func(id ranges.ReplicaID) *member {
		m := &member{MemoryStorage: raft.NewMemoryStorage(), t: t}
		m.Group = New(Config{ID: id, Storage: m, Scratch: &scratch, MaxAppendBytes: 1 << 10})
		return m
	}
	c := &cluster{one: start(1), two: start(2), three: start(3)}
	c.one.Campaign()
	c.settle()
	if !c.one.IsLeader() || c.one.term() != 1 {
		t.Fatal("the first campaign failed")
	}
	return c
}

// settle delivers messages until there are none.
func (c *cluster) settle() {
	members := []*member{c.one, c.two, c.three}
	c.sent = nil
	for busy := true; busy; {
		busy = false
		for _, m := range members {
			busy = busy || m.HasReady()
			for _, msg := range m.work() {
				busy, c.sent = true, append(c.sent, msg)
				if c.lose == nil || !c.lose(msg) {
					members[msg.GetTo()-1].Step(msg)
				}
			}
		}
	}
}

func (c *cluster) write(data string) {
	must(c.one.t, c.one.Propose([]byte(data)))
	c.settle()
}

func (c *cluster) saw(match func(*raftpb.Message) bool) bool {
	return slices.ContainsFunc(c.sent, match)
}

func to(id uint64) func(*raftpb.Message) bool {
	return func(m *raftpb.Message) bool { return m.GetTo() == id }
}

func ofType(kind raftpb.MessageType) func(*raftpb.Message) bool {
	return func(m *raftpb.Message) bool { return m.GetType() == kind }
}

func commitNotice(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgApp && len(m.Entries) == 0 }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (m *member) wantApplied(want ...string) {
	m.t.Helper()
	if !slices.Equal(m.applied, want) {
		m.t.Fatalf("member %d applied %q, want %q", m.id, m.applied, want)
	}
}

// See MarkStored.
func TestAnEntryCommitsOnlyWhenAMajorityHasSyncedIt(t *testing.T) {
	c := newCluster(t)
	c.one.slowDisk, c.two.slowDisk = true, true
	c.write("a")
	c.one.wantApplied()

	c.two.slowDisk = false
	c.settle()
	c.one.wantApplied("a") // Its own disk still lacks the entry.
}

// See MarkStored.
func TestAVoteWaitsForTheSync(t *testing.T) {
	c := newCluster(t)
	c.two.slowDisk, c.three.slowDisk = true, true
	c.one.TransferLeader(2)
	c.settle()
	if !slices.ContainsFunc(c.three.held, ofType(raftpb.MsgVoteResp)) || c.two.IsLeader() {
		t.Fatal("a vote counted before it was synced")
	}
}

func TestProposeCopiesItsData(t *testing.T) {
	c := newCluster(t)
	data := []byte("a")
	must(t, c.one.Propose(data))
	data[0] = 'b'
	must(t, c.one.Propose(data))
	c.settle()
	c.two.wantApplied("a", "b")
}

func TestAFollowerRefusesProposals(t *testing.T) {
	if newCluster(t).two.Propose([]byte("a")) == nil {
		t.Fatal("a follower forwarded a proposal")
	}
}

func TestStepDownKeepsTheTerm(t *testing.T) {
	c := newCluster(t)
	c.write("a") // Both followers have just answered.
	c.one.StepDown()
	if c.one.IsLeader() || c.one.term() != 1 {
		t.Fatalf("leads: %v, in term %d", c.one.IsLeader(), c.one.term())
	}
}

func TestAFollowerVotesOnlyAfterForgetLeader(t *testing.T) {
	c := newCluster(t)
	c.two.Campaign()
	c.settle()
	if !c.one.IsLeader() || c.two.term() != 1 {
		t.Fatal("a campaign that nobody answered raised the term, or deposed the leader")
	}
	c.three.ForgetLeader()
	c.two.Campaign()
	c.settle()
	if !c.two.IsLeader() {
		t.Fatal("a follower that has forgotten its leader does not vote")
	}
}

// See replica's mayVote.
func TestATransferMarksItsVotesAndNeedsNoForgetLeader(t *testing.T) {
	c := newCluster(t)
	if c.saw(IsTransferVote) {
		t.Fatal("an ordinary election is marked as a transfer")
	}
	c.lose = func(m *raftpb.Message) bool { return m.GetTo() == 1 && m.GetType() == raftpb.MsgVote }
	c.one.TransferLeader(2)
	c.settle()
	if !c.saw(IsTransferVote) || c.saw(ofType(raftpb.MsgPreVote)) || !c.two.IsLeader() {
		t.Fatalf("the transfer failed, or was not marked: %v", c.sent)
	}
}

// See replica's driveTransfer.
func TestALostTransferEndsProposalsUntilANewTerm(t *testing.T) {
	c := newCluster(t)
	c.lose = ofType(raftpb.MsgTimeoutNow)
	c.one.TransferLeader(2)
	c.settle()
	if !c.one.IsLeader() || c.one.Propose([]byte("a")) == nil {
		t.Fatal("Raft gave the transfer up by itself")
	}
	c.one.StepDown()
	c.two.ForgetLeader()
	c.one.Campaign()
	c.settle()
	c.write("b")
	c.one.wantApplied("b")
}

// See replica's worthSending and sendRaftHeartbeat.
func TestCommitNoticesMayBeDropped(t *testing.T) {
	c := newCluster(t)
	c.lose = commitNotice
	c.write("a")
	if !c.saw(commitNotice) {
		t.Fatal("Raft no longer announces a commit with an empty append")
	}
	c.two.wantApplied()
	c.write("b")
	c.two.wantApplied("a")

	heartbeat := NewMessage(raftpb.MsgHeartbeat, 1, 2, 1)
	heartbeat.Commit = new(uint64(c.one.commit()))
	c.two.Step(heartbeat)
	c.settle()
	c.two.wantApplied("a", "b")
}

// See driveFollowers in package replica.
func TestALostAppendIsRepeatedOnlyAfterAHeartbeat(t *testing.T) {
	c := newCluster(t)
	c.lose = to(3)
	c.write("a")
	c.lose = nil
	c.settle()
	if len(c.sent) > 0 {
		t.Fatalf("Raft spoke unasked: %v", c.sent)
	}
	c.three.Step(NewMessage(raftpb.MsgHeartbeat, 1, 3, 1))
	c.settle()
	c.three.wantApplied("a")
}

// See InReady and ResendFrom.
func TestStorageMayPutOffEntriesForAFollower(t *testing.T) {
	c := newCluster(t)
	first := c.three.last() + 1
	c.lose = to(3)
	c.write("a")
	c.lose, c.one.evicted = nil, true
	c.three.Step(NewMessage(raftpb.MsgHeartbeat, 1, 3, 1))
	c.settle()
	if c.saw(ofType(raftpb.MsgSnap)) {
		t.Fatal("Raft sent a snapshot")
	}
	c.write("b")
	c.one.wantApplied("a", "b")
	c.three.wantApplied()

	c.one.evicted = false
	c.one.ResendFrom(first, 1)
	c.settle()
	c.three.wantApplied("a", "b")
}

func TestAdoptCommitRaisesCommitAndTermButFollowsNobody(t *testing.T) {
	c := newCluster(t)
	c.lose = commitNotice
	c.write("a")
	c.lose = func(*raftpb.Message) bool { return true }
	c.three.AdoptCommit(2, 5, c.one.commit())
	c.settle()
	c.three.wantApplied("a")
	if leader := c.three.raw.BasicStatus().Lead; leader != raft.None || c.three.term() != 5 {
		t.Fatalf("follows %d in term %d", leader, c.three.term())
	}
}

// Raft looks for unapplied changes of membership only before the pre-vote. So Replica.adoptChange must end the campaign.
func TestAdoptCommitEndsACampaign(t *testing.T) {
	c := newCluster(t)
	c.lose = commitNotice
	c.write("a")
	c.three.ForgetLeader()
	c.three.Campaign()
	if state := c.three.raw.BasicStatus().RaftState; state != raft.StatePreCandidate {
		t.Fatalf("it campaigns as %v", state)
	}
	c.three.AdoptCommit(2, c.three.term(), c.one.commit())
	for from := range ranges.ReplicaID(3) {
		c.three.Step(NewMessage(raftpb.MsgPreVoteResp, from+1, 3, 2))
	}
	if state := c.three.raw.BasicStatus().RaftState; state != raft.StateFollower || c.three.term() != 1 {
		t.Fatalf("it is %v in term %d", state, c.three.term())
	}
}

// This is why statemachine.State.Term must rise with the commit index.
func TestAnAppendBelowTheCommitIndexIsAcknowledgedUnchecked(t *testing.T) {
	c := newCluster(t)
	c.write("a")
	stale := NewMessage(raftpb.MsgApp, 1, 2, 1)
	stale.Index, stale.LogTerm = new(uint64(1)), new(uint64(99))
	c.two.Step(stale)
	answers := c.two.work()
	if len(answers) != 1 || answers[0].GetReject() || ranges.Index(answers[0].GetIndex()) != c.two.commit() {
		t.Fatalf("the follower answered %v", answers)
	}
}

// See replica's confChange and ledStep.
func TestAJointConfigurationLastsUntilItIsLeft(t *testing.T) {
	c := newCluster(t)
	must(t, c.one.ProposeConfChange(&raftpb.ConfChangeV2{
		Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(),
		Changes:    []*raftpb.ConfChangeSingle{{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(uint64(1))}},
	}))
	c.settle()
	c.write("a")
	if !c.one.IsLeader() {
		t.Fatal("an outgoing voter stopped leading")
	}
	must(t, c.one.ProposeConfChange(&raftpb.ConfChangeV2{}))
	c.settle()
	if c.one.IsLeader() {
		t.Fatal("a learner still leads")
	}
}
