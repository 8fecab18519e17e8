package store

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/kv/replica"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// A merge ends two ranges. Each of their replicas is removed when it applies that, or is shown a descriptor that
// Replaces its own. Its data is a leftover until the merged range has all its copies. Its tombstone bars every ID.

// everyReplica is the ID in such a tombstone.
const everyReplica ranges.ReplicaID = math.MaxUint32

// MergeLeft is an operation like Store.Split: see replica.MergeLeft.
func MergeLeft(s *Store, id ranges.RangeID, leftStart string) error {
	return s.withReplica(id, func(r *replica.Replica) error { return replica.MergeLeft(r, leftStart) })
}

// KeepStart is replica.KeepStart for one of s's ranges, if that starts at key.
func KeepStart(s *Store, id ranges.RangeID, key string) bool {
	r := s.replicas[id]
	return r != nil && replica.KeepStart(r, key)
}

// endings is the store's side of that.
type endings Store

// Ended implements replica.Host.
func (h *host) Ended(r *replica.Replica) { h.later(func(s *Store) { (*endings)(s).applied(r) }) }

// applied removes r if its state has a successor.
func (e *endings) applied(r *replica.Replica) {
	if successor := r.State.Edges().Successor; successor != nil && e.replicas[r.Range()] == r {
		e.successors = append(e.successors, *successor)
		e.cleanup.proofs[r.Range()] = successor.Desc
		r.Remove()
	}
}

// learn removes the replicas that d replaces. If this node has yet to get its replica of d, they stay: the log of one may make it.
func (e *endings) learn(d *ranges.Descriptor) {
	if _, member := d.On(e.node.ID); !d.Generation.Era().CountsMerges() || member && e.replicas[d.ID] == nil {
		return
	}
	for _, r := range e.byStart.within(d.Span) {
		if r.Alive() && d.Replaces(r.Desc()) {
			e.cleanup.replaced = append(e.cleanup.replaced, replaced{r, d, e.env.Now().Add(earlyMessageTimeout)})
		}
	}
}

// A replaced replica is given a moment to apply its end by itself, which leaves a better tombstone. It is frozen, or lags, and so serves nothing.
type replaced struct {
	replica *replica.Replica
	by      *ranges.Descriptor
	until   clock.Time
}

func (e *endings) removeReplaced(now clock.Time) {
	e.cleanup.replaced = slices.DeleteFunc(e.cleanup.replaced, func(old replaced) bool {
		if r := old.replica; r.Alive() && now >= old.until {
			e.cleanup.proofs[r.Range()] = old.by
			r.Remove()
		}
		return !old.replica.Alive()
	})
}

// bury writes the tombstone of a range that has ended. If state is its last, the tombstone answers retries in its stead. state may be nil.
func (e *endings) bury(id ranges.RangeID, state *statemachine.State) {
	(*Store)(e).writeTombstone(id, everyReplica)
	if state != nil && (state.Edges().Successor != nil || mutant.On("lagging-tombstone-says-moved")) {
		lastUse := ranges.Index(state.LatestUse() / time.Millisecond)
		e.node.Log.Group(id).Reset(raftlog.State{Replica: everyReplica, Removed: true, Commit: 1 + lastUse}, 0, 0)
	}
}

func (e *endings) ended(id ranges.RangeID) bool { return (*Store)(e).tombstoned(id, everyReplica) }

// refusal answers a request for a range that has no replica here. A write whose stamp is later than every use of an ended
// range's sessions has not applied there, and never will.
func (e *endings) refusal(req *wire.Request) wire.Response {
	if !req.Op.Remembered() || !e.ended(req.Range) {
		return wire.Response{Code: wire.WrongRange}
	}
	switch unused := time.Duration(e.node.Log.Lookup(req.Range).State().Commit) * time.Millisecond; {
	case unused == 0:
		return wire.Response{Code: wire.WrongRange}
	case req.Stamp < unused && !mutant.On("tombstone-forgets-sessions"):
		return wire.Response{Code: wire.Forgotten}
	}
	return wire.Response{Code: wire.Moved}
}

// A waiting replica may have no descriptor by which to tell that its range has ended. So tombstones tell it.

// askAround has the waiting replicas that know nobody to ask try one more member of the cluster.
func (e *endings) askAround() {
	members := e.node.Settings.Members
	if len(members) == 0 {
		return
	}
	e.waiting.asked++
	to := members[e.waiting.asked%len(members)]
	for _, id := range (*Store)(e).Waiting() {
		w := e.waiting.byRange[id]
		w.unheard++
		if w.unheard > unheardAsks && to != e.node.ID && id != ranges.SystemRange {
			(*Store)(e).ask(w, ranges.Replica{ID: everyReplica, Node: to})
		}
		if w.unheard == unheardAsks {
			e.readLogEnd(w)
		}
	}
}

// unheardAsks is how often a waiting replica asks without any news of its range, before it asks around.
const unheardAsks = 20

// deliver acts on a wire.KindAbsent for a range that has ended here, or on a wire.KindEnded.
func (e *endings) deliver(from ranges.NodeID, m *wire.Message) {
	s := (*Store)(e)
	if m.Kind == wire.KindAbsent {
		s.send(from, wire.Message{Kind: wire.KindEnded, Range: m.Range, From: m.To, To: m.From})
	} else {
		e.endWait(m.Range)
	}
}

// endWait acts on proof that a range has ended.
func (e *endings) endWait(id ranges.RangeID) {
	if s := (*Store)(e); s.Waits(id) && !s.awaitsSplitReplay(id) && !s.histories.awaits(id) {
		e.bury(id, nil)
	}
}

// readLogEnd ends w's wait if one of its last entries names a merged range that runs here, or has been removed.
// A range with one replica has no other proof, if that lost its data just before its tombstone was written.
// The entry itself need not have committed: only a Merge of this range makes that ID, and an End follows the merge that it names.
func (e *endings) readLogEnd(w *waitingReplica) {
	const most = 8 // Only new leaders add entries to an ended range.
	s, g := (*Store)(e), w.log
	take := func(entries []*raftpb.Entry, _ error) {
		for _, entry := range entries {
			if id := successorIn(commandOf(entry)); id != 0 && (s.replicas[id] != nil || s.tombstoned(id, 0)) {
				e.endWait(g.ID())
			}
		}
	}
	lo, hi := g.Last()+1-min(most, g.Last()-g.Truncated()), g.Last()+1
	if lo == hi {
		return
	} else if fetch := g.Fetch(lo, hi, maxTailBytes); fetch == nil {
		take(g.Entries(lo, hi, maxTailBytes))
	} else {
		s.read(func() error { fetch.Do(); return nil }, func() {
			if s.waiting.byRange[g.ID()] == w {
				take(g.FinishFetch(fetch))
			}
		})
	}
}

func successorIn(c statemachine.Command) ranges.RangeID {
	switch c := c.(type) {
	case statemachine.Merge:
		return c.Merged.Desc.ID
	case statemachine.End:
		return c.Successor.Desc.ID
	}
	return 0
}
