package liveness

import (
	"sync/atomic"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A Peer is this node's standing with one other. Supports and Confirms may be called
// from any goroutine; the rest only while the tracker is in neither Receive nor Tick.
type Peer struct {
	Node   ranges.NodeID
	shared int

	last   wire.Heartbeat // The newest heartbeat heard,
	lastAt clock.Time

	// What we give. Invariant: given is cleared no sooner than givenUntil, unless
	// the peer has restarted, and a cleared epoch never returns.
	given      wire.Epoch
	givenFor   clock.Time // On the peer's clock.
	givenUntil clock.Time

	// What we get.
	support atomic.Pointer[support]
	live    bool

	owed   bool       // Listed in Tracker.owed.
	wanted bool       // Someone waits for a heartbeat that has not left yet.
	asked  clock.Time // When the last urgent heartbeat left.

	delays health.Delays
	pardon health.Backoff // Guarded by Tracker.mu.

	condition  health.Condition
	comebacks  uint32
	lastLateAt atomic.Int64 // A clock.Time.
}

// support is a peer's word that epoch still stood when it heard the heartbeat that we
// sent at echo.
type support struct {
	epoch wire.Epoch
	echo  clock.Time
}

func (s *support) holds(now clock.Time) bool {
	return s.epoch != 0 && now < s.echo.Add(clock.AtLeast(SupportDuration))
}

// GivenEpoch returns the epoch in which we support p, or zero.
func (p *Peer) GivenEpoch() wire.Epoch { return p.given }

// Epoch returns the latest epoch in which p has supported us.
func (p *Peer) Epoch() wire.Epoch { return p.support.Load().epoch }

// Live reports whether heartbeats have lately made the round trip.
func (p *Peer) Live() bool { return p.live }

// Fit reports whether p is live and its disk is moving.
func (p *Peer) Fit() bool { return p.live && p.last.Healthy }

// Stalled reports whether p has said that its disk has stopped. Fit cannot tell: a
// peer that does not know that it shares a range with us never calls itself healthy.
func (p *Peer) Stalled() bool { return p.last.Stalled }

// Stopping reports whether p has said that it is shutting down.
func (p *Peer) Stopping() bool { return p.last.Stopping }

// Full reports whether p has said that its disk is full.
func (p *Peer) Full() bool { return p.last.Full }

// LowReserve reports whether p has said that it has used half of its disk's reserve.
func (p *Peer) LowReserve() bool { return p.last.LowReserve }

// OverSessionBudget reports whether p has said that its sessions take too much memory.
func (p *Peer) OverSessionBudget() bool { return p.last.OverSessionBudget }

// Supports reports whether a promise that p made in epoch still binds it now.
func (p *Peer) Supports(epoch wire.Epoch, now clock.Time) bool {
	s := p.support.Load()
	return s.epoch == epoch && s.holds(now)
}

// Confirms reports whether a promise that p made in epoch still bound it at some
// moment after Tracker.Mark returned round. It assumes nothing about clocks.
func (p *Peer) Confirms(epoch wire.Epoch, mark clock.Time) bool {
	s := p.support.Load()
	return epoch != 0 && s.epoch == epoch && s.echo > mark
}

// Clock returns the latest reading of p's clock, and the boot that it belongs to.
func (p *Peer) Clock() (clock.Reading, wire.Boot) {
	return clock.Reading{Theirs: p.last.Sent, Ours: p.lastAt}, p.last.Boot
}

// Prompt reports whether p is live and has missed no heartbeat. It notices a failure
// sooner than Live does, and is more often wrong.
func (p *Peer) Prompt(now clock.Time) bool { return p.live && now.Sub(p.lastAt) < 3*Interval/2 }
