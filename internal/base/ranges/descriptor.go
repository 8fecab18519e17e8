package ranges

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A Role is a replica's part in its range's decisions.
type Role uint8

const (
	Voter    Role = iota // Votes; in a joint configuration, in both sets.
	Learner              // Receives the log, but counts towards nothing.
	Incoming             // Joint only: votes in the new set.
	Outgoing             // Joint only: votes in the old set.
)

func (r Role) String() string {
	return [...]string{"voter", "learner", "incoming", "outgoing"}[r]
}

// InOldSet reports whether r votes in the set that a joint change is leaving.
func (r Role) InOldSet() bool { return r == Voter || r == Outgoing }

// InNewSet reports whether r votes in the set that a joint change is entering.
func (r Role) InNewSet() bool { return r == Voter || r == Incoming }

// A Replica is one copy of a range. The zero Replica stands for none.
type Replica struct {
	ID   ReplicaID
	Node NodeID
	Role Role
}

func (r Replica) String() string {
	if r.Role == Voter {
		return fmt.Sprintf("%v/%d", r.Node, r.ID)
	}
	return fmt.Sprintf("%v/%d:%v", r.Node, r.ID, r.Role)
}

// A Descriptor is the truth about a range. It changes only through the range's
// own log, and every Descriptor that is passed around has committed, so any of
// them is proof of what it says. Descriptors are immutable.
//
// Invariants, checked by Validate:
//  1. Replicas is ordered by ID, and all IDs are below NextReplica.
//  2. No node holds two replicas.
//  3. Both voter sets have a member.
//  4. Only the replicas that Move names are anything but voters.
type Descriptor struct {
	ID          RangeID
	Span        Span // Start never changes; End only falls.
	Generation  Generation
	Replicas    []Replica
	NextReplica ReplicaID
	Move        Move
}

// InitialDescriptor returns the first descriptor of a range that holds every key.
func InitialDescriptor(id RangeID, nodes ...NodeID) *Descriptor {
	d := &Descriptor{ID: id, Generation: 1, NextReplica: 1}
	for _, node := range nodes {
		d.Replicas = append(d.Replicas, Replica{ID: d.NextReplica, Node: node})
		d.NextReplica++
	}
	return d
}

// Replica returns the replica with the given ID.
func (d *Descriptor) Replica(id ReplicaID) (Replica, bool) {
	return d.find(func(r Replica) bool { return r.ID == id })
}

// On returns the replica that node holds.
func (d *Descriptor) On(node NodeID) (Replica, bool) {
	return d.find(func(r Replica) bool { return r.Node == node })
}

func (d *Descriptor) find(match func(Replica) bool) (Replica, bool) {
	if i := slices.IndexFunc(d.Replicas, match); i >= 0 {
		return d.Replicas[i], true
	}
	return Replica{}, false
}

// Removed reports whether d proves that replica id has left the range for good.
// An ID that d has not reached yet proves nothing: d may be the stale one.
func (d *Descriptor) Removed(id ReplicaID) bool {
	_, present := d.Replica(id)
	return !present && id < d.NextReplica
}

// Joint reports whether decisions need a majority of two voter sets.
func (d *Descriptor) Joint() bool {
	_, joint := d.find(func(r Replica) bool { return r.Role == Incoming || r.Role == Outgoing })
	return joint
}

// Voters counts the range's voters, but not one that is only being promoted.
func (d *Descriptor) Voters() (n int) {
	for _, r := range d.Replicas {
		if r.Role.InOldSet() {
			n++
		}
	}
	return n
}

// Replicated reports whether the range has enough Voters to lose one.
func (d *Descriptor) Replicated() bool { return d.Voters() >= Copies }

// Quorum reports whether the replicas that agree are a majority of every voter
// set that the range needs.
func (d *Descriptor) Quorum(agrees func(Replica) bool) bool {
	var oldMargin, newMargin int
	for _, r := range d.Replicas {
		if r.Role == Learner {
			continue
		}
		vote := -1
		if agrees(r) {
			vote = 1
		}
		if r.Role.InOldSet() {
			oldMargin += vote
		}
		if r.Role.InNewSet() {
			newMargin += vote
		}
	}
	return oldMargin > 0 && newMargin > 0
}

// Validate checks the invariants stated on Descriptor.
func (d *Descriptor) Validate() error {
	if d.ID == 0 || (d.Span.End != "" && d.Span.End <= d.Span.Start) {
		return errors.New("descriptor has no ID or an empty span")
	}
	var last ReplicaID
	for _, r := range d.Replicas {
		first, _ := d.On(r.Node)
		switch {
		case r.ID <= last || r.ID >= d.NextReplica || r.Role > Outgoing:
			return fmt.Errorf("replica %d is out of order or has no role", r.ID)
		case r.Node == 0 || first.ID != r.ID:
			return fmt.Errorf("replica %v has no node of its own", r)
		case r.Role != Voter && r.ID != d.Move.Source && r.ID != d.Move.Target:
			return fmt.Errorf("replica %v belongs to no move", r)
		}
		last = r.ID
	}
	if !d.Quorum(func(Replica) bool { return true }) {
		return errors.New("descriptor has an empty voter set")
	}
	return nil
}

// next returns a copy of d for the following generation to be built on.
func (d *Descriptor) next() *Descriptor {
	n := *d
	n.Generation++
	n.Replicas = slices.Clone(d.Replicas)
	return &n
}

// Split splits d at keys, which must be ascending and strictly inside its span.
// The first part keeps d's ID; the others are numbered from firstID. A range in
// mid-move does not split, so no part inherits half a move.
func (d *Descriptor) Split(keys []string, firstID RangeID) ([]*Descriptor, error) {
	if d.Move.Active() || d.ID == SystemRange {
		return nil, fmt.Errorf("%v cannot split now", d.ID)
	}
	parts := []*Descriptor{d.next()}
	for i, key := range keys {
		left, right := parts[i], d.next()
		if key == left.Span.Start || !left.Span.Contains([]byte(key)) {
			return nil, fmt.Errorf("%q does not split %v", key, left.Span)
		}
		left.Span.End = key
		right.ID, right.Span.Start = firstID+RangeID(i), key
		parts = append(parts, right)
	}
	return parts, nil
}

func (d *Descriptor) String() string {
	replicas := make([]string, len(d.Replicas))
	for i, r := range d.Replicas {
		replicas[i] = r.String()
	}
	return fmt.Sprintf("%v %v gen=%d (%s)", d.ID, d.Span, d.Generation, strings.Join(replicas, " "))
}

// A Route is what someone last knew of a range: its descriptor and its leader.
// It is a hint. Acting on a stale one costs a retry, never a wrong answer.
type Route struct {
	Desc   *Descriptor
	Leader NodeID // Zero when unknown.
	Term   Term   // The term that Leader led.
}

// Merge combines two routes of one range, and reports whether r learned from
// other. Descriptor and leader age separately, so each is taken on its own.
func (r Route) Merge(other Route) (merged Route, learned bool) {
	if r.Desc == nil || other.Desc.Generation > r.Desc.Generation {
		r.Desc, learned = other.Desc, true
	}
	if other.Leader != 0 && (r.Leader == 0 || other.Term > r.Term) {
		r.Leader, r.Term, learned = other.Leader, other.Term, true
	}
	return r, learned
}
