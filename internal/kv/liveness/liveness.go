// Package liveness replaces per-range heartbeats with promises between nodes.
//
// A node that hears a healthy heartbeat from a peer supports that peer for the next
// SupportDuration: none of its replicas that follow a leader on the peer will vote for
// anyone else. It says so in its own heartbeats, by echoing the peer's clock. The peer
// counts from when it sent the echoed heartbeat, so it always stops relying on the
// promise before the promiser stops keeping it.
//
// An unbroken stretch of support is an epoch. A follower stamps its answers with
// the epoch that it stands under, and a leader counts that follower only while the
// same epoch lasts. One heartbeat thus renews the lease of every range that two nodes
// share, and one lapse ends them all.
//
// The package does no I/O and reads no clock.
package liveness

import (
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

const (
	// SupportDuration is how long support outlasts a heartbeat, and so the least time that a
	// failover takes.
	SupportDuration = 1200 * time.Millisecond

	// Interval is the time between heartbeats. An echo can be two intervals old when
	// the next arrives, which leaves a lease over half a SupportDuration of slack.
	Interval = 200 * time.Millisecond
)

// A Watcher is told when the standing between this node and a peer changes.
type Watcher interface {
	// Withdrawn says that this node's support for the peer has ended, which
	// frees the followers of its leaders.
	Withdrawn(ranges.NodeID)
	// Changed says that the peer's support for this node has lapsed, returned,
	// or begun a new epoch, that its disk has filled or has room again, or that
	// it has gone over its budget for sessions.
	Changed(ranges.NodeID)
}

// A Tracker keeps one node's standing with all its peers.
//
// Replicas may call Peer, Share, Ask, Abstain, Abstains, Shunned and Pardon side by side, but
// not during the other methods.
type Tracker struct {
	boot    wire.Boot
	watcher Watcher

	mu    sync.Mutex // Keeps those three apart.
	peers map[ranges.NodeID]*Peer
	order []*Peer // For visiting the peers the same way in every run.

	votesFrom    clock.Time
	lastEpoch    wire.Epoch
	lastSent     clock.Time
	heard        uint64
	nextInterval clock.Time
	owed         []*Peer // Due a heartbeat before the next round.

	disk       health.Condition // Of this node.
	abstention health.Backoff   // Guarded by mu.
	stalled    bool             // This node's disk, as of the last Tick.

	// See slow.go.
	Commits       health.Commits // Of this node's leaders, who note them.
	accused, slow bool           // Some peer finds this node slow; most do.
	probeAt       clock.Time     // Zero if none is wanted.
	probedLog     uint64
	reprobe       bool
	comparedAt    clock.Time
	subjects      []health.Subject // Scratch space.
}

// New returns the tracker of a node that has just started.
func New(boot wire.Boot, now clock.Time, watcher Watcher) *Tracker {
	t := &Tracker{
		boot:         boot,
		watcher:      watcher,
		peers:        map[ranges.NodeID]*Peer{},
		lastEpoch:    wire.Epoch(boot) << 32,
		nextInterval: now,
	}
	if boot > 1 {
		t.votesFrom = now.Add(SupportDuration)
	}
	return t
}

// VotesFrom returns when this node may first vote or campaign. Promises are not
// written down, so a node that restarts must assume that it has just made one.
func (t *Tracker) VotesFrom() clock.Time { return t.votesFrom }

// Peer returns the standing with node. The result stays valid for ever.
func (t *Tracker) Peer(node ranges.NodeID) *Peer {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peers[node]
	if p == nil {
		p = &Peer{Node: node}
		p.support.Store(&support{})
		t.peers[node] = p
		t.order = append(t.order, p)
	}
	return p
}

// Share adds delta to the number of ranges shared with node. Only nodes that
// share a range ask each other for support.
func (t *Tracker) Share(node ranges.NodeID, delta int) {
	p := t.Peer(node)
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.shared == 0 {
		t.owe(p)
	}
	p.shared += delta
}

// Mark returns a mark that only heartbeats not yet sent can pass. See Peer.Confirms.
func (t *Tracker) Mark() clock.Time { return t.lastSent }

// Hasten has the next Tick send a heartbeat to every peer, since this node has news.
func (t *Tracker) Hasten(now clock.Time) { t.nextInterval = min(t.nextInterval, now) }

// Heard returns how many heartbeats have arrived.
func (t *Tracker) Heard() uint64 { return t.heard }

// Ask has p promptly answer a heartbeat that is later than round. At most one such
// question is in flight, so all who ask meanwhile share the next.
func (t *Tracker) Ask(p *Peer, mark clock.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.asked > mark {
		return
	}
	p.wanted = true
	if p.asked <= p.support.Load().echo {
		t.owe(p)
	}
}

func (t *Tracker) owe(p *Peer) {
	if !p.owed {
		p.owed = true
		t.owed = append(t.owed, p)
	}
}

// Receive takes a heartbeat. The time must have been read after the heartbeat arrived.
func (t *Tracker) Receive(from ranges.NodeID, b *wire.Heartbeat, now clock.Time) {
	t.heard++
	p := t.Peer(from)
	if b.Boot < p.last.Boot || (b.Boot == p.last.Boot && b.Sent <= p.last.Sent) {
		return
	}
	if b.Boot > p.last.Boot {
		t.withdraw(p) // The process that held the leases is gone.
	}
	changed := b.Full != p.last.Full || b.LowReserve != p.last.LowReserve || (b.OverSessionBudget && !p.last.OverSessionBudget)
	t.reprobe = t.reprobe || b.Synced != p.last.Synced
	p.last, p.lastAt = *b, now
	if changed {
		t.watcher.Changed(from)
	}
	t.accused = t.accused || p.Accuses()
	// A node whose own disk has stalled too could lead no better. So a stall of a disk that
	// all nodes share costs no leaderships.
	if (b.Healthy || (b.Stalled && t.stalled && p.shared > 0)) && !t.Shunned(p, now) {
		if p.given == 0 {
			t.lastEpoch++
			p.given = t.lastEpoch
			t.owe(p)
		}
		p.givenFor, p.givenUntil = b.Sent, now.Add(SupportDuration)
	}
	if b.Urgent {
		t.owe(p)
	}
	if b.EchoBoot == t.boot && b.Epoch != 0 {
		t.accept(p, &support{epoch: b.Epoch, echo: b.Echo}, now)
	}
}

func (t *Tracker) accept(p *Peer, s *support, now clock.Time) {
	previous := p.support.Swap(s)
	if bootOf(s.epoch) != bootOf(previous.epoch) && previous.epoch != 0 {
		p.comebacks++
	}
	if live := s.holds(now); live != p.live || s.epoch != previous.epoch {
		p.live = live
		t.watcher.Changed(p.Node)
	}
	if p.wanted {
		t.Ask(p, t.lastSent)
	}
}

func bootOf(e wire.Epoch) wire.Boot { return wire.Boot(e >> 32) }

func (t *Tracker) withdraw(p *Peer) {
	if p.given != 0 {
		p.given = 0
		t.watcher.Withdrawn(p.Node)
	}
}

// Tick ends support that has run out, sends the heartbeats that are due, and returns
// when to call it next. It fills in each heartbeat from own, which need only say how
// this node's disk is doing.
func (t *Tracker) Tick(now clock.Time, own wire.Heartbeat, send func(ranges.NodeID, *wire.Heartbeat)) clock.Time {
	t.stalled = own.Stalled
	if now >= t.nextInterval {
		t.beginInterval(now)
		t.compare(now)
		t.judge(now, own.Stalled)
	}
	if len(t.owed) > 0 {
		t.lastSent = max(now, t.lastSent+1)
		own.Boot, own.Sent, own.Abstains = t.boot, t.lastSent, t.Abstains(now)
	}
	for _, p := range t.owed {
		b := own
		// A node that shares nothing only answers, or two such would heartbeat for ever.
		b.Healthy = own.Healthy && p.shared > 0
		b.EchoBoot, b.Echo, b.Epoch = p.last.Boot, p.givenFor, p.given
		b.Finds = t.finding(p, now)
		if p.wanted {
			b.Urgent, p.asked = true, b.Sent
		}
		p.owed, p.wanted = false, false
		send(p.Node, &b)
	}
	t.owed = t.owed[:0]
	return t.nextInterval
}

func (t *Tracker) beginInterval(now clock.Time) {
	// After a pause of our own, the peers' heartbeats are still on their way in.
	// Keeping a promise for longer is always safe, and spares an election storm.
	paused := now.Sub(t.nextInterval) > Interval
	t.nextInterval = now.Add(Interval)
	for _, p := range t.order {
		if paused {
			p.givenUntil = max(p.givenUntil, now.Add(2*Interval))
		}
		if now >= p.givenUntil {
			t.withdraw(p)
		}
		if p.given != 0 {
			t.nextInterval = min(t.nextInterval, p.givenUntil)
		}
		if p.live && !p.support.Load().holds(now) {
			p.live = false
			t.watcher.Changed(p.Node)
		}
		if p.shared > 0 || p.given != 0 {
			t.owe(p)
		}
	}
}
