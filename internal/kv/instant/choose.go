// Package instant finds out what all keys held at one instant, for a backup. It trusts no clock.
//
// The caller has every node *hold*: stop applying entries, and freeze its data. Later it *releases* them. The instant
// is just before it sends the first release. A node counts only if it had answered by then, and still held when
// its release arrived. Choose then picks, for each key, a node that had all that any client had been shown of it, and no
// more. docs/internals/protocol.md has the argument.
package instant

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

// A Piece is a range as of the instant, and the node that has it.
type Piece struct {
	Desc      *ranges.Descriptor
	Node      ranges.NodeID
	Bytes     int64
	Committed []intent.Ticket // Those of its intents whose transactions had committed.
}

type replicaName struct {
	id      ranges.RangeID
	replica ranges.ReplicaID
}

type ballots map[replicaName]Ballot

type nodeClaim struct {
	node ranges.NodeID
	*Claim
}

// Choose returns pieces, in order, that hold every key exactly once. It is given the reports of the nodes that count.
// After an error, another instant may do.
func Choose(reports []Report) ([]Piece, error) {
	latest, cast := map[ranges.RangeID]nodeClaim{}, ballots{}
	for _, report := range reports {
		for i := range report.Claims {
			if c := &report.Claims[i]; latest[c.Desc.ID].Claim == nil || c.Term > latest[c.Desc.ID].Term {
				latest[c.Desc.ID] = nodeClaim{report.Node, c}
			}
		}
		for _, b := range report.Ballots {
			cast[replicaName{b.Range, b.Replica}] = b
		}
	}
	upheld := slices.DeleteFunc(slices.Collect(maps.Values(latest)), func(c nodeClaim) bool { return !cast.uphold(c.Claim) })
	slices.SortFunc(upheld, func(a, b nodeClaim) int {
		return cmp.Or(cmp.Compare(a.Desc.Span.Start, b.Desc.Span.Start), cmp.Compare(b.Desc.Generation, a.Desc.Generation))
	})
	upheld = withoutMerged(upheld)
	if err := checkTiling(upheld); err != nil {
		return nil, err
	}
	committed := map[intent.Ticket]bool{}
	for _, c := range upheld {
		for _, ticket := range c.Commits {
			committed[ticket] = !mutant.On("instant-drops-intents")
		}
	}
	pieces := make([]Piece, len(upheld))
	for i, c := range upheld {
		pieces[i] = Piece{c.Desc, c.node, c.Bytes, slices.DeleteFunc(slices.Clone(c.Intents), func(t intent.Ticket) bool { return !committed[t] })}
	}
	return pieces, nil
}

// uphold reports whether no later leader than c's had served by the instant. One would have needed a vote from any majority.
func (cast ballots) uphold(c *Claim) bool {
	return mutant.On("instant-trusts-any-leader") || c.Desc.Quorum(func(voter ranges.Replica) bool {
		b, counts := cast[replicaName{c.Desc.ID, voter.ID}]
		if b.Term == c.Term+1 { // As during a transfer of the leadership, of which a growing cluster always has some.
			successor := cast[replicaName{c.Desc.ID, b.Vote}]
			return successor.Term == b.Term && successor.Stands || mutant.On("instant-ignores-successor")
		}
		return counts && b.Term <= c.Term
	})
}

// withoutMerged leaves out the frozen ranges whose keys, as their left neighbours know, have been taken.
func withoutMerged(claims []nodeClaim) (rest []nodeClaim) {
	for _, c := range claims {
		if len(rest) > 0 {
			left := rest[len(rest)-1]
			if left.Desc.Replaces(c.Desc) || left.Desc.Span.End == c.Desc.Span.Start && left.EndEra > c.Desc.Generation.Era() && !mutant.On("instant-takes-merged-range") {
				continue
			}
		}
		rest = append(rest, c)
	}
	return rest
}

func checkTiling(claims []nodeClaim) error {
	next := ""
	for i, c := range claims {
		switch span := c.Desc.Span; {
		case span.Start > next:
			return unled(ranges.Span{Start: next, End: span.Start})
		case span.Start < next || next == "" && i > 0:
			return fmt.Errorf("two ranges hold keys of %v", span)
		case c.Closed != "":
			return fmt.Errorf("the range of %v refuses clients: %s", span, c.Closed)
		}
		next = c.Desc.Span.End
	}
	if next != "" || len(claims) == 0 {
		return unled(ranges.Span{Start: next})
	}
	return nil
}

func unled(span ranges.Span) error { return fmt.Errorf("the range of %v has no leader", span) }
