package placement

import (
	"cmp"
	"container/list"
	"math"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
)

const (
	// Plan stops searching once it has looked at this many ranges, and as many
	// again for each 128 nodes.
	visitsPerPlan = 32 << 10

	// A search that found nothing waits this long.
	searchPause = time.Second
)

// A Planner holds a view of the cluster, and the operations that are pending.
//
// Invariants, which CheckInvariants checks along with those of rangeInfo:
//  1. nodes is sorted by ID, and holds the same nodes as byID.
//  2. unavailable, underReplicated, unhealed, unjudged, crowded, exposed and cover are the sums over all ranges.
type Planner struct {
	nodes  []*node // By ID.
	byID   map[ranges.NodeID]*node
	ranges map[ranges.RangeID]*rangeInfo
	system *rangeInfo            // It is repaired and drained, but has no part in shares or balance.
	queues [queueCount]list.List // Their elements are *rangeInfo.
	unpark int                   // How many parked ranges are to be classified again, because a node has changed.

	copysets copysetList

	zones     []*zone // Largest first.
	members   int
	copies    int // How many replicas each range should have.
	zoneLimit int // The most replicas of a range that belong in one zone.
	keptLimit int // See reviewKeptLimit. Zero if there is none.

	// crowded[n] counts the ranges that will have at most n replicas in any zone, and n in one, once
	// their moves are done. exposed[n] counts those that would lose n voters with a zone as they are.
	crowded, exposed [ranges.MaxCopies + 1]int

	cover       cover
	wasComplete bool // All ranges have been reported. Until then, totals are too partial to balance on.
	paused      bool
	Ration      Ration
	overloaded  bool
	manySlow    bool
	outage      bool // Some range was unavailable when this call of Plan began.

	deadAfter    time.Duration
	inheritUntil clock.Time

	sizes                             histogram // Of all user ranges, by their bytes.
	largest                           knownLargest
	byTraffic                         [kinds]histogram
	fair                              [kinds]fairShare
	rising, warmingUp                 timerList  // See demand.
	meanBytes                         float64    // The mean size of a replica.
	fullShare                         float64    // The largest share of replicas.
	steadyMeanBytes                   float64    // meanBytes when it last changed much,
	steadySince                       clock.Time // and when that was.
	emptyRanges                       int        // How many ranges were empty when filling last saw many get data.
	fillingUntil                      clock.Time
	rangeBytes                        float64 // The largest range has at least this many.
	leadersStuck                      bool    // No node above its share of leaders can reach one below.
	swappingBytes                     bool    // Swaps for bytes are under way.
	lastJoin, lastSilent              clock.Time
	burdensShiftUntil                 clock.Time // Leaders get this long to follow a change of burdens.
	nextLoadSwap                      clock.Time
	replicaBalancing, leaderBalancing balancingRun // Whether each count is being evened out.

	running, reserved, transfers int // Pending moves, follow-up moves, and pending leadership transfers.
	unavailable, underReplicated int
	unhealed, out                int
	unjudged                     int
	done                         int
	progress                     progress

	now clock.Time // The time that was passed to the current call.

	// How many ranges the current call of Plan has visited, and what it will return.
	visits int
	ops    []Operation
}

// New returns a planner that knows nothing yet.
func New() *Planner {
	return &Planner{
		byID:      map[ranges.NodeID]*node{},
		ranges:    map[ranges.RangeID]*rangeInfo{},
		copysets:  copysetList{byNodes: map[nodeSet]*copyset{}, untidy: true},
		copies:    ranges.Copies,
		zoneLimit: ranges.Copies,
		deadAfter: math.MaxInt64,
	}
}

// node returns the record of a node, which it creates if need be.
func (p *Planner) node(id ranges.NodeID) *node {
	n := p.byID[id]
	if n == nil {
		n = &node{Node: Node{ID: id, Health: Suspect}, window: window{moves: mostWindow}}
		at, _ := slices.BinarySearchFunc(p.nodes, id, func(n *node, id ranges.NodeID) int { return cmp.Compare(n.ID, id) })
		p.nodes, p.byID[id] = slices.Insert(p.nodes, at, n), n
	}
	return n
}

// SetNode adds a node or updates it. It is cheap if nothing changed. A node
// that is named by a range but was never set counts as Suspect. What the change
// means for the node's ranges is worked out by the following calls of Plan.
func (p *Planner) SetNode(now clock.Time, to Node) {
	n := p.node(to.ID)
	was := *n
	// Free space changes all the time, and alone is no reason to visit the node's ranges.
	n.Room, n.Strained, n.Outrun, n.Busy = to.Room, to.Strained, to.Outrun, to.Busy
	n.Late, n.Tight = to.Late, to.Tight
	if n.lacksRoom && n.Room.Free > was.Room.Free {
		n.lacksRoom, p.unpark = false, p.queues[parked].Len()
	}
	if n.known && n.Node == to && n.Room.NearlyFull() == was.Room.NearlyFull() {
		return
	}
	n.Node, n.known = to, true
	if was.known && was.Health != Live && n.Health == Live {
		n.recovered(now)
	}
	if was.Health == Live && n.Health != Live {
		p.lastSilent = now
	}
	if was.leads() && !n.leads() {
		n.troubledAt = now
	}
	if n.Slow && !was.Slow {
		n.slowSince = now
	}
	if n.member() && !was.member() && p.wasComplete {
		p.lastJoin = now
	}
	if n.member() != was.member() || n.Zone != was.Zone {
		p.groupZones()
		n.recount()
	}
	n.stale, p.unpark = len(n.ranges), p.queues[parked].Len()
}

// SetRange adds a range or updates it. Reports may come late, twice or out of
// order: older descriptors and leaders are ignored.
func (p *Planner) SetRange(now clock.Time, r ranges.Report) {
	p.now = now
	ri := p.rangeInfo(r.Desc.ID)
	p.change(ri, func() {
		p.learn(now, ri, r.Route)
		if r.Desc.Generation == ri.Desc.Generation && r.Leader == ri.Leader {
			if ri != p.system {
				p.largest.note(ri.Bytes, r.Bytes)
			}
			ri.Bytes, ri.Stuck = max(r.Bytes, 0), r.Stuck
			ri.Voters, ri.reportedBy = p.timeUnproven(ri, r.Voters), ri.leader
			p.countUnjudged(ri)
			p.setRates(ri, r.WritesPerS, r.ReadsPerS)
		}
	})
}

// SetRoute is SetRange for news without sizes or rates, which stay as they were.
func (p *Planner) SetRoute(now clock.Time, r ranges.Route) {
	p.now = now
	ri := p.rangeInfo(r.Desc.ID)
	p.change(ri, func() { p.learn(now, ri, r) })
}

// SetOut says whether a range that the planner knows commits nothing. That changes only the Summary.
func (p *Planner) SetOut(id ranges.RangeID, out bool) {
	ri := p.ranges[id]
	ri.out = out
	recount(&p.out, &ri.onlyOut, out && !ri.unavailable)
}

func (p *Planner) rangeInfo(id ranges.RangeID) *rangeInfo {
	ri := p.ranges[id]
	if ri == nil {
		ri = &rangeInfo{born: p.now, judged: p.wasComplete} // A later one is a part of a split.
		p.ranges[id] = ri
		if id == ranges.SystemRange {
			p.system = ri
		}
	}
	return ri
}

// learn merges a route into ri.
func (p *Planner) learn(now clock.Time, ri *rangeInfo, r ranges.Route) {
	was, led := ri.Route, ri.leader
	ri.Route, _ = was.Merge(r)
	if ri.Desc != was.Desc {
		p.cover.count(was.Desc, -1)
		p.cover.count(ri.Desc, +1)
		p.indexByNode(ri)
		p.followMove(now, ri, was.Desc)
	}
	ri.leader = p.byID[ri.Leader]
	if !ri.nodes.has(ri.leader) {
		ri.leader = nil
	}
	if ri != p.system {
		p.progress.passRequests(ri, led, ri.leader)
	}
	if was.Leader != 0 && ri.Leader != was.Leader {
		if ri.rates[requests].now > 0 {
			p.warmingUp.start(&ri.warmingUp, ri, now.Add(rateWarmUp))
		}
		if f := ri.pending; f != nil && f.kind == TransferLeader {
			ri.pending, ri.failures, ri.failedOn = nil, 0, nil
		}
	}
}

// userRanges returns how many ranges there are to share out.
func (p *Planner) userRanges() float64 {
	if p.system != nil {
		return float64(len(p.ranges) - 1)
	}
	return float64(len(p.ranges))
}

// SetPaused stops or resumes all moves but those that make up for a lost replica. Moves that have begun finish, and
// leaders still leave slow and draining nodes.
func (p *Planner) SetPaused(paused bool) { p.paused = paused }

// SetOverloaded says whether the cluster is overloaded. Swaps then wait, and leaders stay put: no
// node has room to relieve another, and a leadership transfer that times out costs an election. New
// and returning nodes are still filled, since they add capacity.
func (p *Planner) SetOverloaded(overloaded bool) { p.overloaded = overloaded }

// Plan returns the operations to send now, which the caller may keep. Urgent work
// goes first, and so has the first claim on the dockets.
func (p *Planner) Plan(now clock.Time) []Operation {
	p.now, p.visits, p.ops = now, 0, nil
	if !p.wasComplete && p.Complete() {
		p.wasComplete = true
		// To a new planner every node is new. Only an empty one has just joined.
		if slices.ContainsFunc(p.nodes, func(n *node) bool { return n.member() && len(n.ranges) == 0 }) {
			p.lastJoin = now
		}
	}
	p.reclassify()
	p.ageRates()
	p.chooseZoneLimit()
	p.reviewKeptLimit()
	p.watchPending()
	p.divideShares()
	p.narrowWindows(p.allRequests() > 0)
	p.limitMoving()
	p.followProgress()
	p.serve(evictingLeader, p.evictLeader)
	p.serve(repairing, p.replace)
	p.relieveSlowNodes()
	if p.wasComplete && !p.paused {
		p.serve(separating, p.replace)
	}
	if !p.paused {
		p.serve(draining, p.replace)
	}
	if p.wasComplete && !p.paused {
		p.mendStrays()
	}
	p.serve(followingUp, p.scheduleFollowUp)
	if p.wasComplete && !p.paused {
		p.serve(crowding, p.replace)
		p.balanceReplicas()
		p.balanceLeaders()
		p.planSwaps()
		bridging{p}.build()
	}
	return p.ops
}

// PlanEarly is Plan for while some nodes have yet to report their ranges. It orders only the repairs for
// which no node that is still unheard could be a much better target. If all have been heard,
// it also evens out the replicas, whose numbers need no reports, with the ranges that have been reported.
func (p *Planner) PlanEarly(now clock.Time, allHeard bool) []Operation {
	p.now, p.visits, p.ops = now, 0, nil
	p.reclassify()
	p.chooseZoneLimit()
	p.divideShares()
	p.narrowWindows(true)
	p.serve(repairing, func(ri *rangeInfo) {
		need := p.neededMove(ri)
		if ri.unavailable || need.removes || ri.reportedBy != ri.leader { // Its size must be known.
			return
		}
		h := hop{need.from, p.chooseReplacementTarget(ri, need)}
		if h.to != nil && h.to.accepts() && !h.to.Slow && !ri.nodes.staked(h) &&
			p.allowsMeanwhile(&ri.nodes, h) && !ri.cutOff(h.to, h.from) && ri.fitsDockets(p, h, need.claim()) {
			p.scheduleMove(ri, need.priority(), need.reason, h)
		}
	})
	if allHeard && p.Complete() && !p.paused {
		p.visits = max(p.visits, visitsPerPlan*(len(p.nodes)/128)) // The reports need the time more.
		p.watchPending()
		p.serve(draining, p.replace)
		p.mendStrays()
		p.serve(followingUp, p.scheduleFollowUp)
		p.balanceReplicas()
	}
	return p.ops
}

// outOfBudget reports whether this call of Plan has visited as many ranges as it may.
func (p *Planner) outOfBudget() bool { return p.visits > visitsPerPlan*(1+len(p.nodes)/128) }
