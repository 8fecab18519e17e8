package store

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/raftlog"
)

func TestBrokenInvariantsAreFound(t *testing.T) {
	const id = ranges.FirstRange
	for name, breakIt := range map[string]func(*Store){
		"missing from readable":  func(s *Store) { s.readable.set(id, nil) },
		"missing from byStart":   func(s *Store) { s.byStart.tree.Clear() },
		"only in readable":       func(s *Store) { s.readable.set(id+1, s.replicas[id]) },
		"running on a tombstone": func(s *Store) { s.writeTombstone(id, s.replicas[id].ID()) },
		"running and waiting":    func(s *Store) { s.waiting.byRange[id] = &waitingReplica{} },
		"a log with no replica":  func(s *Store) { s.node.Log.Group(id+1).Reset(raftlog.State{Replica: 1}, 0, 0) },
		"a deferred call left":   func(s *Store) { s.shards[0].deferred = append(s.shards[0].deferred, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			l := newLone(t)
			s, err := l.open()
			l.must(err)
			l.run(s, time.Second)
			breakIt(s)
			if s.CheckInvariants() == nil {
				t.Error("the check passed")
			}
		})
	}
}

func TestAParallelShardMayNotChangeSharedState(t *testing.T) {
	l := newLone(t)
	s, err := l.open()
	l.must(err)
	s.shards[0].mailbox.addCall(func() { s.reroute(ranges.FirstRange) })
	defer func() {
		if recover() == nil {
			t.Error("the store did not panic")
		}
	}()
	l.run(s, time.Second)
}
