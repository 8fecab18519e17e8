package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/kv/snapshot/flow"
)

// A tenure is since when a node has led a range.
type tenure struct {
	node  ranges.NodeID
	since time.Duration
}

// chargeMiss makes the reads of a new leader dear, as its cache is cold. On real machines they took a third of its CPU.
func (l *openLoad) chargeMiss(req *wire.Request) {
	const coldFor, missWork = 5 * time.Second, 3 * proposalWork
	if l.tenures == nil {
		return
	}
	r := l.c.ledger.owner(req.Key)
	t, known := l.tenures[r.id]
	if known && t.node != r.leader.Node {
		t.since = l.c.now
	}
	t.node = r.leader.Node
	l.tenures[r.id] = t
	if req.Op == wire.Get && l.c.now-t.since < coldFor {
		l.c.node(t.node).process.charge(missWork)
	}
}

// The old nodes are near their limit, and the two weakest are past it. If those lose all their leaders, the next weakest is
// far behind, and so on. The idle new nodes, whose caches are cold, then do the same. That would show in about half of all draws.
func TestVerdictsDoNotCascadeInASaturatedGrowth(t *testing.T) {
	for i := range uint64(3) {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			growSaturated(t, *scriptDraw+i)
		})
	}
}

func growSaturated(t *testing.T, draw uint64) {
	speeds := []float64{1, 1.4, 0.7, 0.7, 0.95, 1.4}
	p := plainProfile(len(speeds))
	p.log = raftlog.Options{SegmentBytes: 256 << 10, RetentionBytes: 4 << 20, LimitBytes: 16 << 20, CacheBytes: 1 << 20}
	p.leastCredit = 1 << 20 / costScale
	c := newCluster(newDice(draw), p, nil)
	l := &openLoad{c: c, ranges: rangesPerNode * p.nodes, busy: 0.8, capacity: 6.15 / requestWork().Seconds()}
	result := c.result(draw, func() {
		l.setUp()
		for i, n := range c.nodes {
			n.speed = speeds[i]
		}
		weightless := map[ranges.NodeID]bool{}
		c.every(250*ms, func() {
			status, _ := c.status()
			for _, n := range status.Nodes {
				if n.Slow && n.Weight == 0 {
					weightless[n.ID] = true
				}
			}
		})
		l.next()
		c.runFor(10 * time.Second)
		l.tenures = map[ranges.RangeID]tenure{}
		for len(c.nodes) < 9 {
			c.join()
			c.await(c.commandPending)
			n := c.nodes[len(c.nodes)-1]
			n.speed = 1
			n.limitMoves(4 * flow.ChunkBytes)
		}
		c.runFor(10 * time.Second)
		l.stop()
		s := l.between(0, forever)
		t.Logf("%d nodes lose all their weight, p99 is %v, and %d attempts are refused", len(weightless), s.p99.Round(ms), c.counts[refusedAttempt])
		l.require(len(weightless) <= 2, "%d nodes lose all their weight", len(weightless))
		l.require(s.failed+s.unknown == 0, "%d requests fail", s.failed+s.unknown)
	})
	if result.Violation != nil {
		t.Error(result.Violation)
	}
}

// Six unequal machines are near their limit, and each has half its speed for 1 to 3 s in every 15. Heirs are cold.
// To move leaders for such a spell only makes other nodes late.
func TestStutteringMachinesKeepTheirLeaders(t *testing.T) {
	for i := range uint64(2) {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			stutter(t, *scriptDraw+i)
		})
	}
}

func stutter(t *testing.T, draw uint64) {
	speeds := []float64{1.1, 0.95, 1.2, 0.75, 1.05, 0.95}
	p := plainProfile(len(speeds))
	p.log = raftlog.Options{SegmentBytes: 256 << 10, RetentionBytes: 4 << 20, LimitBytes: 16 << 20, CacheBytes: 1 << 20}
	p.leastCredit = 1 << 20 / costScale
	c := newCluster(newDice(draw), p, nil)
	l := &openLoad{c: c, ranges: rangesPerNode * p.nodes, busy: 0.7, capacity: 6 / requestWork().Seconds()}
	result := c.result(draw, func() {
		const period = 15 * time.Second
		l.setUp()
		l.tenures = map[ranges.RangeID]tenure{}
		elections, most := l.elections(), 0
		for i, n := range c.nodes {
			n.speed = speeds[i]
			for _, from := range []time.Duration{0, period} {
				length := c.between(time.Second, 3*time.Second)
				from += c.between(ms, period-length)
				c.after(from, func() { n.speed = speeds[i] / 2 })
				c.after(from+length, func() { n.speed = speeds[i] })
			}
		}
		c.every(250*ms, func() {
			status, _ := c.status()
			most = max(most, len(slices.DeleteFunc(status.Nodes, func(n api.Node) bool { return !n.Slow })))
		})
		l.watchSlowness()
		l.next()
		c.runFor(2 * period)
		l.stop()
		s := l.between(0, forever)
		t.Logf("%d nodes are called slow, %d at once; %d elections; p99 is %v, and %d attempts are refused",
			l.calledSlow, most, l.elections()-elections, s.p99.Round(ms), c.counts[refusedAttempt])
		l.require(most <= 1, "%d nodes are slow at once", most)
		l.require(l.elections() == elections, "there are %d elections", l.elections()-elections)
		l.require(s.failed+s.unknown == 0, "%d requests fail", s.failed+s.unknown)
	})
	if result.Violation != nil {
		t.Error(result.Violation)
	}
}
