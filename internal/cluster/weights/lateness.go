package weights

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/strain"
)

const (
	// A node's line is lateFactor times its peers' usual delay, and at least margin more. The margin lets one be busy among idle ones.
	// It is tight half way there, and sick at sickFactor times the line.
	lateFactor, sickFactor = 3, 2
	margin                 = 2500 * time.Microsecond
	// A node that works for gatherBusy of its time gathers that work in rounds, which may add gatherMargin.
	gatherBusy, gatherMargin = 0.25, 6 * time.Millisecond
	// Uneven machines always have a latest, and hosts take cores now and then. So a node beyond its line is late only if its
	// clients suffer, or if relief costs nothing: its peers have no queue, or it is mildFactor times as late as idle ones within idleDelay.
	mildFactor, idleDelay = 5, health.Calm / 2
	// A sick node is stuck at the queue for which its peers would depose it.
	stuckDelay = time.Second

	// A node has no room if it is busier than mostBusy, and that shows: its delay is fullDelay, or its median write takes fullCall.
	// Loops batch their work, so they are busy long before they are full. Reads wait outside the loops, so for them fullCall is enough.
	mostBusy  = 0.75
	fullDelay = 25 * time.Millisecond
	fullCall  = 100 * time.Millisecond
)

// measures are what its peers have found of a node.
type measures struct {
	peers    []*node         // Those that have measured it,
	delays   []time.Duration // and what they found.
	accusers int             // How many peers accuse it.
	accusing int             // The replicas of those, less the replicas of the others that have measured it.
	delay    time.Duration   // What most peers find, or zero if too few have measured it.
}

// measure works out each node's delay. An observer's own delay is in all that it measures, so one counts only if most agree.
func (w *Weights) measure(reports []Node) []*node {
	nodes, byID := make([]*node, len(reports)), make(map[ranges.NodeID]*node, len(reports))
	for i, r := range reports {
		n := w.nodes[r.ID]
		if n == nil {
			n = new(node)
		}
		n.Node, n.measures = r, measures{peers: n.peers[:0], delays: n.delays[:0]}
		nodes[i], byID[r.ID] = n, n
	}
	w.nodes = byID
	for _, observer := range nodes {
		for _, d := range observer.Delays {
			if n := byID[d.Node]; n != nil {
				n.peers, n.delays = append(n.peers, observer), append(n.delays, d.Delay)
				if !slices.Contains(observer.Slow, n.ID) {
					n.accusing -= observer.Replicas
				}
			}
		}
		for _, id := range observer.Slow {
			if n := byID[id]; n != nil {
				n.accusers, n.accusing = n.accusers+1, n.accusing+observer.Replicas
			}
		}
	}
	for _, n := range nodes {
		slices.Sort(n.delays)
		if len(n.delays) >= 2 {
			n.delay = n.delays[(len(n.delays)-1)/2]
		}
	}
	return nodes
}

func (n *node) strained(delay time.Duration) bool {
	return n.Busy > mostBusy && (n.delay > delay || n.MedianWrite > fullCall) || n.readsWait(fullCall)
}

// readsWait reports whether many of n's reads take over limit. One that takes no longer than a write may only have had far to go.
func (n *node) readsWait(limit time.Duration) bool { return n.SlowRead > max(limit, n.MedianWrite) }

// A finding is how a node compares with its peers at one moment.
type finding struct {
	usual                    time.Duration // The delay of its peers.
	tight, late, sick, stuck bool          // See Standing.
	accused                  bool          // By most peers.
	lateReads                bool
	outrun                   bool
	ample                    bool // Its peers have so much room that it need not be relieved by degrees.
}

func (n *node) compare(usualWrite, usualRead time.Duration) (f finding) {
	f.accused = n.Peers > 0 && health.Convicts(n.accusers, n.Peers) // Until it reports, they may be few of many.
	// Nodes that have just joined compare the others with each other, and so find every busy one behind.
	f.accused = f.accused && n.accusing >= 0
	f.usual, f.outrun = n.peersDelay(), n.MedianWrite > max(fullCall, lateFactor*usualWrite)
	gathering := time.Duration(min(n.Busy/gatherBusy, 1) * float64(gatherMargin))
	line := max(lateFactor*f.usual, f.usual+margin+gathering)
	over := func(d time.Duration) bool { return f.usual > 0 && n.delay > d }

	far, idle := f.accused || over(sickFactor*line), f.usual <= health.Calm && n.peersAreIdle()
	suffers := n.delay > fullCall || n.strained(fullDelay) || f.outrun
	free := f.usual <= margin || idle && f.usual <= idleDelay && over(mildFactor*f.usual)
	behind := f.accused || over(line) && (free || suffers && (far || f.usual < fullDelay))
	f.lateReads = n.readsWait(max(fullCall, lateFactor*usualRead))

	f.late, f.sick = behind || f.lateReads, behind && far
	f.stuck = f.sick && (n.delay > stuckDelay || mutant.On("sick-node-is-evicted"))
	f.tight = f.late || over((f.usual+line)/2) || n.readsWait(max(fullDelay, lateFactor*usualRead))
	f.ample = behind && f.usual <= margin || f.sick && idle && (f.accused || free || n.delay > fullCall)
	return f
}

// peersDelay returns the median delay of n's peers, by their replicas. Nodes that have just joined have little to do, and however
// many they are, they must not set the standard. So a peer counts only with half as many replicas as n has, or as its fullest peer.
func (n *node) peersDelay() (median time.Duration) {
	peers := slices.DeleteFunc(slices.Clone(n.peers), func(p *node) bool { return p.delay == 0 })
	var fullest, all, below int
	for _, p := range peers {
		fullest = max(fullest, p.Replicas)
	}
	peers = slices.DeleteFunc(peers, func(p *node) bool { return 2*p.Replicas < min(n.Replicas, fullest) })
	slices.SortFunc(peers, func(a, b *node) int { return cmp.Compare(a.delay, b.delay) })
	for _, p := range peers {
		all += p.Replicas
	}
	for _, p := range peers {
		if 2*below < all {
			median = p.delay
		}
		below += p.Replicas
	}
	return median
}

// peersAreIdle reports whether those that are at most half busy hold most of the replicas of n's peers.
func (n *node) peersAreIdle() bool {
	all, busy := 0, 0
	for _, p := range n.peers {
		all += p.Replicas
		if p.Busy > strain.AmpleBusy {
			busy += p.Replicas
		}
	}
	return 2*busy < all
}

func (n *node) why(usualRead time.Duration) string {
	const grain = 100 * time.Microsecond
	switch {
	case n.accused:
		return fmt.Sprintf("%d of its %d peers find it far behind", n.accusers, n.Peers)
	case n.lateReads:
		return fmt.Sprintf("a tenth of its reads take over %v, and of other nodes' %v", n.SlowRead.Round(grain), usualRead.Round(grain))
	}
	return fmt.Sprintf("its answers wait for %v, and its peers' for %v", n.delay.Round(grain), n.usual.Round(grain))
}
