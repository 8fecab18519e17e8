package store

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/disk/engine/memengine"
	"github.com/drover-kv/drover/internal/kv/replica"
	"github.com/drover-kv/drover/internal/kv/replica/raftgroup"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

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

func (h otherHistory) state(desc *ranges.Descriptor, saved bool) *statemachine.State {
	state := statemachine.New(0, desc)
	for i, term := range h.terms {
		state.NoteOpening(state.Applied+1, term, map[int][]byte{1: h.data}[i])
		state.Applied, state.AppliedTerm, state.Term = state.Applied+1, term, term
	}
	if saved {
		state.SaveOpenings(&engine.Batch{})
	}
	return state
}

// answer returns what the replica on node 1 of desc says to one with the ID from, if anything.
func (h otherHistory) answer(t *testing.T, desc *ranges.Descriptor, from ranges.ReplicaID, asked *wire.Sum) *wire.Sum {
	if asked == nil {
		t.Fatal("the replica has not asked")
	}
	s := &summer{lone: newLone(t)}
	s.Engine = memengine.New()
	_, err := s.Stage(desc.ID).Commit(h.state(desc, true).Records())
	s.must(err)
	s.store, err = Open(Config{Node: 1, Boot: 1, Rand: rand.New(rand.NewPCG(1, 1))}, s, s.log, s)
	s.must(err)
	self, _ := desc.On(1)
	s.store.Receive(2, &wire.Message{Kind: wire.KindAskSum, Range: desc.ID, From: from, To: self.ID, Sum: asked})
	s.run(s.store, 10*time.Millisecond)
	return s.sum
}

// withoutFirstReplica returns a descriptor that proves a third's removal. Its one member is on node 1, as a summer is.
func withoutFirstReplica() *ranges.Descriptor {
	proof := ranges.InitialDescriptor(ranges.FirstRange, 2, 1)
	proof.Replicas = proof.Replicas[1:]
	return proof
}

// No witness knows of the old copy's boot, and no append comes.
func TestASnapshotShowsAForkWithoutASuspect(t *testing.T) {
	for name, h := range otherHistories {
		for _, cluster := range []version.Version{version.V0_1, version.V0_2} {
			t.Run(name+" at "+cluster.String(), func(t *testing.T) {
				v := newThird(t, Config{})
				v.store.Configure(Settings{ClusterVersion: cluster})
				desc := ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3)
				state := h.state(desc, cluster == version.V0_2)
				offer := wire.Offer{Desc: desc, From: desc.Replicas[2], To: desc.Replicas[0], Applied: state.Applied, AppliedTerm: state.AppliedTerm}
				err := v.do(func() { v.must(v.store.Admit(offer)) })
				if cluster == version.V0_1 {
					err = v.hearSum(h.answer(t, desc, 2, v.sum))
				}
				if err == nil {
					home, staged := v.Stage(desc.ID).Commit(state.Records())
					v.must(staged)
					err = v.do(func() { v.must(v.store.Install(offer, home, state.Records())) })
				}
				if !errors.Is(err, h.want) {
					t.Fatalf("got %v, want %v", err, h.want)
				}
				if h.want == nil && v.store.replicas[desc.ID].Applied() != state.Applied {
					t.Error("the snapshot was not installed")
				}
			})
		}
	}
}

// repairOffer is what a third is offered by its leader, which has gone on without it.
func repairOffer() wire.Offer {
	desc := ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3)
	return wire.Offer{Desc: desc, From: desc.Replicas[2], To: desc.Replicas[0], Applied: 4, AppliedTerm: 3, Priority: ranges.Repair}
}

// Until an upgrade is finished, a sender that itself came by a snapshot does not know how the terms began.
func TestASnapshotWaitsForAMemberThatRemembers(t *testing.T) {
	for name, h := range otherHistories {
		t.Run(name, func(t *testing.T) {
			v, offer := newThird(t, Config{}), repairOffer()
			for _, member := range []otherHistory{{}, h} {
				v.sum = nil
				if err := v.store.Admit(offer); !errors.Is(err, replica.ErrBusy) {
					t.Fatalf("before a member has told, the offer gets %v", err)
				}
				v.run(v.store, deleteEvery)
				if err := v.hearSum(member.answer(t, offer.Desc, 2, v.sum)); !errors.Is(err, member.want) {
					t.Fatalf("got %v, want %v", err, member.want)
				}
			}
			if h.want == nil {
				v.must(v.store.Admit(offer))
			}
		})
	}
}

func TestASnapshotDoesNotWaitLongForAnAnswer(t *testing.T) {
	v, offer := newThird(t, Config{}), repairOffer()
	_ = v.store.Admit(offer)
	v.run(v.store, 1500*time.Millisecond)
	v.must(v.store.Admit(offer))

	v, offer.Priority = newThird(t, Config{}), ranges.Rescue
	v.must(v.store.Admit(offer))
}

// The first snapshot never comes, so the replica lives to be offered another.
func TestALaterSnapshotWaitsForAnAnswerOfItsOwn(t *testing.T) {
	for name, meanwhile := range map[string]func(*third){
		"much later": func(v *third) { v.run(v.store, 11*time.Second) },
		"after more entries": func(v *third) {
			m := raftgroup.NewMessage(raftpb.MsgApp, 3, 1, 2)
			m.Index, m.LogTerm, m.Entries = new(uint64(3)), new(uint64(2)), []*raftpb.Entry{entry(4, 2)}
			v.must(v.hear(m, wire.Extra{}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			v, offer := newThird(t, Config{}), repairOffer()
			offer.Applied = 9
			_ = v.store.Admit(offer)
			v.run(v.store, 1500*time.Millisecond)
			meanwhile(v)
			if err := v.store.Admit(offer); !errors.Is(err, replica.ErrBusy) {
				t.Fatalf("before a member has told, the offer gets %v", err)
			}
			v.run(v.store, 1500*time.Millisecond)
			v.must(v.store.Admit(offer))
		})
	}
}

// A sender with very many ranges to offer comes back to each only now and then.
func TestRareOffersAreNotRefusedForEver(t *testing.T) {
	v := newThird(t, Config{})
	for range 3 {
		_ = v.store.Admit(repairOffer())
		v.run(v.store, 30*time.Second)
	}
	v.must(v.store.Admit(repairOffer()))
}

func TestARemovalShowsAForkWithoutASuspect(t *testing.T) {
	for name, h := range otherHistories {
		t.Run(name, func(t *testing.T) {
			v, proof := newThird(t, Config{}), withoutFirstReplica()
			v.must(v.do(func() { v.store.Learn(proof) }))
			v.sum = nil // The first question is lost.
			v.run(v.store, 2*deleteEvery)
			if r := v.store.replicas[proof.ID]; r == nil || r.Alive() {
				t.Fatal("the replica must stop at once, and keep its log")
			}
			if err := v.hearSum(h.answer(t, proof, 1, v.sum)); !errors.Is(err, h.want) {
				t.Fatalf("got %v, want %v", err, h.want)
			}
			if h.want == nil {
				v.run(v.store, deleteEvery)
				if !v.store.tombstoned(proof.ID, 1) {
					t.Error("the replica outlasts the answer")
				}
			}
		})
	}
}

// Until an upgrade is finished, the member that took the replica's place does not know how the terms began.
func TestARemovalWaitsForAMemberThatRemembers(t *testing.T) {
	v, proof := newThird(t, Config{}), withoutFirstReplica()
	v.must(v.do(func() { v.store.Learn(proof) }))
	v.must(v.hearSum(otherHistory{}.answer(t, proof, 1, v.sum)))
	v.run(v.store, 2*deleteEvery)
	forked := otherHistories["another has taken a committed entry"]
	if err := v.hearSum(forked.answer(t, proof, 1, v.sum)); !errors.Is(err, replica.ErrForked) {
		t.Errorf("the second answer gives %v", err)
	}
}

// The members are down, or run 0.1.0.
func TestARemovalDoesNotWaitLongForAnAnswer(t *testing.T) {
	v := newThird(t, Config{})
	v.must(v.do(func() { v.store.Learn(withoutFirstReplica()) }))
	v.run(v.store, 1500*time.Millisecond+deleteEvery)
	if !v.store.tombstoned(ranges.FirstRange, 1) {
		t.Error("the replica is still there")
	}
}

// An answer that lacks the guarded entries sets the store aside, so it must come from a member that has applied the removal.
func TestALaggingMemberDoesNotCostAGuardedLogItsStore(t *testing.T) {
	v, lagging := newThird(t, Config{Suspects: []ranges.NodeID{2}}), otherHistory{terms: []ranges.Term{2}}
	desc := ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3)
	v.must(v.do(func() {
		v.must(v.store.Admit(wire.Offer{Desc: desc, From: desc.Replicas[2], To: desc.Replicas[0], Applied: 9, AppliedTerm: 2}))
	}))
	aboutSnapshot := lagging.answer(t, desc, 2, v.sum)
	v.store.Configure(Settings{ClusterVersion: version.V0_2})
	v.must(v.do(func() { v.store.Learn(withoutFirstReplica()) }))
	if sum := lagging.answer(t, desc, 2, v.sum); sum != nil {
		t.Errorf("a member that has not applied the removal answers %+v", sum)
	}
	if err := v.hearSum(aboutSnapshot); err != nil {
		t.Error(err)
	}
}
