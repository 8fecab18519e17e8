// Package sim runs the shipped store, log and control plane on a simulated clock,
// network and disk, hurts them, and checks Drover's promises.
//
// A run is one goroutine working through a heap of events, and all its chance
// comes from one seed, so a failure can be replayed and traced. It has storms, in
// which faults come and go under load while ranges split and move; lulls, in which
// the faults of the moment stay and every range that can answer must; and an end,
// in which all faults stop and the cluster must tidy itself up and fall silent.
//
// The checks do not wait for a client to notice damage. They keep a ledger of what
// has committed and of what each disk holds, and stop the run at the first step
// that could lose a write or serve a stale read.
//
// Real sockets, Pebble and goroutines are not in here. Small stand-ins for them make the
// same calls on the shipped code, with worse timing.
package sim

import (
	"fmt"
	"io"
	"runtime/debug"
	"time"
)

// A Promise is something that a run checks.
type Promise string

const (
	Linearizable Promise = "linearizable" // Each key acts as one register, and each write applies once.
	Serializable Promise = "serializable" // Transactions and plain calls take effect one at a time, in an order that real time allows.
	Durable      Promise = "durable"      // What is acknowledged or voted is on a majority's disks.
	OneLeader    Promise = "one-leader"   // A term has one leader, and a key one server.
	Equal        Promise = "equal"        // Replicas agree on entries, descriptors and data.
	Removed      Promise = "removed"      // A removed replica never votes, leads, serves or returns.
	Available    Promise = "available"    // A range with a majority answers, and one without refuses.
	Settles      Promise = "settles"      // When faults stop, load evens out and nothing is left over.
	Repairs      Promise = "repairs"      // A node that stays sick is replaced, and no other.
	Honest       Promise = "honest"       // The status never says healthy while a range is silent.
	Steady       Promise = "steady"       // Load, and a node that lacks CPU, tip nothing over.
	Expires      Promise = "expires"      // A key expires neither early nor late.
	Recovers     Promise = "recovers"     // `drover recover` keeps all that has survived, and says what may not have.
	Invariant    Promise = "invariant"    // The code's own assertions hold.
)

// A Violation is a broken promise.
type Violation struct {
	Promise Promise
	At      time.Duration
	Detail  string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("%s broken at %.6fs: %s", v.Promise, v.At.Seconds(), v.Detail)
}

// Counts says how often each noteworthy thing happened, by name.
type Counts map[string]int

// A Result is how a run went.
type Result struct {
	Violation *Violation // Nil if every promise held.
	Counts    Counts
	Elapsed   time.Duration // Simulated.
	Digest    uint64        // Of every message and answer, with their times.
}

// Run plays the run that seed stands for. If trace is not nil, it tells the story
// there, which does not change the run.
func Run(seed uint64, trace io.Writer) Result { return run(seed, trace, false) }

func run(seed uint64, trace io.Writer, sideBySide bool) Result {
	d := newDice(seed)
	c := newCluster(d, drawProfile(d), trace)
	c.sideBySide = sideBySide
	return c.result(seed, c.play)
}

func (c *cluster) result(seed uint64, play func()) Result {
	defer c.close()
	c.tracef("seed %d: %v", seed, c.profile)
	v := c.catch(play)
	return Result{Violation: v, Counts: c.counts, Elapsed: c.now, Digest: c.digest}
}

func (c *cluster) play() {
	if c.profile.planning {
		c.startControlPlane(c.profile.deadAfter, false)
	} else {
		c.startControlPlane(time.Hour, true)
	}
	for _, n := range c.nodes {
		n.start()
	}
	c.chooseWildClock()
	load := c.startWorkload()
	c.transactions.start(load)
	c.posts.start(load)
	enemy := c.startNemesis(load)
	stopOperator := c.startOperator()
	c.startStaleNews()
	for range 1 + c.IntN(3) {
		c.tracef("STORM")
		c.noisy = true
		enemy.healDue()
		c.runFor(c.between(3*time.Second, 12*time.Second))
		c.tracef("LULL with %d faults", len(enemy.active))
		c.noisy = false
		stopWatching := c.watchStatus()
		c.transactions.checkUnlocks()
		c.checkAvailable()
		c.runFor(c.profile.lull)
		c.checkAvailable()
		stopWatching()
	}
	c.tracef("END")
	stopOperator()
	c.resumePlanning(c.profile.deadAfter)
	enemy.healHarsh()
	if len(enemy.active) > 0 || c.profile.maxPinnedBytes > 0 {
		c.checkRepairs()
	}
	enemy.healUntil(forever)
	if c.restore.running { // The wait for it must give no more time to the ranges that it has not closed.
		c.checkAvailable()
		c.await(c.restore.unfinished)
	}
	c.checkAvailable()
	if c.profile.expiringKeys > 0 {
		c.sufferOutage(load)
	}
	load.stopped = true
	if c.profile.sickness {
		c.await(c.commandPending, c.untidy, c.uneven, c.misreported)
		c.checkSickNodeReplaced()
	}
	c.finish(load.keys)
}

// violated ends the run.
func (c *cluster) violated(p Promise, format string, args ...any) {
	panic(&Violation{Promise: p, At: c.now, Detail: fmt.Sprintf(format, args...)})
}

// catch runs f, and turns any panic into a Violation.
func (c *cluster) catch(f func()) (v *Violation) {
	defer func() {
		switch r := recover().(type) {
		case nil:
			return
		case *Violation:
			v = r
		default:
			v = &Violation{Promise: Invariant, At: c.now, Detail: fmt.Sprintf("%v\n%s", r, debug.Stack())}
		}
		if c.tracing() {
			c.tracef("VIOLATION %v\n%s", v, c.dump())
		}
	}()
	f()
	return nil
}
