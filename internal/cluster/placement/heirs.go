package placement

import "github.com/drover-kv/drover/internal/base/ranges"

// A node has few peers, and its leaders can go only to them. If they got more than they have room for, or sooner than they can
// cache them, they would be the next to be late. So only a node that cannot serve has its leaders evicted: see mustShed.
// Every other leadership goes to an heir with room, and stays where it is while there is none.

const reliefReason = "its node is slow"

// hasRoomToLead reports whether n can bear one more leader than it has and is about to get. Any node that keeps up takes its
// part of what others are spared, up to mostRelief. For more, or for more than others get, it must be about as prompt as its peers.
func (p *Planner) hasRoomToLead(n *node) bool {
	most := max(n.plainShare, min(n.leaderShare, n.plainShare*(1+mostRelief)))
	if !n.Tight {
		most = max(n.leaderShare, n.plainShare*(1+mostRelief)) + 1
	}
	return n.takesLeaders(p.now) && !n.Late && !n.Strained && float64(int(n.planned.leaders)+n.handing) < most
}

// transfersFull reports whether n has as many leadership transfers pending as it may.
// Each lasts until its heir has cached the range, so this gives a node leaders as fast as it gets ready for them.
func (n *node) transfersFull() bool { return n.transfers >= transferDocket }

// relieveSlowNodes hands what nodes lead beyond their lowered shares to their peers, even if that takes those beyond their own.
// Balancing passes it on from there.
func (p *Planner) relieveSlowNodes() {
	for _, n := range p.nodes {
		if n.weight() == 1 || n.mustShed(false) || p.now < n.nextReliefSearch {
			continue
		}
		due := func() bool {
			return n.planned.leaders > 0 && (n.weight() == 0 || n.leaderSurplus() > 1-slack) && n.transfers < evictionDocket && !p.outOfBudget()
		}
		if !due() || !p.hasHeir(n) {
			continue
		}
		ordered := len(p.ops)
		p.sample(n, len(n.ranges), func(ri *rangeInfo) bool {
			if ri.leader == n && ri != p.system && ri.pending == nil && !ri.unavailable && p.now >= ri.retryAt && (n.weight() == 0 || !ri.burdens()) {
				if heir := ri.bestHeir(func(to *node) bool { return p.inherits(to) && !ri.cutOff(to, nil) }); heir != nil {
					p.scheduleTransfer(ri, heir, reliefReason)
				}
			}
			return due()
		})
		if len(p.ops) == ordered && n.transfers == 0 {
			n.nextReliefSearch = p.now.Add(searchPause / 4)
		}
	}
}

// inherits reports whether n can be given a slow node's leader now.
func (p *Planner) inherits(n *node) bool {
	return p.hasRoomToLead(n) && !n.transfersFull() && (n.weight() == 1 || n.leaderSurplus() < 0)
}

func (p *Planner) hasHeir(n *node) bool {
	for _, peer := range n.peers {
		if p.inherits(peer.node) {
			return true
		}
	}
	return false
}

// successor returns the voter best placed to take over as leader, with room or without, or nil.
func (ri *rangeInfo) successor() *node { return ri.bestHeir(func(*node) bool { return true }) }

// bestHeir returns the best of the voters that could lead and that may, or nil.
func (ri *rangeInfo) bestHeir(may func(*node) bool) (best *node) {
	for _, n := range ri.nodes.all() {
		if n == ri.leader || !n.leads() || !ri.countsOn(n) || !may(n) {
			continue
		}
		if best == nil || best == ri.failedOn || n != ri.failedOn && ri.suitsBetter(n, best) {
			best = n
		}
	}
	return best
}

// suitsBetter compares two heirs. A range with much of its leader's requests may be what has put that behind, and would
// do the same to the next weak node. So it goes by who has time to spare, and any other by who lacks leaders.
func (ri *rangeInfo) suitsBetter(n, than *node) bool {
	switch {
	case n.Late != than.Late:
		return than.Late
	case 3*ri.rates[requests].now > ri.leader.held.traffic[requests].now && n.Busy != than.Busy:
		return n.Busy < than.Busy
	}
	return n.leaderSurplus() < than.leaderSurplus()
}

// evictLeader transfers ri's leadership away from a node that must shed its leaders. One that only drains can wait for its heirs' caches.
func (p *Planner) evictLeader(ri *rangeInfo) {
	heir, reason := ri.successor(), reliefReason
	switch from := ri.leader; {
	case from.transfers >= evictionDocket, from.Health == Live && !from.Stuck && heir.transfersFull():
		return
	case from.Draining:
		reason = "its node is draining"
	case from.Stranded:
		reason = "most of its node's peers cannot reach it"
	}
	p.scheduleTransfer(ri, heir, reason)
}

// Leads returns how many user ranges a node leads, and its share of them with a whole weight.
func (p *Planner) Leads(id ranges.NodeID) (leaders int, share float64) {
	if n := p.byID[id]; n != nil {
		return int(n.held.leaders), n.plainShare
	}
	return 0, 0
}
