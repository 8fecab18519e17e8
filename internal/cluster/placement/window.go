package placement

import (
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// Receivers pace bytes, but a move of a small range costs only CPU: four entries in its log, a new replica, and
// news for every node. So the number of moves at a node follows how promptly they begin. That takes a call to
// the leader, a commit and a report, and so is late if the range's nodes or the planner's own are behind.
const (
	promptStart = 500 * time.Millisecond

	leastWindow = 1
	mostWindow  = receiveDocketBytes / leastMoveBytes
)

// A window is how many moves a node may be receiving at once. It may give up twice as many replicas.
type window struct {
	moves    int
	shrankAt clock.Time
}

// note takes in how long a move that was ordered at since has taken to begin, or to fail.
func (w *window) note(since, now clock.Time) {
	if now.Sub(since) <= promptStart {
		w.moves = min(w.moves+1, mostWindow)
	} else if since >= w.shrankAt { // Earlier moves say nothing of the present window.
		w.moves, w.shrankAt = max(w.moves/int(1+now.Sub(since)/promptStart), leastWindow), now
	}
}

// admits reports whether one more move may join those that are pending. A range that is short of a copy does not wait for that.
func (w *window) admits(pending int, priority ranges.Priority) bool {
	return pending < w.moves || priority == ranges.Repair
}

// noteStart passes to the windows of a move's nodes how long it has taken to begin, or to fail.
func (f *pendingOp) noteStart(now clock.Time) {
	if f.kind != Move {
		return
	}
	for _, n := range [...]*node{f.to, f.from} {
		if n != nil {
			n.window.note(f.since, now)
		}
	}
}
