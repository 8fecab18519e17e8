package placement

import (
	"math"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// A queueID says what a range is waiting for. Most wait for nothing, and are
// in no queue.
type queueID uint8

const (
	settled    queueID = iota
	flying             // An operation or a move is under way.
	fleeing            // Its leader is on a slow or draining node.
	repairing          // It lacks a replica.
	draining           // It has a replica on a draining node.
	crowding           // It has too many replicas in one zone.
	travelling         // It has moves promised.
	parked             // It needs a move that is impossible until it or a node changes.
	queueCount
)

// A queue is left for the next Plan after this many of its ranges had to wait.
const maxWaits = 256

// classify counts s as available or not, and puts it in the right queue.
func (p *Planner) classify(s *shard) {
	live := func(r ranges.Replica) bool { return p.byID[r.Node].Health == Live }
	p.findAbsences(s)
	voters := 0
	for i, r := range s.Desc.Replicas {
		if _, missing := s.absenceOf(s.nodes[i]); r.Role.InNewSet() && s.nodes[i].Health == Live && !missing {
			voters++
		}
	}
	quorum := voters == ranges.Copies && !s.Desc.Joint() || s.Desc.Quorum(live)
	recount(&p.unavailable, &s.unavailable, s.leader == nil || s.leader.Health != Live || !quorum)
	recount(&p.short, &s.short, voters < ranges.Copies)
	p.countCrowding(s)

	_, priority, reason := p.need(s)
	switch {
	case s.flight != nil:
		p.enqueue(s, flying)
	case !s.unavailable && s.leader.flees() && s.heir() != nil && (reason == "" || s.failures == 0):
		p.enqueue(s, fleeing) // But transfers that fail must not hold up a move.
	case reason != "" && priority == ranges.Repair:
		p.enqueue(s, repairing)
	case reason != "" && priority == ranges.Drain:
		p.enqueue(s, draining)
	case reason != "":
		p.enqueue(s, crowding)
	case len(s.onward) > 0:
		p.enqueue(s, travelling)
	default:
		p.enqueue(s, settled)
	}
}

// misplaced returns how many ranges wait for their turn at a move that they need.
func (p *Planner) misplaced() int {
	return p.queues[repairing].Len() + p.queues[draining].Len() + p.queues[crowding].Len()
}

func recount(total *int, counted *bool, counts bool) {
	if *counted {
		*total--
	}
	*counted = counts
	if counts {
		*total++
	}
}

func (p *Planner) enqueue(s *shard, q queueID) {
	if s.queue == q {
		return
	}
	if s.queue != settled {
		p.queues[s.queue].Remove(s.element)
	}
	s.queue, s.element = q, nil
	if q != settled {
		s.element = p.queues[q].PushBack(s)
	}
}

// need returns the replica that s must replace, or nil if it must add one. The
// reason is empty if it need do neither.
func (p *Planner) need(s *shard) (from *node, priority ranges.Priority, reason string) {
	if n := s.find(func(n *node) bool { return n.Health == Dead }); n != nil {
		return n, ranges.Repair, "its node is dead"
	}
	if n := s.find(func(n *node) bool { return p.lost(s, n) }); n != nil {
		return n, ranges.Repair, "its replica has not kept up for dead-after"
	}
	if len(s.Desc.Replicas) < ranges.Copies {
		return nil, ranges.Repair, "too few replicas"
	}
	if n := s.find(func(n *node) bool { return n.Draining }); n != nil {
		return n, ranges.Drain, "its node is draining"
	}
	if n := s.secondSlow(); n != nil {
		return n, ranges.Drain, "two of its nodes are slow"
	}
	for _, n := range s.nodes.all() {
		crowded := n.zone != nil && neighbours(&s.nodes, hop{n, n}) >= p.zoneLimit
		if crowded && (from == nil || n.surplus() > from.surplus()) {
			from, reason = n, "too many replicas in one zone"
		}
	}
	return from, ranges.Balance, reason
}

// secondSlow returns a node that has long been slow, if s has another. Every write then
// waits for one of them, wherever the range is led.
func (s *shard) secondSlow() *node {
	first := s.find(func(n *node) bool { return n.longSlow })
	if first == nil {
		return nil
	}
	return s.find(func(n *node) bool { return n.longSlow && n != first })
}

// reclassify catches up with changes of nodes. It goes down each node's ranges,
// so that one which fills a hole, coming from the end, has been seen already.
func (p *Planner) reclassify() {
	for _, n := range p.nodes {
		p.watchAbsences(n)
		if long := n.Slow && p.now.Sub(n.slowSince) >= longSlowAfter; long != n.longSlow {
			n.longSlow, n.stale = long, len(n.shards)
		}
		for ; n.stale > 0 && p.visits < visitsPerPlan/2; p.visits++ {
			n.stale--
			p.classify(n.shards[n.stale])
		}
	}
	p.unpark = min(p.unpark, p.queues[parked].Len())
	for ; p.unpark > 0 && p.visits < visitsPerPlan*3/4; p.visits++ {
		p.unpark--
		p.classify(p.queues[parked].Front().Value.(*shard))
	}
}

// serve offers each range of a queue to try, which takes it out of the queue or
// leaves it to wait for its next turn.
func (p *Planner) serve(id queueID, try func(*shard)) {
	q := &p.queues[id]
	for turns, waits := q.Len(), 0; turns > 0 && waits < maxWaits*(1+len(p.nodes)/16) && !p.tired(); turns-- {
		s := q.Front().Value.(*shard)
		q.MoveToBack(s.element)
		p.visits++
		p.classify(s)
		if s.queue == id && p.now >= s.retryAt {
			try(s)
		}
		if s.queue == id {
			waits++
		}
	}
}

// heir returns the replica best placed to take over as leader, or nil.
func (s *shard) heir() (best *node) {
	for _, n := range s.nodes.all() {
		if n == s.leader || !n.leads() {
			continue
		}
		if best == nil || best == s.failedOn || n != s.failedOn && n.leaderSurplus() < best.leaderSurplus() {
			best = n
		}
	}
	return best
}

func (p *Planner) flee(s *shard) {
	if s.leader.transfers >= fleeWindow {
		return
	}
	reason := "its node is slow"
	if s.leader.Draining {
		reason = "its node is draining"
	}
	p.scheduleTransfer(s, s.heir(), reason)
}

// replace schedules the move that s needs.
func (p *Planner) replace(s *shard) {
	from, priority, reason := p.need(s)
	if s.unavailable {
		p.enqueue(s, parked)
		return
	}
	if !s.canSend(from, priority) || priority == ranges.Balance && p.now < s.restUntil {
		return
	}
	to := p.refuge(s, from, priority)
	switch {
	case to == nil:
		p.enqueue(s, parked)
	case s.room(hop{from, to}, priority):
		p.scheduleMove(s, priority, reason, hop{from, to})
	}
}

// refuge returns the best node to take over from from, or nil if none can.
func (p *Planner) refuge(s *shard, from *node, priority ranges.Priority) (best *node) {
	// A third copy matters more than where it is, so one that is missing may
	// go to a crowded zone, and is moved on when that becomes possible.
	missing := from == nil || p.lost(s, from)
	p.visits += len(p.nodes) / 16
	least := math.Inf(1)
	for _, n := range p.nodes {
		h := hop{from, n}
		if !n.member() || n.Health != Live || s.nodes.has(n) || !missing && !p.allows(&s.nodes, h) {
			continue
		}
		if n.Slow && priority != ranges.Repair && !from.Draining {
			continue
		}
		if !n.hasRoom(s, priority) {
			n.lacksRoom = true
			continue
		}
		// Each objection outweighs all later ones. A drain would rather wait for
		// a node that is below its share than move a replica twice; a repair
		// would not.
		busy := !s.room(h, priority)
		objections := [...]bool{
			slices.Contains(s.abandoned, n), n.Room.NearlyFull(),
			!p.allows(&s.nodes, h), n == s.failedOn, n.Slow, busy && missing, n.surplus() >= 0, busy,
			p.members > meshNodes && s.find(func(m *node) bool { return m != from && !m.knows(n) }) != nil,
		}
		cost := 0.0
		for _, objects := range objections {
			cost *= 2
			if objects {
				cost++
			}
		}
		// What is left lies between -1/2 and 1/2, and so only breaks ties.
		cost += math.Atan(p.fullness(s, n)) / math.Pi
		if cost < least {
			best, least = n, cost
		}
	}
	return best
}

// fullness is lower the better s suits n: n lacks replicas, and lacks bytes if
// s is large or has too many if s is small.
func (p *Planner) fullness(s *shard, n *node) float64 {
	fullness := n.surplus()
	if p.meanBytes > 0 {
		fullness += (float64(s.Bytes)/p.meanBytes - 1) * p.extraBytes(n) / p.meanBytes
	}
	return fullness / max(n.share, 1)
}
