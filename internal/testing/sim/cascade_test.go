package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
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
		for len(c.nodes) < maxNodes {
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
