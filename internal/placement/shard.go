package placement

import (
	"container/list"
	"math"
	"slices"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/ranges"
)

// A shard is the planner's record of a range (a word that Go keeps for itself).
//
// Invariant: outside Planner.change, every node's totals include exactly what
// account adds for the shard as it now is.
type shard struct {
	ranges.Report
	nodes  nodeSet                  // Desc's nodes, in Desc's order.
	slots  [ranges.Copies + 1]int32 // The shard's index in each node's shards.
	leader *node                    // Nil unless the reported leader has a replica.

	reportedBy *node // The leader that Voters came from.
	absences   []absence

	replicaLoad, leaderLoad int64      // What it costs each replica, and the leader on top.
	ratesFrom               clock.Time // Before this, reported rates may be too low.
	busySince               clock.Time // When its load last doubled,
	leastLoad               int64      // and the least that it has been since.
	weighed                 bool

	flight *flight // Nil unless an order or a move is under way.
	onward []hop   // Moves promised for afterwards.

	failures  uint8      // Orders in a row that came to nothing.
	failedOn  *node      // The target of the last of them.
	abandoned []*node    // The targets on which its repair or drain has come to nothing.
	retryAt   clock.Time // No order before this.
	restUntil clock.Time // No order for the sake of balance before this.

	unavailable, short bool  // As counted in the Summary.
	crowding           uint8 // As counted in Planner.crowded, or zero.
	queue              queueID
	element            *list.Element
}

// A hop moves one replica. Without from, it adds one.
type hop struct{ from, to *node }

// A nodeSet is the nodes of one range, followed by nils.
type nodeSet [ranges.Copies + 1]*node

func (s *nodeSet) all() []*node {
	if end := slices.Index(s[:], nil); end >= 0 {
		return s[:end]
	}
	return s[:]
}

func (s *nodeSet) has(n *node) bool { return n != nil && slices.Contains(s[:], n) }

// after returns s once h is done. Part of h may be done already.
func (s nodeSet) after(h hop) (next nodeSet) {
	kept := next[:0]
	for _, n := range s.all() {
		if n != h.from && n != h.to {
			kept = append(kept, n)
		}
	}
	next[len(kept)] = h.to
	return next
}

// goal returns where s's replicas and leader will be when all that is in flight
// or promised is done. Leadership goes along with the leader's replica.
func (s *shard) goal() (nodes nodeSet, leader *node) {
	nodes, leader = s.nodes, s.leader
	take := func(h hop) {
		nodes = nodes.after(h)
		if leader != nil && leader == h.from {
			leader = h.to
		}
	}
	if f := s.flight; f != nil && f.kind == Move {
		take(f.hop)
	} else if f != nil && nodes.has(f.to) {
		leader = f.to
	}
	for _, h := range s.onward {
		take(h)
	}
	return nodes, leader
}

// cost returns how much of a window a move of s takes up.
func (s *shard) cost() int64 { return max(s.Bytes, leastMoveBytes) }

// intake is cost at the receiver, which should have several senders however large the
// ranges are: one of them may be slow.
func intake(cost int64) int64 { return min(cost, receiveWindowBytes/3) }

// loadOn returns the load that s puts on one of its nodes.
func (s *shard) loadOn(n *node) int64 {
	if n == s.leader {
		return s.replicaLoad + s.leaderLoad
	}
	return s.replicaLoad
}

// weighLoad sets s's load from its rates, in units of one read a second. Every
// replica logs and applies a write; the leader also replicates and answers it.
func (s *shard) weighLoad(now clock.Time) {
	writes, reads := damp(s.WritesPerS), damp(s.ReadsPerS)
	replica, leader := int64(3*writes), int64(2*writes+reads)
	if now < s.ratesFrom {
		// A new leader counts from zero. Believing it would make the node that
		// just took a busy range look idle, and it would be sent another.
		replica, leader = max(replica, s.replicaLoad), max(leader, s.leaderLoad)
	}
	s.replicaLoad, s.leaderLoad = replica, leader
	if load := replica + leader; !s.weighed {
		s.weighed, s.leastLoad = true, load // A new planner must assume that it has lasted.
	} else if load > 2*s.leastLoad {
		s.leastLoad, s.busySince = load, now
	} else {
		s.leastLoad = min(s.leastLoad, load)
	}
}

// damp discounts very high rates. No placement evens out a range that outweighs
// a node's whole share, and trying would strip its nodes of all other work.
func damp(perS float64) float64 {
	const knee = 2000
	if perS <= knee {
		return perS
	}
	return math.Sqrt(perS * knee)
}

// change applies a change to s, and keeps all that is derived from it in step.
func (p *Planner) change(s *shard, apply func()) {
	before := p.account(s, -1)
	apply()
	if after := p.account(s, +1); after != before {
		linkAll(after, +1)
		linkAll(before, -1)
	}
	p.classify(s)
}

func linkAll(nodes nodeSet, delta int) {
	for _, a := range nodes.all() {
		for _, b := range nodes.all() {
			if a != b {
				a.link(b, delta)
			}
		}
	}
}

// account adds s to the totals, or with a sign of -1 takes it out of them. It
// returns s's goal.
func (p *Planner) account(s *shard, sign int64) nodeSet {
	if s.Desc == nil {
		return nodeSet{}
	}
	goal, leader := s.goal()
	if s != p.system {
		s.addTo(s.nodes, s.leader, sign, func(n *node) *weight { return &n.held })
		s.addTo(goal, leader, sign, func(n *node) *weight { return &n.planned })
		p.sizes.add(s.Bytes, sign)
	}
	if s.leader != nil {
		s.leader.writes += sign * int64(1000*s.WritesPerS)
		s.leader.reads += sign * int64(1000*s.ReadsPerS)
	}
	for _, h := range s.onward {
		h.to.promised += sign * s.cost()
		p.promised += int(sign)
	}
	if s.flight != nil {
		p.accountFlight(s, sign)
	}
	return goal
}

func (s *shard) addTo(nodes nodeSet, leader *node, sign int64, of func(*node) *weight) {
	for _, n := range nodes.all() {
		w := of(n)
		w.replicas += sign
		w.bytes += sign * s.Bytes
		w.load += sign * s.replicaLoad
		if n == leader {
			w.leaders += sign
			w.load += sign * s.leaderLoad
		}
	}
}

// enlist files s under the nodes of its descriptor, and under no others.
func (p *Planner) enlist(s *shard) {
	var nodes nodeSet
	var slots [len(nodes)]int32
	for i, r := range s.Desc.Replicas {
		n := p.node(r.Node)
		nodes[i] = n
		if old := slices.Index(s.nodes[:], n); old >= 0 {
			slots[i] = s.slots[old]
		} else {
			slots[i], n.shards = int32(len(n.shards)), append(n.shards, s)
		}
	}
	for i, n := range s.nodes.all() {
		if !nodes.has(n) {
			last := n.shards[len(n.shards)-1]
			last.slots[slices.Index(last.nodes[:], n)] = s.slots[i]
			n.shards[s.slots[i]] = last
			n.shards = n.shards[:len(n.shards)-1]
			n.stale = min(n.stale, len(n.shards))
		}
	}
	s.nodes, s.slots = nodes, slots
}

// sizes is a histogram of range sizes, with 16 buckets to each doubling.
type sizes struct {
	counts [64 * 16]int32
}

func (z *sizes) add(bytes, sign int64) {
	z.counts[int(16*math.Log2(float64(bytes)+1))] += int32(sign)
}

// largest returns bounds on the size of the largest range, which are 5% apart.
func (z *sizes) largest() (atLeast, atMost float64) {
	top := len(z.counts) - 1
	for top > 0 && z.counts[top] == 0 {
		top--
	}
	return math.Exp2(float64(top)/16) - 1, math.Exp2(float64(top+1) / 16)
}
