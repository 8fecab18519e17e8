package placement

import (
	"math"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

// No swap of one leadership for another makes up for a range that is a large part of a node's requests. So that
// part is the node's burden, and comes off its share of leaders.
const (
	// A range becomes a burden at three times this part of a node's other requests, and ends being one below it.
	// Smaller changes than this are noise.
	leastBurden = 0.15
	// It must also have as many requests as so many average ranges. Swaps can make up for fewer.
	burdenRanges = 100
	// And it must be this old. The tail of time-ordered keys is a new range every so often, which soon moves on.
	burdenAge = 30 * time.Second
	// A change must last this long, which is more than one period of a range's meter.
	burdenDelay = 3 * time.Second
	// The other nodes take on no more than this part of their shares, which keeps their requests within requestTolerance.
	mostRelief = 0.12
)

// A burden is the requests of a node's busiest range, as a part of what a node has without such a range.
type burden struct {
	part      float64
	offSince  clock.Time // Since when it has been another, or zero.
	weakSince clock.Time // Since when the node has been too weak for it, or zero.
}

// changing reports whether the node's leaders were set for a range that has since grown, cooled or left.
func (b burden) changing() bool { return b.part > 0 && b.offSince != 0 }

// reviewBurden brings n's burden up to date. In an overload a range may only seem to cool, since it serves less than it is sent.
func (n *node) reviewBurden(now clock.Time, f *fairShare, overloaded bool) (changed bool) {
	var part float64
	// If the other ranges have next to no requests, nothing is gained by leading fewer.
	if _, busiest := n.busiest[requests].largest(); f.without.now >= leastRequests*rateScale && busiest > burdenRanges*f.mean {
		part = min(busiest/float64(f.without.now), 2)
	}
	if part < leastBurden || n.burden.part == 0 && part < 3*leastBurden {
		part = 0
	}
	switch b := &n.burden; {
	case overloaded && part < b.part || math.Abs(part-b.part) < leastBurden:
		b.offSince = 0
	case b.offSince == 0:
		b.offSince = now
	case now.Sub(b.offSince) < burdenDelay:
	case part > 0 && !slices.ContainsFunc(n.ranges, func(ri *rangeInfo) bool { return n.isBusiest(ri) && now.Sub(ri.born) >= burdenAge }):
		b.offSince = now
	default:
		b.part, b.offSince = part, 0
		return true
	}
	return false
}

// burdens reports whether ri is its leader's burden. To pass it on would only make it another node's, so only passBurden does.
func (ri *rangeInfo) burdens() bool {
	return ri.leader.burden.part > 0 && ri.leader.isBusiest(ri)
}

// passBurden gives the burden of a node that is too weak for it to the least busy voter that may do better. A range may be too
// hot for all of them. It then ends on the one that has served most of it, and does not go round.
func (n *node) passBurden(p *Planner) {
	weak := n.weight() < min(n.burden.part, 1) || n.burden.part > 0 && (n.Strained || n.Outrun) && n.leaderSurplus() < trigger*n.plainShare
	p.trackSince(&n.burden.weakSince, weak && !p.overloaded)
	if n.burden.weakSince == 0 || p.now.Sub(n.burden.weakSince) < leaderSwapDelay {
		return
	}
	n.burden.weakSince = 0
	i := slices.IndexFunc(n.ranges, func(ri *rangeInfo) bool { return ri.leader == n && ri.burdens() && p.idle(ri) })
	if i < 0 {
		return
	}
	ri, served := n.ranges[i], n.ranges[i].rates[requests].now
	var heir *node
	for _, to := range ri.nodes.all() {
		stronger := to.weight() == 1 && !to.Strained && to.burden.part == 0 && (to.outmatchedAt == 0 || float64(to.outmatchedAt) > (1+requestTolerance)*float64(served))
		if !stronger || !to.takesLeaders(p.now) || to.Late || ri.cutOff(to, nil) {
			continue
		}
		if untried := to.outmatchedAt == 0; heir == nil || untried && heir.outmatchedAt != 0 || untried == (heir.outmatchedAt == 0) && ri.suitsBetter(to, heir) {
			heir = to
		}
	}
	if heir != nil {
		p.scheduleTransfer(ri, heir, "it is too busy for its leader's node")
		heir.burden, n.burden, n.outmatchedAt = n.burden, burden{}, served // At once, or the heir would pass it back as one leader too many.
	}
}

func (n *node) isBusiest(ri *rangeInfo) bool { return ri.buckets[requests] >= n.busiest[requests].top }

// relieve takes from the shares of leaders of the nodes that have a burden or a low weight. A leadership can only pass to a peer, and
// from there to another, so what they lose goes to the nodes that they are linked with by more than a few ranges.
// If that is far from even, bridging links more.
func relieve(nodes []*node) {
	if !slices.ContainsFunc(nodes, (*node).relieved) {
		return
	}
	relieveAmong(nodes)
	for _, n := range nodes {
		n.evenShare, n.leaderShare = n.leaderShare, n.plainShare
	}
	seen := map[*node]bool{}
	for _, n := range nodes {
		if seen[n] || !n.relieved() {
			continue
		}
		linked := []*node{n}
		seen[n] = true
		for i := 0; i < len(linked); i++ {
			for _, peer := range linked[i].peers {
				if !seen[peer.node] && float64(peer.shared) > thinShare*min(linked[i].share, peer.node.share) {
					seen[peer.node], linked = true, append(linked, peer.node)
				}
			}
		}
		relieveAmong(linked)
	}
}

func (n *node) relieved() bool { return n.plainShare > 0 && (n.weight() < 1 || n.burden.part > 0) }

func relieveAmong(nodes []*node) {
	var all, burdens, kept float64
	for _, n := range nodes {
		all, burdens = all+n.leaderShare, burdens+n.leaderShare*n.burden.part
	}
	borne := min(mostRelief*all/max(burdens, slack), 1)
	for _, n := range nodes {
		n.leaderShare = n.weight() * max(n.leaderShare*(1+borne*(burdens/all-n.burden.part)), min(n.leaderShare, 1))
		kept += n.leaderShare
	}
	for _, n := range nodes {
		n.leaderShare *= all / max(kept, slack)
	}
}

// leadersUneven reports whether n is off its share of leaders. Relief that is still under way makes no node uneven.
// Nor does its ending up with the nearer nodes, up to mostRelief. If either lasts, they are marooned.
func (n *node) leadersUneven() bool {
	has, most := float64(n.held.leaders), n.plainShare
	if n.relief() < -slack {
		most = max(n.leaderShare, n.plainShare*(1+mostRelief))
	}
	share := min(max(has, min(n.plainShare, n.leaderShare)), most)
	return beyond(has-share, share, tolerance)
}

// relief returns by how much weights and burdens lower n's share of leaders.
func (n *node) relief() float64 { return n.plainShare - n.leaderShare }
