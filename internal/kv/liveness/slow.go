package liveness

import (
	"cmp"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A node that finds a long queue at a peer accuses it in its heartbeats.
// If the peer is too far behind to transfer its leaderships, the node also shuns it: the peer's heartbeats then renew
// no support, though they still confirm reads while it lasts. The support runs out just as if they were lost, so shunning
// cannot make a lease unsafe. A replica that finds no leader has the shunning suspended, which is
// a pardon. See journal/decisions/slow-nodes.md.
//
// Shunning costs the peer nothing until its support has run out. So it begins on suspicion, and the
// support runs out while the node makes sure. The peer is told only then, since it reacts at once.

// A node with no more peers than this probes all alike, since it needs each to compare the others with.
const fewPeers = 4

// Probe sends a probe to each peer if one is due, and returns when to call it next. logged
// is how far this node's log is durable. Probes follow writes, here or on a peer, so an idle
// cluster sends none. But they keep their own time, as a peer that has just written is awake.
func (t *Tracker) Probe(now clock.Time, logged uint64, send func(ranges.NodeID, *wire.Probe)) clock.Time {
	if t.probeAt == 0 && (logged != t.probedLog || t.reprobe) {
		const gap = clock.Time(health.ProbeGap)
		t.probeAt = now - now%gap + gap
	}
	if t.probeAt == 0 || now < t.probeAt {
		return cmp.Or(t.probeAt, clock.Never)
	}
	t.probedLog, t.reprobe, t.probeAt = logged, false, 0
	probe := &wire.Probe{Sent: now}
	for _, p := range t.order {
		if len(t.subjects) > fewPeers && p.unused(now) {
			continue
		}
		if p.shared > 0 && p.HeardLately(now) && (mutant.On("probes-overload-a-peer") || !p.delays.SkipProbe(now)) {
			p.delays.Probed(now)
			p.link.used.Store(false)
			p.link.probedAt = now
			p.Credit.Prompt.Probed(now)
			send(p.Node, probe)
		}
	}
	return clock.Never
}

// Answered takes the answer to a probe.
func (t *Tracker) Answered(from ranges.NodeID, answer *wire.Probe, now clock.Time) {
	p := t.Peer(from)
	p.delays.Answered(now, answer.Sent, answer.Sync)
	p.answeredProbe(answer, now)
}

// HeardLately reports whether p's heartbeats arrive, whatever they say.
func (p *Peer) HeardLately(now clock.Time) bool {
	return p.lastAt != 0 && now.Sub(p.lastAt) < SupportDuration
}

// compare finds which peers were slow to answer probes since its last call, and whether most
// peers find this node slow.
func (t *Tracker) compare(now clock.Time) {
	if now.Sub(t.comparedAt) < Interval/2 {
		return // This interval was cut short, and has too few probes.
	}
	subjects, accusers := t.subjects[:0], 0
	for _, p := range t.order {
		if p.shared == 0 || !p.HeardLately(now) {
			p.delays, p.last.Finds = health.Delays{}, health.Prompt
			continue
		}
		subjects = append(subjects, health.Subject{Delays: &p.delays, Weight: p.shared, HeardAt: p.lastAt})
		if mutant.On("pause-counts-many-times") {
			subjects[len(subjects)-1].HeardAt = now
		}
		t.reprobe = t.reprobe || p.delays.Owed() // The probe may have been lost.
		if p.Accuses() {
			accusers++
		}
	}
	t.subjects = subjects
	t.accused, t.slow = accusers > 0, t.most(func(p *Peer) bool { return p.last.Finds != health.Prompt })
	t.Commits.Slow = t.slow
	health.Compare(t.comparedAt, now, subjects, &t.Commits)
	t.comparedAt = now
}

// most reports whether most peers find a fault with this node, also if each counts by the ranges that it shares.
// Nodes that have just joined compare the others with each other, and so find every busy one slow.
func (t *Tracker) most(finds func(*Peer) bool) bool {
	observers, theirs, all := 0, 0, 0
	for _, p := range t.order {
		if p.shared > 0 && finds(p) {
			observers, theirs = observers+1, theirs+p.shared
		}
	}
	for _, s := range t.subjects {
		all += s.Weight
	}
	return health.Convicts(observers, len(t.subjects)) && 2*theirs >= all
}

// Slow reports whether this node finds p slow, or did a moment ago.
func (p *Peer) Slow() bool { return p.speed() != health.Prompt }

func (p *Peer) speed() health.Speed {
	if p.pace.lags() {
		return max(p.delays.Speed(), health.Slow)
	}
	return p.delays.Speed()
}

// behind reports whether p cannot be left to give up its leaderships by itself.
func (p *Peer) behind(now clock.Time) bool { return p.delays.Behind(now) || p.pace.lags() }

// Accuses reports whether p has said that it finds this node slow.
func (p *Peer) Accuses() bool { return p.last.Finds >= health.Slow }

// Shuns reports whether p has said that it lets its support for this node run out.
func (p *Peer) Shuns() bool { return p.last.Finds == health.Backlogged }

// Disowns reports whether p has said that it finds this node slow, and gives it no support.
func (p *Peer) Disowns() bool { return p.Accuses() && p.last.Epoch == 0 }

// Shunned reports whether this node lets its support for p run out.
func (t *Tracker) Shunned(p *Peer, now clock.Time) bool {
	if !p.behind(now) {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return !p.pardon.Holds(now) || !p.hears()
}

// hears reports whether p's heartbeats show that this node's reach it. Otherwise no pardon holds for p: it
// could not be part of this node's majority, and could not answer a follower that asks whether it still leads.
func (p *Peer) hears() bool { return p.Answers() || p.Accuses() }

// Finding returns what this node's heartbeats tell p of its speed.
func (t *Tracker) Finding(p *Peer, now clock.Time) health.Speed {
	if t.Shunned(p, now) {
		return p.speed()
	}
	return min(p.speed(), health.Slow)
}

// Pardon has this node support p for a while, however slow it is. Support that has ended
// begins again in a new epoch, as always.
func (t *Tracker) Pardon(p *Peer, now clock.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.behind(now) && !p.pardon.Holds(now) {
		p.pardon.Begin(now)
	}
}

// Slow reports whether most of its peers find this node slow, or did a moment ago.
func (t *Tracker) Slow() bool { return t.slow }

// Accused reports whether some peer finds this node slow.
func (t *Tracker) Accused() bool { return t.accused }

// ShunnedByMost reports whether most of its peers have said that they shun this node.
func (t *Tracker) ShunnedByMost() bool { return t.most((*Peer).Shuns) }
