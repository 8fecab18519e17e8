package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// A range strays from the listed copysets when only some of its replicas have moved, and the rest of
// the plan was lost with a planner or a failed move. Each stray makes peers of nodes that have nothing
// else in common. So it goes on to the listed copyset that wastes the fewest moves, which in a growth is none.

const (
	// A node with more partners than this gives up the copysets that have at most thinShare of its replicas.
	maxPartnersKept = 10
	thinShare       = 0.01

	// After this many failures in a row, a stray stays where it is.
	maxMendFailures = 4
)

// strays reports whether ri is on no listed copyset, and should be.
func (p *Planner) strays(ri *rangeInfo) bool {
	if !p.copysets.known || ri == p.system {
		p.copysets.setListed(ri.copyset, true)
	}
	return !ri.copyset.listed
}

// mendStrays reserves the moves that bring each stray to a listed copyset, or else lists the one that it is on.
// It comes before balancing, which would give the room on those nodes to other ranges.
func (p *Planner) mendStrays() {
	p.copysets.known = true
	for q := &p.queues[straying]; q.Len() > 0 && !p.outOfBudget(); p.visits++ {
		ri := q.Front().Value.(*rangeInfo)
		var hops []hop
		if p.members > meshNodes && !ri.copyset.listed && ri.failures < maxMendFailures {
			hops = p.wayToList(ri)
		}
		p.change(ri, func() { ri.followUps = hops })
		p.copysets.setListed(ri.copyset, true)
		p.classify(ri)
	}
	if p.copysets.untidy && p.queues[straying].Len() == 0 {
		quiet := p.running+p.reserved+p.misplaced()+p.underReplicated == 0 && !p.overloaded
		for _, n := range p.nodes {
			p.copysets.tidy(n, quiet && p.members > meshNodes)
		}
		p.copysets.untidy = !quiet
	}
}

// wayToList returns the best moves that bring ri to a listed copyset, or none if it had better stay.
func (p *Planner) wayToList(ri *rangeInfo) (best []hop) {
	var leastWaste int
	var mostRelief float64
	for _, n := range ri.nodes.all() {
		p.visits += len(n.copysets)
		for _, c := range n.copysets {
			hops := p.wayTo(ri, c)
			waste, relief := 0, 0.0
			for _, h := range hops {
				relief += h.from.surplus() - h.to.surplus()
				if !hasSpareReplica(h.from) {
					waste++
				}
				if h.to.surplus() >= 0 {
					waste++
				}
			}
			if hops == nil || waste > 0 && slices.ContainsFunc(hops, func(h hop) bool { return p.upsets(ri, h) }) {
				continue
			}
			if best == nil || cmp.Or(waste-leastWaste, len(hops)-len(best), cmp.Compare(mostRelief, relief)) < 0 {
				best, leastWaste, mostRelief = hops, waste, relief
			}
		}
	}
	if leastWaste > 0 && p.unwantedPeers(ri.nodes) == 0 {
		return nil
	}
	return best
}

// wayTo returns the moves that bring ri to c and keep its zones apart throughout, or nil if there are none.
func (p *Planner) wayTo(ri *rangeInfo, c *copyset) (hops []hop) {
	at := ri.nodes
	if len(at.all()) != len(c.nodes.all()) {
		return nil
	}
	for _, to := range c.nodes.all() {
		if at.has(to) {
			continue
		}
		var from *node
		for _, n := range at.all() {
			if !c.nodes.has(n) && p.allows(&at, hop{n, to}) && (from == nil || n.zone == to.zone) {
				from = n
			}
		}
		if from == nil || !to.worthWaitingFor() || !to.hasRoom(ri, ranges.Balance) || ri.cutOff(to, nil) {
			return nil
		}
		hops, at = append(hops, hop{from, to}), at.after(hop{from, to})
	}
	return hops
}

// upsets reports whether sending ri along h would give balancing something to undo.
func (p *Planner) upsets(ri *rangeInfo, h hop) bool {
	worse := func(n *node, sign float64) bool {
		replicas, bytes := n.surplus()+sign, p.bytesSurplus(n)+sign*float64(ri.Bytes)
		return replicas*sign > 0 && beyond(replicas, n.share, trigger) || bytes*sign > 0 && math.Abs(bytes) > p.bytesAllowance(n, trigger)
	}
	return ri.swapped || worse(h.from, -1) || worse(h.to, +1) || ri.busyFor(h.to, &p.fair)
}

// busyFor reports whether ri has enough traffic to matter to n's share.
func (ri *rangeInfo) busyFor(n *node, fair *[kinds]fairShare) bool {
	busy := func(k kind) bool { return float64(ri.rates[k].lasting) > fair[k].of(n)/largeShifts }
	return busy(requests) || busy(writes)
}

// tidy strikes n's empty copysets off the list. With prune, it also strikes off the thinnest while n has too many partners.
func (l *copysetList) tidy(n *node, prune bool) {
	thin := 0
	if prune && len(n.partners) > maxPartnersKept {
		thin = max(int(thinShare*n.share), 1)
	}
	var sets []*copyset
	for _, c := range n.copysets {
		if c.ranges == 0 || c.ranges <= thin && !c.needed {
			sets = append(sets, c)
		}
	}
	slices.SortStableFunc(sets, func(a, b *copyset) int { return a.ranges - b.ranges })
	for _, c := range sets {
		if c.ranges == 0 {
			l.setListed(c, false)
		} else if len(n.partners) > maxPartnersKept {
			l.setListed(c, false)
			c.needed, n.stale = true, len(n.ranges) // If it is not needed, it is forgotten with its last range.
		}
	}
}
