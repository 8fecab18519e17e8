package placement

import (
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
)

const (
	// A move takes up its range's size of a window, and at least leastMoveBytes.
	// So a node receives 48 small ranges at a time, or three large ones. The
	// receiver sets the pace; the window only has to keep its queue from running
	// dry between two reports, without pinning logs for moves that must wait.
	receiveWindowBytes = 768 << 20
	sendWindowBytes    = 2 * receiveWindowBytes
	leastMoveBytes     = 16 << 20

	// Leader transfers in flight at one node: for balance, and to flee it.
	transferWindow = 16
	evictionWindow = 512

	// A node gets no leaders until it has had time to catch up. One that was
	// slow waits longer, since it may only look well because it leads nothing.
	// Each relapse doubles the wait. See node.recovered.
	afterSuspect = 2 * time.Second
	afterSlow    = 8 * time.Second
	longestWait  = 32 * time.Second

	// A node that is slow for less than this keeps its share of replicas.
	// Otherwise others would take that share, only to hand it back.
	slowGrace = 30 * time.Second

	// A slow node sheds leaders by itself until it keeps up. If it is still slow after this
	// long, it loses the rest, and a range with two such nodes moves one replica.
	longSlowAfter = 6 * time.Second
)

// A weight is an amount of each thing that is evened out.
type weight struct {
	replicas, leaders, bytes int64
	traffic                  [kinds]rate
}

// A node is a Node, with what it holds and what it should hold.
type node struct {
	Node
	known      bool          // SetNode has named it.
	zone       *zone         // Nil unless it is a member.
	slowSince  clock.Time    // Meaningful while Slow.
	longSlow   bool          // It has been slow for longSlowAfter.
	spared     bool          // It is slow, or was and has not yet got its leaders back.
	leadsFrom  clock.Time    // It gets no leaders before this.
	wait       time.Duration // The latest that led to leadsFrom.
	troubledAt clock.Time    // When it last stopped being fit to lead.
	lacksRoom  bool          // Some range would have been sent to it, had it fitted.

	ranges []*rangeInfo // The ranges whose descriptors name it, in no order.
	cursor int          // Where sampling goes on in ranges.
	stale  int          // ranges[:stale] have not been classified since it changed.

	verdicts  ranges.NodeVerdicts // Its own, on other nodes.
	absences  absences
	inherited clock.Time // Since when an earlier planner found voters missing here, or zero.

	held          weight           // As reported.
	writes, reads int64            // Per 1,000 s, so that sums do not drift.
	planned       weight           // Once everything in flight or reserved is done.
	peers         []peer           // By planned replicas.
	busiest       [kinds]histogram // Of its planned ranges, by their traffic.

	share       float64 // Of replicas.
	leaderShare float64
	capped      bool // Its share is what it has, because it can take no more.

	receiving, sending, reserved int64 // Window bytes.
	incoming, outgoing           int   // Moves.
	transfers                    int

	// A search that found nothing is not repeated before these times.
	nextMoveSearch, nextTransferSearch, nextSwapSearch clock.Time
	// Since when it has been off its share, or zero.
	bytesOffSince, requestsOffSince clock.Time
	noSwap                          bool // Its requests are off, and the last search found no swap for them.
	lastingOffSince                 [kinds]clock.Time
}

// A peer is a node with which another has ranges in common.
type peer struct {
	node   *node
	shared int
}

// member reports whether n is meant to hold replicas.
func (n *node) member() bool { return n.known && n.Health != Dead && !n.Draining }

// accepts reports whether n can take replicas other than for repair.
func (n *node) accepts() bool { return n.member() && n.Health == Live && !n.Room.NearlyFull() }

// hasRoom reports whether n's disk would accept a move of ri.
func (n *node) hasRoom(ri *rangeInfo, priority ranges.Priority) bool {
	return n.Room == ranges.Room{} || ri.Bytes <= n.Room.ForMove(priority)
}

// takesForBalance reports whether n should take a replica for the sake of balance.
func (n *node) takesForBalance() bool { return n.accepts() && !n.Slow }

// leads reports whether n is meant to hold leaders.
func (n *node) leads() bool { return n.member() && n.Health == Live && !n.Slow }

// mustShedLeaders reports whether n's leaders should be taken from it.
func (n *node) mustShedLeaders() bool { return !n.member() || n.Health != Live || n.longSlow }

func (n *node) takesLeaders(now clock.Time) bool { return n.leads() && now >= n.leadsFrom }

// recovered notes that n's trouble has ended, and keeps leaders from it for at least so long.
// If it had been given leaders again since its last trouble, and that was lately, it waits
// twice as long as it did then.
func (n *node) recovered(now clock.Time, least time.Duration) {
	if well := n.troubledAt.Sub(n.leadsFrom); well > 2*longestWait {
		n.wait = 0
	} else if well >= 0 {
		n.wait *= 2
	}
	n.wait = min(max(n.wait, least), longestWait)
	n.leadsFrom = now.Add(n.wait)
}

func (n *node) surplus() float64       { return float64(n.planned.replicas) - n.share }
func (n *node) leaderSurplus() float64 { return float64(n.planned.leaders) - n.leaderShare }

func (n *node) peerIndex(other *node) int {
	return slices.IndexFunc(n.peers, func(p peer) bool { return p.node == other })
}

func (n *node) hasPeer(other *node) bool { return n.peerIndex(other) >= 0 }

// link counts delta more ranges in common with other.
func (n *node) link(other *node, delta int) {
	i := n.peerIndex(other)
	if i < 0 {
		i, n.peers = len(n.peers), append(n.peers, peer{node: other})
	}
	n.peers[i].shared += delta
	if n.peers[i].shared == 0 {
		n.peers = slices.Delete(n.peers, i, i+1)
	}
}

// fits reports whether a window has room. An empty one takes a range of any size.
func fits(used, cost, window int64) bool { return used == 0 || used+cost <= window }

// sample shows visit up to limit of n's ranges, until it returns false.
//
// It strides through them, because neighbouring keys get hot together and must
// not all be sent to one node. The stride is a prime above any length, so
// successive calls reach every range before they repeat one.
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
