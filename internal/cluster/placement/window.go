package placement

import (
	"cmp"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/strain"
)

// Receivers pace bytes, but a move of a small range costs only CPU: four entries in its log, a new replica, and
// news for every node. So the number of moves at a node follows how promptly they begin. That takes a call to
// the leader, a commit and a report, and so is late if the range's nodes or the planner's own are behind.
const (
	// A move of pacedBytes or more is late after promptStart. A smaller one has nothing else to hold it back, and
	// is late sooner: clients wait in the same queues.
	promptStart = 500 * time.Millisecond
	pacedBytes  = 1 << 20

	leastWindow = 1
	firstWindow = 4
	mostWindow  = receiveDocketBytes / leastMoveBytes

	// However late moves begin, a window keeps one for each keptBytes of the mean range, up to keptWindow. The receiver paces
	// such ranges, and to move them is what ends an overload.
	keptBytes, keptWindow = 64 << 10, 8
)

// ReportsPerSecond is how many reports a planner gets from all nodes together, at most, unless they have a backlog.
const ReportsPerSecond = 2000

// A window is how many moves a node may be receiving at once. It may give up twice as many replicas.
type window struct {
	moves    int
	shrankAt clock.Time
	quickest time.Duration // Of all starts. To be far away is not to be late.
}

// note takes in that a move which was ordered at since has begun or failed, and how long it could take without being late.
func (w *window) note(since, now clock.Time, prompt time.Duration, least int) {
	switch took := now.Sub(since); {
	case took <= prompt-promptStart/10:
		w.moves = min(w.moves+1, mostWindow)
	case took > prompt && since >= w.shrankAt: // Earlier moves say nothing of the present window.
		w.moves, w.shrankAt = max(w.moves/int(1+took/prompt), least), now
	}
}

// admits reports whether one more move may join those that are pending. A range that is short of a copy does not wait for that.
func (w *window) admits(pending int, priority ranges.Priority) bool {
	return pending < w.moves || priority == ranges.Repair
}

// A Ration is a window for the whole cluster, once the planner's own node has been short of CPU. Each move makes news for
// it, and the windows of many nodes add up to more than it can then take in. The ration gains a move each second.
type Ration struct{ starvedAt clock.Time }

// NoteStarved has the ration begin again, from the least window.
func (r *Ration) NoteStarved(now clock.Time) { r.starvedAt = now }

func (r *Ration) admits(now clock.Time, pending int, priority ranges.Priority) bool {
	all := window{moves: leastWindow + int(now.Sub(r.starvedAt)/time.Second)}
	return r.starvedAt == 0 || all.admits(pending, priority)
}

// noteStart passes to the windows of a pending move's nodes how long it has taken to begin, or to fail.
func (ri *rangeInfo) noteStart(now clock.Time, p *Planner) {
	f := ri.pending
	if f.kind != Move {
		return
	}
	queues := promptStart/3 + promptStart*time.Duration(min(ri.Bytes, pacedBytes))/pacedBytes
	least := int(min(max(p.meanBytes/keptBytes, leastWindow), keptWindow))
	if now.Sub(f.since) >= moveExpiry { // An order that is never carried out shows more than lateness.
		least = leastWindow
	}
	unreported := time.Duration(p.members) * time.Second / ReportsPerSecond
	for _, n := range [...]*node{f.to, f.from} {
		if n != nil {
			w := &n.window
			w.quickest = min(cmp.Or(w.quickest, promptStart), max(now.Sub(f.since), 1))
			w.note(f.since, now, min(w.quickest+queues, promptStart)+unreported, least)
		}
	}
}

// narrowWindows has a large cluster of small ranges find out how many moves its clients can bear, whenever it does not know.
func (p *Planner) narrowWindows(mayHaveClients bool) {
	if p.members <= meshNodes || !mayHaveClients {
		return
	}
	first := max(firstWindow, int(mostWindow*min(p.meanBytes/pacedBytes, 1)))
	for _, n := range p.nodes {
		if n.window.quickest == 0 || p.running+p.reserved == 0 && !p.replicaBalancing.active {
			n.window.moves = min(n.window.moves, first)
		}
	}
}

// A move costs every voter of its range, and not only its source and its target. A node that was near its limit would fall
// behind as a growth begins, and refuse requests for as long as it lasted. So each has a limit on its ranges that move for balance.
const (
	// leastMoving is what a node without room bears all the same, since those moves are what relieves it.
	leastMoving = 16
	// One that is over half busy may have so many times as many in each second as in the last, and half of leastMoving more.
	movingGrowth = 1.25
)

// movingRanges counts a node's ranges that have a move under way or reserved.
type movingRanges struct {
	count, peak, limit int // The limit is zero if there is none.
	reviewedAt         clock.Time
}

// bearsMove reports whether one more of n's ranges may begin to move for balance.
func (n *node) bearsMove() bool { return n.moving.limit == 0 || n.moving.count < n.moving.limit }

// limitMoving brings those limits up to date. An overload has none: no node could relieve another, and only the moves end it.
func (p *Planner) limitMoving() {
	for _, n := range p.nodes {
		m := &n.moving
		m.peak = max(m.peak, m.count)
		switch full := n.Strained || n.Late; {
		case p.overloaded || !full && n.Busy <= strain.AmpleBusy:
			m.limit = 0
		case full:
			m.limit, m.peak, m.reviewedAt = leastMoving, 0, p.now
		case p.now.Sub(m.reviewedAt) >= time.Second || m.limit == 0:
			m.limit, m.peak, m.reviewedAt = max(int(movingGrowth*float64(m.peak))+leastMoving/2, leastMoving), 0, p.now
		}
		if m.limit == 0 {
			m.peak = m.count
		}
	}
}
