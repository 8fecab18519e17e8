package node

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/control"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/disk/identity"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/kv/replica"
	"github.com/drover-kv/drover/internal/kv/snapshot"
	"github.com/drover-kv/drover/internal/kv/store"
	"github.com/drover-kv/drover/internal/net/transport"
)

const (
	readWorkers       = 64 // Enough for 30,000 reads a second of a disk that takes 1 ms, with bursts.
	backgroundWorkers = 2

	// A node that stops has resignWait to transfer its leaderships, and hurries in the second half. It then
	// has answerWait for its last answers.
	resignWait = 10 * time.Second
	answerWait = time.Second
	resignPoll = 10 * time.Millisecond
)

// A worker is the part of an incarnation that has a store.
type worker struct {
	*incarnation
	id     identity.Identity
	budget budget

	damage    atomic.Pointer[control.Damage] // What cures have found, and the log since it was opened.
	logDamage int64                          // The loop's: how many of the log's findings that counts.

	db        *engine.DB
	raftLog   *raftlog.Log // The loop's, once that runs.
	store     *store.Store // Likewise, apart from TryRead.
	settings  store.Settings
	loop      *loop
	shardPool *shardPool
	meter     *meter
	peers     *transport.Peers
	snapshots *snapshot.Manager
	rangeIDs  *rangeIDs
	disk      atomic.Pointer[diskRoom]

	syncs, reads, background, clientReads, bulkReads *pool
}

// openWorker opens the store. Nothing has been said to a peer when it returns.
func (inc *incarnation) openWorker(ctx context.Context) (*worker, error) {
	w := &worker{incarnation: inc, budget: newBudget(inc.cfg.Memory), meter: newMeter(inc.registry)}
	w.disk.Store(new(diskRoom{}.measured(inc.cfg.Platform, inc.dir.Path())))
	if err := w.openFiles(ctx); err != nil {
		return nil, err
	}
	var err error
	w.loop, err = newLoop(w.budget.inbox, w.meter)
	if err != nil {
		return nil, err
	}
	inc.onClose(w.loop.poller.Close)
	w.shardPool = newShardPool()
	w.syncs, w.reads, w.background, w.clientReads = newPool(1), newPool(readWorkers), newPool(backgroundWorkers), newPool(w.budget.clientReaders())
	w.bulkReads = newPool(max(1, runtime.GOMAXPROCS(0)/2))
	for _, p := range []*pool{w.bulkReads, w.syncs, w.reads, w.background, w.clientReads} {
		inc.onClose(p.close)
	}
	w.openRing()
	w.connect()

	w.store, err = store.Open(store.Config{
		Node: w.id.Node, Boot: w.id.History.Latest().Boot, QuorumReads: inc.cfg.QuorumReads,
		Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), SessionBudget: w.budget.sessions(), MaxPinnedBytes: inc.cfg.Platform.MaxPinnedBytes,
		FlushAfter: store.UsualFlushAfter * time.Duration(w.dataOptions(true).MemtableBytes()/engine.UsualMemtableBytes),
	}, env{w}, w.raftLog, w.db)
	w.loop.store, w.loop.peers = w.store, w.peers
	return w, err
}

// openFiles proves the disk, and only then records a new boot.
func (w *worker) openFiles(ctx context.Context) error {
	logDir, err := w.dir.Part(logPart)
	if err != nil {
		return err
	}
	logOptions := raftlog.Options{CacheBytes: w.budget.logCache, LimitBytes: w.budget.logLimit(*w.disk.Load())}
	w.raftLog, err = raftlog.Open(raftlog.Dir(logDir).Wrapped(w.cfg.Platform.WrapLogFile), logOptions)
	if err != nil {
		return err
	}
	w.closers = append(w.closers, w.raftLog.Close)

	before := w.dir.Identity()
	history, err := before.History.EndedAt(uint64(w.raftLog.Synced()))
	if err == nil {
		err = w.verifyDisk(ctx, history)
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return err
	}

	if err := w.openData(w.dataOptions(len(history) > 0)); err != nil {
		return err
	}
	if before.Founder && len(history) == 0 {
		for _, id := range []ranges.RangeID{ranges.SystemRange, ranges.FirstRange} {
			if err := store.Bootstrap(w.db, ranges.InitialDescriptor(id, before.Node)); err != nil {
				return fmt.Errorf("bootstrap the cluster: %w", err)
			}
		}
	}
	err = w.dir.Update(func(id *identity.Identity) {
		id.History, id.Addr = history.Begin(rand.Uint64()), w.ports.advertised
		id.RangeIDs += rangeIDsAhead
	})
	w.id = w.dir.Identity()
	w.rangeIDs = newRangeIDs(w.id.Node, before.RangeIDs, w.id.RangeIDs)
	return err
}

func (w *worker) dataOptions(mustExist bool) engine.Options {
	return engine.Options{
		FS: w.cfg.Platform.DataFS, MemoryBytes: w.budget.storage, RowCacheBytes: w.budget.rows, DiskBytes: w.disk.Load().total, MustExist: mustExist,
		Room: func() ranges.Room { return w.disk.Load().levels() }, OnLoan: w.budget.limitHeap, OnFatal: w.fail, Logger: w.cfg.Log,
	}
}

// openData takes a missing directory for damage like any other: the log is what the
// store cannot do without.
func (w *worker) openData(options engine.Options) (err error) {
	dir := w.dir.PartPath(dataPart)
	if err := w.cure(dir, options); err != nil {
		return err
	}
	w.db, err = engine.Open(dir, options)
	if err != nil {
		return err
	}
	w.closers = append(w.closers, w.db.Close)
	return nil
}

// connect sets up what the store sends through.
func (w *worker) connect() {
	w.peers = transport.NewPeers(transport.PeerConfig{
		Self: w.self(), TLS: w.cfg.Keys.Dialing(), Dialer: w.cfg.Platform.Dialer, Log: w.cfg.Log, Address: w.control.Address,
		Poller: w.loop.poller, Post: w.loop.post, Deliver: w.deliver,
		Unreachable: func(node ranges.NodeID) { w.store.Unreachable(node) },
		History:     string(w.id.History.Append(nil)),
		AnswerBytes: w.budget.inbox,
		Vouch:       w.witness.vouch,
		Disowned: func(by ranges.NodeID, reason error) {
			w.fail(fmt.Errorf("%w, says %v: %v", identity.ErrOutdated, by, reason))
		},
	})
	w.onClose(w.peers.Close)
	// The server waits for snapshots being received, so it closes after their manager.
	w.onClose(w.closeServer)
	w.snapshots = snapshot.New(snapshot.Config{
		Do:        func(f func(snapshot.Store)) { w.Do(func(s *store.Store) { f(s) }) },
		NotNeeded: store.ErrNotNeeded, CheckRecords: replica.CheckRecords,
		Engine: w.db, Dial: w.peers.DialSnapshot, Health: w.db.Health, Served: w.meter.timeServed, Log: w.cfg.Log,
		Room: func() ranges.Room { return w.disk.Load().levels() },
	})
	w.onClose(w.snapshots.Close)

	m, planner := w.meter, &w.control.Meters
	m.write.planner = &planner.Write
	m.read.planner = &planner.Read
	m.sync.planner, m.sync.pacer = &planner.Sync, w.snapshots.ObserveSync
}

func (w *worker) self() transport.Identity {
	return transport.Identity{Cluster: w.id.Cluster, Node: w.id.Node}
}

func (w *worker) deliver(from ranges.NodeID, m *wire.Message) {
	if m.Kind == wire.KindHeartbeat {
		w.witness.Observe(from, m.Heartbeat.Boot, m.Heartbeat.Synced)
	}
	w.store.Receive(from, m)
}

// start sets the store to work, and opens the frontends.
func (w *worker) start() {
	w.spawn(w.witness.keep)
	w.spawn(func(ctx context.Context) {
		w.rangeIDs.refill(ctx, func(reserved uint64) error {
			return w.dir.Update(func(id *identity.Identity) { id.RangeIDs = reserved })
		})
	})
	w.spawn(w.watchDisk)
	w.spawn(w.governProcessors)
	w.Adopt(w.control.MemberList())
	for range w.shardPool.size() {
		w.spawn(w.shardPool.standBy)
	}
	w.spawn(func(ctx context.Context) {
		// After a failure the store must fall silent at once, not in its turn.
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(w.failed, cancel)()
		if err := w.loop.run(ctx); err != nil {
			w.fail(err)
		}
	})
	w.spawn(func(ctx context.Context) {
		if err := w.control.Run(ctx, w); err != nil {
			w.fail(err)
		}
	})
	w.spawn(w.watchReadiness)
	w.spawn(w.releaseKeptFiles)
	w.registry.MustRegister(w)
	w.witness.running.Store(true)
	clients := &nativeFrontend{
		loop: w.loop, readers: w.clientReads, bulkReaders: w.bulkReads, quota: w.quota, meter: w.meter,
		store: w.store, locate: w.control.Locate, fail: w.fail,
	}
	w.server.Activate(transport.Services{Self: w.self(), Peers: w.peers, Snapshots: w.snapshots.Serve, Clients: clients, Served: w.meter.servedCost})
	w.routeRedis(clients)
}

// transferLeaderships gives away every leadership and answers what has been asked, so that
// clients see no failure when the node then stops.
func (w *worker) transferLeaderships() {
	began := time.Now()
	resign := func(s *store.Store) int { return s.Resign(time.Since(began) > resignWait/2) }
	left, ok := ask(w, resignWait, resign)
	for left > 0 && time.Since(began) < resignWait && sleep(w.failed, resignPoll) {
		left, ok = ask(w, resignWait-time.Since(began), resign)
	}
	if !ok || left > 0 {
		w.cfg.Log.Warn("could not transfer every leadership in time; those ranges will hold elections")
	}
	w.redis.stop()
	// The pause also lets the last answers and messages leave their queues.
	for since := time.Now(); sleep(w.failed, 5*resignPoll); {
		if w.loop.open.Load() == 0 || time.Since(since) > answerWait {
			break
		}
	}
	w.cfg.Log.Info("stopping", "after", time.Since(began).Round(time.Millisecond))
}

// ask runs f on the loop, and waits a while for its result.
func ask[T any](w *worker, wait time.Duration, f func(*store.Store) T) (result T, ok bool) {
	answer := make(chan T, 1)
	w.Do(func(s *store.Store) { answer <- f(s) })
	select {
	case result = <-answer:
		return result, true
	case <-time.After(wait):
		return result, false
	}
}
