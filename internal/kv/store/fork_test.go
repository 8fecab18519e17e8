package store

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/kv/replica"
	"github.com/drover-kv/drover/internal/kv/statemachine"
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

func (*summer) Unsent(ranges.NodeID) int { return 0 }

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
	for want, data := range map[error][]byte{nil: nil, replica.ErrForked: lateSplit} {
		v := newThird(t, Config{})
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
			t.Fatalf("got %v, want %v", err, want)
		}
		if want == nil {
			v.run(v.store, time.Second)
			if asks() {
				t.Error("it asks again after the answer")
			}
		}
	}
}

// Raft would acknowledge the committed entry, which the leader has yet to write.
func TestALeaderWithAShorterLogOfTheSameTermIsNotFollowed(t *testing.T) {
	v := newThird(t, Config{})
	v.must(v.hear(message(raftpb.MsgApp, 3, 2, 1, 1, 1), wire.Extra{}))
	if v.sum == nil || v.sum.Through != 2 {
		t.Fatalf("the replica asks for %+v", v.sum)
	}
	v.sum.Lacks = true
	if err := v.hearSum(v.sum); !errors.Is(err, replica.ErrForked) {
		t.Errorf("got %v", err)
	}
}

func TestAForkWithinOneTermIsKeptOnceItsEntriesAreGone(t *testing.T) {
	v := newThird(t, Config{})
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
		"the same entries":         {nil, 1, nil},
		"another entry":            {lateSplit, 1, replica.ErrForked},
		"the same, many terms ago": {nil, statemachine.KeptOpenings - 2, nil},
		"another, many terms ago":  {lateSplit, statemachine.KeptOpenings - 2, replica.ErrForked},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSummer(t, c.data)
			for range c.elections {
				s.store.Submit(&wire.Request{Op: wire.Put, Range: ranges.FirstRange, Key: []byte("k"), ID: wire.WriteID{Session: 1, Seq: 1}, Since: s.now, Deadline: clock.Never}, func(wire.Response) {})
				s.run(s.store, 2*time.Second)
				s.log.Group(ranges.FirstRange).Truncate(3)
				var err error
				s.store, err = Open(Config{Node: 1, Boot: 1, Rand: rand.New(rand.NewPCG(1, 1))}, s, s.log, s)
				s.must(err)
				s.run(s.store, 2*time.Second)
			}
			term, _ := s.store.Leads(ranges.FirstRange)
			v := newThird(t, Config{})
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

// An otherHistory is what the others have applied while a third was away. That has entry 2 of term 2, committed, and entry 3.
type otherHistory struct {
	terms []ranges.Term // From entry 2 on.
	data  []byte        // Of entry 3.
	want  error
}

var otherHistories = map[string]otherHistory{
	"the term has gone on":                {[]ranges.Term{2, 2, 2}, nil, nil},
	"another has followed":                {[]ranges.Term{2, 2, 5}, nil, nil},
	"another has taken the last entry":    {[]ranges.Term{2, 3, 3}, lateSplit, nil},
	"too many have followed to tell":      {[]ranges.Term{2, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19}, nil, nil},
	"another has taken a committed entry": {[]ranges.Term{3, 3, 3}, nil, replica.ErrForked},
	"the term had two leaders":            {[]ranges.Term{2, 2, 2}, lateSplit, replica.ErrForked},
	"the term began later":                {[]ranges.Term{1, 2, 2}, nil, replica.ErrForked},
}

func (h otherHistory) state(desc *ranges.Descriptor) *statemachine.State {
	state := statemachine.New(0, desc)
	for i, term := range h.terms {
		state.NoteOpening(state.Applied+1, term, map[int][]byte{1: h.data}[i])
		state.Applied, state.AppliedTerm, state.Term = state.Applied+1, term, term
	}
	state.SaveOpenings(&engine.Batch{})
	return state
}

// No append comes first.
func TestASnapshotShowsAFork(t *testing.T) {
	for name, h := range otherHistories {
		t.Run(name, func(t *testing.T) {
			v, desc := newThird(t, Config{}), ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3)
			state := h.state(desc)
			offer := wire.Offer{Desc: desc, From: desc.Replicas[2], To: desc.Replicas[0], Applied: state.Applied, AppliedTerm: state.AppliedTerm}
			v.must(v.store.Admit(offer))
			home, err := v.Stage(desc.ID).Commit(state.Records())
			v.must(err)
			if err := v.do(func() { v.must(v.store.Install(offer, home, state.Records())) }); !errors.Is(err, h.want) {
				t.Fatalf("got %v, want %v", err, h.want)
			}
			if h.want == nil && v.store.replicas[desc.ID].Applied() != state.Applied {
				t.Error("the snapshot was not installed")
			}
		})
	}
}
