package store

import (
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/replica"
)

// This file tells a node when it can be counted on after its start, and when it can be spared before its stop.
// Each look visits all replicas.

// A CatchUp follows a store that has just started, until each of its replicas has once had all that its leader had committed.
// The zero value is ready for use.
type CatchUp struct{ done map[ranges.RangeID]bool }

// Arrears are what a store has yet to catch up on.
type Arrears struct {
	Ranges  int
	Applied ranges.Index // The sum over those ranges. Arrears change whenever the store makes progress.
}

// Look returns the store's arrears. A leftover stands for the ranges that split off while the node was away.
func (c *CatchUp) Look(s *Store) Arrears {
	if c.done == nil {
		c.done = map[ranges.RangeID]bool{}
	}
	a := Arrears{Ranges: len(s.waiting.byRange) + len(s.leftovers.all)}
	for id, r := range s.replicas {
		if c.done[id] || !r.Behind() {
			c.done[id] = true
			continue
		}
		a.Ranges++
		a.Applied += r.Applied()
	}
	return a
}

// A Leave follows a store that is to stop. For each range it has the last entry that had committed by then.
type Leave map[ranges.RangeID]ranges.Index

// BeginLeave notes where the store's ranges stand.
func BeginLeave(s *Store) Leave {
	l := Leave{}
	for id, r := range s.replicas {
		l[id] = r.Committed()
	}
	return l
}

// Needed returns how many ranges would have to wait for a voter that is still catching up, if the store stopped now.
// No wait helps a range whose other voter is down, full or stopping too.
func (l Leave) Needed(s *Store) (needed int) {
	for id, committed := range l {
		if r := s.replicas[id]; r != nil && r.Status().Hold < committed && othersCatchUp(r) {
			needed++
		}
	}
	return needed
}

// othersCatchUp is false during a move, since a follower cannot tell the learner's lag from a voter's.
func othersCatchUp(r *replica.Replica) bool {
	d := r.Desc()
	return r.Route().Leader != 0 && !d.Move.Active() && d.Replicated() && !slices.ContainsFunc(d.Replicas, func(other ranges.Replica) bool {
		if other.ID == r.ID() {
			return false
		}
		peer := r.Peers.Peer(other.Node)
		return !peer.Fit() || peer.Full() || peer.Stopping()
	})
}
