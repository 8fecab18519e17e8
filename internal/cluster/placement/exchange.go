package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// Once counts are even, bytes and traffic are put right by exchanges, which leave
// counts alone: two nodes swap a heavy range for a light one. Sizes and rates
// are noisy, so a node must be off for a while, and a swap must be worth it.
const (
	// While data pours in or out, sizes say less about how they will end up. But
	// it may never stop.
	bytesPatience   = 5 * time.Second
	pouringPatience = 30 * time.Second
	// Ranges that were split ahead of a bulk load fill one after another, and that
	// does stop. It is taken to go on while one in a hundred fills this often.
	fillingGap = 10 * time.Second
	// Bytes are left alone until a node is about to be uneven. Then all are brought
	// within the goal, so that they can drift a long way before the next time.
	bytesTrigger = 0.045
	bytesGoal    = 0.015

	// A node whose requests are this far from the mean for so long swaps leaders.
	leaderSwapTrigger  = 0.10
	leaderSwapPatience = 10 * time.Second
	// If that is not enough, and it is about to be uneven, it swaps replicas. Together with
	// lastingAfter, the patience leaves alone a hot spot that stays for up to three minutes.
	replicaSwapTrigger  = 0.18
	replicaSwapPatience = 75 * time.Second

	// A range that was swapped for its load stays for this long.
	loadRest = 30 * time.Second

	// Every node is told of every change of leader, and hot spots never stop moving.
	// So that what a node hears does not grow with the cluster, swaps for load are
	// this far apart in the long run, and the busiest nodes have them first.
	loadSwapGap   = 200 * time.Millisecond
	loadSwapBurst = 256

	// A swap for requests must shift about as much as an average range has. One that
	// shifts a share divided by largeShifts is always worth making.
	largeShifts = 50

	maxPartners    = 8
	exchangeSample = 1024
)

// A trade says what an exchange is to even out.
type trade struct {
	reason  string
	leaders bool                             // Swap leaderships, not replicas.
	surplus func(*node) float64              // What a node has too much of.
	amount  func(s *shard, on *node) float64 // How much of that goes with s.
	least   float64                          // A swap must shift this much.
	traffic *fairShare                       // Nil if the swap is for bytes.
}

func (p *Planner) bytesSurplus(n *node) float64 {
	return float64(n.planned.bytes) - n.share*p.meanBytes
}

// exchange evens out bytes, and then traffic as far as that leaves bytes even.
func (p *Planner) exchange() {
	nodes := p.where((*node).welcomes)
	if math.Abs(p.meanBytes-p.steadyMeanBytes) > tolerance*p.steadyMeanBytes {
		p.steadyMeanBytes, p.steadySince = p.meanBytes, p.now
	}
	p.rangeBytes, _ = p.sizes.largest()
	filling := p.filling()
	p.weighing = p.weighing && p.running > 0
	for _, n := range nodes {
		p.note(&n.bytesOffSince, !filling && p.bytesOff(n, bytesTrigger))
		// Under overload a node's traffic is what it could serve, not what it was sent.
		// And one that lacks leaders is about to get requests along with them.
		judged := !p.overloaded && !beyond(n.leaderSurplus(), n.leaderShare, tolerance)
		off, _ := p.fair[requests].off(n, leaderSwapTrigger)
		p.note(&n.requestsOffSince, judged && off)
		for k := range kinds {
			_, lasting := p.fair[k].off(n, [kinds]float64{requests: replicaSwapTrigger, writes: requestTolerance}[k])
			p.note(&n.lastingOffSince[k], judged && lasting)
		}
		n.noSwap = n.noSwap && n.lastingOffSince[requests] != 0
	}
	if p.overloaded || p.spreading.active || p.promised+p.misplaced() > 0 {
		return
	}
	due := p.where(func(n *node) bool {
		return n.welcomes() && (p.weighing || n.bytesOffSince|n.requestsOffSince|n.lastingOffSince[writes] != 0)
	})
	surplus := p.fair[requests].surplus
	slices.SortStableFunc(due, func(a, b *node) int { return cmp.Compare(math.Abs(surplus(b)), math.Abs(surplus(a))) })
	for _, n := range due {
		if p.now >= n.nextExchange && !p.tired() && !p.relieve(n, nodes) {
			n.nextExchange = p.now.Add(searchPause)
		}
	}
}

// filling reports whether empty ranges are getting their first data.
func (p *Planner) filling() bool {
	empty := int(p.sizes.counts[0])
	if p.emptyRanges-empty > len(p.shards)/100 {
		p.emptyRanges, p.fillingUntil = empty, p.now.Add(fillingGap)
	}
	p.emptyRanges = max(p.emptyRanges, empty)
	return p.now < p.fillingUntil
}

// bytesAllowance returns how far n's bytes may be from its share. One range cannot
// be divided, and making up for a huge one would take swap after swap of small ones.
func (p *Planner) bytesAllowance(n *node, fraction float64) float64 {
	return max(fraction*n.share*p.meanBytes, p.rangeBytes)
}

func (p *Planner) bytesOff(n *node, fraction float64) bool {
	return math.Abs(p.bytesSurplus(n)) > p.bytesAllowance(n, fraction)
}

// note keeps since at the time when off became true, or at zero.
func (p *Planner) note(since *clock.Time, off bool) {
	if !off {
		*since = 0
	} else if *since == 0 {
		*since = p.now
	}
}

// relieve makes the exchange that n is due, if there is one.
func (p *Planner) relieve(n *node, nodes []*node) bool {
	lasted := func(since clock.Time, d time.Duration) bool { return since != 0 && p.now.Sub(since) >= d }
	off := lasted(n.bytesOffSince, pouringPatience) || lasted(n.bytesOffSince, bytesPatience) && p.now.Sub(p.steadySince) >= bytesPatience
	if (off || p.weighing && p.bytesOff(n, bytesGoal)) && p.barter(n, nodes, trade{
		reason: "evening out bytes", surplus: p.bytesSurplus, least: p.meanBytes / 8,
		amount: func(s *shard, _ *node) float64 { return float64(s.Bytes) },
	}) {
		p.weighing = true
		return true
	}
	if p.now < p.nextLoadSwap {
		return false
	}
	if lasted(n.requestsOffSince, leaderSwapPatience) && p.barter(n, nodes, p.leaderTrade(n)) {
		return true
	}
	if lasted(n.lastingOffSince[requests], replicaSwapPatience) {
		n.noSwap = !p.barter(n, nodes, p.replicaTrade(n, requests))
		if !n.noSwap {
			return true
		}
	}
	return lasted(n.lastingOffSince[writes], replicaSwapPatience) && p.barter(n, nodes, p.replicaTrade(n, writes))
}

// leaderTrade evens out n's requests by swapping leaderships. That copies nothing, so it
// need not wait to see whether the requests last.
func (p *Planner) leaderTrade(n *node) trade {
	f := &p.fair[requests]
	return trade{
		reason: "evening out requests", leaders: true, traffic: f, surplus: f.surplus,
		least:  f.of(n) / max(2*n.leaderShare, largeShifts),
		amount: func(s *shard, on *node) float64 { return float64(s.on(on, requests).now) },
	}
}

// replicaTrade evens out n's lasting traffic of one kind by swapping replicas.
func (p *Planner) replicaTrade(n *node, k kind) trade {
	f := &p.fair[k]
	t := trade{
		reason: "evening out requests", traffic: f, least: f.of(n) / max(n.leaderShare, largeShifts),
		surplus: func(n *node) float64 {
			return float64(f.ordinary(n).lasting+f.outsize(n)) - f.part(n)*float64(f.with.lasting)
		},
		amount: func(s *shard, on *node) float64 { return float64(s.on(on, k).lasting) },
	}
	if k == writes {
		// A cluster can be even without even writes, so they are worth only a few moves.
		t.reason, t.least = "evening out writes", f.of(n)/largeShifts
	}
	return t
}

// barter tries a swap between n and those that are furthest off the other way.
func (p *Planner) barter(n *node, nodes []*node, t trade) bool {
	sign := math.Copysign(1, t.surplus(n))
	partners := slices.DeleteFunc(slices.Clone(nodes), func(other *node) bool {
		if t.traffic != nil && t.traffic.part(other) == 0 {
			return true
		}
		if t.leaders {
			return !n.knows(other) || !other.takesLeaders(p.now) || !n.takesLeaders(p.now)
		}
		return !p.connected(n, other)
	})
	p.visits += len(nodes)
	// A zone that holds all that it may of every range has none to swap with another.
	walled := func(other *node) int {
		if !t.leaders && other.zone != n.zone && (other.zone.full || n.zone.full) {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(partners, func(a, b *node) int {
		return cmp.Or(walled(a)-walled(b), cmp.Compare(sign*t.surplus(a), sign*t.surplus(b)))
	})
	for _, other := range partners[:min(len(partners), maxPartners)] {
		h := hop{n, other}
		if sign < 0 {
			h = hop{other, n}
		}
		if p.swap(h, t) {
			return true
		}
	}
	return false
}

// swap sends a heavy range along h and a light one back, if that closes a fair
// part of the gap between the nodes.
func (p *Planner) swap(h hop, t trade) bool {
	back := hop{h.to, h.from}
	gap := t.surplus(h.from) - t.surplus(h.to)
	if gap < 2*t.least {
		return false
	}
	// Half the gap is ideal. Each range is fitted to the other in turn.
	heavy := p.nearest(h, t, gap/2, nil)
	if heavy == nil {
		return false
	}
	// Shifting nearly the whole gap would only make the nodes change places.
	worthwhile := func(shift float64) bool { return shift >= t.least && shift <= min(0.75*gap, gap-t.least) }
	// With few ranges, a node may have one to spare and the other none to return.
	if t.traffic == nil && h.from.surplus() > 0 && h.to.surplus() < 0 && h.from.surplus()-h.to.surplus() > 1-slack && worthwhile(t.amount(heavy, h.from)) {
		p.scheduleMove(heavy, ranges.Balance, t.reason, h)
		return true
	}
	light := p.nearest(back, t, t.amount(heavy, h.from)-gap/2, heavy)
	if light == nil {
		return false
	}
	miss := func(s *shard) float64 { return math.Abs(t.amount(s, h.from) - t.amount(light, h.to) - gap/2) }
	if other := p.nearest(h, t, t.amount(light, h.to)+gap/2, light); other != nil && miss(other) < miss(heavy) {
		heavy = other
	}
	if !worthwhile(t.amount(heavy, h.from) - t.amount(light, h.to)) {
		return false
	}
	if t.traffic != nil {
		heavy.restUntil = p.now.Add(loadRest)
		p.nextLoadSwap = max(p.nextLoadSwap, p.now.Add(-loadSwapBurst*loadSwapGap)).Add(loadSwapGap)
	}
	if t.leaders {
		p.scheduleTransfer(heavy, h.to, t.reason)
		p.scheduleTransfer(light, h.from, t.reason)
	} else {
		p.scheduleMove(heavy, ranges.Balance, t.reason, h)
		p.scheduleMove(light, ranges.Balance, t.reason, back)
	}
	return true
}

// nearest returns the range that can go along h whose amount is nearest to want,
// or nil. A swap of replicas for traffic must be harmless.
func (p *Planner) nearest(h hop, t trade, want float64, other *shard) (best *shard) {
	least := math.Inf(1)
	p.sample(h.from, exchangeSample, func(s *shard) bool {
		miss := math.Abs(t.amount(s, h.from) - want)
		if miss >= least {
			return true
		}
		var ok bool
		if t.leaders {
			ok = s.leader == h.from && s.nodes.has(h.to) && p.idle(s) && p.now >= s.restUntil && h.from.transfers < transferWindow
		} else {
			ok = p.movable(s, h) && s.room(h, ranges.Balance) && (t.traffic == nil || p.harmless(h, t.traffic.kind, s, other))
		}
		if ok {
			best, least = s, miss
		}
		return true
	})
	return best
}

// harmless reports whether sending s along h and other back, to even out one kind of
// traffic, leaves the rest as even as it was. If it did not, putting that right would upset
// the traffic again, and so on for ever. So requests are evened out with leaders' replicas,
// and writes with followers; and bytes stay inside the trigger, or get no worse.
func (p *Planner) harmless(h hop, k kind, s, other *shard) bool {
	if (s.leader == h.from) != (k == requests) {
		return false
	}
	if other == nil {
		return true
	}
	bytes := s.Bytes - other.Bytes
	ok := func(n *node, change int64) bool {
		was := p.bytesSurplus(n)
		return math.Abs(was+float64(change)) <= max(math.Abs(was), p.bytesAllowance(n, trigger))
	}
	return ok(h.from, -bytes) && ok(h.to, bytes)
}
