package router

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/routing/router/routertest"
)

// start returns a router that knows every route, and a cluster that has seen nothing.
func start(t *testing.T, nodes int, splits ...string) (*routertest.Cluster, *Router) {
	c := routertest.New(t, nodes)
	c.Split(splits...)
	r := New(Config{Seeds: c.Addrs(1, 2, 3), Dialer: bubble.Dial})
	t.Cleanup(r.Close)
	if err := r.Warm(t.Context()); err != nil {
		t.Fatal(err)
	}
	c.Seen()
	return c, r
}

func get(key string) wire.Request { return wire.Request{Op: wire.Get, Key: []byte(key)} }

func increment(key string) wire.Request {
	return wire.Request{Op: wire.Increment, Key: []byte(key), Delta: 1}
}

func mustDo(t *testing.T, r *Router, req wire.Request) wire.Response {
	t.Helper()
	resp, err := r.Do(t.Context(), req)
	if err != nil {
		t.Fatal(err)
	}
	return resp
}

func begin(r *Router, req wire.Request, timeout time.Duration) (*call, <-chan error) {
	done := make(chan error, 1)
	return r.start(&req, clock.Now(), timeout, receiverFunc(func(_ wire.Response, err error) { done <- err })), done
}

// wantPath checks where attempts went. A star marks one sent to be forwarded.
func wantPath(t *testing.T, c *routertest.Cluster, want string) {
	t.Helper()
	attempts, _ := c.Seen()
	var path []string
	for _, a := range attempts {
		path = append(path, a.Node.String()+map[bool]string{true: "*"}[a.Forward])
	}
	if got := strings.Join(path, " "); got != want {
		t.Fatalf("attempts went to %q, want %q", got, want)
	}
}

func wantOutcome(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) || errors.Is(err, ErrUnknown) == errors.Is(err, ErrNotApplied) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

func refuseAll(code wire.Code) routertest.Interceptor {
	return func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
		call.Answer(wire.Response{Code: code})
		return true
	}
}

func TestLeaderMoveCostsOneRoundTrip(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		c.Lead("k", 3)
		mustDo(t, r, increment("k"))
		wantPath(t, c, "n1 n3")
		mustDo(t, r, get("k"))
		wantPath(t, c, "n3")
	})
}

func TestLeadershipTransferHintIsFollowedWithoutANewTerm(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		c.Intercept(func(node ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			resp := wire.Response{}
			if node == 1 {
				resp = wire.Response{Code: wire.NotLeader, Route: &ranges.Route{Desc: ranges.InitialDescriptor(2, 1, 2, 3), Leader: 3, Term: 1}}
			}
			call.Answer(resp)
			return true
		})
		mustDo(t, r, get("k"))
		wantPath(t, c, "n1 n3")
	})
}

func TestRangeThatLeftAllItsNodesIsFound(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		c.FreezeLookups()
		for id := ranges.NodeID(1); id <= 3; id++ {
			c.Start(id + 3)
			c.Move("k", id, id+3)
		}
		mustDo(t, r, increment("k"))
	})
}

func TestSplitIsFoundDespiteStaleLookups(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		c.FreezeLookups()
		c.Split("m")
		mustDo(t, r, increment("x"))
		attempts, _ := c.Seen()
		if len(attempts) != 2 || attempts[1].Range != 3 || attempts[0].ID.Session == attempts[1].ID.Session {
			t.Fatalf("want one attempt in each range, each in a session of its own: %+v", attempts)
		}
	})
}

func TestRefusalThatNamesTheNewRangeSavesTheLookup(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		c.Split("m")
		c.Lead("x", 3)
		parts, _ := ranges.InitialDescriptor(2, 1, 2, 3).Split([]string{"m"}, 3)
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			if call.Request.Range == 2 {
				call.Answer(wire.Response{Code: wire.Moved, Route: &ranges.Route{Desc: parts[1], Leader: 3, Term: 2}})
			}
			return call.Request.Range == 2
		})
		mustDo(t, r, increment("x"))
		if attempts, locates := c.Seen(); len(attempts) != 2 || locates != 0 {
			t.Fatalf("%d attempts and %d lookups", len(attempts), locates)
		}
	})
}

func TestSystemRangeHasItsOwnKeys(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, r := start(t, 3)
		system := increment("k")
		system.Range = ranges.SystemRange
		mustDo(t, r, system)
		if resp := mustDo(t, r, get("k")); resp.Code != wire.No {
			t.Fatalf("a user read saw %+v", resp)
		}
	})
}

func TestColdCallsShareLookups(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := routertest.New(t, 3)
		r := New(Config{Seeds: c.Addrs(2), Dialer: bubble.Dial})
		defer r.Close()
		var calls sync.WaitGroup
		for i := range 500 {
			calls.Go(func() { mustDo(t, r, get(fmt.Sprint(i))) })
		}
		calls.Wait()
		if _, locates := c.Seen(); locates != 1 {
			t.Fatalf("%d lookups for one range", locates)
		}
	})
}

func TestWarmLoadsEveryRoute(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var keys []string
		for i := range 2*wire.MaxLocateRoutes + 5 {
			keys = append(keys, fmt.Sprintf("%05d", i))
		}
		c, r := start(t, 3, keys...)
		for _, key := range keys {
			mustDo(t, r, get(key))
		}
		if attempts, locates := c.Seen(); locates != 0 || len(attempts) != len(keys) {
			t.Fatalf("%d lookups and %d attempts for %d keys", locates, len(attempts), len(keys))
		}
	})
}

func TestSilentLeaderIsBypassedAndThenAvoided(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		c.Pause(1, true)
		mustDo(t, r, increment("k"))
		wantPath(t, c, "n1 n2*")

		// Had this gone to the silent node, its outcome would be unknown.
		c.Intercept(refuseAll(wire.DiskFull))
		_, err := r.Do(t.Context(), increment("k"))
		wantOutcome(t, err, ErrNotApplied)

		c.Intercept(nil)
		c.Pause(1, false)
		for r.nodes.get(1).connected() == nil {
			time.Sleep(time.Millisecond)
		}
		c.Seen()
		if resp := mustDo(t, r, get("k")); string(resp.Value) != "1" {
			t.Fatalf("the increment applied %s times", resp.Value)
		}
		wantPath(t, c, "n1")
	})
}

func TestReplacedLeaderIsNoticedWhileForwarding(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		c.Kill(1)
		mustDo(t, r, get("k"))
		c.Lead("k", 3)
		for state, _ := r.table.find([]byte("k"), false); state.knownLeader() != 3; {
			mustDo(t, r, get("k"))
		}
		c.Seen()
		mustDo(t, r, get("k"))
		wantPath(t, c, "n3")
	})
}

func TestNodeIsFollowedToANewAddress(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		c.Kill(1)
		c.Start(1)
		c.Intercept(func(node ranges.NodeID, call *transport.Call, serve func() wire.Response) bool {
			call.Request.Forward = false
			return false
		})
		mustDo(t, r, get("k"))
	})
}

func TestLateAnswerCounts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		c.Pause(1, true)
		var answered atomic.Bool
		c.Intercept(func(node ranges.NodeID, _ *transport.Call, _ func() wire.Response) bool {
			c.Pause(1, false)
			return node != 1 || answered.Swap(true) // Only the attempt given up on is ever answered.
		})
		if resp := mustDo(t, r, increment("k")); resp.Number != 1 {
			t.Fatalf("got %+v", resp)
		}
	})
}
