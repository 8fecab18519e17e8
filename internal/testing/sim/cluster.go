package sim

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/store"
)

// eventBudget is far more than any run needs, so using it up means a livelock.
const eventBudget = 20_000_000

// A cluster is one simulated world: machines, the network between them, and the
// records that the checks go by.
type cluster struct {
	replicas int // What the operator last asked for.

	outage outage // Zero until there has been one.
	queue
	dice
	profile profile

	nodes     []*node // Node i is at i-1.
	net       network
	transfers []*transfer
	commands  []*command // Those that have not succeeded yet.
	partIDs   partIDs

	operatorStopped bool
	restore         restore
	clients         int

	coroutines []func()  // Each ends one, so that none outlives the run.
	task       *task     // The last to be resumed.
	disaster   *disaster // Nil in an ordinary run.

	// noisy turns on the profile's random losses and delays. Without it, only the
	// faults that are in force get in the way.
	noisy         bool
	snapshotsHeld bool // Transfers stay alive but send nothing.

	// sideBySide gives each loop a goroutine, for the race detector to watch.
	// The seed then no longer decides the run.
	sideBySide bool
	copies     bool       // See RunWithCopies.
	badPages   bool       // See RunWithBadPages.
	inShards   sync.Mutex // Guards what shards reach of the cluster.

	ledger       ledger
	operations   []*operation
	pipelines    []*pipeline
	transactions *transactor // See RunWithTransactions.
	posts        *postOffice
	misrouted    struct { // If set, the replica that gets every wire.Ask, even if it is cut off.
		Range ranges.RangeID
		Node  ranges.NodeID
	}
	oldMaps  bool // Homes guess that no range ends.
	expiring bool // Some request has had a time to live.
	counts   Counts
	watch    func(moment)

	trace  io.Writer
	digest uint64

	slowSpells []*slowSpell
	starts     []time.Duration // Of all processes. Each may have a clock that its peers have yet to read.
}

// A moment is something worth counting, and worth a fault aimed at it.
type moment struct {
	name   string
	node   ranges.NodeID
	desc   *ranges.Descriptor
	leader bool // The node leads the range.
}

// newCluster starts the profile's nodes, with both initial ranges on the first few.
func newCluster(d dice, p profile, trace io.Writer) *cluster {
	c := &cluster{dice: d, profile: p, trace: trace, counts: Counts{}, partIDs: newPartIDs()}
	c.net.c = c
	c.ledger = ledger{c: c, byID: map[ranges.RangeID]*rangeLedger{}, committedAt: map[wire.WriteID]position{}}
	c.replicas = max(p.initialVoters, ranges.Copies)
	var initialVoters []ranges.NodeID
	for i := range p.nodes {
		if n := c.addNode(); i < p.initialVoters {
			initialVoters = append(initialVoters, n.id)
		}
	}
	for _, id := range []ranges.RangeID{ranges.SystemRange, ranges.FirstRange} {
		desc := ranges.InitialDescriptor(id, initialVoters...)
		c.ledger.describe(desc)
		for _, voter := range initialVoters {
			must(store.Bootstrap(c.node(voter).data, desc))
		}
	}
	return c
}

func (c *cluster) close() {
	for _, stop := range c.coroutines {
		stop()
	}
}

func (c *cluster) node(id ranges.NodeID) *node { return c.nodes[id-1] }

// runFor lets d pass.
func (c *cluster) runFor(d time.Duration) { c.runUntil(d, func() bool { return false }) }

// runUntil lets time pass until done holds, but for no longer than limit.
func (c *cluster) runUntil(limit time.Duration, done func() bool) bool {
	end := c.now + limit
	for !done() {
		if !c.step(end) {
			c.now = end
			return false
		}
		if c.scheduled > eventBudget {
			c.violated(Settles, "the cluster is spinning: %d events by %v", c.scheduled, c.now)
		}
	}
	return true
}

// every runs f about once per period, for ever.
func (c *cluster) every(period time.Duration, f func()) {
	c.after(c.around(period), func() {
		f()
		c.every(period, f)
	})
}

// announce reports a moment. Watchers get it as an event of its own, so that
// they may crash the node that is reporting.
func (c *cluster) announce(m moment) {
	c.count(m.name)
	if c.tracing() {
		c.tracef("%v %s %v", m.node, m.name, m.desc)
	}
	if c.watch != nil {
		c.after(0, func() {
			if c.watch != nil {
				c.watch(m)
			}
		})
	}
}

func (c *cluster) count(name string) { c.counts[name]++ }

func (c *cluster) tracing() bool { return c.trace != nil }

func (c *cluster) tracef(format string, args ...any) {
	if c.tracing() {
		fmt.Fprintf(c.trace, "%11.6f %s\n", c.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// hash folds what happened, and when, into the run's digest.
func (c *cluster) hash(a, b uint64) {
	for _, v := range [...]uint64{uint64(c.now), a, b} {
		c.digest = (c.digest ^ v) * 0x100000001b3
		c.digest ^= c.digest >> 29
	}
}

// must is for errors that simulated disks never return.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
