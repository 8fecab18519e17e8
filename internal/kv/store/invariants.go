package store

import (
	"fmt"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// assertExclusive panics if a shard is running. Methods that change state
// which the shards share call it, so that a missing shard.exclusively fails at once instead
// of racing now and then.
func (s *Store) assertExclusive() {
	if s.scheduler.inside.Load() > 0 {
		panic("store: a shard changed shared state in its turn")
	}
}

// CheckInvariants returns an error if an invariant of Store, waitingReplica, replicaTable
// or shard does not hold. It visits every replica, so it is for tests and the simulator.
// It must run alone. It changes nothing.
func (s *Store) CheckInvariants() error {
	for _, check := range [...]func() error{s.checkIndexes, s.checkLogs, s.checkShards} {
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}

// checkIndexes checks that replicas, readable and byStart hold the same replicas.
func (s *Store) checkIndexes() error {
	readable, err := s.readable.check()
	if err != nil {
		return err
	}
	byStart := s.byStart.len()
	for id, r := range s.replicas {
		if r.Range() != id || s.readable.get(id) != r {
			return fmt.Errorf("%v is not the same replica in replicas and in readable", id)
		}
		if id == ranges.SystemRange {
			byStart++
		} else if !s.byStart.has(r) {
			return fmt.Errorf("%v is not the same replica in replicas and in byStart", id)
		}
	}
	if readable != len(s.replicas) || byStart != len(s.replicas) {
		return fmt.Errorf("there are %d replicas, but readable has %d and byStart accounts for %d", len(s.replicas), readable, byStart)
	}
	return nil
}

// checkLogs checks that each log that has no tombstone and is not set aside has a running or a waiting replica, but
// not both, and that no other range has either.
func (s *Store) checkLogs() error {
	live := 0
	for g := range s.node.Log.Groups() {
		state := g.State()
		if s.isAside(g.ID()) && (s.replicas[g.ID()] != nil || s.Waits(g.ID())) {
			return fmt.Errorf("%v is set aside, but also runs or waits", g.ID())
		}
		if state.Replica == 0 || state.Removed || s.isAside(g.ID()) {
			continue
		}
		live++
		r, waits := s.replicas[g.ID()], s.Waits(g.ID())
		if (r != nil) == waits {
			return fmt.Errorf("%v has a log, and must either run or wait; it runs: %v, and waits: %v", g.ID(), r != nil, waits)
		}
		if r != nil && r.ID() != state.Replica {
			return fmt.Errorf("%v runs replica %v on the log of replica %v", g.ID(), r.ID(), state.Replica)
		}
	}
	if live != len(s.replicas)+len(s.waiting.byRange) {
		return fmt.Errorf("%d replicas run and %d wait, but %d have a log without a tombstone", len(s.replicas), len(s.waiting.byRange), live)
	}
	return nil
}

// checkShards checks that the last turn finished all that the shards put off during it.
func (s *Store) checkShards() error {
	for i, sh := range s.shards {
		if left := len(sh.deferred) + len(sh.unrouted); left > 0 {
			return fmt.Errorf("shard %d has %d deferred calls or messages left after a turn", i, left)
		}
	}
	return nil
}

// check checks the table's invariant, and returns how many replicas the table holds.
func (t *replicaTable) check() (replicas int, err error) {
	slots := t.slots.Load()
	if slots == nil {
		return 0, nil
	}
	used := 0
	for i := range *slots {
		slot := &(*slots)[i]
		if slot.id.Load() != 0 {
			used++
		}
		if slot.replica.Load() != nil {
			replicas++
		}
	}
	if used != t.used || 2*used > len(*slots) {
		return 0, fmt.Errorf("readable uses %d of its %d slots, and counts %d", used, len(*slots), t.used)
	}
	return replicas, nil
}
