package admission

import (
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

const (
	// A queue stands once its oldest call has waited this long, unless it has made headway in as long a time.
	standingWait = 3 * Horizon

	// One that has refused nothing for overloadMemory stays in order for longer. To serve the newest first starves the
	// oldest, so a load that is a little too high for a few seconds would fail calls that all could have had their turn.
	firstStandingWait = 8 * Horizon
	overloadMemory    = 10 * MaxWait

	// A queue makes headway if it shrinks by one part in headwayShare, in a standingWait. It must shrink by
	// as many calls too, since a short one does so by chance.
	headwayShare = 32

	// A call to a silent range waits for so many times MaxWait, which is as long as one that its range refuses is tried again.
	silentWaits = 4

	// maxWaiting bounds a queue. A call that has waited costs its client more than one that is
	// refused at once, so without a bound a client that is short of CPU never catches up.
	maxWaiting = 1 << 16

	// Turnstile.TimeoutFactor rises above 1 as a client's portion falls below crowdedPortion. That is each client's
	// portion when 512 divide a full pool, or 32 divide the least pool.
	crowdedPortion   = 4 * WriteCost
	maxTimeoutFactor = 8
)

// AssumedPortion is what a connection may use until its node has granted anything.
const AssumedPortion = leastPool

// A Turnstile is a client's end of one connection, for one Kind of call: its credit, and the calls of
// type T that wait for credit. It is not safe for concurrent use.
//
// A queue that shrinks is a backlog, as after a pause of either end. It is served in order, and refuses nothing.
// One that stands cannot serve all its calls. It serves the newest first, so that those have short waits,
// and refuses the rest once it has made no headway for MaxWait.
//
// A range is silent once the node has served a call that was sent Late after the range's last answer, as during an election.
// Neither a long round trip nor a queue at the node has that effect, since those keep the order of calls. Its calls then wait
// apart, and are no sign of overload. It has no credit: a write that is sent to it may end as unknown, while one that waits is safe to retry.
type Turnstile[T any] struct {
	gate  gate[T]
	stale []waiting[T] // They will not be sent. They wait out their time, or callers who retry at once would spin.

	lookedAt    clock.Time // When the queue was last looked at for headway.
	waitingThen int
	headwayAt   clock.Time
	expiredAt   clock.Time // When a call last became stale.
}

// NewTurnstile returns the Turnstile of a connection whose node has yet to grant anything.
func NewTurnstile[T any]() Turnstile[T] {
	return Turnstile[T]{gate: gate[T]{grant: Grant{Portion: AssumedPortion}}}
}

// SetGrant takes in the node's latest Grant.
func (t *Turnstile[T]) SetGrant(grant Grant) { t.gate.grant, t.gate.unsettled = grant, true }

// Grant returns the node's latest Grant.
func (t *Turnstile[T]) Grant() Grant { return t.gate.grant }

// TimeoutFactor returns by what factor a client should lengthen its waits before it pings the node, and before it
// takes the node for silent. A ping needs no credit, so this is what bounds the pings of all clients
// together: the more of them share the pool, and the smaller that is, the less often each pings.
func (t *Turnstile[T]) TimeoutFactor() int { return timeoutFactor(t.gate.grant.Portion) }

// ReadersTimeoutFactor is TimeoutFactor for the Turnstile of reads.
func (t *Turnstile[T]) ReadersTimeoutFactor() int {
	return timeoutFactor(readShare * t.gate.grant.Portion)
}

func timeoutFactor(portion Cost) int {
	return int(min(max(crowdedPortion/max(portion, 1), 1), maxTimeoutFactor))
}

// Used reports whether calls are in flight, or many have been of late.
func (t *Turnstile[T]) Used() bool { return len(t.gate.lanes) > 0 }

// Advance tells the Turnstile the time. Call it before a batch of answers, and before Expire.
func (t *Turnstile[T]) Advance(now clock.Time) { t.gate.advance(now) }

// Open reports whether a new call may be sent at once. If not, it must Wait.
func (t *Turnstile[T]) Open(flow Flow, cost Cost) bool { return t.gate.open(flow, cost) }

// Waiting returns how many calls wait.
func (t *Turnstile[T]) Waiting() int { return t.gate.waiting + len(t.stale) }

// Sent counts a call against the credit, even if there is none: work that has been begun
// may have to be finished.
func (t *Turnstile[T]) Sent(flow Flow, cost Cost) Ticket { return t.gate.take(flow, cost) }

// Answered gives back a call's credit. Release must follow a batch of answers.
func (t *Turnstile[T]) Answered(ticket Ticket, served bool) {
	t.gate.giveBack(ticket, served)
	if served {
		t.gate.silentBefore = max(t.gate.silentBefore, ticket.sent.Add(-Late))
	}
}

// Wait queues a call, unless the queue is full. The caller must then refuse it.
func (t *Turnstile[T]) Wait(flow Flow, call T, cost Cost, now clock.Time) (queued bool) {
	if t.Waiting() >= maxWaiting && !flow.urgent() {
		return false
	}
	t.gate.wait(flow, waiting[T]{call, cost, now})
	return true
}

// Swamped reports whether the queue is full in a lasting overload, and there is no credit to lend.
func (t *Turnstile[T]) Swamped() bool {
	return t.Waiting() >= maxWaiting && t.sheds() && t.gate.inFlight >= t.gate.limit()
}

// Release takes from the queue the calls for which there is credit, and counts them as Sent.
func (t *Turnstile[T]) Release() []Pass[T] { return t.gate.release(nil) }

// Review decides in which order calls go. Once calls run out of time, none that has waited for standingWait is worth sending.
// Call Review or Expire once in each Horizon while calls wait, and then Release.
func (t *Turnstile[T]) Review() {
	g := &t.gate
	now := g.now
	if now.Sub(t.lookedAt) >= standingWait {
		if t.waitingThen-g.waiting >= max(t.waitingThen/headwayShare, headwayShare) && !t.sheds() {
			t.headwayAt = now
		}
		t.lookedAt, t.waitingThen = now, g.waiting
	}
	// A queue that fits within the limit is served in one round trip, and is old only because of a pause. Were it
	// served newest first, callers who come back as soon as they are admitted would pass the others until those were refused.
	oldest, _ := g.oldest()
	g.newestFirst = oldest >= t.standsAfter() && g.queued > g.limit() && t.headwayAt != t.lookedAt || len(t.stale) > 0 && t.sheds()
	if min(oldest, now.Sub(t.headwayAt)) >= MaxWait {
		t.expiredAt = now
	}
	worthwhile := MaxWait
	if g.newestFirst && t.sheds() {
		worthwhile = standingWait
	}
	t.stale = g.removeOldest(t.stale, func(l *lane[T], w *waiting[T]) bool {
		if g.silent(l) {
			return now.Sub(w.since) >= silentWaits*MaxWait
		}
		if l.flow.urgent() || now.Sub(max(w.since, t.headwayAt)) < worthwhile {
			return false
		}
		t.expiredAt = now
		return true
	})
}

// Expire is Review, and returns the calls that the caller must refuse. Stale ones are
// refused after MaxWait, or as soon as no other call is there to use the credit.
func (t *Turnstile[T]) Expire() (refused []T) {
	g, shed := &t.gate, t.sheds()
	t.Review()
	_, contended := g.oldest()
	over := shed && !contended && g.inFlight < g.limit()
	t.stale = slices.DeleteFunc(t.stale, func(w waiting[T]) bool {
		gone := over || g.now.Sub(w.since) >= MaxWait
		if gone {
			refused = append(refused, w.call)
		}
		return gone
	})
	if len(t.stale) == 0 {
		t.stale = nil // A surge's array is large.
	}
	return refused
}

func (t *Turnstile[T]) standsAfter() time.Duration {
	if t.expiredAt != 0 && t.gate.now.Sub(t.expiredAt) < overloadMemory {
		return standingWait
	}
	return firstStandingWait
}

func (t *Turnstile[T]) sheds() bool { return t.expiredAt != 0 && t.gate.now.Sub(t.expiredAt) < MaxWait }

// Drain empties the queue of a connection that has failed.
func (t *Turnstile[T]) Drain() (calls []T) {
	for _, w := range t.gate.removeOldest(t.stale, func(*lane[T], *waiting[T]) bool { return true }) {
		calls = append(calls, w.call)
	}
	t.stale = nil
	return calls
}
