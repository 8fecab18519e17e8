package placement

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// CanDrain returns nil if the other nodes can take all the replicas of some nodes,
// and otherwise the reason, for people. It visits each of those nodes' ranges.
func (p *Planner) CanDrain(ids ...ranges.NodeID) error {
	leaving, needed, someMember := map[*node]bool{}, false, false
	for _, id := range ids {
		n := p.byID[id]
		if n == nil {
			return fmt.Errorf("there is no node %v", id)
		}
		leaving[n], needed, someMember = true, needed || len(n.ranges) > 0, someMember || n.member()
	}
	rest, zones := p.where(func(n *node) bool { return n.member() && !leaving[n] }), map[*zone]*zone{}
	// A node that holds nothing may still be where another drain is going.
	needed = needed || someMember && slices.ContainsFunc(p.nodes, func(n *node) bool { return n.Draining && len(n.ranges) > 0 })
	if len(rest) == 1 && rest[0].OneOfTwo && needed {
		if !rest[0].accepts() || rest[0].Provisional {
			return fmt.Errorf("%v would have the only copy, and is not a live node with room; see `drover status`", rest[0].ID)
		}
		return nil
	}
	if len(rest) < p.copies && needed {
		return fmt.Errorf("only %d nodes would be left for the %d replicas of each range; add a node first", len(rest), p.copies)
	}
	for _, n := range rest {
		z := cmp.Or(zones[n.zone], &zone{})
		zones[n.zone], z.nodes = z, append(z.nodes, n)
	}
	limit, checked := max(p.zoneLimit, leastZoneLimit(p.copies, slices.Collect(maps.Values(zones)))), map[nodeSet]bool{}
	for _, id := range ids {
		for _, ri := range p.byID[id].ranges {
			if ri.Desc.Move.Active() || checked[ri.nodes] {
				continue
			}
			checked[ri.nodes] = true
			if !ri.Desc.Quorum(func(r ranges.Replica) bool { return p.byID[r.Node].Health == Live }) {
				return fmt.Errorf("%v has no majority on live nodes, so it cannot move; bring its nodes back first", ri.Desc.ID)
			}
			staying := ri.nodes
			_ = slices.DeleteFunc(staying[:], func(n *node) bool { return leaving[n] }) // That fills up the end with nils.
			if !slices.ContainsFunc(rest, func(n *node) bool { return n.accepts() && !staying.has(n) && neighbours(&staying, hop{to: n}) < limit }) {
				return fmt.Errorf("no live node with room, in a suitable zone, can take %v; add a node first", ri.Desc.ID)
			}
		}
	}
	return nil
}
