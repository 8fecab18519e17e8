package placement

import (
	"cmp"
	"math"
	"slices"
)

// A swap of two replicas gives each of its nodes two new peers. So where that is unwanted, a heavy range and a
// light one exchange their whole copysets. That takes up to three times the moves, and can put as many more nodes right.

// exchangeCopysets reserves the exchange that does most to even out bytes, among those between one of n's
// copysets and one of another node's. It reports whether there was any.
func (p *Planner) exchangeCopysets(n *node, others []*node, t swapGoal) bool {
	sign := math.Copysign(1, t.surplus(n))
	ours, theirs := p.furthestOff(n, sign, t), []*rangeInfo(nil)
	for _, other := range others {
		theirs = append(theirs, p.furthestOff(other, -sign, t)...)
	}
	var best [2]*rangeInfo
	mostGain := t.least * t.least
	for _, a := range ours {
		p.visits += len(theirs) / 16
		for _, b := range theirs {
			shift, gap, hops := float64(a.Bytes-b.Bytes), 0.0, 0.0
			if shift*sign < t.least || b.nodes.has(n) || len(a.nodes.all()) != len(b.nodes.all()) {
				continue
			}
			for i, from := range a.nodes.all() {
				gap += t.surplus(from) - t.surplus(b.nodes[i])
				if !b.nodes.has(from) {
					hops++
				}
			}
			// This is half of the fall in the sum of the squares of all surpluses, so exchanges cannot go round in circles.
			if gain := shift * (gap - hops*shift); gain > mostGain && p.wayTo(a, b.copyset) != nil && p.wayTo(b, a.copyset) != nil {
				best, mostGain = [2]*rangeInfo{a, b}, gain
			}
		}
	}
	if best[0] == nil {
		return false
	}
	for i, hops := range [][]hop{p.wayTo(best[0], best[1].copyset), p.wayTo(best[1], best[0].copyset)} {
		p.change(best[i], func() { best[i].followUps, best[i].swapped = hops, true })
	}
	return true
}

// furthestOff returns some of n's ranges that may move, from the copysets that have most in the direction of sign.
func (p *Planner) furthestOff(n *node, sign float64, t swapGoal) (some []*rangeInfo) {
	off := map[*copyset]float64{}
	for _, c := range n.copysets {
		for _, m := range c.nodes.all() {
			off[c] += sign * t.surplus(m)
		}
	}
	p.sample(n, maxSample/4, func(ri *rangeInfo) bool {
		if p.idle(ri) && p.now >= ri.restUntil && off[ri.copyset] > 0 {
			some = append(some, ri)
		}
		return true
	})
	// Of these, the heaviest where there is too much, and the lightest where there is too little.
	worth := func(ri *rangeInfo) float64 {
		return off[ri.copyset] + sign*float64(ri.Bytes)*float64(len(ri.nodes.all()))
	}
	slices.SortStableFunc(some, func(a, b *rangeInfo) int { return cmp.Compare(worth(b), worth(a)) })
	return some[:min(len(some), candidatesPerChoice)]
}
