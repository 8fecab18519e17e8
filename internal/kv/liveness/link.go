package liveness

import (
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// To a leader, a follower with a long queue looks like one whose connection has jammed: neither answers. So each
// heartbeat says how many of the peer's messages this node has taken, and probes say how long they wait.
// See journal/decisions/behind-or-stuck.md.

const (
	// promptWithin is how soon a probe is answered, with a sync, by a node that has no queue to speak of.
	promptWithin = 200 * time.Millisecond

	// A link is behind while its delay is longer than behindAfter, and it has moved within that time.
	behindAfter = time.Second
)

// A link is what this node knows of the queues that Raft's messages wait in, on their way to a peer and back.
type link struct {
	taken    atomic.Uint64 // See Took.
	used     atomic.Bool   // One of Raft's messages has come since the last probe left,
	probedAt clock.Time    // which was then.

	probe clock.Time    // When the latest probe left that has been answered.
	trip  time.Duration // What an acknowledgement would have taken then.

	promptProbe clock.Time // When the latest probe left that was answered within promptWithin.
	lateProbeAt clock.Time // When an answer last came that took longer.

	behindAt clock.Time    // When the link last moved with a delay of over behindAfter.
	delay    time.Duration // The longest delay since it fell behind. Answers are late by little and by much, in turn.
}

// Took notes that a probe or one of Raft's messages has come from a peer. Any goroutine may call it.
func (t *Tracker) Took(from ranges.NodeID, raft bool) {
	if p := (*t.peers.Load())[from]; p != nil {
		p.link.taken.Add(1)
		if raft {
			p.link.used.Store(true)
		}
	}
}

// unused reports whether p is well, and nothing has waited for it since its last probe. One probe an interval is then enough.
// Otherwise every write would cost a probe of every peer, which in a large, quiet cluster is most of all the work.
func (p *Peer) unused(now clock.Time) bool {
	return !p.link.used.Load() && now.Sub(p.link.probedAt) < Interval && !p.delays.Owed() && !p.Slow()
}

// Granted takes the credit in the answer to a probe. Any goroutine may call it.
func (t *Tracker) Granted(from ranges.NodeID, answer *wire.Probe, now clock.Time) {
	if p := (*t.peers.Load())[from]; p != nil {
		p.Credit.For(answer.Bulk).Answered(answer, now)
	}
}

// Sharing returns how many peers share a range with this node.
func (t *Tracker) Sharing() (n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range t.order {
		n += min(p.shared, 1)
	}
	return n
}

// answeredProbe takes the answer to a probe. One that a later probe has overtaken tells of a queue that is gone.
func (p *Peer) answeredProbe(answer *wire.Probe, now clock.Time) {
	l, trip := &p.link, now.Sub(answer.Sent)
	if (answer.Sent <= l.probe && !mutant.On("overtaken-probe-counts")) || answer.Sent > now {
		return
	}
	l.probe, l.trip = answer.Sent, trip+2*answer.Sync // An entry waits for the sync that is under way, and then for its own.
	if trip+answer.Sync < promptWithin {
		l.promptProbe = answer.Sent
	} else {
		l.lateProbeAt = now
	}
	p.moved(now)
}

// moved takes the news that p has taken more of this node's messages.
func (p *Peer) moved(now clock.Time) {
	if delay := max(p.link.trip, p.delays.Waited(now)); delay > behindAfter {
		p.link.behindAt, p.link.delay = now, max(delay, p.Behind(now))
	}
}

// Behind returns how long p may take to acknowledge an append, if it is working through a long queue of this node's
// messages. It is zero if there is no such queue, or if that has stopped moving.
func (p *Peer) Behind(now clock.Time) time.Duration {
	if now.Sub(p.link.behindAt) >= behindAfter {
		return 0
	}
	return p.link.delay
}

// PromptFor returns for how long after since p is known to have had no queue, in the network or for its disk.
func (p *Peer) PromptFor(since clock.Time) time.Duration {
	if max(p.link.lateProbeAt, p.link.behindAt) >= since {
		return 0
	}
	return max(p.link.promptProbe.Sub(since), 0)
}
