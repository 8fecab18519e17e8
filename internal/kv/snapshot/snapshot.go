// Package snapshot carries snapshots between nodes, no faster than the nodes'
// other work can bear.
//
// A sender makes an offer and waits. The receiver grants it a slot, by priority,
// and then grants each chunk; only after the first grant does the sender open
// its data. Both ends spend from a budget that package pace sets. These rules are in
// package flow; this package gives them connections, goroutines and a clock.
//
//	sender                       receiver
//	offer                  →
//	                       ←     wait…, then accept, declined or refused
//	chunk…, end            ⇄     grant…
//	                       ←     installed, declined or refused
//
// No transfer has a deadline, and one rule ends a dead one: each end hangs up once
// it has heard nothing for SilenceTimeout. An end that is merely held up says "wait".
package snapshot

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"net"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/snapshot/flow"
	"github.com/drover-kv/drover/internal/kv/snapshot/pace"
)

const (
	// SilenceTimeout is how long either end bears silence. A machine that loses its power or
	// its network closes no connection, and until the transfer ends its receiver applies
	// nothing and takes no other snapshot, while a majority may need it.
	SilenceTimeout = 1500 * time.Millisecond

	// KeepAlive is how often an end says "wait". A sender does not say it while it waits
	// for its own disk, since another replica may have one that works.
	KeepAlive = 250 * time.Millisecond

	// DiskTimeout is how long a receiver says it while it waits for its own disk.
	DiskTimeout = 15 * time.Second
)

// ErrClosed ends the transfers that are under way at Close.
var ErrClosed = errors.New("the node is stopping")

// Store is the snapshot side of a store. Its methods run on the protocol loop.
type Store interface {
	OpenSnapshot(o wire.Offer) (records []engine.Record, data engine.View, ok bool)
	SnapshotProgress(o wire.Offer) (wanted bool)
	SnapshotEnded(o wire.Offer, err error)

	Admit(o wire.Offer) error
	Install(o wire.Offer, home engine.Home, records []engine.Record) error
	Release(o wire.Offer)
}

// Config connects transfers to the rest of a node.
type Config struct {
	// Do runs f on the protocol loop, in order, and is never called from it. It
	// may drop f once the loop has stopped; Close then frees whoever waits.
	Do func(f func(Store))

	// NotNeeded is the error by which Admit or Install says that the store is
	// already as far on as the snapshot. The sender takes that for success.
	NotNeeded error

	// CheckRecords vets a snapshot's records before anything is stored.
	CheckRecords func(wire.Offer, []engine.Record) error

	Engine engine.Engine
	Dial   func(ctx context.Context, to ranges.NodeID) (net.Conn, error)

	// The rest may be nil. The functions are called from any goroutine.
	Health func() engine.Health
	Served func() time.Duration // The total time that clients' requests have spent in the node.
	Room   func() ranges.Room
	Log    *slog.Logger
}

// Manager is all the snapshots that one node sends and receives.
type Manager struct {
	cfg      Config
	meter    pace.Meter
	counters counters

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu        sync.Mutex
	flow      *flow.Control // Used only through withFlow.
	nextClaim *time.Timer   // Fires when a claim on a budget is due.
	targets   map[ranges.NodeID]*target
}

// New starts the pacing of a node's transfers. Close stops it.
func New(cfg Config) *Manager {
	if cfg.Health == nil {
		cfg.Health = func() engine.Health { return engine.Health{} }
	}
	if cfg.Served == nil {
		cfg.Served = func() time.Duration { return 0 }
	}
	if cfg.Room == nil {
		cfg.Room = func() ranges.Room { return ranges.Room{Free: math.MaxInt64} }
	}
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	m := &Manager{cfg: cfg, flow: flow.New(time.Now()), targets: map[ranges.NodeID]*target{}}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.running.Go(m.updatePace)
	return m
}

// Close breaks off all transfers and waits for them. Call it before closing the
// engine, and not from the protocol loop.
func (m *Manager) Close() {
	m.mu.Lock()
	m.cancel()
	m.mu.Unlock()
	m.running.Wait()
	m.closeIdle(0)
}

// begin counts a transfer that Close must wait for, unless it is too late.
func (m *Manager) begin() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ctx.Err() != nil {
		return false
	}
	m.running.Add(1)
	return true
}

// ObserveSync takes how long one write and sync of the Raft log took. It is cheap, and any
// goroutine may call it.
func (m *Manager) ObserveSync(d time.Duration) { m.meter.Observe(pace.Sync, d) }

// SetRate fixes this node's bytes a second in each direction; zero is automatic.
func (m *Manager) SetRate(bytesPerS int64) { m.withFlow(func() { m.flow.SetRate(bytesPerS) }) }

// withFlow runs f, which may use package flow, and gives that package the time.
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

// spend waits until b grants one unit, and calls meanwhile every KeepAlive.
func (m *Manager) spend(ctx context.Context, b *flow.Budget, priority ranges.Priority, meanwhile func() error) error {
	var claim *flow.Claim
	met := make(chan struct{})
	m.withFlow(func() { claim = b.Claim(priority, func() { close(met) }) })
	_, err := await(ctx, met, meanwhile)
	if err != nil {
		m.withFlow(func() {
			if !b.Withdraw(claim) {
				b.Refund(priority, 1)
			}
		})
	}
	return err
}

// yieldAfterChunk follows each chunk. Reading or storing a snapshot can keep a core for milliseconds,
// and the kernel lets a thread that wakes there wait until the time slice ends. That thread
// usually carries requests. Other kinds of move matter more than latency. See journal/cost-of-moves.md.
func yieldAfterChunk(priority ranges.Priority) {
	if priority == ranges.Balance {
		yieldCore()
	}
}

func (m *Manager) updatePace() {
	for {
		select {
		case <-m.ctx.Done():
			return
		case <-time.After(pace.Period):
		}
		delays, health, served := m.meter.Take(), m.cfg.Health(), m.cfg.Served()
		m.withFlow(func() { m.flow.EndWindow(time.Now(), delays, health, served) })
		m.closeIdle(idleTimeout)
	}
}

// onLoop runs f on the protocol loop and waits for it. After an error f may yet
// run, so the caller must not read what f writes.
func (m *Manager) onLoop(f func(Store)) error {
	done := make(chan struct{})
	m.cfg.Do(func(s Store) {
		f(s)
		close(done)
	})
	select {
	case <-done:
		return nil
	case <-m.ctx.Done():
		return ErrClosed
	}
}

// await waits for a value from ready, and calls meanwhile every KeepAlive until then.
func await[T any](ctx context.Context, ready <-chan T, meanwhile func() error) (got T, err error) {
	select {
	case got = <-ready:
		return got, nil
	default:
	}
	ticker := time.NewTicker(KeepAlive)
	defer ticker.Stop()
	for {
		select {
		case got = <-ready:
			return got, nil
		case <-ctx.Done():
			return got, ErrClosed
		case <-ticker.C:
			if err := meanwhile(); err != nil {
				return got, err
			}
		}
	}
}
