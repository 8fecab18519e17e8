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
	// its network closes no connection, and until the stream ends its receiver applies
	// nothing and takes no other snapshot, while a majority may need it.
	SilenceTimeout = 1500 * time.Millisecond

	// KeepAlive is how often an end says "wait". A sender does not say it while it waits
	// for its own disk, since another replica may have one that works.
	KeepAlive = 250 * time.Millisecond

	// DiskTimeout is how long a receiver goes on saying "wait" while it waits for its own disk.
	DiskTimeout = 15 * time.Second
)

// ErrClosed ends the streams that are under way at Close.
var ErrClosed = errors.New("the node is stopping")

// Store is the snapshot side of a store. Its methods run on the event loop.
type Store interface {
	OpenSnapshot(o wire.Offer) (records func() ([]engine.Record, error), data engine.View, ok bool)
	SnapshotProgress(o wire.Offer) (wanted bool)
	SnapshotEnded(o wire.Offer, err error)

	GainsRoom(o wire.Offer, room ranges.Room) bool
	Admit(o wire.Offer) error
	Install(o wire.Offer, home engine.Home, records []engine.Record) error
	Release(o wire.Offer)
	NoRoom(o wire.Offer)

	Lateness(nodes []ranges.NodeID) (worst time.Duration)
}

// Config connects a Manager to the rest of a node.
type Config struct {
	// Do runs f on the event loop, in order, and is never called from it. It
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
	Machine func() pace.Window   // With the engine's health, the cores and the loops' lag.
	Served  func() time.Duration // The total time that clients' requests have spent in the node.
	Room    func() ranges.Room
	Log     *slog.Logger
}

// A Manager sends and receives all the snapshots of one node. It is safe for concurrent use.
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

// New returns a running Manager. Close stops it.
func New(cfg Config) *Manager {
	if cfg.Machine == nil {
		cfg.Machine = func() pace.Window { return pace.Window{} }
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

// Close breaks off all streams and waits for them. Call it before closing the
// engine, and not from the event loop.
func (m *Manager) Close() {
	m.mu.Lock()
	m.cancel()
	m.mu.Unlock()
	m.running.Wait()
	m.closeIdle(0)
}

// begin counts a stream that Close must wait for, unless it is too late.
func (m *Manager) begin() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ctx.Err() != nil {
		return false
	}
	m.running.Add(1)
	return true
}

// onLoop runs f on the event loop and waits for it. After an error f may yet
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
