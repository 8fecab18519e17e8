// Package control is one node's part in running the cluster: it joins, reports
// to the planner, carries out its operations, keeps the range map current, and serves
// the operator. While the node leads the system range it also hosts the planner.
//
// No user range depends on any of this. With the system range down, the member list
// comes from this node's disk and the range map from its peers; only moves, joins
// and changes of settings wait.
//
// A node uses it in this order:
//
//	c := control.New(cfg)     // Serve c.Handler() and api.Handler(c) from now on.
//	c.Join(ctx, application) // Only if the disk has no identity yet.
//	c.SetIdentity(identity)        // From now on MemberList and Address answer.
//	c.Run(ctx, host)          // Once the store's loop is running.
//
// It also passes every replica.Event to Notify, feeds Meters, and lets Locate
// answer its clients.
package control

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/coordinator"
	"github.com/drover-kv/drover/internal/cluster/latency"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/rangemap"
	"github.com/drover-kv/drover/internal/cluster/report"
	"github.com/drover-kv/drover/internal/cluster/reporter"
	"github.com/drover-kv/drover/internal/cluster/rpc"
	"github.com/drover-kv/drover/internal/kv/store"
)

// Prefix starts the path of every call that Handler serves.
const Prefix = rpc.Prefix

// ErrRetired ends Run when another store has retired this one's identity and
// its last replica has been replaced. The node must rejoin as a new one.
var ErrRetired = errors.New("the cluster has retired this node's identity")

// Config is what a node knows before it has an identity.
type Config struct {
	Dir     string             // An existing directory, for the file roster.json.
	Contact membership.Contact // This node's advertised addresses, and its zone.
	Join    []string           // The --join list, which may name this node too.
	Dial    api.Dialer         // Opens a control connection to a --listen address.
	Log     *slog.Logger
}

// An Identity is a store's place in a cluster. The node keeps it on disk.
type Identity struct {
	Cluster wire.ClusterID
	Node    ranges.NodeID
	Token   membership.Token
}

// A Host is the running node, as this package needs it. Any goroutine may call it.
type Host interface {
	// Do runs f on the store's loop, soon and in order, without waiting for it.
	// Once the loop has stopped it drops f.
	Do(f func(*store.Store))
	// Disk returns the room left on the data disk. It is called once a second.
	Disk() Disk
	// Damage returns what the store has found on its disk.
	Damage() Damage
	// Pace returns how fast the node lets snapshots go.
	Pace() Pace
	// IO returns what the node has asked of its disk so far. It is called once a second.
	IO() api.IO
	// Adopt applies a member list's settings. It is called when Run starts and after
	// each change, one call at a time.
	Adopt(*membership.List)
}

// Disk is the room on a node's disk.
type Disk = report.Disk

// Pace is how fast a node lets snapshots go.
type Pace = report.Pace

// Damage is what a store has found wrong with its files.
type Damage = api.Damage

// Meters are the latencies that the node should feed, from any goroutine.
type Meters struct {
	Write, Read latency.Recorder // Client requests, from arrival to answer; for the dashboard.
	Sync        latency.Recorder // Each sync of the Raft log; slow nodes are found by it.
}

// A Control is safe for concurrent use.
type Control struct {
	Meters Meters

	cfg      Config
	run      report.Run
	rpc      *rpc.Node
	rangeMap *rangemap.Map

	joining  joinState
	identity atomic.Pointer[Identity] // Nil until SetIdentity.
	members  members
	host     Host // Set before running is closed.
	running  chan struct{}

	reporter *reporter.Reporter
	link     link
	lookups  lookups

	leadership leadership
	history    *coordinator.History
}

var _ api.Cluster = (*Control)(nil)

// New returns a Control that belongs to no cluster yet. It starts nothing.
func New(cfg Config) *Control {
	c := &Control{
		cfg:     cfg,
		run:     report.Run(rand.Uint64() | 1),
		rpc:     rpc.NewNode(cfg.Dial),
		running: make(chan struct{}),
		history: new(coordinator.History),
	}
	c.rangeMap = rangemap.New(uint64(c.run))
	c.joining.init()
	c.members.init()
	c.leadership.init()
	c.link.init()
	c.lookups.init()
	var cpu cpuMeter
	c.reporter = reporter.New(reporter.Config{
		Self: c.self, Run: c.run, RangeMap: c.rangeMap, Now: clock.Now, OnLoop: c.eachOnLoop,
		Vitals:        func() *report.Vitals { return c.vitals(&cpu) },
		WakeCollector: c.link.news.raise, WakeSender: c.link.outbox.raise, SystemTermChanged: c.leadership.changed.raise,
	})
	c.serve()
	return c
}

// Handler serves the calls that nodes make to each other, under Prefix, on the
// control lane. They can change the cluster: under TLS, admit only nodes.
func (c *Control) Handler() http.Handler { return c.rpc }

// SetIdentity takes on an identity, fresh from Join or read from disk, and loads
// the member list that was last seen. It is called once.
func (c *Control) SetIdentity(id Identity) error {
	if err := c.members.load(c.cfg, id); err != nil {
		return err
	}
	c.rpc.Identify(id.Cluster, id.Node)
	c.identity.Store(&id)
	return nil
}

// Run does this node's part until ctx ends, when it returns nil, or until
// ErrRetired. It is called once, after SetIdentity.
func (c *Control) Run(ctx context.Context, host Host) error {
	defer c.rpc.Close()
	c.host = host
	close(c.running)

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.memberListLoop(ctx) })
	for _, loop := range []func(context.Context){c.collectLoop, c.leadershipLoop, c.reportLoop, c.gossipLoop} {
		group.Go(func() error { loop(ctx); return nil })
	}
	return group.Wait()
}

// MemberList returns the latest node list and settings that this node has seen, or
// nil before SetIdentity.
func (c *Control) MemberList() *membership.List { return c.members.current.Load() }

// Plans reports whether this node is the planner.
func (c *Control) Plans() bool { return c.leadership.coordinator.Load() != nil }

// Address returns where a node listens. It never blocks.
func (c *Control) Address(id ranges.NodeID) (string, bool) { return c.members.address(id) }

// self returns this node's ID. It is valid after SetIdentity.
func (c *Control) self() ranges.NodeID { return c.identity.Load().Node }

// ready returns nil once Run has started, and otherwise what to tell a caller.
func (c *Control) ready() error {
	select {
	case <-c.running:
		return nil
	default:
	}
	if c.identity.Load() == nil {
		return api.Errorf(api.NotBootstrapped, "this node belongs to no cluster yet: run `drover init` once, or check its --join list")
	}
	return api.Errorf(api.Unavailable, "this node is still starting: try again")
}
