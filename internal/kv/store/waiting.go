package store

import (
	"maps"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/kv/replica"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// askEvery is how often a waiting replica repeats its request for a snapshot.
const askEvery = 500 * time.Millisecond

// A waitingReplica is a log without data that it could be applied to. That is what
// damage leaves of a replica, and for a moment also what a crash leaves of one whose
// split was not yet durable.
//
// It neither leads nor serves, and votes and acknowledges only if its range needs that: see logonly.go. Its log keeps
// its ID, term, vote and entries, so it has forgotten no vote or acknowledgement. It asks the other
// replicas for a snapshot, which any of them may send, and from there it goes on as
// after a crash. See journal/decisions/waiting-replicas.md.
//
// Invariant: a range has a waitingReplica exactly when its log belongs to a replica that
// is neither removed, set aside nor in Store.replicas. Store.CheckInvariants checks it.
type waitingReplica struct {
	log     *raftlog.Group
	sources []ranges.Replica // Whom to ask, the most recently heard of last.
	unheard int              // How often it has asked since it last heard of any.

	// stale is data that the log cannot bring up to date. It may be the last that is
	// left of the range, so it stays on the disk until the wait ends.
	stale *statemachine.State

	voter *replica.Replica // Nil unless it runs Raft.
}

// waitingReplicas are all of a store's, and what decides when they may ask.
type waitingReplicas struct {
	byRange map[ranges.RangeID]*waitingReplica
	askAt   clock.Time
	asked   int                // Counts the members: see endings.askAround.
	voters  []*replica.Replica // Theirs, and some that have been closed.

	// replaying holds every replica that is Replaying, and some that no longer are.
	replaying []*replica.Replica
}

// Waiting lists the ranges whose replica on this node waits for a snapshot.
func (s *Store) Waiting() []ranges.RangeID { return slices.Sorted(maps.Keys(s.waiting.byRange)) }

// Waits reports whether Waiting lists a range.
func (s *Store) Waits(id ranges.RangeID) bool { return s.waiting.byRange[id] != nil }

// awaitsSplitReplay reports whether a waiting replica may yet be recreated without a snapshot,
// because another replica is still replaying its log and may apply the split that made it. Until
// then the waiting replica's log must be left alone. That log may hold a further split, which may
// be the only way to recreate the ranges that came from it.
func (s *Store) awaitsSplitReplay(id ranges.RangeID) bool {
	w := &s.waiting
	if w.byRange[id] == nil {
		return false
	}
	for len(w.replaying) > 0 && !w.replaying[0].Replaying() {
		w.replaying[0] = nil
		w.replaying = w.replaying[1:]
	}
	return len(w.replaying) > 0 && !mutant.On("snapshot-before-replay")
}

// keepStale holds on to state, which the range's log cannot bring up to date.
func (s *Store) keepStale(state *statemachine.State) {
	w := s.waiting.byRange[state.Desc.ID]
	if w.stale == nil || w.stale.Applied < state.Applied {
		w.stale, state = state, w.stale
	}
	if state != nil {
		s.supersede(state, w.stale.Desc)
	}
	s.addSources(w, w.stale.Desc.Replicas...)
}

// endWait must follow the start of a replica, and the writing of a tombstone.
func (s *Store) endWait(id ranges.RangeID) {
	if w := s.waiting.byRange[id]; w != nil && w.stale != nil {
		s.supersede(w.stale, nil)
	}
	s.waiting.byRange[id].closeVoter()
	delete(s.waiting.byRange, id)
	if len(s.waiting.byRange) == 0 {
		s.waiting.replaying, s.waiting.voters, s.node.LogOnlyFull = nil, nil, false
	}
}

// addSources notes replicas that w can ask, and asks those that are new to it.
func (s *Store) addSources(w *waitingReplica, sources ...ranges.Replica) {
	const most = 2 * (ranges.MaxCopies + 1)
	w.unheard = 0
	for _, source := range sources {
		source.Role = ranges.Voter // A change of role does not make it new.
		known := slices.Index(w.sources, source)
		switch {
		case source.Node == s.node.ID:
			continue
		case known >= 0:
			w.sources = slices.Delete(w.sources, known, known+1)
		default:
			s.ask(w, source)
		}
		w.sources = append(w.sources[max(len(w.sources)+1-most, 0):], source)
	}
}

// ask requests a snapshot from source. The snapshot must reach the start of w's log. The source
// may hold the entries up to there without knowing that they are committed, so the request says so.
func (s *Store) ask(w *waitingReplica, source ranges.Replica) {
	id, state := w.log.ID(), w.log.State()
	if s.receiving[id] || s.awaitsSplitReplay(id) {
		return
	}
	term, _ := w.log.Term(w.log.Truncated())
	s.send(source.Node, wire.Message{
		Kind: wire.KindAbsent, Range: id, From: state.Replica, To: source.ID,
		Extra: wire.Extra{Term: state.Term, Commit: w.log.Truncated(), CommitTerm: term},
	})
}

func (s *Store) tickWaiting(now clock.Time) clock.Time {
	all := &s.waiting
	if len(all.byRange) == 0 {
		return clock.Never
	}
	if now >= all.askAt {
		all.askAt = now.Add(askEvery)
		(*logOnlyHost)(s).boundLogs()
		(*endings)(s).askAround()
		for _, id := range s.Waiting() {
			for _, source := range all.byRange[id].sources {
				s.ask(all.byRange[id], source)
			}
		}
	}
	return all.askAt
}
