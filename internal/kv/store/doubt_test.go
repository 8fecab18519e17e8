package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine/memengine"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/kv/replica"
	"github.com/drover-kv/drover/internal/kv/replica/raftgroup"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// A third is the first of a range's three voters. The test speaks for the other two.
type third struct {
	*lone
	store *Store
	sent  []wire.Message
	asked map[ranges.NodeID]bool // Where their logs end.
	sum   *wire.Sum              // The last that it has asked for.
}

// newThird has entries 2 and 3 of term 2 in its log, and knows that the first has committed.
func newThird(t *testing.T, cfg Config) *third {
	l := newLone(t)
	l.Engine = memengine.New()
	l.must(Bootstrap(l, ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3)))
	log := l.log.Group(ranges.FirstRange)
	log.Reset(raftlog.State{Replica: 1, Term: 1}, 1, 1)
	log.Append(raftlog.State{Replica: 1, Term: 2, Commit: 2}, []*raftpb.Entry{entry(2, 2), entry(3, 2)})
	v := &third{lone: l, asked: map[ranges.NodeID]bool{}}
	cfg.Node, cfg.Boot, cfg.Rand = 1, 1, rand.New(rand.NewPCG(1, 1))
	var err error
	v.store, err = Open(cfg, v, l.log, l)
	l.must(err)
	l.run(v.store, 2*time.Second)
	return v
}

func (v *third) Send(to ranges.NodeID, m *wire.Message) {
	v.asked[to] = v.asked[to] || m.Kind == wire.KindAskLog
	if m.Kind == wire.KindAskSum {
		v.sum = new(*m.Sum)
	}
	if m.Kind == wire.KindRaft {
		v.sent = append(v.sent, wire.Message{Raft: proto.CloneOf(m.Raft), Extra: m.Extra})
	}
}

func entry(index, term uint64) *raftpb.Entry { return &raftpb.Entry{Index: &index, Term: &term} }

// hear returns the error with which m stops the store, if it does.
func (v *third) hear(m *raftpb.Message, extra wire.Extra) error {
	from := ranges.ReplicaID(m.GetFrom())
	return v.do(func() {
		v.store.Receive(ranges.NodeID(from), &wire.Message{Kind: wire.KindRaft, Range: ranges.FirstRange, From: from, To: 1, Raft: m, Extra: extra})
	})
}

func (v *third) do(f func()) (err error) {
	defer func() {
		if r := recover(); r != nil {
			err, _ = r.(error)
			if !errors.Is(err, replica.ErrUnreadable) {
				v.t.Fatalf("the node crashes: %v", r)
			}
		}
	}()
	v.sent = nil
	f()
	v.run(v.store, 10*time.Millisecond)
	return nil
}

func heartbeat(from ranges.ReplicaID, term ranges.Term, commit uint64) *raftpb.Message {
	m := raftgroup.NewMessage(raftpb.MsgHeartbeat, from, 1, term)
	m.Commit = &commit
	return m
}

func TestALogThatLacksAnAcknowledgedEntryStopsItsStore(t *testing.T) {
	for name, c := range map[string]struct {
		term, commitTerm ranges.Term
		commit           uint64
		want             error
	}{
		"it has the entry":           {2, 2, 3, nil},
		"the leader gives no term":   {2, 0, 3, nil},
		"the leader was deposed":     {1, 1, 9, nil},
		"the log is too short":       {2, 2, 4, replica.ErrForgotten},
		"an older entry is in place": {3, 3, 3, replica.ErrForgotten},
	} {
		t.Run(name, func(t *testing.T) {
			if err := newThird(t, Config{}).hear(heartbeat(2, c.term, c.commit), wire.Extra{CommitTerm: c.commitTerm}); !errors.Is(err, c.want) {
				t.Errorf("got %v, want %v", err, c.want)
			}
		})
	}
}

func message(kind raftpb.MessageType, from ranges.ReplicaID, term ranges.Term, index, logTerm, commit uint64, entries ...*raftpb.Entry) *raftpb.Message {
	m := raftgroup.NewMessage(kind, from, 1, term)
	m.Index, m.LogTerm, m.Commit, m.Entries = &index, &logTerm, &commit, entries
	return m
}

// grants reports whether the replica gives its pre-vote to a log that ends at index.
func (v *third) grants(from ranges.ReplicaID, index uint64) bool {
	v.must(v.hear(message(raftpb.MsgPreVote, from, 3, index, 2, 0), wire.Extra{Term: 2}))
	return len(v.sent) > 0 && v.sent[0].Raft.GetType() == raftpb.MsgPreVoteResp && !v.sent[0].Raft.GetReject()
}

// acknowledges returns how much the replica acknowledges of its log, to replica 2 as the leader of term 2.
func (v *third) acknowledges() (index uint64) {
	v.must(v.hear(message(raftpb.MsgApp, 2, 2, 3, 2, 2), wire.Extra{}))
	for _, m := range v.sent {
		if m.Raft.GetType() == raftpb.MsgAppResp {
			index = max(index, m.Raft.GetIndex())
		}
	}
	return index
}

// tell has another voter answer that it is in a term, and that its log ends at an entry of term 2.
func (v *third) tell(from ranges.ReplicaID, term ranges.Term, last ranges.Index) {
	v.store.Receive(ranges.NodeID(from), &wire.Message{Kind: wire.KindLogEnd, Range: ranges.FirstRange, From: from, To: 1, Extra: wire.Extra{Term: term, Commit: last, CommitTerm: 2}})
}

func TestACopyElectsOnlyTheLongestOfAllLogs(t *testing.T) {
	if !newThird(t, Config{}).grants(3, 3) {
		t.Fatal("a replica that has only crashed does not vote")
	}
	v := newThird(t, Config{Doubted: true})
	switch {
	case v.grants(3, 3):
		t.Error("it votes before it has heard from the third voter")
	case v.grants(2, 4):
		t.Error("it votes before the others have answered")
	}
	v.tell(2, 2, 4)
	v.tell(3, 2, 3)
	switch {
	case !v.grants(2, 4):
		t.Error("it does not vote for the longest log")
	case v.grants(3, 3):
		t.Error("it votes for a log that lacks an entry of the third voter's")
	case v.store.EndDoubt():
		t.Error("its doubt has ended without a leader")
	}
	v.store.Trust()
	if !v.grants(3, 3) || !v.store.EndDoubt() {
		t.Error("it does not take the operator's word")
	}
}

func TestACopyCountsOnlyForTheLatestLeader(t *testing.T) {
	for term, want := range map[ranges.Term]uint64{2: 3, 3: 2} {
		v := newThird(t, Config{Doubted: true})
		if got := v.acknowledges(); got != 2 || v.store.EndDoubt() {
			t.Errorf("before it has heard from the third voter, it acknowledges %d or ends its doubt", got)
		}
		v.tell(2, 2, 3)
		v.tell(3, term, 2)
		if got, ended := v.acknowledges(), v.store.EndDoubt(); got != want || ended != (term == 2) {
			t.Errorf("with the third voter in term %d it acknowledges %d, and has ended its doubt: %v", term, got, ended)
		}
	}
}

func TestCommittedEntriesAreNotOverwritten(t *testing.T) {
	cut := func(index uint64) func(*third) error {
		return func(v *third) error {
			before, _ := v.log.Group(ranges.FirstRange).Term(ranges.Index(index - 1))
			return v.hear(message(raftpb.MsgApp, 3, 4, index-1, uint64(before), index, entry(index, 4)), wire.Extra{})
		}
	}
	truncate := func(v *third) error {
		v.must(v.hear(message(raftpb.MsgApp, 2, 2, 3, 2, 3), wire.Extra{}))
		v.log.Group(ranges.FirstRange).Truncate(3)
		return nil
	}
	appendAfterOne := func(term uint64) func(*third) error {
		return func(v *third) error {
			return v.hear(message(raftpb.MsgApp, 3, 4, 1, 1, 1, entry(2, term)), wire.Extra{})
		}
	}
	for name, c := range map[string]struct {
		steps []func(*third) error
		want  error
	}{
		"an ordinary new leader":     {[]func(*third) error{cut(3)}, nil},
		"a committed entry":          {[]func(*third) error{cut(2)}, replica.ErrForked},
		"an entry that is truncated": {[]func(*third) error{truncate, appendAfterOne(4)}, replica.ErrForked},
		"that entry is sent again":   {[]func(*third) error{truncate, appendAfterOne(2)}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			v := newThird(t, Config{})
			var err error
			for _, step := range c.steps {
				v.must(err)
				err = step(v)
			}
			if !errors.Is(err, c.want) {
				t.Errorf("got %v, want %v", err, c.want)
			}
		})
	}
}

// Since the copy, replica 4 has taken the place of replica 3, which says nothing any more.
func TestACopyAsksTheVotersOfTheLatestDescriptor(t *testing.T) {
	v := newThird(t, Config{Doubted: true})
	later := *ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3)
	later.Generation, later.Replicas = 5, []ranges.Replica{later.Replicas[0], later.Replicas[1], {ID: 4, Node: 4, Role: ranges.Voter}}
	answer := func(from ranges.ReplicaID, last ranges.Index, desc *ranges.Descriptor) {
		v.must(v.do(func() {
			v.store.Receive(ranges.NodeID(from), &wire.Message{
				Kind: wire.KindLogEnd, Range: ranges.FirstRange, From: from, To: 1, Extra: wire.Extra{Term: 2, Commit: last, CommitTerm: 2}, Desc: desc,
			})
		}))
	}
	answer(2, 9, &later)
	if v.grants(2, 9) {
		t.Error("it votes before it has heard from the new voter")
	}
	answer(4, 10, nil)
	if v.grants(2, 9) {
		t.Error("it votes for a log that lacks an entry of the new voter's")
	}
	answer(4, 9, nil)
	if !v.grants(2, 9) {
		t.Error("it waits for a voter that is gone")
	}
}

// Replica 3 has been removed, and says nothing. Replica 2 has lost its data. So only replica 4, which is new, has the descriptor.
func TestACopyAsksACandidateThatItDoesNotKnow(t *testing.T) {
	v := newThird(t, Config{Doubted: true})
	v.grants(4, 9)
	v.run(v.store, time.Second)
	if !v.asked[4] {
		t.Errorf("it has asked only %v", v.asked)
	}
}

func TestACopyStaysInDoubtWhileItLacksAVoter(t *testing.T) {
	v := newThird(t, Config{Doubted: true})
	v.tell(2, 2, 3)
	v.tell(3, 2, 2)
	v.acknowledges()
	gained := ranges.InitialDescriptor(ranges.SystemRange, 1, 2, 3)
	if v.store.EndDoubt(gained) {
		t.Error("its doubt has ended")
	}
	v.store.writeTombstone(gained.ID, 1)
	if !v.store.EndDoubt(gained, ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3)) {
		t.Error("it waits for a replica that it has, or that has been removed")
	}
}

// Replica 3 waits for a snapshot, so it never campaigns and has no log, but it answers if it is asked.
func TestACopyVotesOnceAllVotersAreUp(t *testing.T) {
	v := newThird(t, Config{Doubted: true})
	v.tell(2, 2, 4)
	v.run(v.store, time.Second)
	if waits := v.store.DoubtedVoters(); !v.asked[3] || len(waits) != 1 || !slices.Equal(waits[0].Silent, []ranges.NodeID{3}) {
		t.Errorf("it has asked %v, and says that it waits for %v", v.asked, waits)
	}
	v.store.Receive(3, &wire.Message{Kind: wire.KindLogEnd, Range: ranges.FirstRange, From: 3, To: 1})
	if !v.grants(2, 4) {
		t.Error("it waits for the operator")
	}
}

// A copy of a range's only voter may lack any number of writes, and of changes to that range's voters.
func TestACopyOfTheOnlyVoterWaitsForTheOperator(t *testing.T) {
	l := newLone(t)
	l.Engine = memengine.New()
	l.must(Bootstrap(l, ranges.InitialDescriptor(ranges.FirstRange, 1)))
	s, err := Open(Config{Node: 1, Boot: 1, Rand: rand.New(rand.NewPCG(1, 1)), Doubted: true}, l, l.log, l)
	l.must(err)
	l.run(s, 10*time.Second)
	var got wire.Response
	s.Submit(&wire.Request{Op: wire.Get, Range: ranges.FirstRange, Key: []byte("k")}, func(resp wire.Response) { got = resp })
	l.run(s, 10*time.Millisecond)
	if _, leads := s.Leads(ranges.FirstRange); leads || s.EndDoubt() || got.Code != wire.Unavailable {
		t.Errorf("it leads: %v, and answers %+v", leads, got)
	}
	s.Trust()
	l.run(s, time.Second)
	if _, leads := s.Leads(ranges.FirstRange); !leads {
		t.Error("it does not take the operator's word")
	}
}

// newLoneCopy is a third whose files are a copy from when it was the only voter, with an empty log.
func newLoneCopy(t *testing.T) *third {
	v := &third{lone: newLone(t), asked: map[ranges.NodeID]bool{}}
	var err error
	v.store, err = Open(Config{Node: 1, Boot: 1, Rand: rand.New(rand.NewPCG(1, 1)), Doubted: true}, v, v.log, v.lone)
	v.must(err)
	v.run(v.store, 2*time.Second)
	return v
}

// Replicas 2 and 3 have joined since the copy was made. Only the first is up, and it may lack writes.
func TestACopyOfTheOnlyVoterDecidesNothingWithOneStranger(t *testing.T) {
	later := ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3)
	later.Generation = 9
	tell := func(v *third, from ranges.ReplicaID) {
		v.store.Receive(ranges.NodeID(from), &wire.Message{
			Kind: wire.KindLogEnd, Range: ranges.FirstRange, From: from, To: 1, Desc: later, Extra: wire.Extra{Term: 2, Commit: 9, CommitTerm: 2},
		})
	}
	t.Run("a vote", func(t *testing.T) {
		v := newLoneCopy(t)
		if v.grants(2, 9) {
			t.Error("it votes before it knows of any voter")
		}
		tell(v, 2)
		tell(v, 3)
		if !v.grants(2, 9) {
			t.Error("it does not vote once all have answered")
		}
	})
	t.Run("a lease", func(t *testing.T) {
		v := newLoneCopy(t)
		v.store.Receive(2, &wire.Message{Kind: wire.KindHeartbeat, Heartbeat: &wire.Heartbeat{Boot: 1, Sent: v.now, Healthy: true}})
		v.must(v.hear(heartbeat(2, 2, 0), wire.Extra{}))
		if len(v.sent) == 0 || v.sent[0].Extra.Epoch != 0 {
			t.Errorf("it answers a leader that may have been deposed with %+v", v.sent)
		}
	})
	t.Run("its own election", func(t *testing.T) {
		v := newLoneCopy(t)
		tell(v, 2)
		v.run(v.store, 10*time.Second)
		if _, leads := v.store.Leads(ranges.FirstRange); leads {
			t.Error("it leads, by its own vote under its old descriptor")
		}
	})
}

// The store is in doubt until all its ranges work, and the first that a recovery rebuilds may split long before.
func TestThePartsOfARangeThatIsRebuiltOnACopyServe(t *testing.T) {
	v := newLoneCopy(t)
	v.store.Fence(ranges.Fence{Recovery: 1, Spans: ranges.Union(ranges.Span{}), Ranges: []ranges.RangeID{ranges.FirstRange}})
	desc := ranges.InitialDescriptor(ranges.FirstRange+9, 1)
	desc.Generation = ranges.Recovery(1).FirstGeneration()
	records := statemachine.New(0, desc).Records()
	home, err := v.Engine.Stage(desc.ID).Commit(records)
	v.must(errors.Join(err, v.store.InstallRebuilt(home, records)))
	v.run(v.store, 5*time.Second)
	var part ranges.RangeID
	v.store.Split(desc.ID, []string{"m"}, func(parts []*ranges.Descriptor, _ error) { part = parts[1].ID })
	v.run(v.store, 10*time.Second)
	if _, leads := v.store.Leads(part); !leads {
		t.Errorf("of ranges %v, the new part has no leader", v.store.Ranges())
	}
}

// Replica 3 is in term 3, perhaps because it has voted for this one, which has forgotten that it led.
func TestACopyDoesNotVoteInATermThatItMayHaveUsed(t *testing.T) {
	v := newThird(t, Config{Doubted: true})
	v.tell(2, 2, 3)
	v.tell(3, 3, 3)
	if !v.grants(2, 3) {
		t.Error("it refuses a pre-vote, so without replica 3 nobody would ever get past term 3")
	}
	for _, term := range []ranges.Term{3, 4} {
		v.must(v.hear(message(raftpb.MsgVote, 2, term, 3, 2, 0), wire.Extra{Term: term}))
		v.run(v.store, 100*time.Millisecond)
		if len(v.sent) == 0 || v.sent[0].Raft.GetReject() != (term == 3) {
			t.Errorf("asked for its vote in term %d, it sends %v", term, v.sent)
		}
	}
}
