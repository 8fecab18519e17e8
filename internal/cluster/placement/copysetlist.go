package placement

import (
	"cmp"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// maxListed bounds the list that goes to the next planner, which must fit one value.
const maxListed = 32 << 10

// A copyset is some nodes that hold ranges together, or are meant to.
type copyset struct {
	nodes  nodeSet // By ID.
	ranges int     // How many have it as their goal.
	listed bool    // A planner chose it. A range on any other has strayed, and is mended.
	needed bool    // It was struck off the list, and some range could not leave it.
}

// A copysetList holds the copysets that are listed or in use.
//
// Invariants, which CheckInvariants checks:
//  1. A range's copyset is that of its goal, and is in byNodes.
//  2. A node's copysets are the listed ones that have it, and its partners are their other nodes.
type copysetList struct {
	byNodes  map[nodeSet]*copyset
	revision int  // Rises with each change to what is listed.
	known    bool // An earlier planner's list was passed on, or this one has planned. Until then, any copyset in use is listed.
	untidy   bool // Some range has left its copyset since the last thin ones were struck off.
}

func (l *copysetList) of(nodes nodeSet) *copyset {
	slices.SortFunc(nodes.all(), func(a, b *node) int { return cmp.Compare(a.ID, b.ID) })
	c := l.byNodes[nodes]
	if c == nil {
		c = &copyset{nodes: nodes}
		l.byNodes[nodes] = c
	}
	return c
}

// file counts ri under the copyset of its new goal.
func (l *copysetList) file(ri *rangeInfo, goal nodeSet) {
	was := ri.copyset
	ri.copyset = l.of(goal)
	ri.copyset.ranges++
	l.unfile(was)
}

// unfile counts one range fewer under a copyset, which may be nil.
func (l *copysetList) unfile(was *copyset) {
	if was != nil {
		was.ranges--
		l.untidy = true
		l.setListed(was, was.listed)
	}
}

// setListed lists c or strikes it off, and forgets it if it is then of no use.
func (l *copysetList) setListed(c *copyset, listed bool) {
	if !listed && c.ranges == 0 {
		delete(l.byNodes, c.nodes)
	}
	if c.listed == listed {
		return
	}
	c.listed = listed
	l.revision++
	for _, n := range c.nodes.all() {
		if listed {
			n.copysets = append(n.copysets, c)
			n.partners.link(n, c.nodes, +1)
		} else {
			n.copysets = slices.DeleteFunc(n.copysets, func(other *copyset) bool { return other == c })
			n.partners.link(n, c.nodes, -1)
		}
	}
}

// Copysets returns the listed copysets and the list's revision, or no list if that is still the revision seen.
// The caller must pass the list on to the next planner's ListCopysets.
func (p *Planner) Copysets(seen int) (list [][]ranges.NodeID, revision int) {
	if seen == p.copysets.revision || !p.copysets.known {
		return nil, seen
	}
	var all []*copyset
	for _, n := range p.nodes {
		for _, c := range n.copysets {
			if c.nodes[0] == n {
				all = append(all, c)
			}
		}
	}
	slices.SortStableFunc(all, func(a, b *copyset) int { return b.ranges - a.ranges })
	list = make([][]ranges.NodeID, min(len(all), maxListed))
	for i := range list {
		for _, n := range all[i].nodes.all() {
			list[i] = append(list[i], n.ID)
		}
	}
	return list, p.copysets.revision
}

// ListCopysets takes what an earlier planner's Copysets returned.
func (p *Planner) ListCopysets(list [][]ranges.NodeID) {
	for _, ids := range list {
		var nodes nodeSet
		for i, id := range ids[:min(len(ids), len(nodes))] {
			nodes[i] = p.node(id)
		}
		p.copysets.setListed(p.copysets.of(nodes), true)
		p.copysets.known = true
	}
}

// A peer is a node with which another has ranges, or copysets, in common.
type peer struct {
	node   *node
	shared int
}

type peerList []peer

func (l peerList) index(n *node) int {
	return slices.IndexFunc(l, func(p peer) bool { return p.node == n })
}

func (l peerList) has(n *node) bool { return l.index(n) >= 0 }

func (l peerList) shared(n *node) int {
	if i := l.index(n); i >= 0 {
		return l[i].shared
	}
	return 0
}

// link counts delta more that self has in common with each other one of nodes.
func (l *peerList) link(self *node, nodes nodeSet, delta int) {
	for _, other := range nodes.all() {
		if other == self {
			continue
		}
		i := l.index(other)
		if i < 0 {
			i, *l = len(*l), append(*l, peer{node: other})
		}
		(*l)[i].shared += delta
		if shared := (*l)[i].shared; shared < 0 {
			panic("placement: " + self.ID.String() + " shares less than nothing with " + other.ID.String())
		} else if shared == 0 {
			*l = slices.Delete(*l, i, i+1)
		}
	}
}
