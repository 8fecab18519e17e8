package placement

import (
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
)

const (
	// A move takes up as much of a docket as its range has bytes, and at least leastMoveBytes. So a
	// node receives 48 small ranges at a time, or three large ones. The receiver paces the snapshots.
	// The docket only has to keep the receiver's queue from running dry between two reports, without
	// pinning logs for moves that must wait.
	receiveDocketBytes = 768 << 20
	sendDocketBytes    = 2 * receiveDocketBytes
	leastMoveBytes     = 16 << 20

	// The most leadership transfers that may be pending at one node: at an heir or to even out leaders, and to take
	// them from a slow or draining node.
	transferDocket = 16
	evictionDocket = 512

	// A node gets no leaders until it has had time to catch up. Each relapse doubles the wait. See node.recovered.
	afterSuspect = 2 * time.Second
	longestWait  = 32 * time.Second

	// A node that is slow for less than this keeps its share of replicas.
	// Otherwise others would take that share, only to hand it back.
	slowGrace = 30 * time.Second

	// A small range with two nodes that have been slow for this long moves one replica.
	longSlowAfter = 6 * time.Second
)

// A holding is an amount of each thing that is evened out.
type holding struct {
	replicas, leaders, bytes int64
	traffic                  [kinds]rate
}

// A node is a Node, with what it holds and what it should hold. See rangeInfo for the invariants.
type node struct {
	Node
	known      bool          // SetNode has been called for it.
	zone       *zone         // Nil unless it is a member.
	slowSince  clock.Time    // Meaningful while Slow.
	longSlow   bool          // It has been slow for longSlowAfter.
	stillSlow  bool          // It has been slow for slowGrace.
	spared     bool          // Its weight is below 1, or was and it has not yet got its leaders back. It has no share of requests.
	leadsFrom  clock.Time    // It gets no leaders before this.
	wait       time.Duration // The delay from which leadsFrom was last set.
	troubledAt clock.Time    // When it last stopped being fit to lead.
	lacksRoom  bool          // Some range would have been sent to it, had it fitted.

	ranges []*rangeInfo // The ranges whose descriptors name it, in no order.
	cursor int          // The index in ranges at which sample goes on.
	stale  int          // ranges[:stale] have not been classified since this node changed.

	recounting bool // Some of those are still counted by an earlier number of replicas, or by earlier zones.

	verdicts  ranges.NodeVerdicts // What this node, as a leader, says of other nodes.
	absences  absences
	inherited inheritance
	unproven  unprovenVoter // See longestUnproven.

	held     holding          // What it has now, as reported.
	arriving holding          // The part of held that is still being copied to it.
	planned  holding          // What it will have once all pending and follow-up operations are done.
	peers    peerList         // Its peers once those are done.
	busiest  [kinds]histogram // Of its planned ranges, by their traffic.

	copysets []*copyset // The listed ones that it is in,
	partners peerList   // and their other nodes.

	share        float64 // How many replicas it should have.
	leaderShare  float64
	plainShare   float64 // Of leaders, if all weights were whole and no node had a burden.
	evenShare    float64 // Of leaders, if a leadership could pass between any two nodes.
	burden       burden
	outmatchedAt int64 // The requests that it served of the last burden that it passed on, or zero.
	capped       bool  // Its share is less than a full one, because it can take no more.
	disk         disk
	gain         gain

	receiving, sending, reserved int64 // Bytes of its dockets that pending moves take up, and of follow-up moves to it.
	window                       window
	moving                       movingRanges
	incoming, outgoing           int // Pending moves.
	transfers                    int // Pending leadership transfers, to or from it,
	handing                      int // and those of them that are from it.

	// A search that found nothing is not repeated before these times.
	nextMoveSearch, nextTransferSearch, nextSwapSearch, nextReliefSearch clock.Time
	// Since when it has been off its share, or zero.
	bytesOffSince, requestsOffSince clock.Time
	maroonedSince                   clock.Time // See bridge.go.
	noSwap                          bool       // Its requests are off, and the last search found no swap for them.
	lastingOffSince                 [kinds]clock.Time
}

// member reports whether n is meant to hold replicas.
func (n *node) member() bool { return n.known && n.Health != Dead && !n.Draining }

// accepts reports whether n is up, and has the room to take replicas other than for repair.
func (n *node) accepts() bool { return n.member() && n.Health == Live && !n.Room.NearlyFull() }

// hasRoom reports whether n's disk would accept a move of ri.
func (n *node) hasRoom(ri *rangeInfo, priority ranges.Priority) bool {
	return n.Room == ranges.Room{} || ri.Bytes <= n.Room.ForMove(priority)
}

// takesForBalance reports whether n should take a replica for the sake of balance.
func (n *node) takesForBalance() bool { return n.accepts() && !n.Slow && !n.Provisional }

// leads reports whether n is meant to hold leaders.
func (n *node) leads() bool { return n.member() && n.Health == Live && n.weight() > 0 }

// weight returns the part of its share of leaders that n should have.
func (n *node) weight() float64 {
	if n.Slow || n.Stuck {
		return 0
	}
	return 1 - n.Handicap
}

// mustShed reports whether a leadership must be taken from n, whether or not its heir has room. A stuck node keeps that of the system
// range, because being the planner may be what makes it so.
func (n *node) mustShed(system bool) bool {
	return !n.member() || n.Health != Live || n.Stuck && !system
}

func (n *node) takesLeaders(now clock.Time) bool {
	return n.leads() && !(n.Late && n.Handicap > 0) && now >= n.leadsFrom
}

// recovered notes that n's trouble has ended, and keeps leaders from it for a while.
// If it had been given leaders again since its last trouble, and that was lately, it waits
// twice as long as it did then.
func (n *node) recovered(now clock.Time) {
	if well := n.troubledAt.Sub(n.leadsFrom); well > 2*longestWait {
		n.wait = 0
	} else if well >= 0 {
		n.wait *= 2
	}
	n.wait = min(max(n.wait, afterSuspect), longestWait)
	n.leadsFrom = now.Add(n.wait)
}

func (n *node) surplus() float64       { return float64(n.planned.replicas) - n.share }
func (n *node) leaderSurplus() float64 { return float64(n.planned.leaders) - n.leaderShare }

func (n *node) hasPeer(other *node) bool { return n.peers.has(other) }

// fits reports whether a docket has room. An empty one takes a range of any size.
func fits(used, cost, docket int64) bool { return used == 0 || used+cost <= docket }

// sample calls visit with up to limit of n's ranges, until visit returns false.
//
// It strides through the ranges, because neighbouring keys get hot together and must not all be
// sent to one node. The stride is a prime above any length, so successive calls reach every range
// before they repeat one.
func (p *Planner) sample(n *node, limit int, visit func(*rangeInfo) bool) {
	const stride = 2654435761
	size := len(n.ranges)
	for range min(limit, size) {
		n.cursor = int((int64(n.cursor) + stride) % int64(size))
		p.visits++
		if !visit(n.ranges[n.cursor]) {
			return
		}
	}
}

// id returns zero for no node.
func (n *node) id() ranges.NodeID {
	if n == nil {
		return 0
	}
	return n.ID
}
