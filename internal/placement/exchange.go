package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/ranges"
)

// Once counts are even, bytes and load are put right by exchanges, which leave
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

	// A node this much above the mean load for so long swaps leaders...
	leaderLoadTrigger  = 0.10
	leaderLoadPatience = 10 * time.Second
	// ...and replicas too, if that was not enough.
	replicaLoadTrigger  = 0.20
	replicaLoadPatience = time.Minute
	// A node may be busy for good while its busy ranges keep changing. So a range is
	// moved only for load that it has had for this long.
	lastingLoad = 2 * time.Minute

	// Below this load, no node is busy enough to be worth relieving.
	leastLoad = 1000
	// A range that was swapped for its load stays for this long.
	loadRest = 30 * time.Second

	// Every node is told of every change of leader, and hot spots never stop moving.
	// So that what a node hears does not grow with the cluster, swaps for load are
	// this far apart in the long run, and the busiest nodes have them first.
	loadSwapGap   = 200 * time.Millisecond
	loadSwapBurst = 256

	// After this many searches in vain, a node bears its load until that grows.
	// Otherwise one with a very hot range would chase every flicker for ever.
	maxFruitless = 5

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
	forLoad bool
}

func (p *Planner) bytesSurplus(n *node) float64 {
	return float64(n.planned.bytes) - n.share*p.meanBytes
}

// exchange evens out bytes, and then load as far as that leaves bytes even.
func (p *Planner) exchange() {
	nodes := p.where((*node).welcomes)
	var meanLoad float64
	for _, n := range nodes {
		meanLoad += float64(n.planned.load) / float64(len(nodes))
	}
	if math.Abs(p.meanBytes-p.steadyMeanBytes) > tolerance*p.steadyMeanBytes {
		p.steadyMeanBytes, p.steadySince = p.meanBytes, p.now
	}
	p.rangeBytes, _ = p.sizes.largest()
	filling := p.filling()
	p.weighing = p.weighing && p.running > 0
	for _, n := range nodes {
		p.note(&n.bytesOffSince, !filling && p.bytesOff(n, bytesTrigger))
		load := float64(n.planned.load)
		if load < meanLoad*(1+leaderLoadTrigger) {
			n.borne, n.fruitless = 0, 0
		}
		// Under overload a node's load is what it could serve, not what it was sent.
		p.note(&n.loadOffSince, !p.swamped && load > max(meanLoad*(1+max(leaderLoadTrigger, n.borne+leaderLoadTrigger/2)), leastLoad))
	}
	if p.swamped || p.spreading.active || p.promised+p.misplaced() > 0 {
		return
	}
	due := p.where(func(n *node) bool { return n.welcomes() && (p.weighing || n.bytesOffSince|n.loadOffSince != 0) })
	slices.SortStableFunc(due, func(a, b *node) int { return cmp.Compare(b.planned.load, a.planned.load) })
	for _, n := range due {
		if p.now >= n.nextExchange && !p.tired() && !p.relieve(n, nodes, meanLoad) {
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
func (p *Planner) relieve(n *node, nodes []*node, meanLoad float64) bool {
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
	load := trade{
		reason: "evening out load", leaders: true, least: meanLoad / 500, forLoad: true,
		surplus: func(n *node) float64 { return float64(n.planned.load) - meanLoad },
		amount:  func(s *shard, _ *node) float64 { return float64(s.leaderLoad) },
	}
	if lasted(n.loadOffSince, leaderLoadPatience) && p.barter(n, nodes, load) {
		return true
	}
	if !lasted(n.loadOffSince, replicaLoadPatience) {
		return false
	}
	if n.shedding || load.surplus(n) > replicaLoadTrigger*meanLoad {
		n.shedding = p.shed(n, nodes, load, meanLoad)
	}
	if n.fruitless++; n.shedding {
		n.fruitless = 0
	} else if n.fruitless >= maxFruitless && lasted(n.loadOffSince, lastingLoad) {
		n.borne, n.fruitless = load.surplus(n)/meanLoad, 0
	}
	return n.shedding
}

// shed swaps one of n's replicas for a lighter one.
//
// A range that would overload a node of mean load is outsize. Whoever has it is
// among the busiest, so passing it on lowers no maximum, however idle the taker
// happens to be now. It moves only to be parted from another like it.
func (p *Planner) shed(n *node, nodes []*node, load trade, meanLoad float64) bool {
	lasting := func(s *shard) bool { return p.now.Sub(s.busySince) >= lastingLoad }
	outsize := func(s *shard) bool { return float64(s.replicaLoad) > leaderLoadTrigger*meanLoad }
	outsized := 0
	p.sample(n, len(n.shards), func(s *shard) bool {
		if outsize(s) && lasting(s) {
			outsized++
		}
		return true
	})
	load.leaders, load.least = false, meanLoad/50
	load.amount = func(s *shard, on *node) float64 {
		if on == n && (!lasting(s) || outsize(s) && outsized < 2) {
			return 0
		}
		return float64(s.loadOn(on))
	}
	return p.barter(n, nodes, load)
}

// barter tries a swap between n and those that are furthest off the other way.
func (p *Planner) barter(n *node, nodes []*node, t trade) bool {
	sign := math.Copysign(1, t.surplus(n))
	partners := slices.DeleteFunc(slices.Clone(nodes), func(other *node) bool {
		if t.forLoad && other.Relief > 0 {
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
	if !t.forLoad && h.from.surplus() > 0 && h.to.surplus() < 0 && h.from.surplus()-h.to.surplus() > 1-slack && worthwhile(t.amount(heavy, h.from)) {
		p.orderMove(heavy, ranges.Balance, t.reason, h)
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
	if t.forLoad {
		heavy.restUntil = p.now.Add(loadRest)
		p.nextLoadSwap = max(p.nextLoadSwap, p.now.Add(-loadSwapBurst*loadSwapGap)).Add(loadSwapGap)
	}
	if t.leaders {
		p.orderTransfer(heavy, h.to, t.reason)
		p.orderTransfer(light, h.from, t.reason)
	} else {
		p.orderMove(heavy, ranges.Balance, t.reason, h)
		p.orderMove(light, ranges.Balance, t.reason, back)
	}
	return true
}

// nearest returns the range that can go along h whose amount is nearest to want,
// or nil. If it is to be swapped for another for load, that must be harmless.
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
			ok = p.movable(s, h) && s.room(h, ranges.Balance) && (other == nil || !t.forLoad || p.harmless(h, s, other))
		}
		if ok {
			best, least = s, miss
		}
		return true
	})
	return best
}

// harmless reports whether sending s along h and other back keeps both nodes'
// numbers of leaders, and leaves their bytes inside the trigger or no worse. If
// not, putting those right would upset the load again, and so on for ever.
func (p *Planner) harmless(h hop, s, other *shard) bool {
	if (s.leader == h.from) != (other.leader == h.to) {
		return false
	}
	bytes := s.Bytes - other.Bytes
	ok := func(n *node, change int64) bool {
		was := p.bytesSurplus(n)
		return math.Abs(was+float64(change)) <= max(math.Abs(was), p.bytesAllowance(n, trigger))
	}
	return ok(h.from, -bytes) && ok(h.to, bytes)
}
