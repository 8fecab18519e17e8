package placement

import (
	"container/list"
	"iter"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

// Traffic is evened out in two kinds. A range's leader serves all of its requests, and
// every replica logs and applies its writes. A leadership transfer changes only the first,
// and moving a follower only the second, so evening out one need not upset the other.
type kind uint8

const (
	requests kind = iota
	writes
	kinds
)

const (
	// A node is even within this much of the mean of requests.
	requestTolerance = 0.20

	// A range with more than this much of a node's share is outsize.
	outsizeShare = 0.5

	// Traffic has lasted once a range has had at least half as much for this long. Only
	// such traffic is a reason to move a replica, or to call a node uneven.
	lastingAfter = 2 * time.Minute
	// Rates are counts over a few seconds, so low ones double by chance. A rise of up to
	// this many requests a second is taken for noise.
	rateNoise = 5

	// A new leader reports no traffic until it has measured some. Its predecessor's
	// rates stand in for this long. Otherwise the node that just took a busy range
	// would look idle, and be sent another.
	rateWarmUp = 10 * time.Second

	// Below this many requests a second, no node is busy enough to be worth relieving.
	leastRequests = 200

	// A write costs each replica about as much as this many reads cost a leader.
	writeCost = 3

	// Rates are summed in thousandths, as integers, so that the sums do not drift.
	rateScale = 1000
)

// A rate is traffic of one kind, in thousandths of a request a second.
type rate struct {
	now     int64
	lasting int64 // The part of now that has lasted.
}

func (r *rate) add(other rate, sign int64) {
	r.now += sign * other.now
	r.lasting += sign * other.lasting
}

// expected is the traffic to plan for. What has not lasted counts for less, but not for
// nothing: just after the load starts, it is all that is known.
func (r rate) expected() float64 { return float64(r.lasting) + float64(r.now-r.lasting)/4 }

// A demand is what the planner remembers of a range's traffic.
type demand struct {
	rates    [kinds]rate
	buckets  [kinds]bucket // Of rates.now.
	measured bool          // Its rates have been reported to this planner.
	least    float64       // The fewest requests a second since they last doubled.
	lasting  float64       // The requests a second that have lasted; see lastingAfter.

	rising    timer // Runs from when its requests doubled until they have lasted.
	warmingUp timer // Runs from a change of leader until that leader's rates are believed.
}

// setRates takes in the rates that ri's leader has reported.
func (p *Planner) setRates(ri *rangeInfo, writesPerS, readsPerS float64) {
	perS := writesPerS + readsPerS
	if perS == 0 && ri.warmingUp.running() {
		return
	}
	p.warmingUp.stop(&ri.warmingUp)
	ri.WritesPerS, ri.ReadsPerS = writesPerS, readsPerS
	switch {
	case !ri.measured:
		ri.measured, ri.least = true, perS // A new planner must assume that it has lasted.
	case perS > 2*ri.least+rateNoise:
		ri.least = perS
		p.rising.start(&ri.rising, ri, p.now.Add(lastingAfter))
	default:
		ri.least = min(ri.least, perS)
	}
	ri.deriveRates()
}

// deriveRates derives ri.rates from what was reported.
func (ri *rangeInfo) deriveRates() {
	perS := ri.WritesPerS + ri.ReadsPerS
	if !ri.rising.running() || perS < ri.lasting {
		ri.lasting = perS
	}
	for k, now := range [kinds]float64{requests: perS, writes: ri.WritesPerS} {
		ri.rates[k] = rate{now: int64(rateScale * now)}
		if perS > 0 {
			ri.rates[k].lasting = int64(rateScale * now * (ri.lasting / perS))
		}
		ri.buckets[k] = bucketOf(ri.rates[k].now)
	}
}

// ageRates applies what the passing of time alone does to rates.
func (p *Planner) ageRates() {
	for ri := range p.warmingUp.expire(p.now) {
		p.change(ri, func() { p.setRates(ri, 0, 0) })
	}
	for ri := range p.rising.expire(p.now) {
		p.change(ri, ri.deriveRates)
	}
}

// on returns the traffic of one kind that ri brings to one of its nodes.
func (ri *rangeInfo) on(n *node, k kind) rate {
	if k == requests && n != ri.leader {
		return rate{}
	}
	return ri.rates[k]
}

// A fairShare says how much traffic of one kind each node should have.
//
// No placement evens out an outsize range, so each node's busiest range is left out if it is
// one. A fair share then lies between the means with and without such ranges. A node has too
// much only if that is so without its outsize range, and too little only if that is so with it.
type fairShare struct {
	kind
	with, without rate    // The mean traffic for each unit of part, with and without outsize ranges.
	mean, median  float64 // The expected traffic of a range. The median is at most the mean.
	unit          float64 // The amount of traffic in which closer measures errors.
	floor         float64 // Tolerances are fractions of a node's share, or of floor if that is more.
}

// part returns n's weight in the sharing out. Requests are shared equally, and writes as replicas are.
func (k kind) part(n *node) float64 {
	switch {
	case k == writes && !n.capped:
		return n.share
	case k == requests && n.leads() && !n.capped && !n.spared:
		return 1
	}
	return 0
}

// divideTraffic works out the fair shares of traffic.
func (p *Planner) divideTraffic() {
	r, w := p.share(requests, 1), p.share(writes, float64(p.copies))
	// Writes need be even only as far as they are a node's work.
	w.floor = max(w.floor, float64(r.with.now)/writeCost)
	w.unit += r.mean / float64(p.copies) / writeCost
	p.fair = [kinds]fairShare{requests: r, writes: w}
}

// share works out the fair share of a kind of traffic that falls on so many replicas of each range.
func (p *Planner) share(k kind, replicas float64) fairShare {
	// sum adds up the traffic of the nodes that share it, and also divides that by their parts.
	sum := func(traffic func(*node) rate) (all, each rate) {
		parts := slack
		for _, n := range p.nodes {
			if part := k.part(n); part > 0 {
				parts += part
				all.add(traffic(n), +1)
			}
		}
		return all, rate{int64(float64(all.now) / parts), int64(float64(all.lasting) / parts)}
	}
	all, each := sum(func(n *node) rate { return n.planned.traffic[k] })
	f := fairShare{kind: k, with: each, floor: leastRequests * rateScale}
	_, f.without = sum(f.ordinary)
	if all.now > 0 {
		f.mean = all.expected() / max(p.userRanges()*replicas, 1)
		f.median = min(p.byTraffic[k].above(p.userRanges()/2)*all.expected()/float64(all.now), f.mean)
		f.unit = f.mean
	}
	return f
}

// of returns n's fair share.
func (f *fairShare) of(n *node) float64 { return f.part(n) * float64(f.with.now) }

func (f *fairShare) surplus(n *node) float64 { return float64(n.planned.traffic[f.kind].now) - f.of(n) }

// closer returns how much sending the traffic of ri along h lowers the nodes' squared errors,
// when the source has count more ranges to spare than the target.
//
// The error is what would be left if the rest of those ranges were typical. With a haste of 0
// a typical range is an average one, so traffic keeps in step with the count. With a haste of 1
// it is the median one, so busy ranges go first, and quiet ones make up the count.
func (f *fairShare) closer(ri *rangeInfo, h hop, count, haste float64) float64 {
	surplus := func(n *node) float64 { return n.planned.traffic[f.kind].expected() - f.part(n)*f.with.expected() }
	typical := f.mean - haste*(f.mean-f.median)
	return closer(surplus(h.from)-surplus(h.to)-count*typical, ri.rates[f.kind].expected()-typical, f.unit)
}

// outsize returns the traffic of n's outsize range, or zero if it has none.
func (f *fairShare) outsize(n *node) int64 {
	if _, busiest := n.busiest[f.kind].largest(); busiest > outsizeShare*f.of(n) {
		return min(int64(busiest), n.planned.traffic[f.kind].now)
	}
	return 0
}

// ordinary returns n's traffic without its outsize range.
func (f *fairShare) ordinary(n *node) rate {
	all, outsize := n.planned.traffic[f.kind], f.outsize(n)
	return rate{all.now - outsize, max(all.lasting-outsize, 0)}
}

// off reports whether n's traffic is beyond a fraction of its share now, and whether the
// lasting part of it is too, on the same side.
func (f *fairShare) off(n *node, fraction float64) (now, lasting bool) {
	part, all, ordinary := f.part(n), n.planned.traffic[f.kind], f.ordinary(n)
	if part == 0 || f.of(n) < leastRequests*rateScale {
		return false, false
	}
	// by returns how far has is above the node's share, in multiples of the allowance.
	by := func(has, share int64) float64 {
		return (float64(has) - part*float64(share)) / (fraction * max(part*float64(share), f.floor))
	}
	if by(ordinary.now, f.with.now) > 1 {
		return true, by(ordinary.lasting, f.with.lasting) > 1
	}
	if by(all.now, f.without.now) < -1 {
		return true, by(all.lasting, f.without.lasting) < -1
	}
	return false, false
}

// A timer is a range's place in a timerList.
type timer struct {
	element   *list.Element
	ends      clock.Time
	rangeInfo *rangeInfo
}

func (t *timer) running() bool { return t.element != nil }

// A timerList holds timers of one length, so the first to start is the first to end.
type timerList struct{ list list.List }

func (l *timerList) start(t *timer, ri *rangeInfo, ends clock.Time) {
	l.stop(t)
	*t = timer{l.list.PushBack(t), ends, ri}
}

func (l *timerList) stop(t *timer) {
	if t.running() {
		l.list.Remove(t.element)
		t.element = nil
	}
}

// expire stops the timers that have ended, as many as one Plan has time for, and yields their ranges.
func (l *timerList) expire(now clock.Time) iter.Seq[*rangeInfo] {
	return func(yield func(*rangeInfo) bool) {
		for count := 0; l.list.Len() > 0 && count < visitsPerPlan/8; count++ {
			t := l.list.Front().Value.(*timer)
			if now < t.ends {
				return
			}
			l.stop(t)
			if !yield(t.rangeInfo) {
				return
			}
		}
	}
}
