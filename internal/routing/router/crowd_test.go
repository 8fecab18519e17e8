package router

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router/routertest"
)

// These tests bound what a new or quiet client costs, since an application has a thousand of them.

func TestMostRoutesJoinTheIndexWithoutAnAllocation(t *testing.T) {
	keys, state := numberedKeys(200*maxLeafEntries), new(rangeState)
	allocations := testing.AllocsPerRun(3, func() {
		var x index
		for _, key := range keys {
			x.add(key, state)
		}
	})
	if each := allocations / float64(len(keys)); each > 1 {
		t.Errorf("a route takes %.1f allocations", each)
	}
}

func TestANewClientLearnsItsRoutesInFewLookups(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const least = 20
		c, keys := routertest.New(t, 3), numberedKeys(least*routesPerLookup)
		c.Split(keys...)
		r := New(Config{Seeds: c.Addrs(1), Dialer: bubble.Dial})
		defer r.Close()
		lookups := 0
		for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(len(keys)) {
			key := []byte(keys[i])
			if r.lookups.known(wire.Locate{Key: key}) == nil {
				lookups++
			}
			for !r.lookups.lookUp(gap{}, key, false) || len(r.lookups.narrow) > 0 {
				time.Sleep(time.Millisecond)
			}
		}
		_, locates := c.Seen()
		t.Logf("calls waited for %d lookups of %d", lookups, locates)
		if lookups > 2*least {
			t.Errorf("calls waited for %d lookups, where %d would bring all routes", lookups, least)
		}
	})
}

func TestAClientKeepsOneConnectionToANodeThatIsItsSeed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := routertest.New(t, 3)
		r := New(Config{Seeds: c.Addrs(1), Dialer: bubble.Dial})
		defer r.Close()
		mustDo(t, r, increment("k"))
		shared := r.nodes.seeds[0].conn.Load()
		if r.nodes.get(1).conn.Load() != shared {
			t.Error("the node was dialed again")
		}
		shared.Close()
		if got := mustDo(t, r, increment("k")).Number; got != 2 {
			t.Errorf("the second increment gave %d", got)
		}
	})
}
