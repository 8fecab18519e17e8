package liveness

import (
	"cmp"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// probesPerGap is how many probes a node sends in a health.ProbeGap, however many peers it has, until they are as rare as heartbeats.
const probesPerGap = 4

// Probe sends the probes that are due, and returns when to call it next. logged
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
	busyGap := health.ProbeGap * time.Duration(1+(len(t.links)-1)/probesPerGap)
	for _, p := range t.order {
		gap, taken := busyGap, p.taken.Load()
		if taken < p.takenAtProbe+2 { // One may be the peer's own probe.
			gap *= 7
		}
		if p.watched(now) && p.link.WantsProbe(now, min(gap, Interval)) {
			p.link.Probed(now)
			p.Credit.Prompt.Probed(now)
			p.takenAtProbe = taken
			send(p.Node, probe)
		}
	}
	return clock.Never
}

// Took notes that a probe or a replica's message has come from a peer. Any goroutine may call it.
func (t *Tracker) Took(from ranges.NodeID) {
	if p := (*t.peers.Load())[from]; p != nil {
		p.taken.Add(1)
	}
}

// Granted takes the credit in the answer to a probe. Any goroutine may call it.
func (t *Tracker) Granted(from ranges.NodeID, answer *wire.Probe, now clock.Time) {
	if p := (*t.peers.Load())[from]; p != nil {
		p.Credit.For(answer.Bulk).Answered(answer, now)
	}
}

// Answered takes the answer to a probe.
func (t *Tracker) Answered(from ranges.NodeID, answer *wire.Probe, now clock.Time) {
	t.Peer(from).link.Answered(now, answer.Sent, answer.Sync)
}

// Connected takes the news of a new connection for Raft's messages. The last may have died of losing its large packets.
func (t *Tracker) Connected(peer ranges.NodeID, now clock.Time) {
	p := t.Peer(peer)
	p.link.Doubt(now)
	p.largeProbeAt, t.largeProbeAt = now, now
}

// ProbeLarge sends a probe of many packets on each link that is not known to carry such, at ever longer gaps. Call it with each Tick.
func (t *Tracker) ProbeLarge(now clock.Time, send func(to ranges.NodeID, sent clock.Time)) {
	if now < t.largeProbeAt {
		return
	}
	t.largeProbeAt = now.Add(Interval)
	for _, p := range t.order {
		if t.ignored && p.watched(now) {
			p.link.Doubt(now)
		}
		// A peer that is not heard gets one for each connection.
		if since := p.link.DoubtedAt(); since != 0 && now >= p.largeProbeAt && (p.HeardLately(now) || p.largeProbeAt != 0) {
			send(p.Node, now)
			p.largeProbeAt = 0
			if p.HeardLately(now) {
				p.largeProbeAt = now.Add(min(now.Sub(since)/2, health.Limit))
			}
		}
	}
	t.ignored = false
}

// Passed takes the answer to the large probe that left at sent, and reports whether the link may now carry large packets.
func (t *Tracker) Passed(from ranges.NodeID, sent, now clock.Time) bool {
	return t.Peer(from).link.Passed(sent, now)
}
