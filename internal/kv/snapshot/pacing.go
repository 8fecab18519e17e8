package snapshot

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/snapshot/flow"
	"github.com/drover-kv/drover/internal/kv/snapshot/pace"
)

// This file connects snapshot pacing to the clock. updatePace has package pace choose the
// rate, and spend makes each chunk wait for its share of that rate in package flow.

// ObserveSync takes how long one write and sync of the Raft log took. It is cheap, and any
// goroutine may call it.
func (m *Manager) ObserveSync(d time.Duration) { m.meter.Observe(pace.Sync, d) }

// SetRate fixes this node's bytes a second in each direction; zero is automatic.
func (m *Manager) SetRate(bytesPerS int64) { m.withFlow(func() { m.flow.SetRate(bytesPerS) }) }

// withFlow runs f, which may use m.flow, under the lock. It advances the budgets to the present
// before and after f, and sets a timer for the next claim that has to wait.
func (m *Manager) withFlow(f func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	m.flow.Advance(now)
	f()
	wait := m.flow.Advance(now)
	switch {
	case wait == 0:
	case m.nextClaim == nil:
		m.nextClaim = time.AfterFunc(wait, func() { m.withFlow(func() {}) })
	default:
		m.nextClaim.Reset(wait)
	}
}

// spend is where a stream is paced. It waits until b grants one unit, which is a chunk or the start
// of a snapshot. It calls meanwhile every KeepAlive, and gives up if that fails.
func (m *Manager) spend(ctx context.Context, b *flow.Budget, o wire.Offer, meanwhile func() error) error {
	var claim *flow.Claim
	met := make(chan struct{})
	m.withFlow(func() { claim = b.Claim(o.Priority, m.flow.Patience(o), func() { close(met) }) })
	_, err := await(ctx, met, meanwhile)
	if err != nil {
		m.withFlow(func() {
			if !b.Withdraw(claim) {
				b.Refund(o.Priority, 1)
			}
		})
	}
	return err
}

// PaceOut waits until the node may send one chunk of bulk data that is not a snapshot, such as a backup.
// That data shares the pace with snapshots, at the priority of a move for balance.
func (m *Manager) PaceOut(ctx context.Context) error { return m.paceOther(ctx, &m.flow.Out) }

// PaceIn is PaceOut for data that the node receives.
func (m *Manager) PaceIn(ctx context.Context) error { return m.paceOther(ctx, &m.flow.In) }

func (m *Manager) paceOther(ctx context.Context, b *flow.Budget) error {
	m.yieldAfterChunk(ranges.Balance)
	return cmp.Or(m.spend(ctx, b, wire.Offer{Priority: ranges.Balance}, func() error { return nil }), ctx.Err())
}

// yieldAfterChunk lets other threads use this core. Reading or storing a snapshot can keep a core
// for milliseconds, and the kernel makes a thread that wakes there wait until the time slice ends.
// That thread usually carries requests. See journal/measurements/cost-of-moves.md.
func (m *Manager) yieldAfterChunk(priority ranges.Priority) {
	m.mu.Lock()
	yields := m.flow.Yields(priority)
	m.mu.Unlock()
	if yields {
		yieldCore()
	}
}

// updatePace passes the measurements of each pace.Period to the controller, until Close.
func (m *Manager) updatePace() {
	var lateness atomic.Int64 // It is a window old, since the pace must not wait for a busy loop.
	for clock.Sleep(m.ctx, clock.Aligned(pace.Period)) {
		window, served := m.cfg.Machine(), m.cfg.Served()
		window.Delays, window.Lateness = m.meter.Take(), time.Duration(lateness.Load())
		var voters []ranges.NodeID
		m.withFlow(func() {
			m.flow.EndWindow(time.Now(), window, served)
			voters = m.flow.Voters()
		})
		if len(voters) > 0 || window.Lateness > 0 {
			m.cfg.Do(func(s Store) { lateness.Store(int64(s.Lateness(voters))) })
		}
		m.closeIdle(idleTimeout)
	}
}
