package placement

import (
	"math"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

const (
	// A node is even within this much of its share, or within one range.
	tolerance = 0.05
	// Balancing starts beyond this much, and then goes on to the share itself,
	// so that noise around either line starts nothing.
	trigger = 0.03

	// A run that is inside the trigger ends after this long without an operation.
	balancingIdleTimeout = 3 * time.Second
)

// connected reports whether any range at all could go from a to b. With each copy
// kept to a zone of its own, and no zone to spare, replicas never leave their zones.
func (p *Planner) connected(a, b *node) bool {
	return a != b && (a.zone == b.zone || len(p.zones) != p.copies || p.zoneLimit > 1)
}

// divideShares works out what each node should hold. Shares are equal, except
// that a zone holds no more of a range than its limit, and that no node
// gets more than its ceiling: see room.go.
func (p *Planner) divideShares() {
	for _, n := range p.nodes {
		n.share, n.capped = 0, false
	}
	setCeilings(p.nodes, p.now)
	for again := true; again; {
		p.levelShares()
		again = false
		for _, n := range p.nodes {
			if !n.capped && n.share > n.disk.ceiling {
				n.share, n.capped, again = n.disk.ceiling, true, true
			}
		}
	}
	keepUnplaced(p.zones, p.userRanges()*float64(p.copies), p.userRanges()*float64(p.zoneLimit))
	var sum holding
	p.fullShare = 0
	for _, n := range p.nodes {
		p.fullShare = max(p.fullShare, n.share)
		if !n.capped || n.takesForBalance() {
			sum.replicas += n.planned.replicas
			sum.bytes += n.planned.bytes
		}
	}
	p.meanBytes = float64(sum.bytes) / float64(max(sum.replicas, 1))
	p.divideTraffic()
	p.divideLeaders()
}

// levelShares gives equal shares of the replicas to the members that are not capped. Where a zone
// may not hold that much, its nodes get less, and the other zones' nodes get the rest.
func (p *Planner) levelShares() {
	count := p.userRanges()
	for _, z := range p.zones {
		z.full = false
	}
	for again := true; again; {
		again = false
		left, open := count*float64(p.copies), 0.0
		for _, z := range p.zones {
			for _, n := range z.nodes {
				if z.full || n.capped {
					left -= n.share
				} else {
					open++
				}
			}
		}
		for _, z := range p.zones {
			if !z.full {
				z.fill(min(left/max(open, 1), count), count*float64(p.zoneLimit))
				again = again || z.full
			}
		}
	}
}

// fill raises z's shares to level, or as far as z has room.
func (z *zone) fill(level, room float64) {
	open := 0.0
	for _, n := range z.nodes {
		if n.capped {
			room -= n.share
		} else {
			open++
		}
	}
	if open > 0 && level*open > room {
		level, z.full = max(room, 0)/open, true
	}
	for _, n := range z.nodes {
		if !n.capped {
			n.share = level
		}
	}
}

// divideLeaders shares out the leaders by weight, less each node's burden. While a node is far from its
// share of replicas, its leaders need only keep in proportion to them: most arrive with
// their replicas, and to hand them over sooner would be to do it twice. They may also run
// ahead of its replicas, since that brings relief early.
func (p *Planner) divideLeaders() {
	var leaders, parts float64
	for _, n := range p.nodes {
		n.leaderShare = 0
		if !n.member() || n.Health != Live {
			continue
		}
		replicas := float64(n.planned.replicas)
		switch {
		case n.capped:
			n.leaderShare = min(1, replicas/max(p.fullShare, 1))
		case n.share > 0 && beyond(n.surplus(), n.share, tolerance):
			inProportion := replicas / n.share
			has := float64(n.planned.leaders) * float64(p.members) / max(p.userRanges(), 1)
			n.leaderShare = min(max(has, min(inProportion, 1)), max(inProportion, 1))
		default:
			n.leaderShare = 1
		}
		leaders += float64(n.planned.leaders)
		parts += n.leaderShare
	}
	for _, n := range p.nodes {
		if parts > 0 {
			n.leaderShare *= leaders / parts
		}
		n.plainShare, n.evenShare = n.leaderShare, n.leaderShare
	}
	relieve(p.nodes)
	for _, n := range p.nodes {
		own := n.leaderShare
		if p.leadersStuck { // What others should shed may be out of its reach.
			own = min(own, n.plainShare)
		}
		own = min(own, n.plainShare*(1+mostRelief)) // It may have no room for more.
		lacks := own - float64(n.planned.leaders)
		n.spared = n.weight() < 1 || (n.spared && lacks > 0 && beyond(lacks, own, trigger))
	}
}

// slack absorbs rounding, so that "exactly one range" falls on the same side always.
const slack = 1e-6

// beyond reports whether a count is off its share by more than a fraction of
// it, and by more than one.
func beyond(surplus, share, fraction float64) bool {
	return math.Abs(surplus) > max(fraction*share, 1)+slack
}

// narrows reports whether passing one from a node with surplus a to a node with
// surplus b brings them closer. As each such step lowers the sum of the squares
// of all surpluses, they cannot go round in circles.
func narrows(a, b float64) bool { return a-b > 1+slack }

// A balancingRun is a period in which the planner evens out one count: replicas or leaders.
type balancingRun struct {
	active        bool
	lastOperation clock.Time
}

// review starts the run if a node is beyond the trigger, and ends it when
// all are at their shares or no more can be done. It reports whether it is on.
func (c *balancingRun) review(now clock.Time, nodes []*node, busy bool, of func(*node) (surplus, share float64)) bool {
	var far, off bool
	for _, n := range nodes {
		surplus, share := of(n)
		far = far || beyond(surplus, share, trigger)
		off = off || math.Abs(surplus) > 1-slack
	}
	c.active = far || c.active && off && (busy || now.Sub(c.lastOperation) < balancingIdleTimeout)
	return c.active
}

// where returns the nodes that match, by ID.
func (p *Planner) where(match func(*node) bool) []*node {
	nodes := make([]*node, 0, len(p.nodes))
	for _, n := range p.nodes {
		if match(n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}
