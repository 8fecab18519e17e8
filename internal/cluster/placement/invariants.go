package placement

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// CheckInvariants returns an error if an invariant stated on Planner or rangeInfo is broken. It
// visits every range, so it is for tests. The checks that cost nothing are made where the state
// changes, and panic.
func (p *Planner) CheckInvariants() error {
	return errors.Join(checkIndexes(p), checkQueues(p), checkPeers(p), checkAbsences(p), p.copysets.check(p.nodes, p.ranges), checkSummary(p), checkTotals(p))
}

func checkIndexes(p *Planner) error {
	byID := slices.SortedFunc(maps.Values(p.byID), func(a, b *node) int { return cmp.Compare(a.ID, b.ID) })
	if !slices.Equal(p.nodes, byID) {
		return errors.New("the list of nodes is not those of the map, sorted by ID")
	}
	replicas := map[*node]int{}
	for id, ri := range p.ranges {
		if !slices.EqualFunc(ri.nodes.all(), ri.Desc.Replicas, func(n *node, r ranges.Replica) bool { return n.ID == r.Node }) {
			return fmt.Errorf("the nodes of %v are not its descriptor's", id)
		}
		for i, n := range ri.nodes.all() {
			replicas[n]++
			if slot := int(ri.slots[i]); slot >= len(n.ranges) || n.ranges[slot] != ri {
				return fmt.Errorf("%v is not in its slot on %v", id, n.ID)
			}
		}
	}
	for _, n := range p.nodes {
		if len(n.ranges) != replicas[n] {
			return fmt.Errorf("%v lists %d ranges, but %d name it", n.ID, len(n.ranges), replicas[n])
		}
	}
	return nil
}

func checkQueues(p *Planner) error {
	queueOf := map[*rangeInfo]queueID{} // A range in no list is settled, which is zero.
	for id := range queueCount {
		for e := p.queues[id].Front(); e != nil; e = e.Next() {
			queueOf[e.Value.(*rangeInfo)] = id
		}
	}
	for id, ri := range p.ranges {
		if queueOf[ri] != ri.queue {
			return fmt.Errorf("%v is in the list of queue %d, not %d", id, queueOf[ri], ri.queue)
		}
		if (ri.queue == inProgress) != (ri.pending != nil) {
			return fmt.Errorf("%v is in queue %d with the pending operation %+v", id, ri.queue, ri.pending)
		}
	}
	return nil
}

func checkPeers(p *Planner) error {
	want, got := map[[2]*node]int{}, map[[2]*node]int{}
	for _, ri := range p.ranges {
		goal, _ := ri.goal()
		for _, a := range goal.all() {
			for _, b := range goal.all() {
				if a != b {
					want[[2]*node{a, b}]++
				}
			}
		}
	}
	for _, n := range p.nodes {
		for _, peer := range n.peers {
			got[[2]*node{n, peer.node}] = peer.shared
		}
	}
	if !maps.Equal(got, want) {
		return errors.New("the nodes' peers are not those that the ranges give them")
	}
	return nil
}

func checkAbsences(p *Planner) error {
	want := map[*node]int{}
	for _, ri := range p.ranges {
		for _, a := range ri.absences {
			want[a.node]++
		}
	}
	for _, n := range p.nodes {
		if n.absences.total != want[n] {
			return fmt.Errorf("%v counts %d missing voters, but %d ranges miss it", n.ID, n.absences.total, want[n])
		}
	}
	return nil
}

func (l *copysetList) check(nodes []*node, all map[ranges.RangeID]*rangeInfo) error {
	counts := map[*copyset]int{}
	for id, ri := range all {
		if goal, _ := ri.goal(); l.of(goal) != ri.copyset {
			return fmt.Errorf("%v is not filed under its goal", id)
		}
		counts[ri.copyset]++
	}
	places := 0
	for _, c := range l.byNodes {
		if c.ranges != counts[c] {
			return fmt.Errorf("a copyset counts %d ranges, and has %d", c.ranges, counts[c])
		}
		if c.listed {
			places += len(c.nodes.all())
		}
	}
	for _, n := range nodes {
		var partners peerList
		for _, c := range n.copysets {
			partners.link(n, c.nodes, +1)
		}
		if len(partners) != len(n.partners) || slices.ContainsFunc(partners, func(p peer) bool { return !slices.Contains(n.partners, p) }) {
			return fmt.Errorf("the partners of %v are not those of its copysets", n.ID)
		}
		places -= len(n.copysets)
	}
	if places != 0 {
		return errors.New("the nodes' copysets are not the listed ones")
	}
	return nil
}

func checkSummary(p *Planner) error {
	unavailable, underReplicated, unhealed, crowded := p.unavailable, p.underReplicated, p.unhealed, p.crowded
	rest := cover{p.cover.first, maps.Clone(p.cover.steps)}
	unjudged, exposed := p.unjudged, p.exposed
	for _, ri := range p.ranges {
		if ri.unjudged {
			unjudged--
		}
		if ri.unavailable {
			unavailable--
		}
		if ri.underReplicated {
			underReplicated--
		}
		if ri.unhealed {
			unhealed--
		}
		crowded[ri.crowding]--
		exposed[ri.exposure]--
		rest.count(ri.Desc, -1)
	}
	crowded[0], exposed[0] = 0, 0 // These are only ever counted down, by ranges that are classified for the first time.
	if unavailable != 0 || underReplicated != 0 || unhealed != 0 || unjudged != 0 || crowded != [len(crowded)]int{} || exposed != crowded || rest.first != 0 || len(rest.steps) != 0 {
		return fmt.Errorf("the summary is off by %d unavailable, %d under-replicated, %d unhealed, %d unjudged, %v crowded, %v exposed and %v in the cover",
			unavailable, underReplicated, unhealed, unjudged, crowded, exposed, rest)
	}
	return nil
}

// checkTotals takes every range out of the totals, which must leave nothing, and puts them back.
func checkTotals(p *Planner) error {
	accountAll := func(sign int64) {
		for _, ri := range p.ranges {
			p.account(ri, sign)
		}
	}
	accountAll(-1)
	defer accountAll(+1)
	if p.running|p.reserved|p.transfers != 0 || !p.sizes.empty() || !p.byTraffic[requests].empty() || !p.byTraffic[writes].empty() {
		return errors.New("the planner's totals are not the sum of its ranges")
	}
	for _, n := range p.nodes {
		if n.held != (holding{}) || n.arriving != (holding{}) || n.planned != (holding{}) || !n.busiest[requests].empty() || !n.busiest[writes].empty() ||
			n.receiving|n.sending|n.reserved != 0 || n.incoming|n.outgoing|n.transfers|n.handing|n.moving.count != 0 {
			return fmt.Errorf("the totals of %v are not the sum of its ranges", n.ID)
		}
	}
	return nil
}

func (h *histogram) empty() bool { return h.counts == histogram{}.counts }
