package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/routing/router/routertest"
)

// afterADrain returns a router whose routes name only nodes that have gone, and a key of each range.
func afterADrain(t *testing.T) (_ *routertest.Cluster, _ *Router, keys []string) {
	for i := range 100 {
		keys = append(keys, fmt.Sprintf("k%03d", i))
	}
	c, r := start(t, 6, keys...)
	for id := ranges.NodeID(1); id <= 3; id++ {
		for _, key := range keys {
			c.Move(key, id, id+3)
		}
		c.Kill(id)
	}
	time.Sleep(time.Second)
	return c, r, keys
}

func TestWarmReplacesStaleRoutes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r, keys := afterADrain(t)
		if err := r.Warm(t.Context()); err != nil {
			t.Fatal(err)
		}
		c.Seen()
		for _, key := range keys {
			mustDo(t, r, get(key))
		}
		if attempts, locates := c.Seen(); locates != 0 || len(attempts) != len(keys) {
			t.Errorf("%d lookups and %d attempts for %d keys", locates, len(attempts), len(keys))
		}
	})
}

func TestARangeWithNoReplicaInReachIsLookedUpWithoutBackingOff(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, r, keys := afterADrain(t)
		began := time.Now()
		for _, key := range keys {
			mustDo(t, r, get(key))
		}
		if each := time.Since(began) / time.Duration(len(keys)); each > 2*minBackoff {
			t.Errorf("each call waited %v of virtual time", each)
		}
	})
}

// The make-believe nodes forward to a leader that has been killed, so it stands for one that only the router cannot reach.
func TestAFollowerThatNamesAnUnreachableLeaderIsAskedToForward(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		c.Kill(1)
		for range 3 {
			time.Sleep(2 * probeInterval)
			mustDo(t, r, get("k"))
			wantPath(t, c, "n2 n2*")
		}
	})
}

func TestANodeThatCannotReachALeaderAsksItsOwnReplicaLast(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		r.self = 2
		c.Kill(1)
		time.Sleep(probeInterval)
		mustDo(t, r, get("k"))
		wantPath(t, c, "n3 n3*")
	})
}

// Its own replica is next in turn, and would take half a second to find that it cannot reach the leader either.
func TestARelayThatBringsARequestForRoomIsAskedAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		r.self = 2
		c.Kill(1)
		time.Sleep(probeInterval)
		asked := false
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			if asked || !call.Request.Forward {
				return false
			}
			asked = true
			call.Answer(wire.NeedsRoom(1 << 20))
			return true
		})
		mustDo(t, r, increment("k"))
		wantPath(t, c, "n3 n3* n3*")
	})
}
