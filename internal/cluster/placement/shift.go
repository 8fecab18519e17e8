package placement

import (
	"math"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// A count that is off by one range is left alone, and no swap changes it. If ranges are unlike, the node's bytes
// or requests may then be off by more than one range, which is uneven. So when no swap helps, one replica or
// leadership goes one way, along a chain of nodes of which each in between gains one and loses another.

// A shift is one link of such a chain.
type shift struct {
	ri *rangeInfo
	hop
}

// shiftAlongChain schedules the shortest chain from or to far that helps, and reports whether it found one. The counts
// at its ends get no worse, and what t evens out gets better, so such chains cannot go round in circles.
func (p *Planner) shiftAlongChain(far *node, nodes []*node, t swapGoal) bool {
	count, linked := (*node).surplus, p.connected
	if t.leaders {
		count = (*node).leaderSurplus
		linked = func(a, b *node) bool { return a.hasPeer(b) && a.takesLeaders(p.now) && b.takesLeaders(p.now) }
	}
	outwards := func(near, next *node) hop {
		if t.surplus(far) < 0 {
			return hop{next, near}
		}
		return hop{near, next}
	}
	chains := map[*node][]shift{far: nil}
	for reached := []*node{far}; len(reached) > 0 && !p.outOfBudget(); reached = reached[1:] {
		near := reached[0]
		p.visits += len(nodes) / 16
		for _, next := range nodes {
			if _, seen := chains[next]; seen || p.outOfBudget() || !linked(near, next) {
				continue
			}
			h := outwards(near, next)
			ri := p.nearest(h, t, math.Abs(t.surplus(far)), nil)
			if ri == nil || t.amount(ri, h.from) < t.least || slices.ContainsFunc(chains[near], func(s shift) bool { return s.ri == ri }) {
				continue
			}
			chain := append(slices.Clone(chains[near]), shift{ri, h})
			if ends := outwards(far, next); count(ends.from)-count(ends.to) > 1-slack && t.gain(chain) > t.least*t.least {
				p.scheduleShifts(chain, t)
				return true
			}
			chains[next], reached = chain, append(reached, next)
		}
	}
	return false
}

// gain returns by how much chain lowers the sum of the squares of the nodes' surpluses.
func (t swapGoal) gain(chain []shift) (gain float64) {
	change := map[*node]float64{}
	for _, s := range chain {
		amount := t.amount(s.ri, s.from)
		gain += 2 * amount * (t.surplus(s.from) + change[s.from] - t.surplus(s.to) - change[s.to] - amount)
		change[s.from] -= amount
		change[s.to] += amount
	}
	return gain
}

func (p *Planner) scheduleShifts(chain []shift, t swapGoal) {
	for _, s := range chain {
		if t.leaders {
			s.ri.restUntil = p.now.Add(loadRest)
			p.scheduleTransfer(s.ri, s.to, t.reason)
		} else {
			p.scheduleMove(s.ri, ranges.Balance, t.reason, s.hop)
		}
	}
}
