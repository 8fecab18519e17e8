package store

import (
	"errors"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine/memengine"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/kv/replica"
	"github.com/drover-kv/drover/internal/kv/replica/raftgroup"
)

// A third is the first of a range's three voters. The test speaks for the other two.
type third struct {
	*lone
	store *Store
}

// newThird has entries 2 and 3 of term 2 in its log, and knows that the first has committed.
func newThird(t *testing.T) *third {
	l := newLone(t)
	l.Engine = memengine.New()
	l.must(Bootstrap(l, ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3)))
	log := l.log.Group(ranges.FirstRange)
	log.Reset(raftlog.State{Replica: 1, Term: 1}, 1, 1)
	log.Append(raftlog.State{Replica: 1, Term: 2, Commit: 2}, []*raftpb.Entry{entry(2, 2), entry(3, 2)})
	s, err := l.open()
	l.must(err)
	l.run(s, 2*time.Second)
	return &third{l, s}
}

func entry(index, term uint64) *raftpb.Entry { return &raftpb.Entry{Index: &index, Term: &term} }

// hear returns the error with which m stops the store, if it does.
func (v *third) hear(m *raftpb.Message, extra wire.Extra) (err error) {
	defer func() {
		if r := recover(); r != nil {
			err, _ = r.(error)
			if !errors.Is(err, replica.ErrUnreadable) {
				v.t.Fatalf("the node crashes: %v", r)
			}
		}
	}()
	from := ranges.ReplicaID(m.GetFrom())
	v.store.Receive(ranges.NodeID(from), &wire.Message{Kind: wire.KindRaft, Range: ranges.FirstRange, From: from, To: 1, Raft: m, Extra: extra})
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
			if err := newThird(t).hear(heartbeat(2, c.term, c.commit), wire.Extra{CommitTerm: c.commitTerm}); !errors.Is(err, c.want) {
				t.Errorf("got %v, want %v", err, c.want)
			}
		})
	}
}
