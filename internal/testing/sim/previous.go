package sim

import (
	"cmp"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/liveness"
)

// A leader that runs 0.4.0 may read under leases, and then relies on its followers' timers. This file lets the
// simulator hold every leader to that. It goes with that version.

// noteSupport takes a heartbeat, or nil.
func (p *process) noteSupport(from ranges.NodeID, b *wire.Heartbeat) {
	if b != nil && b.EchoBoot == p.boot && b.Epoch != 0 {
		s := wire.Support{Node: from, Epoch: b.Epoch}
		p.leasedUntil[s] = max(p.leasedUntil[s], b.Echo.Add(clock.AtLeast(liveness.SupportDuration)))
	}
}

// wouldRelyOn reports whether such a leader would count on s without asking. That is safe only with sound clocks,
// and while no support ends early.
func (p *process) wouldRelyOn(s wire.Support) bool {
	if profile := &p.c.profile; profile.refusals && cmp.Or(profile.settings.ClusterVersion, version.Binary) >= version.NoLeases {
		return false
	}
	return p.Now() < p.leasedUntil[s] && !p.losesTime && p.c.profile.driftPPM <= maxDriftPPM
}
