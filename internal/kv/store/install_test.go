package store

import (
	"errors"
	"math"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine/memengine"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/raftlog/memfs"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// While a snapshot arrives, the replica's log is found to have lost an entry that lies beyond it.
func TestASnapshotThatTheLogCannotFollowIsNotInstalled(t *testing.T) {
	l, files := newLone(t), memfs.New()
	log, err := raftlog.Open(files, raftlog.Options{})
	l.must(err)
	l.Engine, l.log = memengine.New(), log
	desc := ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3)
	l.must(Bootstrap(l, desc))
	g, saved := log.Group(desc.ID), raftlog.State{Replica: 1, Term: 1, Commit: 1}
	g.Reset(saved, 1, 1)
	for i := uint64(2); i <= 3; i++ {
		g.Append(saved, []*raftpb.Entry{{Index: new(i), Term: new(uint64(1)), Data: statemachine.Checksum{Nonce: i}.Encode()}})
	}
	s, err := l.open()
	l.must(err)
	l.run(s, 100*time.Millisecond)

	offer := wire.Offer{Desc: desc, From: desc.Replicas[1], To: desc.Replicas[0], Applied: 2, AppliedTerm: 1}
	l.must(s.Admit(offer))
	state := statemachine.New(0, desc)
	state.Applied = offer.Applied
	home, err := l.Stage(desc.ID).Commit(state.Records())
	l.must(err)

	name, offset, _ := g.Locate(3)
	files.Flip(name, offset)
	g.Evict(3)
	if _, err := g.Entries(3, 4, math.MaxUint64); !errors.Is(err, raftlog.ErrLostEntry) {
		t.Fatalf("reading the damaged entry: %v", err)
	}
	l.must(s.Install(offer, home, state.Records()))
	if status, _ := s.Status(desc.ID); status.Applied != statemachine.BirthIndex {
		t.Errorf("the replica has applied %d", status.Applied)
	}
}
