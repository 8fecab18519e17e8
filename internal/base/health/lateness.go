package health

import (
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

const (
	latenessWindow  = 200 * time.Millisecond
	latenessWindows = 5

	// A leader commits without its own sync, so only this part of one counts.
	syncPart = 8
)

// Lateness is how late one peer has answered in the last second, for the planner to compare with other nodes. It is the
// median of five windows' longest delays: a node that lacks CPU for a quarter of the time is late in every window
// although most of its answers are not, while one pause is late in only one or two. The zero Lateness is ready for use.
type Lateness struct {
	windows [latenessWindows + 1]struct {
		number  clock.Time
		longest time.Duration
	}
}

// Note takes in an answer: how long it waited in queues, and how long a sync takes the peer.
func (l *Lateness) Note(now clock.Time, queue, sync time.Duration) {
	number := now / clock.Time(latenessWindow)
	w := &l.windows[uint64(number)%uint64(len(l.windows))]
	if w.number != number {
		w.number, w.longest = number, 0
	}
	w.longest = max(w.longest, queue+sync/syncPart, time.Microsecond)
}

// At returns the lateness as of the last whole window. It is zero if most windows had no answer.
func (l *Lateness) At(now clock.Time) time.Duration {
	var longest [latenessWindows]time.Duration
	for _, w := range l.windows {
		if age := now/clock.Time(latenessWindow) - w.number; age >= 1 && age <= latenessWindows {
			longest[age-1] = w.longest
		}
	}
	slices.Sort(longest[:])
	return longest[latenessWindows/2]
}
