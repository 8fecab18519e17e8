package election

import (
	"slices"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// A candidacy is a replica's bid for one term. A new term voids the votes that are on their way, and if a
// timer began it, a slow voter's vote would always be void. So a candidacy ends on evidence that it has lost.
// Its time limit only stands in for evidence that never comes, and doubles each time that it runs out.
type candidacy struct {
	until     clock.Time
	doublings uint8
	refusers  []ranges.ReplicaID // Those that will not vote for it.
}

// Stand notes that the replica has become a candidate. Its votes get as long
// as its try gave the pre-votes before it asks for them again.
func (s *Schedule) Stand(v View) {
	c := &s.candidacy
	c.until, c.refusers = v.Now.Add(patience<<c.doublings), nil
	if s.tries > 1 && !s.slotted {
		s.at = max(s.at, v.Now.Add(v.jitter(v.timeout(min(s.tries-1, maxDoublings)))))
	}
}

// Asked notes that the candidate's term is durable, and so that its requests have left. Its time counts from here.
func (s *Schedule) Asked(v View) { s.candidacy.until = v.Now.Add(patience << s.candidacy.doublings) }

// Refused notes that a voter will not vote for this candidate in its term.
func (s *Schedule) Refused(voter ranges.ReplicaID) {
	if c := &s.candidacy; !slices.Contains(c.refusers, voter) {
		c.refusers = append(c.refusers, voter)
	}
}

// MayStillWin reports whether a candidate should keep its term. It should unless some voter has refused it,
// and those that are able to vote are no quorum without that one. A new term would not bring an absent voter back.
func (s *Schedule) MayStillWin(v View) bool {
	c := &s.candidacy
	possible := len(c.refusers) == 0 || v.Desc.Quorum(func(other ranges.Replica) bool {
		if other.ID == v.Self {
			return true
		}
		peer := v.Peers.Peer(other.Node)
		return peer.Answers() && !peer.Stalled() && !slices.Contains(c.refusers, other.ID)
	})
	if possible && v.past(c.until) {
		c.doublings = min(c.doublings+1, maxDoublings)
	}
	return possible && !v.past(c.until)
}

// A ballot is a replica's vote for another, which may still win with it. If the voter campaigned
// meanwhile, it would take the term from a candidate that only waits for a slower voter.
type ballot struct {
	candidate ranges.ReplicaID
	term      ranges.Term
	until     clock.Time
	doublings uint8
}

// Voted notes that this replica has voted for another, which has just asked, or asked again. Asking again earns
// it no more time: it may be the one that cannot hear, and the others need not wait for it. But the time doubles
// whenever it has run out with no leader, or voters whose votes take longer would take each other's terms for ever.
func (s *Schedule) Voted(v View, candidate ranges.ReplicaID) {
	b := &s.ballot
	if b.candidate == candidate && b.term == v.Term {
		return
	}
	if b.until != 0 && v.past(b.until) {
		b.doublings = min(b.doublings+1, maxDoublings)
	}
	b.candidate, b.term, b.until = candidate, v.Term, v.Now.Add(patience<<b.doublings)
}

// Withdrew notes that another replica is not a candidate, if it was one.
func (s *Schedule) Withdrew(other ranges.ReplicaID) {
	if s.ballot.candidate == other {
		s.ballot.candidate = 0
	}
}

// Backs reports whether this replica should leave its try to the candidate that it has voted for.
func (s *Schedule) Backs(v View) bool {
	candidate, isMember := v.Desc.Replica(s.ballot.candidate)
	if !isMember || v.past(s.ballot.until) {
		return false
	}
	peer := v.Peers.Peer(candidate.Node)
	return peer.Prompt(v.Now) || peer.Late()
}

// A tie is two replicas with equal logs that ask for pre-votes at once. One of them yields, and ignores the
// pre-votes that it wins. That lasts for its present try. If the rival is known to hear it, and so is only
// slow, it lasts until the rival has had time to stand. That happens once in each term.
//
// The rival's pre-vote is what shows that it hears. A slow one's comes some tries later, so the rival is remembered until then.
type tie struct {
	yields bool

	rival     ranges.ReplicaID // The last to which this replica has yielded.
	yieldedIn ranges.Term
	yieldedAt clock.Time

	term  ranges.Term // The last in which the rival was known to hear.
	until clock.Time
}

// Yield gives up the present try in favour of a rival's.
func (s *Schedule) Yield(v View, rival ranges.ReplicaID) {
	t := &s.tie
	t.yields, t.rival, t.yieldedIn, t.yieldedAt = true, rival, v.Term, v.Now
}

// Granted notes a pre-vote for this replica, and reports whether it may count.
func (s *Schedule) Granted(v View, voter ranges.ReplicaID) bool {
	t := &s.tie
	tied := t.yields || (t.yieldedIn == v.Term && v.Now < t.yieldedAt.Add(patience))
	if tied && voter == t.rival && t.term != v.Term {
		t.yields, t.term, t.until = true, v.Term, v.Now.Add(patience)
	}
	return !t.yields
}
