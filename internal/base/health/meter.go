package health

import (
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

// A Meter measures how promptly one position in a log follows another, such as what a
// follower has acknowledged and what its leader has appended. It times one entry, the
// target, at a time. When that is reached, the newest entry becomes the target. So it
// takes constant space, and sees a follower that advances steadily but falls ever further
// behind. The zero Meter is Unproven.
type Meter struct {
	done, target uint64
	since, due   clock.Time // When the target was chosen, and when it becomes late. due is zero if nothing is owed.
	movedAt      clock.Time // When done last rose, or something began to be owed.
	last         Verdict    // For the last target that was reached.
	proven       bool       // Some target has been reached.
}

// Observe takes in both positions. A new target is allowed limit. If done has risen, the
// result is how long the target had been owed by then.
func (m *Meter) Observe(now clock.Time, done, wanted uint64, limit time.Duration) (waited time.Duration) {
	if m.due == 0 {
		m.movedAt = now
	} else if done > m.done {
		waited, m.movedAt = now.Sub(m.since), now
	}
	m.done = done
	switch {
	case done >= wanted:
		m.due, m.last, m.proven = 0, OK, true
	case m.due == 0:
		m.target, m.since, m.due = wanted, now, now.Add(limit)
	case done >= m.target:
		m.last, m.proven = OK, true
		if now >= m.due {
			m.last = Lagging // Until it reaches a later target in time.
		}
		m.target, m.since, m.due = wanted, now, now.Add(limit)
	}
	return waited
}

// Excuse forgets the silence so far, because its cause is known and has ended.
func (m *Meter) Excuse(now clock.Time) { m.movedAt = now }

// Silence returns how long the position has stood still while something was owed.
func (m *Meter) Silence(now clock.Time) time.Duration {
	if m.due == 0 {
		return 0
	}
	return now.Sub(m.movedAt)
}

// Waited returns how long the target has been owed.
func (m *Meter) Waited(now clock.Time) time.Duration {
	if m.due == 0 {
		return 0
	}
	return now.Sub(m.since)
}

// Due returns when the verdict will change unless the target is reached, or zero if
// nothing is owed.
func (m *Meter) Due() clock.Time { return m.due }

// Verdict returns OK, Unproven, Lagging or Silent.
func (m *Meter) Verdict(now clock.Time) Verdict {
	switch late := m.due != 0 && now >= m.due; {
	case late && m.Silence(now) >= Probation:
		return Silent
	case late:
		return Lagging
	case !m.proven:
		return Unproven
	}
	return m.last
}
