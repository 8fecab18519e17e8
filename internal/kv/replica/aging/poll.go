package aging

import (
	"cmp"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

const (
	// agreement is how far answers may differ before it is worth waiting for more of them.
	agreement = 50 * time.Millisecond

	// A leader asks again every askPeriod. Once a majority has answered, it waits for the others until its patience ends.
	askPeriod = 100 * time.Millisecond
	patience  = 2 * time.Second

	// The range's clock falls behind real time by at most one part in 1,000. Twice that is allowed for.
	creepShare = 500
)

// A Poll gathers the ages that voters tell the candidate, and then the leader, of one term.
type Poll struct {
	term           ranges.Term
	answers        []answer // One for each replica.
	began, askedAt clock.Time
}

type answer struct {
	from ranges.ReplicaID
	age  wire.Age
	at   clock.Time // No earlier than the age was taken.
}

// A Range is what a leader knows once it has applied all entries of earlier terms.
type Range struct {
	Desc  *ranges.Descriptor
	Clock time.Duration
	Wrote statemachine.Position // No write is later.

	Lagged bool // Entries of that term reached this replica late. Others may have lagged too, and agree on too short an age.

	Applied clock.Time // By when this replica itself saw the range's clock reach Clock, unless it is zero.
	Doubt   float64    // The share by which a boot clock may gain without its node knowing yet.
}

// Hear takes a replica's answer for a term, which must be the latest so far. The first answer stands: a later one
// may be about an entry that the replica has only just been sent.
func (p *Poll) Hear(term ranges.Term, from ranges.ReplicaID, age wire.Age, now clock.Time) {
	if term != p.term {
		*p = Poll{term: term}
	}
	if !p.Heard(from) {
		age.Length = min(age.Length, longest)
		p.answers = append(p.answers, answer{from, age, now})
	}
}

// Heard reports whether a replica has answered.
func (p *Poll) Heard(id ranges.ReplicaID) bool {
	return slices.ContainsFunc(p.answers, func(a answer) bool { return a.from == id })
}

// Ask reports whether it is time to ask the silent voters, and returns when to come back.
func (p *Poll) Ask(now clock.Time) (due bool, next clock.Time) {
	if p.began == 0 {
		p.began = now
	} else if next := p.askedAt.Add(askPeriod); now < next {
		return false, next
	}
	p.askedAt = now
	return true, now.Add(askPeriod)
}

// Result returns a time by which the range's clock had reached r.Clock, or clock.Never if nobody can say. It is not final
// while a majority has yet to answer, or for a while if a voter that is live could change it.
func (p *Poll) Result(r Range, live func(ranges.Replica) bool, now clock.Time) (since clock.Time, final bool) {
	alone, agreed := p.vouched(r)
	if p.lagExplains(r, agreed) {
		r.Doubt = 0
	}
	since = r.choose(min(alone, cmp.Or(r.Applied, clock.Never)), agreed, now)
	return since, p.final(r, r.choose(alone, agreed, now), live, now) || mutant.On("expiry-polls-nobody")
}

// choose returns the earlier of one boot clock's time and a majority's, unless that clock's gain may be all that they differ by.
func (r Range) choose(alone, agreed, now clock.Time) clock.Time {
	if alone < agreed && alone.Add(time.Duration(r.Doubt*float64(now.Sub(alone)))) < agreed {
		return alone
	}
	return agreed
}

// lagExplains reports whether each voter that gives a time as late as agreed has seen entries come late, while the
// one with the earliest boot clock's time has not. Their receipts then say nothing against that clock's rate.
func (p *Poll) lagExplains(r Range, agreed clock.Time) bool {
	var first *answer
	for i, a := range p.answers {
		if a.age.Measured && !a.position().Before(r.Wrote) && (first == nil || a.since(r) < first.since(r)) {
			first = &p.answers[i]
		}
	}
	return first != nil && !slices.ContainsFunc(p.answers, func(a answer) bool {
		t := p.since(a, r)
		lagged := a.age.Steady > first.age.Steady || a.age.Slip >= MostSlip && first.age.Slip < MostSlip
		return t >= agreed && t != clock.Never && !lagged
	})
}

func (p *Poll) final(r Range, since clock.Time, live func(ranges.Replica) bool, now clock.Time) bool {
	if !r.Desc.Quorum(func(voter ranges.Replica) bool { return p.Heard(voter.ID) }) {
		return false
	}
	agreed := !r.Lagged && p.settles(r, since) && since != clock.Never && !p.disputes(r, since) || mutant.On("expiry-settles-for-a-majority")
	return agreed || p.began != 0 && now.Sub(p.began) >= patience || !slices.ContainsFunc(r.Desc.Replicas, func(other ranges.Replica) bool {
		return other.Role != ranges.Learner && !p.Heard(other.ID) && live(other)
	})
}

// vouched returns the earliest time that one boot clock vouches for, and the earliest that a majority does.
//
// Only a receipt from the last write or later counts by itself. The range's clock may have lost time before that write,
// and to make up for it would expire the write's key early.
func (p *Poll) vouched(r Range) (alone, agreed clock.Time) {
	alone, agreed = clock.Never, clock.Never
	earliest := clock.Never
	for _, a := range p.answers {
		if a.position().Before(r.Wrote) && !mutant.On("expiry-believes-old-receipt") {
			continue
		}
		earliest = min(earliest, a.since(r))
		if a.age.Measured || mutant.On("expiry-believes-one-wall-clock") {
			alone = min(alone, a.since(r))
		}
	}
	measured := alone != clock.Never
	for _, a := range p.answers {
		t := p.since(a, r)
		if measured { // Then nothing need rest on the last leader's clock having run without a stop.
			t = max(t, earliest)
		}
		if t < agreed && r.Desc.Quorum(func(voter ranges.Replica) bool { return p.seconds(voter.ID, r, t) }) {
			agreed = t
		}
	}
	return alone, agreed
}

// disputes reports whether any voter gives a time well before since.
func (p *Poll) disputes(r Range, since clock.Time) bool {
	return slices.ContainsFunc(p.answers, func(a answer) bool { return p.seconds(a.from, r, since.Add(-agreement-1)) })
}

// seconds reports whether a voter agrees that the range's clock had reached r.Clock by t.
func (p *Poll) seconds(id ranges.ReplicaID, r Range, t clock.Time) bool {
	return slices.ContainsFunc(p.answers, func(a answer) bool { return a.from == id && p.since(a, r) <= t })
}

// since returns the time that a counts for, or clock.Never. A voter that lacks the last write counts by an earlier entry of the same
// leader, less the time that any voter has seen the clock lose since. A busy range has such voters whenever it stops.
func (p *Poll) since(a answer, r Range) clock.Time {
	switch {
	case !a.position().Before(r.Wrote):
		return a.since(r)
	case a.age.Term < r.Wrote.Term, mutant.On("expiry-needs-last-write-everywhere"):
		return clock.Never
	}
	var slip time.Duration
	for _, other := range p.answers {
		if !a.position().Before(other.position()) || mutant.On("expiry-ignores-lost-time") {
			continue
		}
		if a.age.Index < other.age.Steady {
			return clock.Never
		}
		slip = max(slip, other.age.Slip)
	}
	return a.since(r).Add(slip)
}

// settles reports whether since stands without the word of a voter that lacks the last write. A silent one could void that.
func (p *Poll) settles(r Range, since clock.Time) bool {
	knows := func(a answer) bool { return !a.position().Before(r.Wrote) && a.since(r) <= since }
	return slices.ContainsFunc(p.answers, func(a answer) bool { return knows(a) && a.age.Measured }) || r.Desc.Quorum(func(voter ranges.Replica) bool {
		return slices.ContainsFunc(p.answers, func(a answer) bool { return a.from == voter.ID && knows(a) })
	})
}

func (a answer) position() statemachine.Position {
	return statemachine.Position{Term: a.age.Term, Index: a.age.Index}
}

// since returns the time by which a says that the range's clock had reached r.Clock.
func (a answer) since(r Range) clock.Time {
	gap := r.Clock - a.age.Clock
	return a.at.Add(gap + max(gap, 0)/creepShare - a.age.Length)
}
