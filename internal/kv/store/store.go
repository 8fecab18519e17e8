// Package store is all the replicas of one node: it gives them their turns, routes
// to them, shares the disk among them, and sees to their births and ends.
//
// One goroutine at a time, the loop, owns a Store. It makes any number of calls, and then
// calls Turn, which does the work that they caused in a batch: one log sync and one
// send per peer. Within a turn, shards of the replicas may work side by side. Only
// the reads in readable.go may be called from elsewhere. A Store never blocks and starts no
// goroutine; the world reaches it through Env, so the simulator runs the code that ships.
package store

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/kv/liveness"
	"github.com/drover-kv/drover/internal/kv/replica"
)

// Config is what a store is started with.
type Config struct {
	Node        ranges.NodeID
	Boot        wire.Boot // From 1, and greater at every start.
	QuorumReads bool
	Rand        *rand.Rand

	// SessionBudget is how many bytes the replicas' sessions may take before their ranges
	// forget sooner. Zero is no limit.
	SessionBudget int64

	// FlushAfter is how long the log waits for storage to flush by itself, if that is longer
	// than usual. Large memtables take longer to fill.
	FlushAfter time.Duration

	// AdvancesPerTurn is how many replicas of each shard advance before their messages leave.
	// MaxPinnedBytes is how much log a move may keep. Zero is the default for all three,
	// which a simulator's few, small ranges would never reach.
	Shards, AdvancesPerTurn int
	MaxPinnedBytes          int64
}

// Settings are what may change while it runs.
type Settings = replica.Settings

// A Job is a kind of work that waits for the disk.
type Job uint8

const (
	SyncLog    Job = iota // One at a time, and every write waits for it.
	ProbeLog              // A SyncLog that only shows whether the disk moves.
	Read                  // Short, and many at once.
	Background            // Long, and few at once.
)

// Env is the world outside a store. No method but Spread blocks, or calls the store
// back before it returns.
type Env interface {
	// Now reads the node's clock. Any goroutine may call it.
	Now() clock.Time
	// Send may lose m. It does not keep m, or anything that m points to.
	Send(to ranges.NodeID, m *wire.Message)
	// Unsent returns how many bytes of Raft's messages the network has yet to take for a node.
	Unsent(to ranges.NodeID) int
	// Run runs work off the loop and then done on it. If work fails, the node stops.
	Run(job Job, work func() error, done func())
	// WriteLog is Run(job, batch.Write, done) or has the same effect. The job is SyncLog or ProbeLog.
	WriteLog(job Job, batch *raftlog.Batch, done func())
	// Spread calls do with each number below tasks, in any order or side by side, and
	// returns when all have. Together they will visit about load replicas.
	Spread(tasks, load int, do func(task int))
	// OfferSnapshot starts a transfer, which ends in one call of SnapshotEnded.
	OfferSnapshot(wire.Offer)
	// NewRangeIDs returns n consecutive IDs that the cluster has never used.
	// Spread's tasks may call it.
	NewRangeIDs(n int) (first ranges.RangeID, ok bool)
	Notify(replica.Event)
}

// A Store is one node's replicas.
//
// Invariant: replicas, readable and byStart hold the same replicas (byStart
// without the system range), at most one for each range, and none that its range's
// log fences.
type Store struct {
	env  Env
	boot wire.Boot
	node replica.Shared
	now  clock.Time // Zero when it must be read afresh.

	shards          []*shard
	advancesPerTurn int
	turnBusy        func(int) // For Env.Spread, made once.

	sessionBudget int64

	replicas map[ranges.RangeID]*replica.Replica
	readable replicaTable // The same, for reads on other goroutines.
	byStart  btree.Map[string, *replica.Replica]

	scheduler scheduler
	disk      disk
	backlogs  []*backlog
	early     earlyMessages
	waiting   waitingReplicas
	forwards  forwards
	cleanup   cleanup
	scans     scans
	sums      checksums

	alone             []*replica.Replica      // All that are Alone, and some that were.
	receiving         map[ranges.RangeID]bool // Has admitted a snapshot.
	probes            []askedProbe
	shedAt            clock.Time
	messagesSent      uint64
	rerouted, metered rangeSet
}

// Open starts a store from what its log and its storage hold.
func Open(cfg Config, env Env, log *raftlog.Log, db engine.Engine) (*Store, error) {
	s := &Store{
		env:             env,
		boot:            cfg.Boot,
		shards:          make([]*shard, cmp.Or(cfg.Shards, defaultShards)),
		advancesPerTurn: cmp.Or(cfg.AdvancesPerTurn, defaultAdvancesPerTurn),
		replicas:        map[ranges.RangeID]*replica.Replica{},
		receiving:       map[ranges.RangeID]bool{},
		waiting:         waitingReplicas{byRange: map[ranges.RangeID]*waitingReplica{}},

		sessionBudget: cfg.SessionBudget,
	}
	s.node = replica.Shared{
		ID:          cfg.Node,
		Log:         log,
		Engine:      db,
		Peers:       liveness.New(cfg.Boot, env.Now(), (*watcher)(s)),
		QuorumReads: cfg.QuorumReads,

		MaxPinnedBytes: cfg.MaxPinnedBytes,
	}
	for i := range s.shards {
		s.shards[i] = newShard(s, cfg.Rand.Uint64())
	}
	s.disk.shown, s.disk.flushAfter = log.Synced(), max(cfg.FlushAfter, UsualFlushAfter)
	s.turnBusy = func(i int) { s.scheduler.busy[i].turn() }
	if err := s.load(); err != nil {
		return nil, err
	}
	return s, nil
}

// Configure changes the settings.
func (s *Store) Configure(settings Settings) {
	before := s.node.Settings
	s.node.Settings = settings
	if settings.RangeBytes != before.RangeBytes || !slices.Equal(settings.KeepWhole, before.KeepWhole) {
		s.each((*replica.Replica).Wake) // Some may now be too large.
	}
}

// each visits every replica, in the same order in every run. It is for rare events.
func (s *Store) each(visit func(*replica.Replica)) {
	if system := s.replicas[ranges.SystemRange]; system != nil {
		visit(system)
	}
	for _, r := range s.byStart.Values() {
		visit(r)
	}
}
