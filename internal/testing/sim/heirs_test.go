package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/testing/knownbug"
)

// chargeCold makes a read dear if its leader's node has not cached the range.
func (l *openLoad) chargeCold(req *wire.Request) {
	if l.coldWork == 0 || req.Op != wire.Get {
		return
	}
	r := l.c.ledger.owner(req.Key)
	if p := l.c.node(r.leader.Node).process; !p.engine.warm[r.latest().Span.Start] {
		l.coldReads++
		p.charge(l.coldWork)
	}
}

// leaders returns how many ranges each node leads.
func (l *openLoad) leaders() (counts []int) {
	for _, n := range l.c.nodes {
		counts = append(counts, n.process.store.Stats().Leaders)
	}
	return counts
}

// Fourteen unequal machines have CPU to spare, and so few peers as in a cluster of any larger size. Caching all that a node leads takes
// half a minute, and a range that is not cached costs several times as much, as on cloud machines. Hosts take most of three nodes' time for a while.
// If a node's leaders then all go to its few heirs, those are cold and late, and are relieved in turn.
func TestReliefOverloadsNoHeir(t *testing.T) {
	t.Parallel()
	relieveBesideColdHeirs(t, 4.5, 7*time.Second, func(l *openLoad, s spell) {
		l.require(l.coldReads < len(l.requests)/50, "%d of %d requests are cold reads", l.coldReads, len(l.requests))
		l.require(s.failed+s.unknown == 0 && s.p99 < time.Second, "%d requests fail, and p99 is %v", s.failed+s.unknown, s.p99)
	})
}

// The hosts take more, and for longer than a client tries.
func TestNoRequestFailsWhileSlowNodesAreRelieved(t *testing.T) {
	if knownbug.ExpectHeavy(t, "a-host-takes-cores-and-requests-fail", `\d+ requests fail before`) {
		return
	}
	relieveBesideColdHeirs(t, 8, 16*time.Second, func(l *openLoad, s spell) {
		l.require(s.failed+s.unknown == 0, "%d requests fail before the nodes are relieved", s.failed+s.unknown)
	})
}

// relieveBesideColdHeirs makes three nodes so many times slower for a while, and has judge look at what came of it.
func relieveBesideColdHeirs(t *testing.T, slower float64, lasts time.Duration, judge func(*openLoad, spell)) {
	draw := *scriptDraw
	const nodes, share = 14, 7
	p := plainProfile(nodes)
	p.log = raftlog.Options{SegmentBytes: 256 << 10, RetentionBytes: 4 << 20, LimitBytes: 16 << 20, CacheBytes: 1 << 20}
	p.leastCredit = 1 << 20 / costScale
	c := newCluster(newDice(draw), p, nil)
	l := &openLoad{c: c, ranges: share * nodes, busy: 0.3, capacity: nodes / requestWork().Seconds()}
	result := c.result(draw, func() {
		l.setUp()
		l.next()
		c.runFor(3 * time.Second) // The first misses have each leader cache its range.
		speeds := []float64{1, 1.3, 0.7, 0.8, 1.2}
		for i, n := range c.nodes {
			n.speed = speeds[i%len(speeds)]
		}
		c.profile.warm, l.coldWork = 25*time.Second/share, 20*proposalWork
		for i, from := range []time.Duration{2 * time.Second, 3 * time.Second, 8 * time.Second} {
			n := c.nodes[5*i+1]
			c.after(from, func() { n.speed /= slower })
			c.after(from+lasts, func() { n.speed *= slower })
		}
		led, changes, most := map[ranges.RangeID]ranges.NodeID{}, 0, 0
		c.every(250*ms, func() {
			for i := range l.ranges {
				r := c.ledger.owner(loadKey(i, 0))
				if was, known := led[r.id]; known && was != r.leader.Node {
					changes++
				}
				led[r.id] = r.leader.Node
			}
			most = max(most, slices.Max(l.leaders()))
		})
		l.watchSlowness()
		c.runFor(25 * time.Second)
		l.stop()
		s := l.between(0, forever)
		t.Logf("%d nodes are called slow; %d changes of leader, and at most %d on a node; %d cold reads; p99 is %v; %d attempts are refused, and %d requests fail",
			l.calledSlow, changes, most, l.coldReads, s.p99.Round(ms), c.counts[refusedAttempt], s.failed+s.unknown)
		judge(l, s)
	})
	if result.Violation != nil {
		t.Error(result.Violation)
	}
}
