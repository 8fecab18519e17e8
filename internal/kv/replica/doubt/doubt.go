// Package doubt says what a replica may do while its disk may be an old one, and so may have forgotten votes
// and entries. The replica passes in what it hears, and asks before it acts.
//
// Whatever was decided with the replica's help, some other voter took part. So until it has caught up with a leader:
//   - It helps to elect only a log that is no shorter than that of any other voter, and only in a term that none had reached.
//   - It counts toward a leader's commits and lease only once no other voter has a later term. Until then
//     it learns what has committed, as a learner does.
//
// Both need an answer from every other voter. A range's only voter has nobody to ask, and waits for the operator.
// Of five voters, three that are not in doubt elect a leader without it, and their answers are enough to follow that one.
// See journal/decisions/every-start-is-in-doubt.md.
package doubt

import (
	"cmp"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// A LogEnd is the last entry of a log.
type LogEnd struct {
	Term  ranges.Term
	Index ranges.Index
}

func (e LogEnd) after(other LogEnd) bool {
	return cmp.Or(cmp.Compare(e.Term, other.Term), cmp.Compare(e.Index, other.Index)) > 0
}

// An Answer is where another replica stands.
type Answer struct {
	Term ranges.Term
	Log  LogEnd

	Sure  bool // It is not in doubt, and its descriptor is the latest that it knows to have committed.
	Leads bool
}

// An Inquiry is what one replica has heard from the others since it was opened. Its methods take
// that replica's applied descriptor as own.
type Inquiry struct {
	self    ranges.ReplicaID
	answers map[ranges.ReplicaID]Answer // The latest of each, since a voter that crashes may lose the end of its log.
	spent   ranges.Term                 // The highest in any first answer. A forgotten vote that counted is of no later term.
	desc    *ranges.Descriptor          // The latest that any has sent. An old disk's own may list voters that are long gone.
	led     Answer                      // The first of the latest leader.
}

// NewInquiry returns one that has heard nothing.
func NewInquiry(self ranges.ReplicaID) *Inquiry {
	return &Inquiry{self: self, answers: map[ranges.ReplicaID]Answer{}}
}

// Hear takes an answer, with its sender's descriptor. That is nil if the sender has no data.
func (q *Inquiry) Hear(from ranges.ReplicaID, a Answer, desc *ranges.Descriptor) {
	if _, heard := q.answers[from]; !heard {
		q.spent = max(q.spent, a.Term)
	}
	q.answers[from] = a
	if a.Leads && a.Term > q.led.Term {
		q.led = a
	}
	if desc != nil && (q.desc == nil || desc.Generation > q.desc.Generation) {
		q.desc = desc
	}
}

func (q *Inquiry) latest(own *ranges.Descriptor) *ranges.Descriptor {
	if q.desc != nil && q.desc.Generation > own.Generation {
		return q.desc
	}
	return own
}

// Voters returns the other voters of the latest descriptor that is known.
func (q *Inquiry) Voters(own *ranges.Descriptor) []ranges.Replica {
	return slices.DeleteFunc(slices.Clone(q.latest(own).Replicas), func(other ranges.Replica) bool { return other.ID == q.self || other.Role == ranges.Learner })
}

// Silent returns the nodes of the Voters that have not answered.
func (q *Inquiry) Silent(own *ranges.Descriptor) (nodes []ranges.NodeID) {
	for _, other := range q.Voters(own) {
		if _, heard := q.answers[other.ID]; !heard {
			nodes = append(nodes, other.Node)
		}
	}
	return nodes
}

// MayHaveVoted reports whether the replica may have used its vote in a term, and forgotten it. That must not
// stop a pre-vote: the replica that had reached the term may be gone, and only elections take the others past it.
func (q *Inquiry) MayHaveVoted(term ranges.Term) bool { return term <= q.spent }

// MayElect reports whether a log that ends at end is known to have all that committed.
func (q *Inquiry) MayElect(own *ranges.Descriptor, end LogEnd) bool {
	return q.all(own, func(a Answer) bool { return !a.Log.after(end) })
}

// MayFollow reports whether the replica is known not to have helped elect a leader after that of term.
func (q *Inquiry) MayFollow(own *ranges.Descriptor, term ranges.Term) bool {
	return q.all(own, func(a Answer) bool { return a.Term <= term }) || q.enough(own, term, q.led.Log)
}

// WantsEntryAfter returns the index past which the leader of term must lengthen its log for MayFollow to hold, or zero.
// A silent voter may be a candidate that holds a forgotten vote. Those with an entry that is newer than the doubt cannot add theirs.
func (q *Inquiry) WantsEntryAfter(own *ranges.Descriptor, term ranges.Term) ranges.Index {
	if q.enough(own, term, LogEnd{}) && !q.MayFollow(own, term) {
		return q.led.Log.Index
	}
	return 0
}

// enough reports whether the leader of term has answered, and every majority has a voter that is Sure, and whose log goes past end.
// In mid-move that shows nothing, since the new voters may have gone on without those.
func (q *Inquiry) enough(own *ranges.Descriptor, term ranges.Term, end LogEnd) bool {
	desc := q.latest(own)
	return q.led.Term == term && q.spent <= term && !desc.Move.Active() && !desc.Quorum(func(other ranges.Replica) bool {
		a := q.answers[other.ID]
		return !a.Sure || a.Term != term || !a.Log.after(end)
	})
}

// all reports whether there are other voters, and the answers of all pass a test. A disk that knows of none may have had any since.
func (q *Inquiry) all(own *ranges.Descriptor, passes func(Answer) bool) bool {
	others := q.Voters(own)
	return len(others) > 0 && !slices.ContainsFunc(others, func(other ranges.Replica) bool {
		a, heard := q.answers[other.ID]
		return !heard || !passes(a)
	})
}
