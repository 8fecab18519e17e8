package placement

import (
	"slices"

	"github.com/drover-kv/drover/internal/ranges"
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

	// Fewer takers than this would form an island too small for that.
	leastCompany = 6
)

// spares reports whether n can give a replica without having to take one back.
func spares(n *node) bool { return n.surplus() > 1-slack }

// company returns the moves by which s's other replicas follow the first.
func (p *Planner) company(s *shard, first hop, takers []*node) (onward []hop) {
	nodes := s.nodes.after(first)
	staying := []*node{first.to}
	for _, n := range s.nodes.all() {
		if n != first.from && !spares(n) {
			staying = append(staying, n)
		}
	}
	for _, from := range s.nodes.all() {
		if from == first.from || !spares(from) {
			continue
		}
		to := p.companion(&nodes, from, staying, takers)
		if to == nil {
			break
		}
		h := hop{from, to}
		onward, nodes, staying = append(onward, h), nodes.after(h), append(staying, to)
	}
	return onward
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
		case len(n.peers) < wantedPeers && len(other.peers) < wantedPeers:
			cost--
		default:
			cost += ranges.Copies
		}
	}
	return cost
}

// travelOn orders the next move that was promised to s, if it still makes sense.
func (p *Planner) travelOn(s *shard) {
	h := s.onward[0]
	switch {
	case p.paused || s.short || s.unavailable || !h.to.welcomes() || !p.allows(&s.nodes, h):
		p.change(s, func() { s.onward = nil })
	case s.room(h, ranges.Balance):
		p.orderMove(s, ranges.Balance, spreadReason, h, s.onward[1:]...)
	}
}
