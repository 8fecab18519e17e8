package placement

import (
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// A node batches messages by peer, so the fewer peers it has the less it pays
// for each write. If new nodes took single replicas, every node would soon share
// ranges with every other. So a large cluster sends all of a range's replicas
// to new nodes that already keep company. That takes no more moves: fewer
// ranges go, and the old nodes gain no peers at all.
const (
	// Up to this size, a cluster has few peers whatever it does.
	meshNodes = 12

	// A node seeks this many peers, so that when it fails its leaders and its
	// repairs are shared among several.
	wantedPeers = 6

	// A node that has enough still obliges one that has not, up to this many. If
	// it did not, the last three to choose would be left with only each other.
	obligingPeers = 9

	// Fewer takers than this would form an island too small for that.
	leastCompany = 6
)

// spares reports whether n can give a replica without having to take one back.
func spares(n *node) bool { return n.surplus() > 1-slack }

// lonely reports whether one peer has most of n's ranges, and so would have to
// take most of its leaders. The first three nodes would stay so, if they only ever gave
// whole ranges away.
func lonely(n *node) bool {
	return slices.ContainsFunc(n.peers, func(p peer) bool { return float64(int(n.planned.replicas)-p.shared) < n.share/2 })
}

// company completes c with the moves by which the range's other replicas follow.
func (p *Planner) company(c *choice, takers []*node) {
	staying := []*node{c.to}
	for _, n := range c.nodes.all() {
		if n != c.from && !spares(n) {
			staying = append(staying, n)
		}
	}
	if n := c.find(func(n *node) bool { return n != c.from && lonely(n) && befriends(n, c.to) }); n != nil && len(staying) == 1 {
		p.follow(c, []*node{c.to, n}, takers)
		if c.strangers == 0 {
			return
		}
	}
	p.follow(c, staying, takers)
}

// follow finds a taker for each replica that is not staying.
func (p *Planner) follow(c *choice, staying, takers []*node) {
	goal := c.nodes.after(c.hop)
	c.onward = nil
	for _, from := range c.nodes.all() {
		if from == c.from || slices.Contains(staying, from) {
			continue
		}
		to := p.companion(&goal, from, staying, takers)
		if to == nil {
			break
		}
		h := hop{from, to}
		c.onward, goal, staying = append(c.onward, h), goal.after(h), append(staying, to)
	}
	c.strangers = p.strangers(goal)
}

// overbooked reports whether n has been promised enough for now.
func overbooked(n *node) bool { return n.promised >= 2*receiveWindowBytes }

// companion returns the taker that best joins the nodes that stay, or nil.
func (p *Planner) companion(nodes *nodeSet, from *node, staying, takers []*node) (best *node) {
	var least int
	consider := func(n *node) {
		if !p.wants(n) || !p.allows(nodes, hop{from, n}) {
			return
		}
		cost := 2 * strangeness(n, staying)
		if overbooked(n) {
			cost++
		}
		if best == nil || cost < least || cost == least && n.surplus() < best.surplus() {
			best, least = n, cost
		}
	}
	for _, peer := range staying[0].peers {
		consider(peer.node)
	}
	seeking := slices.ContainsFunc(staying, func(n *node) bool { return len(n.peers) < wantedPeers })
	if best == nil || least > 1 || seeking {
		p.visits += len(takers) / 16
		for _, n := range takers {
			consider(n)
		}
	}
	return best
}

// strangeness counts against n each of others that would be a peer too many,
// and for it each that would be a welcome one.
func strangeness(n *node, others []*node) (cost int) {
	for _, other := range others {
		switch {
		case other.knows(n):
		case max(len(n.peers), len(other.peers)) < wantedPeers:
			cost -= 2
		case welcome(n, other):
			cost--
		default:
			cost += 2 * ranges.Copies
		}
	}
	return cost
}

// welcome reports whether two nodes would do well to become peers.
func welcome(a, b *node) bool {
	return min(len(a.peers), len(b.peers)) < wantedPeers && max(len(a.peers), len(b.peers)) < obligingPeers
}

func befriends(a, b *node) bool { return welcome(a, b) || a.knows(b) }

// strangers counts the pairs that a range on nodes would make peers against
// their wishes.
func (p *Planner) strangers(nodes nodeSet) (pairs int) {
	if p.members <= meshNodes {
		return 0
	}
	for i, a := range nodes.all() {
		for _, b := range nodes[:i] {
			if !befriends(a, b) {
				pairs++
			}
		}
	}
	return pairs
}

// travelOn schedules the next move that was promised to s, if it still makes sense.
func (p *Planner) travelOn(s *shard) {
	h := s.onward[0]
	switch {
	case p.paused || s.short || s.unavailable || !h.to.welcomes() || !p.allows(&s.nodes, h):
		p.change(s, func() { s.onward = nil })
	case s.room(h, ranges.Balance):
		p.scheduleMove(s, ranges.Balance, spreadReason, h, s.onward[1:]...)
	}
}
