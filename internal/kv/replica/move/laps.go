package move

import (
	"cmp"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/replica/view"
)

// A follower keeps up if it has needed no more than promptLap for each of its last promptLaps.
const (
	promptLap  = 1500 * time.Millisecond
	promptLaps = 2
)

// laps time a follower. One lasts until it has stored and applied all that had committed when the lap began.
// Bytes cannot tell a far follower from a slow one, since its lag is the range's rate times its distance.
type laps struct {
	goal   ranges.Index
	began  clock.Time
	prompt int           // How many in a row.
	last   time.Duration // What the one before took.
	level  int           // How many in a row have been little longer than the one before, and at most a few promptLaps.
}

// timeFollowers ends the laps that are complete or overdue.
func (m *Mover) timeFollowers(now clock.Time) {
	for i := range m.Followers {
		f := &m.Followers[i]
		l := &m.copyTo(f).laps
		if l.began == 0 || f.Match == 0 || now.Sub(l.began) > promptLap {
			l.prompt = -1 // The present one does not count either. One that a snapshot ends says nothing of the log.
		}
		if min(f.Match, f.Applied) >= l.goal && m.Commit > l.goal {
			took := now.Sub(cmp.Or(l.began, now))
			if took > max(promptLap/2, l.last*3/2) {
				l.prompt = -1 // It is losing ground. Its first laps are short only because it began level.
			}
			if took > min(3*promptLap, l.last*3/2) || f.Match == 0 {
				l.level = -1
			}
			*l = laps{goal: m.Commit, began: now, prompt: l.prompt + 1, last: took, level: l.level + 1}
		}
	}
}

// keepsUp reports whether f lacks little of the log, in bytes or in time. A transfer of the leadership
// holds up writes until its successor has all, and so goes by bytes alone.
func (m *Mover) keepsUp(f *view.Follower) bool {
	return m.CaughtUp(f) || (f.Match >= m.Log.Truncated() && m.copyTo(f).laps.prompt >= promptLaps && !mutant.On("lag-judged-in-bytes"))
}

// dependable reports whether the range could count on a replica for its next write.
func (m *Mover) dependable(other ranges.Replica) bool {
	f := m.Follower(other.ID)
	return f == nil || (f.Peer.Fit() && f.Epoch == f.Peer.Epoch() && m.keepsUp(f))
}
