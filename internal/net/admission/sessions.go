package admission

import (
	"maps"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// This file is the part of a Ledger that reserves sessions. Nothing can be forgotten within 6 s, so while
// a node is far over its budget for them, only their rate bounds them.

const (
	// pacedSessions is how many of the latest sessions are sure to be told from new ones.
	pacedSessions = 1 << 13

	// paceSlack makes up for connections that sleep for longer than they were asked to.
	paceSlack = 2 * Tick

	// A connection makes up for each wait for a turn in waitWeight times as long. So the lulls in which
	// sessions are not paced do not clear one that floods.
	waitWeight = 8

	// It floods while it has over floodAfter to make up for, and never has more than floodMemory.
	floodAfter  = 2 * time.Second
	floodMemory = 15 * time.Second
)

// A session is what a write may add to its range's memory.
type session struct {
	home ranges.RangeID
	id   wire.SessionID
}

type sessionTurns struct {
	last map[sessionQueue]clock.Time // The last turn that was given in each queue that is in use.

	// The turns that the latest sessions have taken. One that has dropped out only takes them again.
	latest, earlier map[session]int
}

// A sessionQueue has an equal part of the turns. A party's connections that keep waiting have their own, or
// a burst from another of its clients would wait behind all of them for each session.
type sessionQueue struct {
	party  Party
	floods bool
}

// A waitRecord is the time at which a connection will have made up for its waits for turns.
type waitRecord clock.Time

// SessionTurn returns how long c must wait before it starts req, or reads on. So each connection holds one
// turn at a time. The node needs gap between plain sessions, and that of req counts as weight of those.
//
// No wait is over MaxWait, or connections that take a turn and hang up would lengthen it without bound.
func (l *Ledger[T]) SessionTurn(c *Client, req *wire.Request, weight int, gap time.Duration) time.Duration {
	if gap == 0 || !req.Op.Remembered() {
		return 0
	}
	t, now := &l.sessions, l.now
	turns := t.owed(session{req.Range, req.ID.Session}, weight)
	if turns == 0 {
		return 0
	}
	idle := now.Add(-paceSlack)
	maps.DeleteFunc(t.last, func(_ sessionQueue, last clock.Time) bool { return last < idle })
	q := sessionQueue{c.Party, clock.Time(c.waited).Sub(now) > floodAfter}
	t.last[q] = max(t.last[q], idle)
	t.last[q] = min(t.last[q].Add(time.Duration(turns*len(t.last))*gap), now.Add(MaxWait))
	wait := max(t.last[q].Sub(now), 0)
	c.waited = waitRecord(min(max(clock.Time(c.waited), now).Add(waitWeight*wait), now.Add(floodMemory)))
	return wait
}

// owed returns how many turns a session must take to weigh so much, and counts them as taken.
func (t *sessionTurns) owed(s session, weight int) int {
	if t.last == nil {
		t.last = map[sessionQueue]clock.Time{}
	}
	taken := max(t.latest[s], t.earlier[s])
	if t.latest == nil || len(t.latest) >= pacedSessions {
		t.latest, t.earlier = map[session]int{}, t.latest
	}
	t.latest[s] = max(taken, weight)
	return max(weight-taken, 0)
}
