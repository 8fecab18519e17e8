package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/testing/knownbug"
)

// run is Run for a cluster whose work costs CPU, and whose clients send at a fixed rate, answered or not.
// Its machines differ in speed, lose time to their hosts and pause now and then, and one range may be hot.
// The scene follows a steady spell.
func (s scene) run(seed uint64, trace io.Writer) Result {
	d := newDice(seed)
	p := plainProfile(oneOf(d, 4, 5, 6))
	p.latency, p.sync, p.turn = d.between(100*us, 1500*us), d.between(300*us, 3*ms), 200*us
	p.log = raftlog.Options{SegmentBytes: 256 << 10, RetentionBytes: 4 << 20, LimitBytes: 16 << 20, CacheBytes: 1 << 20}
	p.leastCredit = 1 << 20 / costScale
	c := newCluster(d, p, trace)
	l := &openLoad{c: c, ranges: rangesPerNode * p.nodes, hot: sometimes(d, 0.6, 0.1, 0.2)}
	return c.result(seed, func() { l.play(s) })
}

const (
	rangesPerNode = 8
	keysPerRange  = 32
	writeShare    = 0.7
	giveUpAfter   = 10 * time.Second
)

// A scene is what happens to a cluster that is busy for a share of its time.
type scene struct {
	name       string
	least, top float64 // The share.
	play       func(*openLoad)
}

var scenes = []scene{
	{"growth", 0.3, 0.55, (*openLoad).grow},
	{"surge", 0.3, 0.5, (*openLoad).surge},
	{"starved", 0.2, 0.35, (*openLoad).starveOne},
}

// An openLoad sends requests at random times, and keeps what became of them.
type openLoad struct {
	c        *cluster
	ranges   int
	hot      float64 // The share of requests that go to the first range.
	busy     float64 // The share of the first nodes' CPU that the requests should take.
	capacity float64 // Requests a second that would take it all.

	idle     []*client // A client has one request in flight.
	routes   map[string]ranges.Route
	stampers map[ranges.RangeID]*wire.Stamper
	requests []*timedRequest
	open     int

	tenures  map[ranges.RangeID]tenure // Nil unless heirs are cold for a set time.
	coldWork time.Duration             // What a read costs until its leader has cached the range.

	coldReads  int
	slow       map[ranges.NodeID]bool
	calledSlow int
}

type timedRequest struct {
	sent, took time.Duration
	outcome    wire.Code
}

func (l *openLoad) play(s scene) {
	c := l.c
	l.setUp()
	for _, n := range c.nodes {
		n.speed, n.stopped = oneOf(c.dice, 0.7, 1, 1, 1.4), sometimes(c.dice, 0.4, 0.05, 0.17)
		l.capacity += n.speed * (1 - n.stopped) / requestWork().Seconds()
		c.tracef("%v has a speed of %v, and is stopped for %v of the time", n.id, n.speed, n.stopped)
	}
	l.busy = s.least + c.Float64()*(s.top-s.least)
	c.tracef("LOAD of %.0f requests a second, which is %.2f of the CPU; hot range: %v; then %s", l.busy*l.capacity, l.busy, l.hot, s.name)
	c.count("scene-" + s.name)
	l.pauseNowAndThen(sometimes(c.dice, 0.7, 10*ms, 60*ms))
	l.watchSlowness()
	l.next()
	c.runFor(10 * time.Second)
	s.play(l)
	for _, n := range c.nodes {
		n.speed, n.stopped = 0, 0
	}
	c.finish(nil)
}

// requestWork returns what the average request costs all nodes together.
func requestWork() time.Duration {
	return time.Duration(writeShare*float64(proposalWork+2*entryWork+4*messageWork) + (1-writeShare)*float64(readWork))
}

func loadKey(rng, i int) []byte { return fmt.Appendf(nil, "k%02d-%02d", rng, i) }

// setUp cuts the ranges, and waits until the planner has spread them.
func (l *openLoad) setUp() {
	c := l.c
	l.routes, l.stampers, l.slow = map[string]ranges.Route{}, map[ranges.RangeID]*wire.Stamper{}, map[ranges.NodeID]bool{}
	c.startControlPlane(time.Hour, false)
	for _, n := range c.nodes {
		n.start()
	}
	c.await(c.untidy, c.misreported)
	var cuts []string
	for i := 1; i < l.ranges; i++ {
		cuts = append(cuts, string(loadKey(i, 0)))
	}
	p := c.node(c.ledger.byID[ranges.FirstRange].leader.Node).process
	p.post(0, func() { p.store.Split(ranges.FirstRange, cuts, func(_ []*ranges.Descriptor, err error) { must(err) }) })
	c.runFor(time.Second)
	c.await(c.untidy, c.uneven, c.misreported)
}

// pauseNowAndThen stops each node about every 2 s, as a garbage collector may.
func (l *openLoad) pauseNowAndThen(longest time.Duration) {
	c := l.c
	c.every(2*time.Second/time.Duration(len(c.nodes)), func() {
		if n := pick(c.dice, c.nodes); longest > 0 && l.busy > 0 {
			c.after(c.between(ms, longest), pause(n))
		}
	})
}

func (l *openLoad) watchSlowness() {
	l.c.every(250*ms, func() {
		status, _ := l.c.status()
		for _, n := range status.Nodes {
			if n.Slow && !l.slow[n.ID] {
				l.calledSlow++
				l.c.count("called-slow")
			}
			l.slow[n.ID] = n.Slow
		}
	})
}

func (l *openLoad) next() {
	c := l.c
	if l.busy == 0 {
		return
	}
	c.after(time.Duration(c.ExpFloat64()/(l.busy*l.capacity)*float64(time.Second)), l.next)
	req := wire.Request{Op: wire.Get, Key: loadKey(c.IntN(l.ranges), c.IntN(keysPerRange))}
	if c.chance(l.hot) {
		req.Key = loadKey(0, c.IntN(keysPerRange))
	}
	if c.chance(writeShare) {
		req.Op, req.Value = wire.Put, fmt.Append(nil, "v", len(l.requests))
	}
	l.chargeMiss(&req)
	l.chargeCold(&req)
	cl, r := l.idleClient(), &timedRequest{sent: c.now}
	l.requests = append(l.requests, r)
	l.open++
	if _, known := l.routes[string(req.Key)]; !known { // A real client has routes by range, and hears of changes.
		owner := c.ledger.owner(req.Key)
		l.routes[string(req.Key)] = ranges.Route{Desc: owner.latest(), Leader: owner.leader.Node}
	}
	cl.do(req, giveUpAfter, func(resp wire.Response) {
		r.took, r.outcome = c.now-r.sent, resp.Code
		l.idle = append(l.idle, cl)
		l.open--
		delete(l.routes, string(req.Key))
	})
}

func (l *openLoad) idleClient() *client {
	if last := len(l.idle) - 1; last >= 0 {
		cl := l.idle[last]
		l.idle = l.idle[:last]
		return cl
	}
	cl := l.c.newClient()
	cl.routes, cl.stampers, cl.needsCredit = l.routes, l.stampers, true
	return cl
}

// stop ends the load, and waits for the requests in flight.
func (l *openLoad) stop() {
	l.busy = 0
	l.c.runUntil(2*giveUpAfter, func() bool { return l.open == 0 })
}

// A spell is what became of the requests that were sent in some time.
type spell struct {
	answered, failed, unknown int
	p99, slowest              time.Duration
}

func (l *openLoad) between(from, to time.Duration) (s spell) {
	var took []time.Duration
	for _, r := range l.requests {
		if r.sent < from || r.sent >= to {
			continue
		}
		took = append(took, r.took)
		switch {
		case r.outcome.Final():
			s.answered++
		case r.outcome == wire.Unknown:
			s.unknown++
		default:
			s.failed++
		}
	}
	slices.Sort(took)
	s.p99, s.slowest = took[len(took)*99/100], took[len(took)-1]
	l.c.tracef("SPELL from %v to %v: %d answered, %d failed, %d unknown, p99 %v, slowest %v", from, to, s.answered, s.failed, s.unknown, s.p99, s.slowest)
	return s
}

func (l *openLoad) require(holds bool, format string, args ...any) {
	if !holds {
		l.c.violated(Steady, format, args...)
	}
}

// requirePrompt requires an answer within a second to all that was sent since a time.
func (l *openLoad) requirePrompt(since time.Duration, when string) {
	s := l.between(since, forever)
	l.require(s.failed+s.unknown == 0 && s.slowest <= time.Second, "%s, %d requests fail and one takes %v", when, s.failed+s.unknown, s.slowest)
}

func (l *openLoad) elections() (sum int64) {
	for _, n := range l.c.nodes {
		sum += n.process.store.Stats().Elections
	}
	return sum
}

// grow adds nodes. With no fault, nothing may be refused or take a second, and the cluster gets even.
func (l *openLoad) grow() {
	c, elections := l.c, l.elections()
	for range 2 + c.IntN(2) {
		c.join()
		c.await(c.commandPending)
		c.nodes[len(c.nodes)-1].speed = oneOf(c.dice, 0.7, 1, 1.4)
	}
	for began := c.now; c.misreported() != ""; c.runFor(250 * ms) {
		l.require(c.now-began < time.Minute, "a minute after a growth, %s", c.misreported())
	}
	c.runFor(3 * time.Second)
	l.stop()
	l.requirePrompt(0, "with no fault")
	l.require(c.counts[refusedAttempt] == 0, "with no fault, %d attempts are refused", c.counts[refusedAttempt])
	l.require(l.elections() == elections, "with no fault, there are %d elections", l.elections()-elections)
	l.require(l.calledSlow <= 2, "with no fault, a node is called slow %d times", l.calledSlow)
}

// surge offers more than the cluster can do. It must go on working, refuse the rest cleanly, and be calm soon after.
func (l *openLoad) surge() {
	const length = 6 * time.Second
	c, usual, began, elections := l.c, l.busy, l.c.now, l.elections()
	answered := c.counts["op-answered"]
	l.busy = oneOf(c.dice, 1.1, 1.5, 2.5)
	c.tracef("SURGE to %v of the CPU", l.busy)
	c.runFor(length)
	done := float64(c.counts["op-answered"]-answered) / length.Seconds() / l.capacity
	l.busy = usual
	c.runFor(giveUpAfter + 5*time.Second)
	l.stop()
	l.require(done >= usual, "in a surge the cluster does %.2f of what it could, and did %.2f before", done, usual)
	unknown := l.between(0, forever).unknown
	l.require(unknown == 0, "a surge ends %d writes as unknown", unknown)
	l.require(l.elections() == elections, "a surge causes %d elections", l.elections()-elections)
	l.requirePrompt(began+length+giveUpAfter+2*time.Second, "after a surge")
}

// starveOne takes most of a node's CPU. Its ranges must soon be served as if it were not there.
func (l *openLoad) starveOne() {
	const relievedIn = 5 * time.Second
	c, began, victim := l.c, l.c.now, pick(l.c.dice, l.c.nodes)
	heal := victim.starveCPU(oneOf(c.dice, 0.75, 0.9, 0.97), sometimes(c.dice, 0.5, 300*us)) // A queue of that work holds up no heartbeat.
	c.tracef("FAULT %v is stopped for %v of the time, and queues messages for %v each", victim.id, victim.stopped, victim.perMessage)
	c.runFor(relievedIn + 7*time.Second)
	l.stop()
	heal()
	all := l.between(0, forever)
	l.require(all.failed+all.unknown == 0, "a starved node fails %d requests", all.failed+all.unknown)
	l.requirePrompt(began+relievedIn, "beside a starved node")
	before, after := l.between(0, began), l.between(began+relievedIn, forever)
	l.require(after.p99 <= 3*before.p99+60*ms, "a starved node takes p99 from %v to %v", before.p99, after.p99)
}

// The cluster has room to spare, but the hot range is more than its leader can serve.
func TestASuddenLoadOnAWeakLeaderIsAnsweredPromptly(t *testing.T) {
	if knownbug.Expect(t, "sudden-load-on-a-weak-leader", "0 requests fail and one takes") {
		return
	}
	p := plainProfile(4)
	p.log = raftlog.Options{SegmentBytes: 256 << 10, RetentionBytes: 4 << 20, LimitBytes: 16 << 20, CacheBytes: 1 << 20}
	c := newCluster(newDice(*scriptDraw), p, nil)
	l := &openLoad{c: c, ranges: rangesPerNode * p.nodes, hot: 0.3, busy: 0.5, capacity: 3.5 / requestWork().Seconds()}
	result := c.result(*scriptDraw, func() {
		l.setUp()
		for _, n := range c.nodes {
			n.speed = 1
		}
		c.node(c.ledger.owner(loadKey(0, 0)).leader.Node).speed = 0.5
		l.next()
		c.runFor(3 * time.Second)
		l.stop()
		l.requirePrompt(0, "with no fault")
	})
	if result.Violation != nil {
		t.Error(result.Violation)
	}
}
