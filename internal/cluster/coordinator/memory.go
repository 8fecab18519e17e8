package coordinator

import (
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// A Memory is what one of a process's coordinators leaves for its next. The zero Memory is ready for use.
//
// Each change of planner loses the countdowns some time: what the old one had not saved, and the new one's start. If planners keep
// changing, that is most of it. But then the same few nodes take turns, and each can tell by its own clock how much has passed.
type Memory struct {
	mu         sync.Mutex
	countdowns map[ranges.NodeID]countdown // As the last coordinator began with them,
	at         clock.Time                  // and when.
}

// makeUp returns the saved countdowns with the time that they have lost since this process last resumed them.
func (m *Memory) makeUp(now clock.Time, saved map[ranges.NodeID]countdown, deadAfter time.Duration) map[ranges.NodeID]countdown {
	if m == nil {
		return saved
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	passed := now.Sub(m.at)
	advance := func(was, is time.Duration) time.Duration {
		// A shorter one may have ended meanwhile, and begun again. And an outage of the system range still counts against nobody.
		if was == 0 || is <= passed || was+passed-max(was, is) > suspectAfter {
			return is
		}
		return max(is, min(was+passed, deadAfter))
	}
	resumed := make(map[ranges.NodeID]countdown, len(saved))
	for id, cd := range saved {
		was := m.countdowns[id]
		missing := advance(was.Missing, cd.Missing)
		if was.Unseen > 0 && cd.Unseen > was.Unseen {
			cd.Unseen += missing - cd.Missing
		}
		cd.Suspect, cd.Missing = advance(was.Suspect, cd.Suspect), missing
		resumed[id] = cd
	}
	m.countdowns, m.at = resumed, now
	return resumed
}
