package liveness

import (
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// A node that abstains because its followers ignored it must not find out by leading whether they still would.
// So when its time is up it sends its peers a trial, which meets the same fate as an append, and it goes on
// abstaining until half of the live ones have answered. See journal/bugs/mute-node-is-made-leader-again.md.

const (
	// trialWithin is how soon an answer must come, as a follower's must.
	trialWithin = 2 * time.Second

	// trialGap is the time between trials. It is long, as one that is lost may hold up the answers to forwarded reads.
	trialGap = 10 * time.Second

	// jamLasts is how long a connection's timeout is taken as news. A link that is still jammed times out again sooner.
	jamLasts = 10 * time.Second
)

// Try sends a trial to each peer if one is due.
// Callers must call it with each Tick.
func (t *Tracker) Try(now clock.Time, send func(to ranges.NodeID, sent clock.Time)) {
	if !t.untried || t.abstention.Holds(now) {
		return
	}
	live, passed := 0, 0
	for _, p := range t.order {
		if p.shared > 0 && p.Answers() {
			live++
			if t.triedAt != 0 && p.passedTrial == t.triedAt {
				passed++
			}
		}
	}
	switch {
	case passed > 0 && 2*passed >= live:
		t.untried = false
		t.Hasten(now)
	case live > 0 && (t.triedAt == 0 || now.Sub(t.triedAt) >= trialGap):
		t.triedAt = now
		for _, p := range t.order {
			if p.shared > 0 {
				send(p.Node, now)
			}
		}
	}
}

// TimedOut takes the news that Raft's messages did not reach a peer. If its heartbeats arrive, and most peers find this node slow,
// the fault is its own. It may have lost its leaderships before any follower could ignore it, so it is held to a trial all the same.
func (t *Tracker) TimedOut(peer ranges.NodeID, now clock.Time) {
	if !t.Peer(peer).HeardLately(now) {
		return
	}
	t.jammedUntil = now.Add(jamLasts)
	if t.slow && !t.untried {
		t.Abstain(now)
	}
}

// Jammed takes the news that a peer's messages did not reach this node. That says nothing of its own, so it needs no trial.
// After a restart, the news may come before the peer's first heartbeat.
func (t *Tracker) Jammed(now clock.Time) { t.jammedUntil = now.Add(jamLasts) }

// Narrow reports whether Raft's messages should go in small packets where large ones seem to be lost. They should while this
// node awaits a trial, since a range may need its longer log. They also should if a link has jammed, for as long as some
// peer is in trouble: a range may need that link, and no leader is ignored where not even votes pass. Call it with each Tick.
func (t *Tracker) Narrow(now clock.Time) bool {
	t.needsJammed = (t.needsJammed || now < t.jammedUntil) && t.Troubled()
	return t.untried || t.needsJammed
}

// Troubled reports whether some peer that shares a range is in trouble, so that the range may need the links to all its others.
func (t *Tracker) Troubled() bool {
	return slices.ContainsFunc(t.order, func(p *Peer) bool { return p.shared > 0 && p.Trouble() != health.OK })
}

// Passed takes the answer to the trial that left at sent.
func (t *Tracker) Passed(from ranges.NodeID, sent, now clock.Time) {
	if sent == t.triedAt && now.Sub(sent) < trialWithin {
		t.Peer(from).passedTrial = sent
	}
}
