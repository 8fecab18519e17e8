package liveness

import (
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

// A node that is short of CPU hears everything late, and cannot tell that from a fault of its peers. If it acted on its timeouts, each
// of its ranges would add an election to the work, and it would never catch up. So it waits longer by a slack, which follows how
// late its own ticks are. No lease is lengthened by it. See journal/bugs/election-storms-end-slowly.md.
const (
	// A tick that is no later than this is on time.
	punctual = Interval / 8

	// An election takes about so many turns of one node or another, and each may be as late as the tick.
	turnsPerElection = 8

	// pauseSlack is the most that one pause earns, however long. Only lateness that goes on earns more, up to maxSlack.
	pauseSlack = 2 * Interval
	maxSlack   = 10 * time.Second

	// A node that has been on time for this long has no slack. Amid a storm, one that waits for the others can be on time for a second.
	recoveredAfter = 10 * Interval
)

// Slack returns how much longer than usual this node should wait before it concludes anything from silence.
// It is zero on a node that has the CPU that it needs.
func (t *Tracker) Slack() time.Duration { return time.Duration(max(t.slack.Load(), t.crowding.Load())) }

// Starvation returns the part of Slack that no single pause explains. Any goroutine may call it.
func (t *Tracker) Starvation() time.Duration { return max(t.Slack()-pauseSlack, 0) }

// RecentStarvation is Starvation for work that no range waits for. It outlasts a crowd, which
// that work would bring back if all nodes resumed it at once. Any goroutine may call it.
func (t *Tracker) RecentStarvation() time.Duration {
	return max(t.Starvation(), time.Duration(t.crowded.Load())-pauseSlack)
}

// NextLook returns when to look again at a timeout that ends at limit, but for Slack. That is no later than now if it has run out.
// The slack may end long before it is used up, so no wait counts on more than a part of it.
func (t *Tracker) NextLook(limit, now clock.Time) clock.Time {
	return min(limit.Add(t.Slack()), max(limit, now).Add(pauseSlack))
}

// SetCrowding takes how long work has lately waited for a core, if the system says. Slack is at least
// that, until the crowd is gone. Any goroutine may call it.
func (t *Tracker) SetCrowding(wait time.Duration, gone bool) {
	wait = min(wait, maxSlack)
	t.crowded.Store(int64(wait))
	if gone {
		wait = 0
	}
	t.crowding.Store(int64(wait))
}

// noteLateness takes how late an interval has begun.
func (t *Tracker) noteLateness(late time.Duration, now clock.Time) {
	if late > punctual {
		t.lateAt = now
	}
	slack := nextSlack(time.Duration(t.slack.Load()), late)
	if now.Sub(t.lateAt) >= recoveredAfter {
		slack = 0
	}
	t.slack.Store(int64(slack))
}

// nextSlack returns the slack after an interval that began so late.
func nextSlack(slack, late time.Duration) time.Duration {
	earned := min(turnsPerElection*(late-punctual), 2*slack+pauseSlack, maxSlack)
	return max(earned, slack-slack/8-punctual, 0)
}

// A tardiness is the slack that a peer has earned, as the gaps between its heartbeats show.
type tardiness struct {
	slack time.Duration
	since clock.Time // When it was last worked out, on the peer's clock.
}

// hear takes the times at which the peer sent two heartbeats that have arrived in a row.
func (d *tardiness) hear(previous, sent clock.Time) {
	if sent.Sub(d.since) >= Interval {
		d.slack, d.since = nextSlack(d.slack, sent.Sub(previous)-Interval), sent
	}
}

// outwaited reports whether to end the support for p. Slack allows for two things: that p's heartbeats wait in this node's queues,
// and that p is as starved as this node. Another peer's answer rules out the first, and p's own heartbeats have shown the second.
func (t *Tracker) outwaited(p *Peer, now clock.Time) bool {
	theirs := max(p.tardiness.slack/2, time.Duration(t.crowding.Load())) // A heartbeat takes fewer turns than an election.
	return now >= p.givenUntil.Add(t.Slack()) || t.Starvation() > 0 && min(now, t.readThrough) >= p.lastAt.Add(SupportDuration+theirs)
}
