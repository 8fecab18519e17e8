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

func numberedKeys(n int) (keys []string) {
	for i := range n {
		keys = append(keys, fmt.Sprintf("%06d", i))
	}
	return keys
}

// awaitLeads waits until a node's leads have reached the last of keys.
func awaitLeads(r *Router, of ranges.NodeID, keys []string) {
	s, _ := r.table.find([]byte(keys[len(keys)-1]), false)
	for heard := false; !heard; time.Sleep(time.Millisecond) {
		s.mu.Lock()
		heard = s.leader == of && s.stamper.Listed()
		s.mu.Unlock()
	}
}

func TestOneQuestionBringsTheClocksOfAllANodesRanges(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		keys := numberedKeys(50)
		c, r := start(t, 3, keys...)
		c.ShowClockAsks()
		c.ListLeads()
		mustDo(t, r, increment(keys[0]))
		awaitLeads(r, 1, keys)
		c.Seen()
		for _, key := range keys[1:] {
			mustDo(t, r, increment(key))
		}
		attempts, _ := c.Seen()
		for _, a := range attempts {
			if !a.Op.Writes() || a.Stamp < routertest.RangeClock {
				t.Fatalf("%s was sent op %d with the stamp %v", a.Key, a.Op, a.Stamp)
			}
		}
	})
}

func TestAListedClockThatIsRefusedIsNotUsedAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		keys := numberedKeys(2)
		c, r := start(t, 3, keys...)
		c.ShowClockAsks()
		c.ListLeads()
		mustDo(t, r, increment(keys[0]))
		awaitLeads(r, 1, keys)
		c.Seen()
		c.Intercept(answerOnce(wire.Forgotten))
		mustDo(t, r, increment(keys[1]))
		if attempts, _ := c.Seen(); !attempts[0].Op.Writes() || attempts[1].Op.Writes() {
			t.Errorf("the attempts are %+v", attempts)
		}
	})
}

func TestOneRedirectionFindsAllLeadersThatMovedToANode(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		keys := numberedKeys(50)
		c, r := start(t, 3, keys...)
		c.ListLeads()
		for _, key := range keys {
			c.Lead(key, 2)
		}
		mustDo(t, r, get(keys[0]))
		awaitLeads(r, 2, keys)
		c.Seen()
		for _, key := range keys[1:] {
			mustDo(t, r, get(key))
			if attempts, _ := c.Seen(); attempts[0].Node != 2 {
				t.Fatalf("%s went to %v first", key, attempts[0].Node)
			}
		}
	})
}

// A wideMap is a node's map that is always up to date.
type wideMap struct{ *routertest.Cluster }

func (m wideMap) Address(id ranges.NodeID) (string, bool) { return m.Addrs(id)[0], true }

func TestARouterInANodeAsksNobodyForRoutesAndKeepsFew(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const limit = 500
		c, keys := routertest.New(t, 3), numberedKeys(6*limit)
		c.Split(keys...)
		r := New(Config{Map: wideMap{c}, Dialer: bubble.Dial, MaxRoutes: limit}) // It has no seed to ask.
		defer r.Close()
		mustDo(t, r, increment(keys[1]))
		busy, _ := r.table.find([]byte(keys[1]), false)
		for i := range 3 * len(keys) {
			key := keys[i*7%len(keys)]
			if s, ok := r.find([]byte(key), false); !ok || s.desc.Load().Span.Start != key {
				t.Fatalf("%s has no route, or another key's", key)
			}
			if s, _ := r.find([]byte(keys[1]), false); s != busy {
				t.Fatal("a route that is in use was dropped")
			}
			if kept := len(r.table.byID); kept > limit+limit/10 {
				t.Fatalf("%d routes are kept", kept)
			}
		}
	})
}

func TestIdleConnectionsCloseAndLoseNoWrite(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, r := start(t, 3)
		for want := int64(1); want <= 20; want++ {
			if got := mustDo(t, r, increment("k")).Number; got != want {
				t.Fatalf("increment %d gave %d", want, got)
			}
			conn := r.nodes.get(1).conn.Load()
			conn.CloseIfIdle()
			conn.CloseIfIdle()
		}
		mustDo(t, r, get("k"))
		go r.nodes.closeIdle(time.Millisecond)
		<-r.nodes.get(1).conn.Load().Done()
	})
}
