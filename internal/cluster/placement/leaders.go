package placement

import (
	"cmp"
	"slices"
	"time"
)

const (
	// Leaders stay put for this long after a node falls silent. If it returns,
	// it takes back from its peers what they would have passed on.
	silenceGrace = 5 * time.Second

	// While the cluster is overloaded, only a node with less than this much of its share,
	// such as one that has just come back, is worth a leadership transfer, or one with room from one without.
	overloadedShare = 0.75

	leaderReason = "evening out leaders"
)

// balanceLeaders hands leaderships from nodes above their shares to nodes below.
func (p *Planner) balanceLeaders() {
	for _, n := range p.nodes {
		if n.reviewBurden(p.now, &p.fair[requests], p.overloaded) {
			p.burdensShiftUntil = p.now.Add(balancingIdleTimeout)
		}
		n.passBurden(p)
	}
	p.divideLeaders() // The moves just scheduled have changed the shares.
	nodes := p.where((*node).leads)
	surplus := func(n *node) (float64, float64) { return n.leaderSurplus(), n.leaderShare }
	if !p.leaderBalancing.review(p.now, nodes, p.transfers > 0, surplus) ||
		p.lastSilent != 0 && p.now.Sub(p.lastSilent) < silenceGrace {
		return
	}
	// Nodes that share ranges only with each other may have too few leaders between them, or too many.
	p.leadersStuck = p.running+p.transfers == 0 && p.now.Sub(p.leaderBalancing.lastOperation) > searchPause
	// While replicas move they carry leaders along, and will put small
	// differences right at no cost.
	least := trigger * p.userRanges() / float64(len(nodes))
	givers := slices.DeleteFunc(nodes, func(n *node) bool {
		return p.now < n.nextTransferSearch || p.running > 0 && n.leaderSurplus() < least
	})
	mostFirst := func(a, b *node) int { return cmp.Compare(b.leaderSurplus(), a.leaderSurplus()) }
	slices.SortStableFunc(givers, mostFirst)
	deadEnds := map[*node]bool{}
	// While a node that was slow gets its leaders back, the cluster is even if the others are even
	// among themselves. So each leadership then comes from the node that has most at that moment.
	inStep := slices.ContainsFunc(p.nodes, func(n *node) bool { return n.spared })
	for len(givers) > 0 && !p.outOfBudget() {
		from := givers[0]
		switch {
		case from.leaderSurplus() <= slack && !p.leadersStuck || from.transfersFull():
			givers = givers[1:]
		case p.transferDirectly(from) || p.transferByChain(from, deadEnds):
			p.leaderBalancing.lastOperation = p.now
			for i := 1; inStep && i < len(givers) && mostFirst(givers[i], from) < 0; i++ {
				givers[i-1], givers[i] = givers[i], from
			}
		default:
			// The nodes that lack leaders may hold no replica to lead, while this one has one to spare. That happens only with few ranges.
			if p.transfers+p.running == 0 && from.leadersUneven() && from.surplus() > 1-slack && tolerance*from.plainShare < 2 &&
				!p.overloaded && !slices.ContainsFunc(p.nodes, func(n *node) bool { return n.member() && !n.takesLeaders(p.now) }) {
				p.sendAlongChain(from, p.where((*node).member))
			}
			if p.transfers == 0 || p.running > 0 {
				from.nextTransferSearch = p.now.Add(searchPause)
			}
			givers = givers[1:]
		}
	}
}

// transferHelps reports whether to is below its share, and a leader of from's would
// bring the two closer.
func (p *Planner) transferHelps(from, to *node) bool {
	unburdens := (from.burden.part > 0 || from.Strained) && !to.Strained
	if p.overloaded && !unburdens && float64(to.planned.leaders) >= to.leaderShare*overloadedShare {
		return false
	}
	far := func(n *node) bool { return beyond(n.leaderSurplus(), n.leaderShare, trigger) }
	needed := from.leaderSurplus() > slack && to.leaderSurplus() < 0 || p.leadersStuck && (far(from) || far(to))
	return p.hasRoomToLead(to) && needed && from.leaderPressure(-0.5)-to.leaderPressure(+0.5) > slack
}

// leaderPressure returns n's surplus of leaders half way through a change, as narrows compares them. It counts for more
// as n's share is lowered, so leaders that can get no further do not pile up on the node that is to be relieved.
func (n *node) leaderPressure(half float64) float64 {
	return (n.leaderSurplus() + half) * max(n.plainShare/max(n.leaderShare, 1), 1)
}

// transferDirectly passes one of from's leaderships straight to a node that lacks one:
// the one that does most for requests, as they all do the same for the count.
func (p *Planner) transferDirectly(from *node) bool {
	if !slices.ContainsFunc(from.peers, func(to peer) bool { return p.transferHelps(from, to.node) }) {
		return false
	}
	var best *rangeInfo
	var successor *node
	var bestGain float64
	seen := 0
	p.sample(from, maxSample, func(ri *rangeInfo) bool {
		if ri.leader != from || !p.idle(ri) || ri.burdens() {
			return true
		}
		for _, to := range ri.nodes.all() {
			if !p.transferHelps(from, to) || to.transfersFull() || ri.cutOff(to, nil) {
				continue
			}
			gain := p.fair[requests].closer(ri, hop{from, to}, float64(from.planned.leaders-to.planned.leaders)+from.relief()-to.relief(), 0)
			if best == nil || gain > bestGain || gain == bestGain && to.leaderSurplus() < successor.leaderSurplus() {
				best, successor, bestGain = ri, to, gain
			}
			seen++
		}
		return seen < candidatesPerChoice
	})
	if best != nil {
		p.scheduleTransfer(best, successor, leaderReason)
	}
	return best != nil
}

// transferByChain is for a node whose peers all have enough. It finds the shortest chain
// of transfers that ends at a node that has not; each node in between gains one
// leader and loses another. Nodes that a failed search reached are dead ends for
// later ones too, because those start from nodes with less to give.
func (p *Planner) transferByChain(from *node, deadEnds map[*node]bool) bool {
	if p.running > 0 || deadEnds[from] {
		return false
	}
	via := map[*node]*rangeInfo{from: nil} // The range by which each node was reached.
	var end *node
	for reached := []*node{from}; len(reached) > 0 && end == nil && !p.outOfBudget(); reached = reached[1:] {
		p.sample(reached[0], maxSample/4, func(ri *rangeInfo) bool {
			if ri.leader != reached[0] || !p.idle(ri) || ri.burdens() {
				return true
			}
			for _, n := range ri.nodes.all() {
				if _, seen := via[n]; seen || deadEnds[n] || !n.takesLeaders(p.now) || n.Late || n.transfersFull() || ri.cutOff(n, nil) {
					continue
				}
				via[n], reached = ri, append(reached, n)
				if p.transferHelps(from, n) {
					end = n
					return false
				}
			}
			return true
		})
	}
	if end == nil {
		for n := range via {
			deadEnds[n] = true
		}
		return false
	}
	for n := end; n != from; n = via[n].leader {
		p.scheduleTransfer(via[n], n, leaderReason)
	}
	return true
}
