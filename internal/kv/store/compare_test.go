package store

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/disk/engine/memengine"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/kv/replica"
	"github.com/drover-kv/drover/internal/kv/statemachine"
	"github.com/drover-kv/drover/internal/testing/knownbug"
)

// lateSplit is an entry that has no effect.
var lateSplit = (&statemachine.Split{Generation: 9, FirstID: 7, Keys: []string{"m"}}).Encode()

// A summer leads term 3, and answers for a third's leader.
type summer struct {
	*lone
	store *Store
	sum   *wire.Sum
}

// newSummer has the log of a third, but with data in entry 2.
func newSummer(t *testing.T, data []byte) *summer {
	s := &summer{lone: newLone(t)}
	second, log := entry(2, 2), s.log.Group(ranges.FirstRange)
	second.Data = data
	log.Reset(raftlog.State{Replica: 1, Term: 1}, 1, 1)
	log.Append(raftlog.State{Replica: 1, Term: 2}, []*raftpb.Entry{second, entry(3, 2)})
	var err error
	s.store, err = Open(Config{Node: 1, Boot: 1, Rand: rand.New(rand.NewPCG(1, 1))}, s, s.log, s)
	s.must(err)
	s.run(s.store, 2*time.Second)
	return s
}

func (s *summer) Send(_ ranges.NodeID, m *wire.Message) {
	if m.Kind == wire.KindSum {
		s.sum = new(*m.Sum)
	}
}

func (s *summer) answer(v *third) error {
	if v.sum == nil {
		return errors.New("the replica has not asked")
	}
	s.store.Receive(2, &wire.Message{Kind: wire.KindAskSum, Range: ranges.FirstRange, From: 2, To: 1, Sum: v.sum})
	s.run(s.store, 10*time.Millisecond)
	if s.sum == nil {
		return errors.New("the leader has not answered")
	}
	return v.hearSum(s.sum)
}

func (v *third) hearSum(sum *wire.Sum) error {
	return v.do(func() {
		v.store.Receive(3, &wire.Message{Kind: wire.KindSum, Range: ranges.FirstRange, From: 3, To: 1, Sum: sum})
	})
}

// follows reports whether the replica takes the first entry of term 3 from replica 3.
func (v *third) follows() bool {
	v.must(v.hear(message(raftpb.MsgApp, 3, 3, 3, 2, 2, entry(4, 3)), wire.Extra{}))
	return v.log.Group(ranges.FirstRange).Last() == 4
}

// The leader sends none of the entries in which the logs differ, since their terms agree.
func TestLogsAreComparedWhereTheyJoin(t *testing.T) {
	for name, c := range map[string]struct {
		data      []byte
		foundLate bool
		want      error
	}{
		"the same entries":                     {nil, false, nil},
		"another entry":                        {lateSplit, false, replica.ErrForked},
		"the same, and the copy is found late": {nil, true, nil},
		"another, and the copy is found late":  {lateSplit, true, replica.ErrForked},
	} {
		t.Run(name, func(t *testing.T) {
			v := newThird(t, Config{})
			v.store.Configure(Settings{ClusterVersion: version.V0_2})
			if c.foundLate && !v.follows() {
				t.Fatal("without a suspect, the replica does not simply follow")
			}
			v.sum = nil
			v.must(v.do(func() { v.store.Suspect(2) }))
			if !c.foundLate && v.follows() {
				t.Fatal("the replica follows before it has compared")
			}
			if err := newSummer(t, c.data).answer(v); !errors.Is(err, c.want) {
				t.Fatalf("got %v, want %v", err, c.want)
			}
			if c.want == nil && !v.follows() {
				t.Error("the replica does not follow")
			}
		})
	}
}

// No witness remembers enough of node 2's boots to tell whether it has run from an old copy.
func TestLogsAreComparedBesideANodeThatCannotBeJudged(t *testing.T) {
	for _, late := range []bool{false, true} {
		for want, data := range map[error][]byte{nil: nil, replica.ErrForked: lateSplit} {
			v := newThird(t, Config{Unjudged: []ranges.NodeID{9}})
			v.store.Configure(Settings{ClusterVersion: version.V0_2})
			if late && !v.follows() {
				t.Fatal("the replica does not simply follow, although its range has no such node")
			}
			v.sum = nil
			v.must(v.do(func() { v.store.CannotJudge(2) }))
			if !late && v.follows() || v.sum == nil {
				t.Fatal("the replica follows without comparing")
			}
			if err := newSummer(t, data).answer(v); !errors.Is(err, want) {
				t.Fatalf("got %v, want %v", err, want)
			}
			if want == nil && !v.follows() {
				t.Error("the replica does not follow")
			}
		}
	}
}

// No witness knows of the old copy's boot: the others run 0.1.0, or could not save it.
func TestAForkIsFoundWithoutASuspect(t *testing.T) {
	for _, cluster := range []version.Version{version.V0_1, version.V0_2} {
		for want, data := range map[error][]byte{nil: nil, replica.ErrForked: lateSplit} {
			v := newThird(t, Config{})
			v.store.Configure(Settings{ClusterVersion: cluster})
			if !v.follows() {
				t.Fatal("the replica waits for the comparison")
			}
			asks := func() bool {
				v.sum = nil
				v.must(v.hear(message(raftpb.MsgApp, 3, 3, 4, 3, 2), wire.Extra{}))
				return v.sum != nil
			}
			if asks() {
				t.Fatal("it asks with every append")
			}
			v.run(v.store, time.Second) // The question was lost.
			asks()
			if err := newSummer(t, data).answer(v); !errors.Is(err, want) {
				t.Fatalf("at %v, got %v, want %v", cluster, err, want)
			}
			if want == nil {
				v.run(v.store, time.Second)
				if asks() {
					t.Error("it asks again after the answer")
				}
			}
		}
	}
}

// The answer to a question from before the suspect was found has no checksum of entries.
func TestAGlanceDoesNotSatisfyAGuardedLog(t *testing.T) {
	v := newThird(t, Config{})
	v.store.Configure(Settings{ClusterVersion: version.V0_2})
	v.follows()
	glance := v.sum
	v.must(v.do(func() { v.store.Suspect(2) }))
	v.sum = glance
	v.must(newSummer(t, nil).answer(v))
	// An append that begins further on raises a new question, so the first must begin at the junction.
	v.must(v.hear(message(raftpb.MsgApp, 3, 3, 3, 2, 2, entry(4, 3), entry(5, 3)), wire.Extra{}))
	v.must(v.hear(message(raftpb.MsgApp, 3, 3, 4, 3, 2, entry(5, 3)), wire.Extra{}))
	if v.log.Group(ranges.FirstRange).Last() != 4 {
		t.Error("the replica follows")
	}
}

// Raft would acknowledge the committed entry, which the leader has yet to write.
func TestALeaderWithAShorterLogOfTheSameTermIsNotFollowed(t *testing.T) {
	v := newThird(t, Config{Suspects: []ranges.NodeID{2}})
	v.store.Configure(Settings{ClusterVersion: version.V0_2})
	v.must(v.hear(message(raftpb.MsgApp, 3, 2, 1, 1, 1), wire.Extra{}))
	if len(v.sent) > 0 || v.sum == nil || v.sum.Through != 2 {
		t.Fatalf("the replica sends %v, and asks for %+v", v.sent, v.sum)
	}
	v.sum.Lacks = true
	if err := v.hearSum(v.sum); !errors.Is(err, replica.ErrForked) {
		t.Errorf("got %v", err)
	}
}

func TestAForkWithinOneTermIsKeptOnceItsEntriesAreGone(t *testing.T) {
	v := newThird(t, Config{Suspects: []ranges.NodeID{2}})
	v.store.Configure(Settings{ClusterVersion: version.V0_2})
	v.log.Group(ranges.FirstRange).Truncate(2)
	v.follows()
	if err := newSummer(t, lateSplit).answer(v); !errors.Is(err, replica.ErrForked) {
		t.Errorf("the replica follows a leader whose entry 2 was another: %v", err)
	}
}

// Both logs have dropped their entries, as an idle range's do, and the leader has restarted since.
func TestLogsAreComparedByWhatIsLeftOfTheirEntries(t *testing.T) {
	for name, c := range map[string]struct {
		data      []byte
		elections int
		want      error
	}{
		"the same entries":            {nil, 1, nil},
		"another entry":               {lateSplit, 1, replica.ErrForked},
		"the same, many terms ago":    {nil, statemachine.KeptOpenings - 2, nil},
		"another, many terms ago":     {lateSplit, statemachine.KeptOpenings - 2, replica.ErrForked},
		"another, too many terms ago": {lateSplit, statemachine.KeptOpenings + 1, replica.ErrForked},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSummer(t, c.data)
			for range c.elections {
				s.store.Configure(Settings{ClusterVersion: version.V0_2})
				s.store.Submit(&wire.Request{Op: wire.Put, Range: ranges.FirstRange, Key: []byte("k"), ID: wire.WriteID{Session: 1, Seq: 1}, Since: s.now, Deadline: clock.Never}, func(wire.Response) {})
				s.run(s.store, 2*time.Second)
				s.log.Group(ranges.FirstRange).Truncate(3)
				var err error
				s.store, err = Open(Config{Node: 1, Boot: 1, Rand: rand.New(rand.NewPCG(1, 1))}, s, s.log, s)
				s.must(err)
				s.run(s.store, 2*time.Second)
			}
			term, _ := s.store.Leads(ranges.FirstRange)
			v := newThird(t, Config{Suspects: []ranges.NodeID{2}})
			v.store.Configure(Settings{ClusterVersion: version.V0_2})
			v.log.Group(ranges.FirstRange).Truncate(2)
			v.must(v.hear(message(raftpb.MsgApp, 3, term, 3, 2, 2), wire.Extra{}))
			if err := s.answer(v); !errors.Is(err, c.want) {
				t.Fatalf("got %v, want %v", err, c.want)
			}
			if c.want == nil {
				v.must(v.hear(message(raftpb.MsgApp, 3, term, 3, 2, 2, entry(4, 3)), wire.Extra{}))
				if v.log.Group(ranges.FirstRange).Last() != 4 {
					t.Error("the replica does not follow")
				}
			}
		})
	}
}

// A leader that runs 0.1.0 is never asked. Once it has been upgraded, it answers.
func TestAGuardedLogDoesNotFollowALeaderThatCannotCompare(t *testing.T) {
	v := newThird(t, Config{Suspects: []ranges.NodeID{2}})
	v.store.Configure(Settings{ClusterVersion: version.V0_1})
	if v.follows() {
		t.Fatal("the replica follows before it has compared")
	}
	if err := newSummer(t, nil).answer(v); err != nil || !v.follows() {
		t.Errorf("the replica does not follow: %v", err)
	}
}

// A snapshot comes before any append. Each history is a list of terms, from entry 2 on, and the replica's is 2, 2.
func TestAGuardedLogTakesASnapshotThatHasItsEntries(t *testing.T) {
	for name, c := range map[string]struct {
		terms []ranges.Term
		data  []byte // Of entry 3.
		saved bool
		want  error
	}{
		"the term has gone on":        {[]ranges.Term{2, 2, 2}, nil, true, nil},
		"another has followed":        {[]ranges.Term{2, 2, 5}, nil, true, nil},
		"another has taken an entry":  {[]ranges.Term{2, 3, 3}, nil, true, replica.ErrForked},
		"another has taken them all":  {[]ranges.Term{3, 3, 3}, nil, true, replica.ErrForked},
		"the term had two leaders":    {[]ranges.Term{2, 2, 2}, lateSplit, true, replica.ErrForked},
		"the term began later":        {[]ranges.Term{1, 2, 2}, nil, true, replica.ErrForked},
		"the snapshot tells no terms": {[]ranges.Term{2, 2, 2}, nil, false, replica.ErrForked},
	} {
		t.Run(name, func(t *testing.T) {
			v := newThird(t, Config{Suspects: []ranges.NodeID{2}})
			desc := ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3)
			state := statemachine.New(0, desc)
			for i, term := range c.terms {
				if c.saved {
					state.NoteOpening(state.Applied+1, term, map[int][]byte{1: c.data}[i])
				}
				state.Applied, state.AppliedTerm, state.Term = state.Applied+1, term, term
			}
			offer := wire.Offer{Desc: desc, From: desc.Replicas[2], To: desc.Replicas[0], Applied: state.Applied, AppliedTerm: state.AppliedTerm}
			v.must(v.store.Admit(offer))
			home, err := v.Stage(desc.ID).Commit(state.Records())
			v.must(err)
			if err := v.do(func() { v.must(v.store.Install(offer, home, state.Records())) }); !errors.Is(err, c.want) {
				t.Fatalf("got %v, want %v", err, c.want)
			}
			if c.want == nil && v.store.replicas[desc.ID].Applied() != state.Applied {
				t.Error("the snapshot was not installed")
			}
		})
	}
}

// A member that has applied the replica's removal, and with it the replica's entries or others.
func TestAGuardedLogIsRemovedIfTheOthersHaveItsEntries(t *testing.T) {
	for want, data := range map[error][]byte{nil: nil, replica.ErrForked: lateSplit} {
		v := newThird(t, Config{Suspects: []ranges.NodeID{2}})
		v.store.Configure(Settings{ClusterVersion: version.V0_2})
		proof := ranges.InitialDescriptor(ranges.FirstRange, 2, 1)
		proof.Replicas = proof.Replicas[1:]
		v.must(v.do(func() { v.store.Learn(proof) }))
		if !v.store.replicas[proof.ID].Alive() || v.sum == nil {
			t.Fatal("the replica does not wait for an answer")
		}

		s, state := &summer{lone: newLone(t)}, statemachine.New(0, proof)
		for _, data := range [][]byte{data, nil} {
			state.NoteOpening(state.Applied+1, 2, data)
			state.Applied, state.AppliedTerm, state.Term = state.Applied+1, 2, 2
		}
		state.SaveOpenings(&engine.Batch{})
		s.Engine = memengine.New()
		_, err := s.Stage(proof.ID).Commit(state.Records())
		s.must(err)
		s.store, err = Open(Config{Node: 1, Boot: 1, Rand: rand.New(rand.NewPCG(1, 1))}, s, s.log, s)
		s.must(err)
		s.store.Receive(2, &wire.Message{Kind: wire.KindAskSum, Range: proof.ID, From: 1, To: 2, Sum: v.sum})
		s.run(s.store, 10*time.Millisecond)
		if s.sum == nil {
			t.Fatal("the member has not answered")
		}

		if err := v.hearSum(s.sum); !errors.Is(err, want) {
			t.Fatalf("got %v, want %v", err, want)
		}
		if want == nil {
			v.must(v.do(func() { v.store.Learn(proof) }))
			if r := v.store.replicas[proof.ID]; r != nil && r.Alive() {
				t.Error("the replica is not removed")
			}
		}
	}
}

// The leader runs 0.1.0, and has all of the replica's entries. The replica waits for a checksum until it is replaced.
func TestASoundLogOutlastsALeaderThatCannotCompare(t *testing.T) {
	if knownbug.Expect(t, "sound-store-behind-an-old-leader", "cannot tell whether the others have its entries") {
		return
	}
	v := newThird(t, Config{Suspects: []ranges.NodeID{2}})
	v.store.Configure(Settings{ClusterVersion: version.V0_1})
	v.follows()
	if err := v.do(func() { v.store.remove(ranges.InitialDescriptor(ranges.FirstRange, 2, 3), 1) }); err != nil {
		t.Error(err)
	}
}
