package placement

import (
	"container/list"
	"fmt"
	"math"
	"slices"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// A rangeInfo is the planner's record of a range.
//
// Invariants, which hold outside Planner.change, and which CheckInvariants checks:
//  1. The totals of the planner and of each node are the sum of what account adds for each range as
//     it now is. So whatever account reads may only be changed inside Planner.change.
//  2. nodes are the nodes of Desc, and a node lists exactly the ranges that name it:
//     nodes[i].ranges[slots[i]] is this range.
//  3. Two nodes' count of shared ranges is that of the goals that have both.
//  4. The range is in the list of its queue, unless that is settled. The queue is inProgress
//     exactly if an operation is pending.
type rangeInfo struct {
	ranges.Report
	nodes  nodeSet                     // Desc's nodes, in Desc's order.
	slots  [ranges.MaxCopies + 1]int32 // The range's index in each node's ranges.
	leader *node                       // Nil unless the reported leader has a replica.

	reportedBy       *node // The leader that Voters came from.
	absences         []absence
	unproven         map[ranges.NodeID]clock.Time // Since when each report has had the voter there as other than OK.
	judged, unjudged bool                         // See countUnjudged. Neither holds before the first report.

	born clock.Time // When this planner first heard of it.
	demand

	pending    *pendingOp // Nil unless an operation is under way.
	followUps  []hop      // Moves of its other replicas, reserved for when the pending one is done.
	copyset    *copyset   // That of its goal.
	swapped    bool       // Its last move was for the sake of bytes or traffic, or was an operator's.
	handedOver bool       // A nearer sender has been tried for its next move.

	failures  uint8      // Operations in a row that came to nothing.
	failedOn  *node      // The target of the last of them.
	abandoned []*node    // The targets on which its repair or drain has come to nothing.
	retryAt   clock.Time // No operation before this.
	restUntil clock.Time // No operation for the sake of balance before this.

	unavailable, underReplicated bool  // As counted in the Summary.
	unhealed, onlyOut            bool  // Likewise.
	out                          bool  // See SetOut.
	crowding, exposure           uint8 // As counted in Planner.crowded and Planner.exposed, or zero.
	queue                        queueID
	element                      *list.Element
}

// A hop moves one replica. Without from it adds one, and without to it removes one.
type hop struct{ from, to *node }

// A nodeSet is the nodes of one range, followed by nils.
type nodeSet [ranges.MaxCopies + 1]*node

func (set *nodeSet) all() []*node {
	if end := slices.Index(set[:], nil); end >= 0 {
		return set[:end]
	}
	return set[:]
}

func (set *nodeSet) has(n *node) bool { return n != nil && slices.Contains(set[:], n) }

// after returns set once h is done. Part of h may be done already.
func (set nodeSet) after(h hop) (next nodeSet) {
	kept := next[:0]
	for _, n := range set.all() {
		if n != h.from && n != h.to {
			kept = append(kept, n)
		}
	}
	next[len(kept)] = h.to
	return next
}

// goal returns where ri's replicas and leader will be when all that is in flight
// or reserved is done. Leadership goes along with the leader's replica.
func (ri *rangeInfo) goal() (nodes nodeSet, leader *node) {
	nodes, leader = ri.nodes, ri.leader
	take := func(h hop) {
		nodes = nodes.after(h)
		if leader != nil && leader == h.from {
			leader = h.to
		}
	}
	if f := ri.pending; f != nil && f.kind == Move {
		take(f.hop)
	} else if f != nil && nodes.has(f.to) {
		leader = f.to
	}
	for _, h := range ri.followUps {
		take(h)
	}
	return nodes, leader
}

// receiver returns the node to which ri is being copied, or nil.
func (ri *rangeInfo) receiver() *node {
	for i, r := range ri.Desc.Replicas {
		if r.ID == ri.Desc.Move.Target && r.Role == ranges.Learner {
			return ri.nodes[i]
		}
	}
	return nil
}

// cost returns how much of a docket a move of ri takes up.
func (ri *rangeInfo) cost() int64 { return max(ri.Bytes, leastMoveBytes) }

// intake returns how much of the receive docket a move of the given cost takes up. It is capped so
// that a receiver has several senders however large the ranges are: one of them may be slow.
func intake(cost int64) int64 { return min(cost, receiveDocketBytes/3) }

// change applies a change to ri, and keeps all that is derived from it in step.
func (p *Planner) change(ri *rangeInfo, apply func()) {
	before := p.account(ri, -1)
	apply()
	if after := p.account(ri, +1); after != before {
		for _, n := range after.all() {
			n.peers.link(n, after, +1)
		}
		for _, n := range before.all() {
			n.peers.link(n, before, -1)
		}
		p.copysets.file(ri, after)
	}
	p.classify(ri)
}

// account adds ri to the totals, or with a sign of -1 takes it out of them. It
// returns ri's goal.
func (p *Planner) account(ri *rangeInfo, sign int64) nodeSet {
	if ri.Desc == nil {
		return nodeSet{}
	}
	goal, leader := ri.goal()
	if ri != p.system {
		ri.addTo(ri.nodes, ri.leader, sign, func(n *node) *holding { return &n.held })
		ri.addTo(goal, leader, sign, func(n *node) *holding { return &n.planned })
		ri.addTo(nodeSet{ri.receiver()}, nil, sign, func(n *node) *holding { return &n.arriving })
		p.sizes.add(bucketOf(ri.Bytes), sign)
		for k := range kinds {
			p.byTraffic[k].add(ri.buckets[k], sign)
		}
		for _, n := range goal.all() {
			n.busiest[writes].add(ri.buckets[writes], sign)
		}
		if leader != nil {
			leader.busiest[requests].add(ri.buckets[requests], sign)
		}
	}
	for _, h := range ri.followUps {
		if ri.failures == 0 { // Otherwise it may have long to wait, and must not keep others from that node.
			h.to.reserved += sign * ri.cost()
		}
		p.reserved += int(sign)
	}
	if ri.pending != nil && ri.pending.kind == Move || len(ri.followUps) > 0 {
		for _, n := range ri.nodes.all() {
			n.moving.count += int(sign)
		}
	}
	if ri.pending != nil {
		p.accountPending(ri, sign)
	}
	return goal
}

func (ri *rangeInfo) addTo(nodes nodeSet, leader *node, sign int64, of func(*node) *holding) {
	for _, n := range nodes.all() {
		w := of(n)
		w.replicas += sign
		w.bytes += sign * ri.Bytes
		w.traffic[writes].add(ri.rates[writes], sign)
		if n == leader {
			w.leaders += sign
			w.traffic[requests].add(ri.rates[requests], sign)
		}
	}
}

// indexByNode files ri under the nodes of its descriptor, and under no others.
func (p *Planner) indexByNode(ri *rangeInfo) {
	var nodes nodeSet
	var slots [len(nodes)]int32
	for i, r := range ri.Desc.Replicas {
		n := p.node(r.Node)
		nodes[i] = n
		if old := slices.Index(ri.nodes[:], n); old >= 0 {
			slots[i] = ri.slots[old]
		} else {
			slots[i], n.ranges = int32(len(n.ranges)), append(n.ranges, ri)
		}
	}
	for i, n := range ri.nodes.all() {
		if !nodes.has(n) {
			if n.ranges[ri.slots[i]] != ri {
				panic(fmt.Sprintf("placement: %v is not in its slot on %v", ri.Desc.ID, n.ID))
			}
			last := n.ranges[len(n.ranges)-1]
			last.slots[slices.Index(last.nodes[:], n)] = ri.slots[i]
			n.ranges[ri.slots[i]] = last
			n.ranges = n.ranges[:len(n.ranges)-1]
			n.stale = min(n.stale, len(n.ranges))
		}
	}
	ri.nodes, ri.slots = nodes, slots
}

// A histogram counts ranges by an amount, with 16 buckets to each doubling.
type histogram struct {
	counts [64 * 16]int32
	top    bucket // No higher bucket has a count.
}

type bucket uint16

// bucketStarts has the least amount in each bucket.
var bucketStarts = func() (starts [len(histogram{}.counts) + 1]float64) {
	for b := range starts {
		starts[b] = math.Exp2(float64(b)/16) - 1
	}
	return starts
}()

func bucketOf(amount int64) bucket { return bucket(16 * math.Log2(float64(max(amount, 0))+1)) }

func (h *histogram) add(b bucket, sign int64) {
	h.counts[b] += int32(sign)
	if h.counts[b] < 0 {
		panic("placement: a range left a histogram's bucket that it was not in, so it changed outside Planner.change")
	}
	h.top = max(h.top, b)
}

// largest returns bounds on the largest amount, which are 5% apart.
func (h *histogram) largest() (atLeast, atMost float64) {
	for h.top > 0 && h.counts[h.top] == 0 {
		h.top--
	}
	return bucketStarts[h.top], bucketStarts[h.top+1] + 1
}

// above returns, roughly, the amount that count of the ranges are below.
func (h *histogram) above(count float64) float64 {
	b := bucket(0)
	for ; b < h.top && count > float64(h.counts[b]); b++ {
		count -= float64(h.counts[b])
	}
	return bucketStarts[b]
}
