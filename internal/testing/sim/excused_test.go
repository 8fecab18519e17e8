package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/disk/raftlog"
)

// Two of six lightly loaded machines lose some of their time. Both are late, and neither is sick.
func TestOnlyOneOfTwoMildlyLateNodesIsExcused(t *testing.T) {
	p := plainProfile(6)
	p.log = raftlog.Options{SegmentBytes: 256 << 10, RetentionBytes: 4 << 20, LimitBytes: 16 << 20, CacheBytes: 1 << 20}
	c := newCluster(newDice(*scriptDraw), p, nil)
	l := &openLoad{c: c, ranges: rangesPerNode * p.nodes, busy: 0.1, capacity: 6 / requestWork().Seconds()}
	result := c.result(*scriptDraw, func() {
		l.setUp()
		c.nodes[4].starveCPU(0.4, 0)
		c.nodes[5].starveCPU(0.4, 0)
		l.next()
		c.runFor(8 * time.Second)
		status, _ := c.status()
		slow := len(slices.DeleteFunc(status.Nodes, func(n api.Node) bool { return !n.Slow }))
		l.require(slow == 1, "%d nodes are excused as slow", slow)
	})
	if result.Violation != nil {
		t.Error(result.Violation)
	}
}
