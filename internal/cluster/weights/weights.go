// Package weights decides how much of its share of leaders each node should have, from how late its peers find it.
//
// No delay is slow in itself. A node is late only beside its peers, which cancels a stall that they share. Its weight
// falls at once only if they have ample room, since heirs with cold caches would otherwise be next. Near the limit it falls by steps.
// One node in twenty may lose weight for mild lateness, and among busy nodes all causes together take that of one in ten. See journal/decisions/weights.md.
//
// The package is pure, and a wrong weight costs time, never an answer. A new planner starts with none lowered.
package weights

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
)

const (
	// A node is late at lateFactor times its peers' usual delay, and at least margin more. The margin lets one be busy among idle ones.
	lateFactor = 2
	margin     = 2500 * time.Microsecond
	// It is a clear outlier if it is also at clearFactor times the latest of its peers, and grossly late at grossFactor times the usual.
	clearFactor = 1.5
	grossFactor = 6

	// An outlier loses all its weight once it has been one for surelyLate, which is longer than any one pause shows.
	surelyLate = 1500 * time.Millisecond
	// Another node loses a step of it every stepGap, once it has been late for longLate more than it has been prompt.
	longLate = 30 * time.Second
	step     = 0.25
	stepGap  = 4 * time.Second
	// A weight rises by the same steps. Each relapse doubles the gap between those, up to longestGap.
	longestGap = 4 * stepGap
	// For this long after a node's weight has begun to fall, its peers have cold caches and more to do, and
	// only gross or clearly greater lateness makes another an outlier. A node that is well for twice as long has no relapse.
	// If one node falls after another, the cause is noise that passes by itself. So each doubles the aftermath, up to mostDoublings times.
	aftermath     = time.Minute
	mostDoublings = 4

	// A node has no room if it is busier than mostBusy, and that shows: its delay or its median write is this long.
	// Loops batch their work, so they are busy long before they are full.
	mostBusy  = 0.75
	fullDelay = 25 * time.Millisecond
	fullWrite = 100 * time.Millisecond
	// Admission control holds an overloaded node near those lines, so an overload counts for this long after it last showed.
	overloadLasts = 10 * time.Second
)

// A Node is what one node last reported.
type Node struct {
	ID          ranges.NodeID
	Replicas    int
	MedianWrite time.Duration
	ranges.PeerView
}

// A Change is a node's weight beginning to fall, or becoming whole again.
type Change struct {
	Node   ranges.NodeID
	Reason string // For people.
}

// Weights holds the weight of each node. The zero Weights has them all whole.
type Weights struct {
	nodes      map[ranges.NodeID]*node
	reviewedAt clock.Time
	fellAt     clock.Time // When a whole weight last fell.
	fellLast   ranges.NodeID
	fellFor    time.Duration // The delay that that node had then.
	doublings  int
	overloadAt clock.Time // When most nodes last had no room.
}

type node struct {
	Node
	peers    []*node         // Those that have measured it,
	delays   []time.Duration // and what they found.
	backlogs int             // How many peers find it backlogged.
	accusing int             // The replicas of those, less the replicas of the others that have measured it.
	delay    time.Duration   // What most peers find, or zero if too few have measured it.

	lost         float64 // Of its weight.
	sick         bool
	lateFor      time.Duration // How much longer it has been late than prompt, up to longLate.
	outlierSince clock.Time
	steppedAt    clock.Time // When its weight last changed.
	lateAt       clock.Time // When it was last late.
	riseGap      time.Duration
	rising       bool // The last change of its weight was a rise.
}

// Of returns a node's weight, from 0 to 1, and whether it is grossly late or backlogged at this moment.
func (w *Weights) Of(id ranges.NodeID) (weight float64, sick bool) {
	if n := w.nodes[id]; n != nil {
		return 1 - n.lost, n.sick
	}
	return 1, false
}

// Delay returns how late most of a node's peers find it, or zero if too few have timed it.
func (w *Weights) Delay(id ranges.NodeID) time.Duration {
	if n := w.nodes[id]; n != nil {
		return n.delay
	}
	return 0
}

// Strained reports whether a node has no room for more work.
func (w *Weights) Strained(id ranges.NodeID) bool {
	return w.nodes[id] != nil && w.nodes[id].strained(fullDelay)
}

func (n *node) strained(delay time.Duration) bool {
	return n.Busy > mostBusy && (n.delay > delay || n.MedianWrite > fullWrite)
}

// Overloaded reports whether most nodes have lately had no room.
func (w *Weights) Overloaded(now clock.Time) bool { return within(w.overloadAt, now, overloadLasts) }

func within(since, now clock.Time, d time.Duration) bool { return since != 0 && now.Sub(since) < d }

// Review brings the weights up to date. Call it a few times a second with all members. A silent one should have only its ID.
func (w *Weights) Review(now clock.Time, reports []Node) (changes []Change) {
	nodes, elapsed := w.measure(reports), min(now.Sub(cmp.Or(w.reviewedAt, now)), time.Second)
	w.reviewedAt = now
	if !haveRoom(nodes, 2*fullDelay) { // That stops balancing, and so takes more than it does to lower no weight.
		w.overloadAt = now
	}
	allowed := max(len(nodes)/20, 1)
	kept := allowed // How many more nodes mild lateness may keep from getting their weight back.
	// How much more weight may be taken. Each fall lengthens the queues of the nodes that get its leaders, and those would be next.
	spare := float64(max(filled(nodes)/10, 2))
	for _, n := range nodes {
		if n.lost > 0 {
			allowed, spare = allowed-1, spare-n.lost
		}
	}
	for _, n := range nodes {
		was, f := n.lost, n.compare()
		if n.lost > 0 && f.late && !f.gross {
			f.late, f.outlier, kept = kept > 0, f.outlier && kept > 0, kept-1
		}
		f.room = haveRoom(n.peers, fullDelay) && !w.Overloaded(now)
		f.ample = f.room && f.usual <= fullDelay/4
		f.spare = spare
		if f.gross && f.latest <= margin { // Peers that have no queue at all will not be next.
			f.spare = 1
		}
		f.allowed = n.lost > 0 || allowed > 0
		f.outlier = f.gross || f.outlier && (w.outdoesLastFall(now, n) || f.allowed && (n.lost > 0 || !within(w.fellAt, now, aftermath<<w.doublings)))
		if mutant.On("weights-have-no-budget") {
			f.spare, f.ample = 1, f.room
		}
		n.weigh(now, elapsed, f)
		spare -= n.lost - was
		switch {
		case was == 0 && n.lost > 0:
			w.noteFall(now, n)
			allowed--
			changes = append(changes, Change{n.ID, "node is slow: " + n.why(f)})
		case was > 0 && n.lost == 0:
			changes = append(changes, Change{n.ID, "node is no longer slow"})
		}
	}
	return changes
}

// outdoesLastFall reports whether the node that fell last is well again, and n is clearly later than it was then.
// Noise that passes from node to node does not keep growing, so n need not wait for that one to get its weight back.
func (w *Weights) outdoesLastFall(now clock.Time, n *node) bool {
	last := w.nodes[w.fellLast]
	return last != nil && w.fellFor > 0 && !within(last.lateAt, now, surelyLate) && float64(n.delay) > clearFactor*float64(w.fellFor)
}

func (w *Weights) noteFall(now clock.Time, n *node) {
	if !within(w.fellAt, now, 2*aftermath<<w.doublings) {
		w.doublings = 0
	} else if n.ID != w.fellLast {
		w.doublings = min(w.doublings+1, mostDoublings)
	}
	w.fellAt, w.fellLast, w.fellFor = now, n.ID, n.delay
}

// measure works out each node's delay. An observer's own delay is in all that it measures, so one counts only if most agree.
func (w *Weights) measure(reports []Node) []*node {
	nodes, byID := make([]*node, len(reports)), make(map[ranges.NodeID]*node, len(reports))
	for i, r := range reports {
		n := w.nodes[r.ID]
		if n == nil {
			n = new(node)
		}
		n.Node, n.peers, n.delays, n.backlogs, n.accusing, n.delay = r, n.peers[:0], n.delays[:0], 0, 0, 0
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
				n.backlogs, n.accusing = n.backlogs+1, n.accusing+observer.Replicas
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

// filled returns how many nodes' worth of replicas there are. Nodes that have just joined can take no leaders, and so count for little.
func filled(nodes []*node) int {
	var sum, squares float64
	for _, n := range nodes {
		sum, squares = sum+float64(n.Replicas), squares+float64(n.Replicas*n.Replicas)
	}
	return int(math.Round(sum * sum / max(squares, 1)))
}

// haveRoom reports whether the nodes that could do more hold at least half of the replicas.
func haveRoom(nodes []*node, delay time.Duration) bool {
	all, full := 0, 0
	for _, n := range nodes {
		all += n.Replicas
		if n.strained(delay) {
			full += n.Replicas
		}
	}
	return 2*full <= all
}

// A finding is how a node compares with its peers at one moment.
type finding struct {
	usual, latest        time.Duration // Of its peers. The latter is only of those with a whole weight.
	late, outlier, gross bool
	backlogged           bool
	spare                float64 // How much weight it may lose.
	room, ample          bool    // Its peers could take some of its leaders, or all at once.
	allowed              bool    // Few enough other nodes have lost weight.
}

func (n *node) compare() (f finding) {
	f.backlogged = n.Peers > 0 && health.Convicts(n.backlogs, n.Peers) // Until it reports, they may be few of many.
	// Nodes that have just joined compare the others with each other, and so find every busy one behind.
	f.backlogged = f.backlogged && n.accusing >= 0
	peers := slices.DeleteFunc(slices.Clone(n.peers), func(p *node) bool { return p.delay == 0 })
	slices.SortFunc(peers, func(a, b *node) int { return cmp.Compare(a.delay, b.delay) })
	// The median goes by replicas, so that nodes which have just joined, and have nothing to do, do not set the standard.
	var all, below int
	for _, p := range peers {
		all += p.Replicas
	}
	for _, p := range peers {
		if 2*below < all {
			f.usual = p.delay
		}
		if p.lost == 0 {
			f.latest = p.delay
		}
		below += p.Replicas
	}
	f.late = f.usual > 0 && n.delay > max(lateFactor*f.usual, f.usual+margin)
	f.outlier = f.late && float64(n.delay) > clearFactor*float64(f.latest)
	f.gross = f.late && n.delay > grossFactor*max(f.usual, margin/2)
	return f
}

func (n *node) why(f finding) string {
	if f.backlogged {
		return fmt.Sprintf("%d of its %d peers find it far behind", n.backlogs, n.Peers)
	}
	const grain = 100 * time.Microsecond
	return fmt.Sprintf("its answers wait for %v, and its peers' for %v", n.delay.Round(grain), f.usual.Round(grain))
}

func (n *node) weigh(now clock.Time, elapsed time.Duration, f finding) {
	n.sick = f.gross || f.backlogged
	if n.sick || f.late {
		n.lateAt, n.lateFor = now, min(n.lateFor+elapsed, longLate)
	} else {
		n.lateFor = max(n.lateFor-elapsed, 0)
	}
	n.outlierSince = cmp.Or(n.outlierSince, now)
	if !f.outlier && !f.backlogged {
		n.outlierSince = 0
	}
	grave := f.backlogged || f.gross && f.room
	gap := stepGap
	if grave && f.room {
		gap = surelyLate
	}
	lasts := now.Sub(n.outlierSince) >= surelyLate
	switch {
	case f.ample && (f.backlogged || f.outlier && lasts) && f.spare >= 1-n.lost:
		n.lower(now, 1)
	case (grave && lasts || f.room && f.allowed && n.lateFor == longLate) && f.spare >= min(step, 1-n.lost) && now.Sub(n.steppedAt) >= gap:
		n.lower(now, step)
	case n.lost > 0 && now.Sub(n.steppedAt) >= n.riseGap && now.Sub(n.lateAt) >= 2*stepGap:
		n.lost, n.steppedAt, n.rising = n.lost-step, now, true
	}
}

// lower takes from n's weight. A node may look well only because it leads nothing, so it gets its weight back more slowly each time.
func (n *node) lower(now clock.Time, by float64) {
	switch {
	case n.lost == 0 && !within(n.steppedAt, now, 2*aftermath):
		n.riseGap = stepGap
	case n.rising:
		n.riseGap = min(2*n.riseGap, longestGap)
	}
	n.lost, n.steppedAt, n.rising = min(n.lost+by, 1), now, false
}
