package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
)

const (
	// For this long after a join, nodes are filled to only half their shares.
	// More may be about to join, and what they leave over would move twice.
	joinWindow = 6 * time.Second

	// A choice is the best of this many suitable ranges, out of at most maxSample.
	choices   = 16
	maxSample = 512

	// How many sources are tried for one replica.
	maxSources = 8

	spreadReason = "evening out replicas"
)

// spreadReplicas moves replicas from nodes above their shares to nodes below.
// No node both gives and takes, so the moves are as few as can be.
func (p *Planner) spreadReplicas() {
	members := p.where((*node).member)
	if !p.spreading.review(p.now, members, p.running > 0, func(n *node) (float64, float64) { return n.surplus(), n.share }) {
		return
	}
	takers := p.where(p.wants)
	slices.SortStableFunc(takers, func(a, b *node) int { return cmp.Compare(a.surplus(), b.surplus()) })
	givers := p.where(func(n *node) bool { return n.member() && n.Health == Live && n.surplus() > 0 })
	// One replica each in turn, so that no taker uses up the givers' windows.
	for turn := slices.Clone(takers); len(turn) > 0; {
		turn = slices.DeleteFunc(turn, func(to *node) bool {
			return p.tired() || p.now < to.nextFill || !p.wants(to) || !p.fill(to, givers, takers)
		})
	}
	if p.running+p.promised == 0 && p.now.Sub(p.lastJoin) >= joinWindow {
		p.detour(members)
	}
}

// wants reports whether n should be given a replica for the sake of balance.
func (p *Planner) wants(n *node) bool {
	if p.now.Sub(p.lastJoin) < joinWindow {
		return n.welcomes() && float64(n.planned.replicas+1) <= n.share/2
	}
	return n.welcomes() && n.surplus() < -slack
}

// fill schedules a move to a node, if it can, from the giver that has most to spare.
func (p *Planner) fill(to *node, givers, takers []*node) bool {
	if !fits(to.receiving, intake(max(int64(p.meanBytes), leastMoveBytes)), receiveWindowBytes) {
		return false
	}
	var best choice
	tried := make([]*node, 0, maxSources)
	for len(tried) < maxSources && (best.shard == nil || best.strangers > 0) {
		var from *node
		for _, n := range givers {
			if (from == nil || n.surplus() > from.surplus()) && p.connected(n, to) &&
				fits(n.sending, leastMoveBytes, sendWindowBytes) && !slices.Contains(tried, n) {
				from = n
			}
		}
		if from == nil || from.surplus() <= 0 || !narrows(from.surplus(), to.surplus()) {
			break
		}
		if c := p.choose(hop{from, to}, takers); c.shard != nil && (best.shard == nil || c.strangers < best.strangers) {
			best = c
		}
		tried = append(tried, from)
	}
	if best.shard != nil {
		return p.send(best)
	}
	if len(tried) > 0 && p.running == 0 {
		to.nextFill = p.now.Add(searchPause)
	}
	return false
}

// send schedules c's move, if its target has room, and promises those that go with it.
func (p *Planner) send(c choice) bool {
	if !c.room(c.hop, ranges.Balance) || slices.ContainsFunc(c.onward, func(h hop) bool { return overbooked(h.to) }) {
		return false
	}
	p.scheduleMove(c.shard, ranges.Balance, spreadReason, c.hop, c.onward...)
	p.spreading.lastOperation = p.now
	return true
}

// detour is for when zones leave no range that can go straight from a giver to a
// taker. A node that is far off gives or takes through a chain of others, each
// of which gains one replica and loses another.
func (p *Planner) detour(members []*node) {
	for _, far := range members {
		if !beyond(far.surplus(), far.share, trigger) || p.now < far.nextExchange || p.tired() {
			continue
		}
		far.nextExchange = p.now.Add(searchPause)
		for _, h := range p.chain(far, members) {
			if c := p.choose(h, nil); c.shard == nil || !p.send(c) {
				break
			}
		}
	}
}

// chain returns the fewest hops that bring far nearer to its share, if any do.
func (p *Planner) chain(far *node, members []*node) (hops []hop) {
	outwards := func(near, next *node) hop {
		if far.surplus() < 0 {
			return hop{next, near}
		}
		return hop{near, next}
	}
	via := map[*node]*node{far: nil}
	for reached := []*node{far}; len(reached) > 0; reached = reached[1:] {
		for _, next := range members {
			h := outwards(reached[0], next)
			if _, seen := via[next]; seen || p.tired() || !h.to.welcomes() || !p.connected(h.from, h.to) {
				continue
			}
			if p.choose(h, nil).shard == nil {
				continue
			}
			via[next], reached = reached[0], append(reached, next)
			if whole := outwards(far, next); narrows(whole.from.surplus(), whole.to.surplus()) {
				for n := next; n != far; n = via[n] {
					hops = append(hops, outwards(via[n], n))
				}
				return hops
			}
		}
	}
	return nil
}

// idle reports whether s may be disturbed for the sake of balance. While one of
// its nodes is silent it has no replica to spare, and is left alone. So is the
// system range: the planner runs on its leader.
func (p *Planner) idle(s *shard) bool {
	return s.queue == settled && !s.short && !s.unavailable && p.now >= s.retryAt && s != p.system
}

func (p *Planner) movable(s *shard, h hop) bool {
	return p.idle(s) && p.now >= s.restUntil && p.allows(&s.nodes, h) && h.to.hasRoom(s, ranges.Balance)
}

// A choice is a range to send, and the moves by which its other replicas follow.
type choice struct {
	*shard
	hop
	onward    []hop
	strangers int
	gain      float64
}

// beats puts few new peers first, and then the more replicas that go together.
func (c *choice) beats(other *choice) bool {
	return other.shard == nil ||
		cmp.Or(other.strangers-c.strangers, len(c.onward)-len(other.onward), cmp.Compare(c.gain, other.gain)) > 0
}

// choose returns the range that is best sent along h, if any can be. Its other
// replicas may follow to takers.
func (p *Planner) choose(h hop, takers []*node) (best choice) {
	together := p.members > meshNodes && len(takers) >= leastCompany
	seen, heldUp := 0, false
	p.sample(h.from, maxSample, func(s *shard) bool {
		if !p.movable(s, h) {
			return true
		}
		if !s.canSend(h.from, ranges.Balance) {
			heldUp = true
			return true
		}
		c := choice{shard: s, hop: h}
		if together {
			p.company(&c, takers)
			seen += len(c.onward) // These cost more to judge, so fewer are.
		} else {
			c.strangers = p.strangers(s.nodes.after(h))
		}
		c.gain = p.gain(s, h)
		for _, next := range c.onward {
			c.gain += p.gain(s, next)
		}
		if c.beats(&best) {
			best = c
		}
		seen++
		return seen < choices
	})
	if heldUp && best.strangers > 0 {
		return choice{} // Peers are for good, and a better range may soon be free.
	}
	return best
}

// gain scores sending s along h by how much it lowers the two nodes' squared errors in
// requests, writes, bytes and leaders. Their numbers of replicas are being put right
// anyway, so each error is what would be left if all their further moves were typical.
func (p *Planner) gain(s *shard, h hop) float64 {
	const leadersPerReplica = 1.0 / ranges.Copies
	// left is the part of the taker's share that is still to come.
	left := min(max(-h.to.surplus(), 1)/max(h.to.share, 1), 1)
	replicas := float64(h.from.planned.replicas - h.to.planned.replicas)
	leaders := float64(h.from.planned.leaders - h.to.planned.leaders)

	// A giver that must part with most of its ranges cannot choose which it keeps, so it gives
	// them in step. Otherwise busy ranges go first, with a haste that falls as the taker fills,
	// so that the last moves can steer either way.
	freedom := min(max(2-h.from.surplus()/max(h.from.share, 1), 0), 1)
	haste := freedom * left
	leader, relief := 0.0, p.fair[writes].closer(s, h, h.from.surplus()-h.to.surplus(), haste)
	if f := &p.fair[requests]; s.leader == h.from {
		// Even a quiet range relieves more as a leader than as a follower.
		leader, relief = 1, relief+f.closer(s, h, leaders, haste)+freedom*closer(leaders*f.median, f.median, f.unit)
	}
	if relief > 0 {
		// Relief counts by the time that it takes: half of an average move's is fixed, and half goes with bytes.
		relief /= (1 + float64(s.Bytes)/max(p.meanBytes, 1)) / 2
	}
	// Only moves can even out bytes, so bytes count for more as the moves run out.
	bytes := closer(p.extraBytes(h.from)-p.extraBytes(h.to), float64(s.Bytes)-p.meanBytes, p.meanBytes) / left
	return relief + bytes + closer(leaders-replicas*leadersPerReplica, leader-leadersPerReplica, 1)
}

func (p *Planner) extraBytes(n *node) float64 {
	return float64(n.planned.bytes) - float64(n.planned.replicas)*p.meanBytes
}

// closer returns how much the sum of two nodes' squared errors falls, in units of the mean,
// when they are gap apart and amount passes between them.
func closer(gap, amount, mean float64) float64 {
	if mean <= 0 {
		return 0
	}
	return amount * (gap - amount) / mean / mean
}
