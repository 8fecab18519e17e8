package store

import (
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/replica"
)

// The operations in this file must be called at a range's leader. They fail with
// replica.ErrNotLeader, with replica.ErrBusy, or with a reason to show to an operator.
// A nil error means that the operation has started, not that it is done.

func (s *Store) withReplica(id ranges.RangeID, do func(*replica.Replica) error) error {
	if r := s.replicas[id]; r != nil {
		return do(r)
	}
	return replica.ErrNotLeader
}

// Move starts to move the replica on node from to node to, if the range is still at
// generation gen. A zero gen is any; a zero from only adds a replica; a zero leader
// means that it does not matter who leads afterwards.
func (s *Store) Move(id ranges.RangeID, gen ranges.Generation, from, to ranges.NodeID, p ranges.Priority, leader ranges.NodeID) error {
	return s.withReplica(id, func(r *replica.Replica) error { return r.Move(gen, from, to, p, leader) })
}

// CancelMove abandons a range's move.
func (s *Store) CancelMove(id ranges.RangeID) error {
	return s.withReplica(id, (*replica.Replica).CancelMove)
}

// TransferLeader tries to have node to lead the range.
func (s *Store) TransferLeader(id ranges.RangeID, to ranges.NodeID) error {
	return s.withReplica(id, func(r *replica.Replica) error { return r.TransferLeader(to, false) })
}

// EvictLeader is TransferLeader from a node that is stuck. It does not wait for the successor's cache, and if it fails the leader steps down.
func (s *Store) EvictLeader(id ranges.RangeID, to ranges.NodeID) error {
	return s.withReplica(id, func(r *replica.Replica) error { return r.TransferLeader(to, true) })
}

// Split splits a range at ascending keys, and calls done with the parts.
func (s *Store) Split(id ranges.RangeID, keys []string, done func(parts []*ranges.Descriptor, err error)) {
	deferredDone := func(parts []*ranges.Descriptor, err error) {
		s.shardOf(id).exclusively(func(*Store) { done(parts, err) })
	}
	if err := s.withReplica(id, func(r *replica.Replica) error { r.Split(keys, deferredDone); return nil }); err != nil {
		done(nil, err)
	}
}

// StartChecksum has all replicas of a range hash themselves at one log position.
func (s *Store) StartChecksum(id ranges.RangeID, nonce uint64) error {
	return s.withReplica(id, func(r *replica.Replica) error { return r.StartChecksum(nonce) })
}

// Checksum returns this node's result of StartChecksum, once there is one.
func (s *Store) Checksum(id ranges.RangeID, nonce uint64) (replica.Checksum, bool) {
	summed, ok := s.sums.byID[checksumID{id, nonce}]
	return summed.sum, ok
}

// SummedSpan returns the keys that a Checksum covers.
func (s *Store) SummedSpan(id ranges.RangeID, nonce uint64) ranges.Span {
	return s.sums.byID[checksumID{id, nonce}].span
}

// Resign stops the node from campaigning, starts to transfer some of its leaderships, and
// returns how many are left to transfer. Call it until that is 0: the rest have nobody to
// go to. In a hurry, it does not wait for successors to warm their caches.
func (s *Store) Resign(hurry bool) (left int) {
	const atOnce = 256 // More would hold each range's writes for longer.
	if !s.node.Resigning {
		s.node.Peers.Hasten(s.env.Now())
	}
	s.node.Resigning, s.node.Hurried = true, hurry
	s.each(func(r *replica.Replica) {
		if !r.HasSuccessor() {
			return
		}
		left++
		if left <= atOnce {
			r.Resign()
		}
	})
	return left
}
