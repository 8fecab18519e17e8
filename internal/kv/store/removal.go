package store

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/kv/replica"
)

// Deletes are throttled. Each batch of them makes Pebble rebuild its list of range
// tombstones, and causes compactions.
const (
	deleteEvery        = 250 * time.Millisecond
	maxDeletesPerBatch = 64
)

// cleanup is the removed replicas that are not gone yet. Each is first retired: the store closes it
// and writes its tombstone. Its data is then garbage, which is deleted once the tombstone is durable.
type cleanup struct {
	removed  []*replica.Replica // Waiting to be Retirable.
	replaced []replaced         // See endings.learn.
	garbage  []garbage
	deleteAt clock.Time

	// proofs has the descriptor that removed each of them, unless it applied its removal itself.
	proofs map[ranges.RangeID]*ranges.Descriptor
}

// garbage is data that no replica owns. It may be deleted once the log is synced through after.
type garbage struct {
	home  engine.Home
	span  ranges.Span
	after raftlog.Position
}

// tombstoned reports whether replica id can never again exist on this node. The log
// keeps each range's latest replica ID for ever, and IDs only grow.
func (s *Store) tombstoned(rangeID ranges.RangeID, id ranges.ReplicaID) bool {
	g := s.node.Log.Lookup(rangeID)
	if g == nil {
		return false
	}
	state := g.State()
	return id < state.Replica || (id == state.Replica && state.Removed)
}

// Learn takes any committed descriptor. If that proves that this node's replica has been removed
// from the range, Learn removes it; silence alone never removes a replica. A waiting replica
// learns from the descriptor whom to ask for a snapshot.
func (s *Store) Learn(desc *ranges.Descriptor) {
	if g := s.node.Log.Lookup(desc.ID); g != nil && g.State().Replica != 0 && desc.Removed(g.State().Replica) {
		s.remove(desc, g.State().Replica)
	}
	if w := s.waiting.byRange[desc.ID]; w != nil && !mutant.On("waiting-replica-never-asks") {
		s.addSources(w, desc.Replicas...)
	}
	s.partExists(desc.ID)
	(*endings)(s).learn(desc)
}

// remove acts on proof that replica id has been removed from its range. That also proves the
// removal of any earlier replica of the range on this node.
func (s *Store) remove(proof *ranges.Descriptor, id ranges.ReplicaID) {
	s.assertExclusive()
	rangeID := proof.ID
	if s.awaitsSplitReplay(rangeID) {
		return // The replica will be told again once the split has recreated it.
	}
	if s.isAside(rangeID) && rangeID != ranges.SystemRange {
		return // It may be the last copy. Only the system range needs its place for another.
	}
	if s.replicas[rangeID] == nil && s.histories.awaits(rangeID) {
		return // It too will be told again.
	}
	if r := s.replicas[rangeID]; r == nil {
		s.writeTombstone(rangeID, id) // Its snapshot or its split may still be on the way.
	} else if r.ID() <= id && r.Alive() {
		s.cleanup.proofs[rangeID] = proof
		r.Remove()
	}
}

func (s *Store) writeTombstone(rangeID ranges.RangeID, id ranges.ReplicaID) {
	if !s.tombstoned(rangeID, id) {
		s.node.Log.Group(rangeID).Reset(raftlog.State{Replica: id, Removed: true}, 0, 0)
		if mutant.On("no-tombstone") {
			s.node.Log.Group(rangeID).Reset(raftlog.State{}, 0, 0)
		}
		s.endWait(rangeID)
		s.endAside(rangeID)
	}
}

// retireRemoved closes the removed replicas that have no work in flight, writes their tombstones
// and gives up their data.
func (s *Store) retireRemoved() {
	s.assertExclusive()
	s.cleanup.removed = slices.DeleteFunc(s.cleanup.removed, func(r *replica.Replica) bool {
		if s.replicas[r.Range()] != r {
			return true // A snapshot for a later replica has replaced it.
		}
		proof := cmp.Or(s.cleanup.proofs[r.Range()], r.Desc())
		if !r.Retirable() || s.awaitsFlush(r, proof) || s.histories.awaits(r.Range()) {
			return false
		}
		delete(s.cleanup.proofs, r.Range())
		s.keepTailOf(r, proof, math.MaxUint64)
		s.stop(r)
		if proof.ID != r.Range() {
			(*endings)(s).bury(r.Range(), r.State)
			proof = nil
		}
		s.writeTombstone(r.Range(), r.ID())
		if !mutant.On("data-left-behind") {
			s.supersede(r.State, proof)
		}
		s.env.Notify(r.Event(replica.Removed))
		return true
	})
}

// stop closes r, and takes it out of the store's indexes.
func (s *Store) stop(r *replica.Replica) {
	r.Close()
	delete(s.replicas, r.Range())
	s.readable.set(r.Range(), nil)
	if r.Range() != ranges.SystemRange {
		s.byStart.delete(r)
	}
}

// discard has data deleted, once all that the log says so far is durable.
func (s *Store) discard(home engine.Home, span ranges.Span) {
	s.assertExclusive()
	s.cleanup.garbage = append(s.cleanup.garbage, garbage{home, span, s.node.Log.Appended()})
}

func (s *Store) tickCleanup(now clock.Time) clock.Time {
	c := &s.cleanup
	if len(c.replaced)+len(c.removed)+len(c.garbage) == 0 {
		return clock.Never
	}
	if now < c.deleteAt {
		return c.deleteAt
	}
	c.deleteAt = now.Add(deleteEvery)
	batch := &engine.Batch{}
	for len(c.garbage) > 0 && len(batch.Ops) < maxDeletesPerBatch && c.garbage[0].after <= s.node.Log.Synced() && !s.disk.stalled {
		batch.Drop(c.garbage[0].home, c.garbage[0].span)
		c.garbage = c.garbage[1:]
	}
	if len(batch.Ops) > 0 {
		s.node.Engine.Write(batch)
	}
	(*endings)(s).removeReplaced(now)
	s.retireRemoved()
	return c.deleteAt
}
