package store

import (
	"slices"

	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica"
	"github.com/drover-kv/drover/internal/kv/replica/logonly"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// A voter that has only a log is a waitingReplica that runs Raft: see package logonly. To the rest of the store, to
// a recovery and after a restart it is one like any other, so nothing takes it for a copy of the data.

// leastLogOnlyBytes is what such voters may hold in all, however small the log's limit is.
const leastLogOnlyBytes = 16 << 20

// heldPerEntry bounds their entries, which each take memory, to as many as small writes would have within that.
const heldPerEntry = 128

// logOnlyHost is the store's side of those voters.
type logOnlyHost Store

// invited acts on a wire.KindSkip. The sender repeats it, so whatever would make Admit wait has it ignored.
func (h *logOnlyHost) invited(from ranges.NodeID, m *wire.Message) {
	s, id := (*Store)(h), m.Range
	self, _ := m.Desc.On(s.node.ID)
	if self.ID != m.To || s.tombstoned(id, m.To) || s.fences.Cover(m.Desc) || s.isAside(id) || s.awaitsSplitReplay(id) || s.histories.awaits(id) {
		return
	}
	var log logonly.Log
	if g := s.node.Log.Lookup(id); g != nil && g.State().Replica != 0 && !g.State().Removed {
		if g.State().Replica != m.To || g.Lost() != 0 {
			return
		}
		log = g
	}
	outline, skips := logonly.Accept(m, log)
	previous := s.replicas[id]
	if w := s.waiting.byRange[id]; w != nil {
		previous = w.voter
	}
	if outline == nil || (previous != nil && !skips) || !h.hasRoomFor(m.CopyBytes) || !h.beginWait(outline) {
		return
	}
	w := s.waiting.byRange[id]
	w.closeVoter()
	w.voter = replica.OpenLogOnly(&s.shardOf(id).node, outline)
	if previous != nil && !mutant.On("skip-forgets-support") {
		w.voter.InheritFrom(previous)
	}
	s.waiting.voters = append(s.waiting.voters, w.voter)
	if skips {
		s.env.Notify(w.voter.Event(replica.Skipped))
	}
	s.addSources(w, append(slices.Clone(m.Desc.Replicas), ranges.Replica{ID: m.From, Node: from})...)
	s.deliverEarlyMessages(w.voter)
}

// hasRoomFor reports whether a snapshot that a skip would make necessary will be accepted. That must hold
// when the voter's log has grown to its bound, and when the snapshot is no longer a rescue.
func (h *logOnlyHost) hasRoomFor(copyBytes int64) bool {
	return copyBytes <= 0 || h.room == nil || copyBytes <= h.room().ForVoter(ranges.Repair)-h.maxHeld()
}

// beginWait sees that the range has a waitingReplica, and reports whether it could. A running replica makes way as for
// a snapshot of that outline, except that its data stays until the snapshot has come.
func (h *logOnlyHost) beginWait(outline *statemachine.State) bool {
	s, id := (*Store)(h), outline.Desc.ID
	r := s.replicas[id]
	if r != nil && (!r.Alive() || !r.Retirable() || s.awaitsFlush(r, outline.Desc)) {
		return false
	}
	if r != nil {
		r.CheckReplaceable(outline)
		s.keepTailOf(r, outline.Desc, outline.Applied)
		s.stop(r)
		s.node.Engine.Flush()
		defer s.keepStale(r.State)
	}
	if !s.Waits(id) {
		s.waiting.byRange[id] = &waitingReplica{log: s.node.Log.Group(id)}
	}
	return true
}

// voterFor returns the voter that m is for, if there is one. w may be nil. The store itself answers what asks for data, or for the end of the log.
func (w *waitingReplica) voterFor(m *wire.Message) *replica.Replica {
	if w == nil || w.voter == nil || w.voter.ID() != m.To {
		return nil
	}
	switch m.Kind {
	case wire.KindRaft, wire.KindNotLeading, wire.KindLogEnd, wire.KindSum, wire.KindAskAge, wire.KindAskEntry:
		return w.voter
	}
	return nil
}

// closeVoter ends the voter, if there is one. w may be nil.
func (w *waitingReplica) closeVoter() {
	if w != nil && w.voter != nil {
		w.voter.Close()
	}
}

// boundLogs has the voters take no more entries once the node can hold no more, since nothing can truncate those.
// Beyond their part of the log's limit, that is for as long as its memory and its disk allow.
func (h *logOnlyHost) boundLogs() {
	var held, entries int64
	h.waiting.voters = slices.DeleteFunc(h.waiting.voters, func(r *replica.Replica) bool { return !r.Alive() })
	for _, r := range h.waiting.voters {
		held, entries = held+r.Log.BytesAfter(0), entries+int64(r.Log.Last()-r.Log.Truncated())
	}
	h.node.LogOnlyFull = held > h.maxHeld() && (entries > h.maxHeld()/heldPerEntry || !h.canSpare(held))
}

// canSpare reports whether the disk could take so many bytes again, as when the log moves them, and still a range's copy.
func (h *logOnlyHost) canSpare(held int64) bool {
	return h.room == nil || held+2*h.node.Settings.RangeBytes <= h.room().ForVoter(ranges.Repair)
}

func (h *logOnlyHost) maxHeld() int64 { return max(h.node.Log.LimitBytes()/2, leastLogOnlyBytes) }

// turnAway answers a request for a waiting replica. Its voter knows the leader, but must not see the request: it
// has no sessions, and would tell the retry of a write from before a split that the write did not apply.
func (sh *shard) turnAway(voter *replica.Replica, q request) {
	if voter == nil || voter.Route().Leader == 0 {
		q.reply(wire.Response{Code: wire.Unavailable, Detail: "this node's copy of the range was damaged or is too old, and it waits for another"})
		return
	}
	refusal := wire.Response{Code: wire.NotLeader, Route: new(voter.Route())}
	if !q.req.Forward {
		q.reply(refusal)
		return
	}
	sh.exclusively(func(s *Store) {
		if !s.forwards.pass(refusal.Route.Leader, q.req, q.reply) {
			q.reply(refusal)
		}
	})
}
