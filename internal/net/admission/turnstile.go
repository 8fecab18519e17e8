package admission

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

const (
	// Once its oldest call has waited this long, a long queue is served newest first. If it cannot
	// serve all calls, those that it does serve then have short waits. See Turnstile.hasStandingQueue.
	standingWait = MaxWait / 4

	// maxWaiting bounds a queue. A call that has waited costs its client more than one that is
	// refused at once, so without a bound a client that is short of CPU never catches up.
	maxWaiting = 1 << 16

	// rateWindow is how long the rate of answers is averaged over. Answers come in bunches.
	// Were it as short as Horizon, each bunch would earn a larger one, however long the queue.
	rateWindow = MaxWait / 2

	// Calls in flight are counted by cohort, which is all that were sent in one period. A call is
	// overdue once the cohort after its own has ended.
	cohortLength = MaxWait / 3

	// Turnstile.TimeoutFactor rises above 1 as a client's portion falls below crowdedPortion. That is each client's
	// portion when 512 divide a full pool, or 32 divide the least pool.
	crowdedPortion   = 4 * WriteCost
	maxTimeoutFactor = 8
)

// A Turnstile is a client's end of one connection: its credit, and the calls of type T that wait
// for credit. It is not safe for concurrent use.
//
// Invariants, which TestEachCallLeavesTheTurnstileOnce checks:
//  1. A call may be sent if any credit is left, whatever it costs. There is always some
//     while nothing is in flight.
//  2. Each call that Wait has taken is returned exactly once, by Release, TakeScout, Expire or Drain.
//     So is each that WaitFirst has taken, but never by Expire.
type Turnstile[T any] struct {
	now    clock.Time
	grant  Grant
	earned float64 // The cost of the answers in one Horizon, as a moving average.

	// inFlight is the cost of unanswered calls of this cohort, and of the one before.
	// Older calls are overdue and hold no credit, so that a range which answers nothing
	// cannot keep the connection from other ranges.
	inFlight   [2]Cost
	cohort     uint32
	cohortEnds clock.Time

	first  []waiting[T] // These go before any in queue. Oldest first.
	queue  []waiting[T] // Oldest first.
	queued Cost         // Of the calls in queue.

	parties parties[T]

	refusedAt  clock.Time // When a call was last refused.
	answeredAt clock.Time // When a call that was sent with credit was last answered.
	scoutedAt  clock.Time // See Scout.
}

type waiting[T any] struct {
	call  T
	cost  Cost
	since clock.Time
	party Party
}

// A Ticket stands for a call in flight.
type Ticket struct {
	cost   int32
	cohort uint32
}

// AssumedPortion is what a connection may use until its node has granted anything.
const AssumedPortion = leastPool

// NewTurnstile returns the Turnstile of a connection whose node has yet to grant anything.
func NewTurnstile[T any]() Turnstile[T] { return Turnstile[T]{grant: Grant{Portion: AssumedPortion}} }

// SetGrant takes in the node's latest Grant.
func (g *Turnstile[T]) SetGrant(grant Grant) { g.grant = grant }

// Congested reports whether the node's latest Grant says that its calls have been late.
func (g *Turnstile[T]) Congested() bool { return g.grant.Congested }

// TimeoutFactor returns by what factor a client should lengthen its waits before it pings the node, and before it
// takes the node for silent. A ping needs no credit, so this is what bounds the pings of all clients
// together: the more of them share the pool, and the smaller that is, the less often each pings.
func (g *Turnstile[T]) TimeoutFactor() int {
	return int(min(max(crowdedPortion/max(g.grant.Portion, 1), 1), maxTimeoutFactor))
}

// Advance tells the Turnstile the time. Call it before a batch of answers, and at least once
// in each Horizon while calls wait.
func (g *Turnstile[T]) Advance(now clock.Time) {
	if now <= g.now {
		return
	}
	g.earned *= math.Exp(-float64(now.Sub(g.now)) / float64(rateWindow))
	g.now = now
	if now >= g.cohortEnds && !g.grant.Congested {
		g.cohort, g.cohortEnds = g.cohort+1, now.Add(cohortLength)
		g.inFlight = [2]Cost{0, g.inFlight[0]}
	}
}

// limit returns how much may be in flight.
func (g *Turnstile[T]) limit() Cost { return max(g.grant.Portion, 1) + Cost(g.earned) }

func (g *Turnstile[T]) credit() Cost { return g.limit() - g.inFlight[0] - g.inFlight[1] }

// Open reports whether a new call may be sent at once. If not, it must Wait.
func (g *Turnstile[T]) Open() bool { return g.Waiting() == 0 && g.credit() > 0 }

// Waiting returns how many calls wait.
func (g *Turnstile[T]) Waiting() int { return len(g.first) + len(g.queue) + len(g.parties.passing) }

// Sent counts a call against the credit, even if there is none: work that has been begun
// may have to be finished.
func (g *Turnstile[T]) Sent(cost Cost) Ticket {
	cost = min(cost, fullPool)
	g.inFlight[0] += cost
	return Ticket{cost: int32(cost), cohort: g.cohort}
}

// Answered gives back a call's credit. Only a call that was served earns more: a refusal
// is quick however long the node's queue is.
func (g *Turnstile[T]) Answered(t Ticket, served bool) {
	if t.cost > 0 {
		g.answeredAt = g.now
	}
	if served {
		g.earned += float64(t.cost) * float64(Horizon) / float64(rateWindow)
	}
	if age := g.cohort - t.cohort; age < uint32(len(g.inFlight)) {
		g.inFlight[age] -= Cost(t.cost)
		if g.inFlight[age] < 0 {
			panic(fmt.Sprintf("admission: ticket %+v was given back twice", t))
		}
	}
}

// Scout reports whether one call may be sent at no cost, to learn if the node still serves other ranges than those that
// hold the credit. That takes a queue that has stood still for Late, at a node that is neither congested nor crowded.
// The next scout may go once a call has been served that was sent as late as this one, or else after Late.
// lastServed is when the latest of the served calls was sent. TestScoutsGoOneAtATime checks the bounds.
func (g *Turnstile[T]) Scout(now, lastServed clock.Time) bool {
	if !g.needsScout(now, lastServed) {
		return false
	}
	g.scoutedAt = now
	return true
}

func (g *Turnstile[T]) needsScout(now, lastServed clock.Time) bool {
	stuck := len(g.queue) > 0 && now.Sub(max(g.queue[0].since, g.answeredAt)) >= Late
	out := lastServed < g.scoutedAt && now.Sub(g.scoutedAt) < Late
	return stuck && !out && !g.grant.Congested && g.grant.Portion >= AssumedPortion
}

// TakeScout is Scout for the calls that wait already, since no new one may come. It takes the oldest that is fit, which the caller must send.
func (g *Turnstile[T]) TakeScout(now, lastServed clock.Time, fit func(T) bool) (call T, found bool) {
	if !g.needsScout(now, lastServed) {
		return call, false
	}
	isFit, p := func(w waiting[T]) bool { return fit(w.call) }, &g.parties
	if i := slices.IndexFunc(p.passing, isFit); i >= 0 {
		moveToFront(p.passing, i)
		call = p.pop(false).call
	} else if i := slices.IndexFunc(g.queue, isFit); i >= 0 {
		moveToFront(g.queue, i)
		call = g.pop(false).call
	} else {
		return call, false
	}
	g.scoutedAt = now
	return call, true
}

func moveToFront[T any](queue []waiting[T], i int) {
	w := queue[i]
	copy(queue[1:], queue[:i])
	queue[0] = w
}

// Wait queues a call, unless the queue is full. The caller must then refuse it.
func (g *Turnstile[T]) Wait(call T, cost Cost, now clock.Time) (queued bool) {
	return g.WaitFor(0, call, cost, now)
}

// WaitFor is Wait for a call that is made for a party.
func (g *Turnstile[T]) WaitFor(party Party, call T, cost Cost, now clock.Time) (queued bool) {
	if len(g.queue)+len(g.parties.passing) >= maxWaiting {
		g.refusedAt = now
		return false
	}
	w := waiting[T]{call, cost, now, party}
	if g.mayPass(party) {
		g.parties.pass(w)
		return true
	}
	g.queue = append(g.queue, w)
	g.queued += cost
	g.parties.count(party, cost)
	return true
}

// WaitFirst queues a call on which others depend, or whose caller must learn its outcome. It goes before
// those that Wait has queued, and is never refused. The caller must bound the number of such calls.
func (g *Turnstile[T]) WaitFirst(call T, cost Cost) {
	g.first = append(g.first, waiting[T]{call: call, cost: cost})
}

// Release takes from the queue the calls for which there is credit. The caller must send
// them, or else call Release again.
func (g *Turnstile[T]) Release() (admitted []T) {
	credit := g.credit()
	for credit > 0 && len(g.first) > 0 {
		admitted, credit = append(admitted, g.first[0].call), credit-g.first[0].cost
		g.first[0], g.first = waiting[T]{}, g.first[1:]
	}
	for credit > 0 {
		w, found := g.next()
		if !found {
			break
		}
		admitted, credit = append(admitted, w.call), credit-w.cost
	}
	return admitted
}

// next takes the call whose turn it is.
func (g *Turnstile[T]) next() (w waiting[T], found bool) {
	p, due := &g.parties, len(g.queue) > 0 && !g.onlyStale()
	switch {
	case len(p.passing) > 0 && (p.owed >= 0 || !due):
		w = p.pop(g.now.Sub(p.passing[0].since) >= standingWait && p.passingCost > g.limit())
		p.owed = max(p.owed, 0) - w.cost
	case due:
		w = g.pop(g.hasStandingQueue())
		p.owed = min(p.owed, 0) + w.cost
	default:
		return w, false
	}
	return w, true
}

// Expire takes from the queue the calls that have waited for MaxWait, and the stale ones if no
// other call is there to use the credit. The caller must refuse them.
func (g *Turnstile[T]) Expire() (refused []T) {
	stale := len(g.queue) > 0 && g.credit() > 0 && g.onlyStale()
	for len(g.queue) > 0 && (stale || g.oldestWait() >= MaxWait) {
		refused, g.refusedAt = append(refused, g.pop(false).call), g.now
	}
	for p := &g.parties; len(p.passing) > 0 && g.now.Sub(p.passing[0].since) >= MaxWait; {
		refused = append(refused, p.pop(false).call)
	}
	return refused
}

// Stale reports whether a call that has waited since then is not worth sending. A queue that
// has lately refused a call cannot serve all of its calls, so it serves none that has waited for
// standingWait. Until a first refusal, it may just be working off a pause.
func (g *Turnstile[T]) Stale(since, now clock.Time) bool {
	return now.Sub(since) >= standingWait && now.Sub(g.refusedAt) < MaxWait && len(g.queue) > 0 && g.hasStandingQueue()
}

// onlyStale reports whether even the newest call in the queue is Stale.
func (g *Turnstile[T]) onlyStale() bool { return g.Stale(g.queue[len(g.queue)-1].since, g.now) }

// Drain empties the queue of a connection that has failed.
func (g *Turnstile[T]) Drain() (calls []T) {
	for _, w := range g.first {
		calls = append(calls, w.call)
	}
	g.first = nil
	for len(g.parties.passing) > 0 {
		calls = append(calls, g.parties.pop(false).call)
	}
	for len(g.queue) > 0 {
		calls = append(calls, g.pop(false).call)
	}
	return calls
}

// hasStandingQueue reports whether the queue is both old and long. One that fits within the limit is served
// in one round trip, and is old only because of a pause. Were it served newest first, callers who
// come back as soon as they are admitted would pass the others until those were refused.
func (g *Turnstile[T]) hasStandingQueue() bool {
	return g.oldestWait() >= standingWait && g.queued > g.limit()
}

func (g *Turnstile[T]) oldestWait() time.Duration { return g.now.Sub(g.queue[0].since) }

func (g *Turnstile[T]) pop(newest bool) (w waiting[T]) {
	w, g.queue = take(g.queue, newest)
	g.queued -= w.cost
	g.parties.count(w.party, -w.cost)
	if len(g.queue) == 0 && g.queued != 0 {
		panic(fmt.Sprintf("admission: an empty queue has a cost of %d", g.queued))
	}
	return w
}

func take[T any](queue []waiting[T], newest bool) (w waiting[T], rest []waiting[T]) {
	if last := len(queue) - 1; newest {
		w, queue[last], rest = queue[last], w, queue[:last]
	} else {
		w, queue[0], rest = queue[0], w, queue[1:]
	}
	if len(rest) == 0 {
		return w, nil // A surge's array is large.
	}
	return w, rest
}
