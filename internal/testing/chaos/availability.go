package chaos

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/testing/lincheck"
	"github.com/drover-kv/drover/internal/testing/timelimit"
)

const (
	// leaseGrace is how long after losing its majority a range may still answer
	// reads, and take writes whose outcome it will not learn.
	leaseGrace = 3 * time.Second

	// refuseWithin is a second more than the Go client takes to give up.
	refuseWithin = 5 * time.Second

	longestProbeRest = probeInterval * 3 / 2
)

// A probe is the attempts on one key through one frontend.
type probe struct {
	key      string
	frontend slot // The node whose Redis frontend it uses; noSlot for the Go client.
	attempts []attempt
}

type attempt struct {
	call, end time.Duration
	outcome   lincheck.Outcome
	err       error
}

func (p *probe) String() string {
	if p.frontend == noSlot {
		return fmt.Sprintf("%q, through the Go client,", p.key)
	}
	return fmt.Sprintf("%q, through the Redis frontend of node%d,", p.key, p.frontend+1)
}

// availability judges probes by what the faults of the moment allowed.
type availability struct {
	scenes []scene
	trace  *trace
	within time.Duration

	longest         time.Duration // Of the silences that had no excuse.
	withoutMajority int           // Attempts that had to be refused, and for which no other end had an excuse.

	cutOffRefusals int // Those that checkClaims judged.
}

func (a *availability) checkRefusals(p *probe) (found []Violation) {
	line := a.trace.lineage(p.key)
	for _, at := range p.attempts {
		if v, bad := a.checkRefusal(p, line, at); bad {
			found = append(found, v)
		}
	}
	return found
}

// check takes a probe that kept asking, a request at a time.
func (a *availability) check(p *probe) []Violation {
	line, first, found := a.trace.lineage(p.key), 0, a.checkRefusals(p)
	for i, at := range p.attempts {
		if at.outcome != lincheck.Answered && i < len(p.attempts)-1 {
			continue
		}
		descs := inForce(line, a.onset(p, first)-reportLag, at.end)
		from, to := a.inexcusable(p, descs, p.attempts[first].call, at.end)
		a.longest = max(a.longest, to-from)
		if timelimit.Exceeded(to-from, a.within) {
			found = append(found, Violation{Available, from, to, fmt.Sprintf("%v got no answer from %v; last error: %v",
				p, inForce(line, from, from), p.attempts[max(first, i-1)].err)})
		}
		first = i + 1
	}
	return found
}

// onset returns when a fast probe would have met the silence that attempt i began. That
// is earlier than the attempt only if a fault struck while a slow probe was resting.
func (a *availability) onset(p *probe, i int) time.Duration {
	asked := p.attempts[i].call
	if i == 0 {
		return asked
	}
	answered := p.attempts[i-1].end
	return min(asked, max(answered+longestProbeRest, a.sceneEnd(a.sceneAt(answered))))
}

// sceneAt returns the index of the scene in force at t.
func (a *availability) sceneAt(t time.Duration) int {
	return max(0, sort.Search(len(a.scenes), func(i int) bool { return a.scenes[i].from > t })-1)
}

// inexcusable returns the longest part of a silence throughout which the same
// majorities of descs could be reached. Those include the version before any change
// that committed just before the fault, since survivors may not have heard of it.
func (a *availability) inexcusable(p *probe, descs []*ranges.Descriptor, began, ended time.Duration) (from, to time.Duration) {
	if ended-began <= min(a.longest, a.within) {
		return 0, 0
	}
	for first := a.sceneAt(began); first < len(a.scenes) && a.scenes[first].from < ended; first++ {
		start, worst := max(began, a.scenes[first].from), a.scenes[first]
		for i := first; i < len(a.scenes) && a.scenes[i].from < ended; i++ {
			worst = worst.worstWith(&a.scenes[i])
			if slices.ContainsFunc(descs, func(d *ranges.Descriptor) bool { return !worst.mustAnswer(d, p.frontend) }) {
				break
			}
			if end := min(ended, a.sceneEnd(i)); end-start > to-from {
				from, to = start, end
			}
		}
	}
	return from, to
}

func (a *availability) sceneEnd(i int) time.Duration {
	if i+1 < len(a.scenes) {
		return a.scenes[i+1].from
	}
	return 1<<63 - 1
}

// checkRefusal judges an attempt that was made well after its range had lost
// every way to a majority.
func (a *availability) checkRefusal(p *probe, line []rangeVersion, at attempt) (v Violation, bad bool) {
	i := a.sceneAt(at.call)
	s, end := &a.scenes[i], min(at.end, a.sceneEnd(i))
	if at.call < s.from+leaseGrace || (p.frontend != noSlot && !s.nodes[p.frontend].sound()) {
		return v, false
	}
	descs := inForce(line, s.from-reportLag, at.end+reportLag)
	if len(descs) == 0 || slices.ContainsFunc(descs, s.mayAnswer) {
		return v, false
	}
	// What is sent to a node that says nothing may be waiting there still.
	mute := len(s.where(func(c condition) bool { return c.paused || c.stalled })) > 0 ||
		(p.frontend != noSlot && !s.linkedToAll(p.frontend, s.where(func(c condition) bool { return c.member })))
	if !mute && end == at.end {
		a.withoutMajority++
	}
	var what string
	switch {
	case end-at.call > refuseWithin && !mute:
		what = "was kept waiting"
	case end < at.end:
		return v, false
	case at.outcome == lincheck.Answered:
		what = "was answered"
	case at.outcome == lincheck.Unknown && !mute:
		what = "was left undecided"
	default:
		return v, false
	}
	return Violation{Refuses, at.call, end, fmt.Sprintf("%v %s by %v, which had no majority (error: %v)", p, what, descs[0], at.err)}, true
}

// checkClaims finds the replicas that still called themselves leader in a refusal, well after they
// had lost every way to a majority. Clients need not notice such a leader, since it refuses them too,
// and its followers may elect another. But it keeps telling clients and the planner that it leads.
func (a *availability) checkClaims(refusals []refusal) (found []Violation) {
	for _, r := range refusals {
		i := a.sceneAt(r.call)
		s := &a.scenes[i]
		at := s.slotOf(r.node)
		if r.call < s.from+leaseGrace || r.end > a.sceneEnd(i) || at == noSlot || !s.nodes[at].sound() {
			continue
		}
		descs := inForce(a.trace.versions[r.id], s.from-reportLag, r.end+reportLag)
		if len(descs) == 0 || slices.ContainsFunc(descs, func(d *ranges.Descriptor) bool { return s.mayLead(at, d) }) {
			continue
		}
		a.cutOffRefusals++
		if r.leader == r.node {
			found = append(found, Violation{StepsDown, r.call, r.end, fmt.Sprintf("%v said that it led %v, whose majority it could not reach", r.node, descs[0])})
		}
	}
	return found
}
