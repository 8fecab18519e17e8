package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router/routertest"
)

// chase moves two replicas of k's range between nodes 2 and 3 and nodes 4 and 5,
// again and again. Each time, the only replica that r still knows is on node 1.
func chase(t *testing.T, c *routertest.Cluster, r *Router) {
	t.Helper()
	from, to := ranges.NodeID(2), ranges.NodeID(4)
	c.Lead("k", from)
	for range 20 {
		c.Move("k", from, to)
		c.Move("k", from+1, to+1)
		mustDo(t, r, increment("k"))
		from, to = to, from
	}
}

func TestNodesThatLeftGiveNoTurnsToOneThatIsCutOff(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 5)
		for id := range ranges.NodeID(120) {
			r.nodes.get(6 + id)
		}
		c.CutOff(1)
		chase(t, c, r)
	})
}

func TestRangesThatAreDownDoNotHoldUpTheSearchForOneThatMoved(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var down []string
		for i := range 200 {
			down = append(down, fmt.Sprintf("m%03d", i))
		}
		c, r := start(t, 5, down...)
		c.CutOff(1)
		var ask func(key string)
		ask = func(key string) {
			r.Start(get(key), 0, func(wire.Response, error) {
				if r.ctx.Err() == nil {
					go ask(key)
				}
			})
		}
		for _, key := range down {
			c.Lead(key, 0)
			ask(key)
		}
		for len(r.lookups.silent) < maxLookups {
			time.Sleep(time.Millisecond)
		}
		chase(t, c, r)
	})
}
