package chaos

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// Some checks have something to judge only in a state that the drawn faults seldom reach: a range without
// a majority for longer than a client keeps trying, or than status may take to notice, or a surge
// with no other fault. So a run with all kinds of fault ends with a finale that brings each about.

const (
	finaleSurge = 5 * time.Second

	// Each part of an outage lasts for leaseGrace, then for a write to every knocker, and
	// then for as long as a refusal takes, which is longer in the Go client than at a Redis port.
	knockCycle      = knockInterval * registers / probeSpacing
	outageIsolation = leaseGrace + knockCycle + refuseWithin
	outageDeath     = leaseGrace + knockCycle + refuseWithin/2
)

// finale begins with a cluster that has healed, and leaves it healed.
func (r *run) finale(ctx context.Context) error {
	r.verify(ctx) // The outage outlasts dead-after, so it may replace the very replica that differs.
	r.result.Faults += 2
	if err := r.surgeFor(ctx, finaleSurge); err != nil {
		return err
	}
	if err := r.outage(ctx, r.random(streamFinale)); err != nil {
		return err
	}
	return r.heal(ctx)
}

// outage takes the majority from some ranges, but not from the system range, so that status goes on
// answering. It kills one node, or two with five replicas, and isolates another, whose leaders must give up. It then kills that
// one too, since a write through a Redis port may stay undecided while any link is cut.
func (r *run) outage(ctx context.Context, rng *rand.Rand) error {
	taken := r.majorityToTake(rng)
	if taken == nil {
		return nil
	}
	isolated := taken[0]
	r.note("of %v, isolate the first and kill the rest for %.1fs", r.names(taken), outageIsolation.Seconds())
	r.set(func(c *condition) { c.cutOff = true }, isolated)
	r.joinAt[isolated] = r.now() + healTime // Killing it ends the isolation.
	r.kill(taken[1:]...)
	if err := r.pass(ctx, outageIsolation); err != nil {
		return err
	}
	r.note("kill the first too, for %.1fs", outageDeath.Seconds())
	r.kill(isolated)
	if err := r.pass(ctx, outageDeath); err != nil {
		return err
	}
	return r.start(ctx, taken...)
}

// majorityToTake finds most voters of a range to which the Go client writes, and without which the system range has a majority.
func (r *run) majorityToTake(rng *rand.Rand) []slot {
	s, all := r.scene(), r.trace.latest()
	system := all[0] // It has the lowest ID.
	for _, i := range rng.Perm(len(r.load.knocks)) {
		for _, d := range all[1:] {
			if knock := r.load.knocks[i]; knock.frontend != noSlot || !d.Span.Contains([]byte(knock.key)) {
				continue
			}
			for _, j := range rng.Perm(len(d.Replicas)) {
				var taken []slot
				for k := range len(d.Replicas)/2 + 1 {
					taken = append(taken, s.slotOf(d.Replicas[(j+k)%len(d.Replicas)].Node))
				}
				if !slices.Contains(taken, noSlot) && system.Quorum(func(r ranges.Replica) bool { return !slices.Contains(taken, s.slotOf(r.Node)) }) {
					return taken
				}
			}
		}
	}
	return nil
}
