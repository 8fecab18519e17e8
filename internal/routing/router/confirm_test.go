package router

import (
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

// A reading is a cluster whose leader, node 1, gives one value as a tentative answer, and another if it has to confirm.
type reading struct {
	*routertest.Cluster
	t      *testing.T
	router *Router
	basis  atomic.Pointer[wire.Basis]
}

const (
	tentative, confirmedByLeader = "tentative", "confirmed by the leader"

	epoch wire.Epoch = 7
)

// startReading returns once the router confirms reads itself, by the word of node 2 or 3.
func startReading(t *testing.T, nodes int) *reading {
	r := &reading{t: t}
	r.Cluster, r.router = start(t, nodes)
	r.restOn(1, 2, 3)
	r.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
		if call.TakesBasis() {
			call.AnswerOn(r.basis.Load(), &wire.Response{Value: []byte(tentative)})
		} else {
			call.Answer(wire.Response{Value: []byte(confirmedByLeader)})
		}
		return true
	})
	for id := range ranges.NodeID(nodes) {
		r.Support(id+1, wire.Support{Node: 1, Epoch: epoch})
		for r.router.nodes.reachFollower(id+1) == nil {
			time.Sleep(time.Millisecond)
		}
	}
	r.want(tentative, atOnce)
	return r
}

func (r *reading) restOn(need uint8, followers ...ranges.NodeID) {
	basis := wire.Basis{Need: need, Len: uint8(len(followers))}
	for i, id := range followers {
		basis.Followers[i], basis.Until[i] = wire.Support{Node: id, Epoch: epoch}, clock.Never
	}
	r.basis.Store(&basis)
}

func (r *reading) want(value string, within time.Duration) {
	r.t.Helper()
	began := time.Now()
	resp, err := r.router.Do(r.t.Context(), get("k"))
	if took := time.Since(began); err != nil || string(resp.Value) != value || took > within {
		r.t.Errorf("got %q and %v after %v, want %q within %v", resp.Value, err, took, value, within)
	}
}

const atOnce, soon, aWhile = time.Millisecond, 20 * time.Millisecond, 150 * time.Millisecond

func TestATentativeAnswerNeedsItsFollowersWord(t *testing.T) {
	both := func(support ...wire.Support) func(*reading) {
		return func(r *reading) {
			r.Support(2, support...)
			r.Support(3, support...)
		}
	}
	for name, c := range map[string]struct {
		change func(*reading)
		want   string
		within time.Duration
	}{
		"one has withdrawn":               {func(r *reading) { r.Support(2) }, tentative, atOnce},
		"the other has":                   {func(r *reading) { r.Support(3) }, tentative, atOnce},
		"one is silent":                   {func(r *reading) { r.Pause(2, true) }, tentative, soon},
		"the other is":                    {func(r *reading) { r.Pause(3, true) }, tentative, soon},
		"both have withdrawn":             {both(), confirmedByLeader, atOnce},
		"both are in a later epoch":       {both(wire.Support{Node: 1, Epoch: epoch + 1}), confirmedByLeader, atOnce},
		"both give that epoch to another": {both(wire.Support{Node: 4, Epoch: epoch}), confirmedByLeader, atOnce},
		"both have gone silent":           {func(r *reading) { r.Pause(2, true); r.Pause(3, true) }, confirmedByLeader, aWhile},
		"the leader has lost time":        {func(r *reading) { r.basis.Load().Until = [4]clock.Time{} }, confirmedByLeader, atOnce},
		"the route is old":                {func(r *reading) { r.restOn(1, 4, 5) }, tentative, atOnce},
		"only the route's followers hold": {func(r *reading) { r.restOn(1, 4, 5); r.Support(4); r.Support(5) }, confirmedByLeader, atOnce},
		"two of four hold":                {func(r *reading) { r.restOn(2, 2, 3, 4, 5); r.Support(2); r.Support(4) }, tentative, atOnce},
		"one of four holds":               {func(r *reading) { r.restOn(2, 2, 3, 4, 5); both()(r); r.Support(4) }, confirmedByLeader, atOnce},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := startReading(t, 5)
				c.change(r)
				r.want(c.want, c.within)
			})
		})
	}
}

func TestSilentFollowersDelayOneReadASecond(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startReading(t, 3)
		r.Pause(2, true)
		r.Pause(3, true)
		r.want(confirmedByLeader, aWhile)
		r.want(confirmedByLeader, atOnce)
		r.Pause(2, false)
		r.Pause(3, false)
		time.Sleep(time.Second)
		r.want(tentative, atOnce)
	})
}

// Otherwise two late nodes make every leader of a large cluster confirm its own reads.
func TestSilentFollowersLeaveOtherRangesReadsAlone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startReading(t, 5)
		r.restOn(1, 4, 5)
		r.Pause(4, true)
		r.Pause(5, true)
		r.want(confirmedByLeader, aWhile)
		r.restOn(1, 2, 3)
		r.want(tentative, atOnce)
	})
}

func TestAnswersThatPiledUpAreNotAskedForAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const reads = 500
		r := startReading(t, 3)
		r.Pause(2, true)
		r.Pause(3, true)
		r.Seen()
		var readers sync.WaitGroup
		for range reads {
			readers.Go(func() { r.want(tentative, aWhile) })
		}
		time.Sleep(50 * time.Millisecond)
		r.Pause(3, false)
		readers.Wait()
		if attempts, _ := r.Seen(); len(attempts) != reads {
			t.Errorf("%d reads took %d attempts", reads, len(attempts))
		}
	})
}

// Each client has one read at a time, so its question would reach a follower alone.
func TestACrowdOfClientsLeavesItToTheLeader(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startReading(t, 3)
		crowd := []*Router{r.router}
		for range 29 { // Each reads about 100 times a second.
			another := New(Config{Seeds: r.Addrs(1, 2, 3), Dialer: bubble.Dial})
			t.Cleanup(another.Close)
			mustDo(t, another, get("k"))
			for another.nodes.reachFollower(2) == nil || another.nodes.reachFollower(3) == nil {
				time.Sleep(time.Millisecond)
			}
			crowd = append(crowd, another)
		}
		for i := range 500 {
			mustDo(t, crowd[i%len(crowd)], get("k"))
			time.Sleep(100 * time.Microsecond)
		}
		r.want(confirmedByLeader, atOnce)
		for range 1000 {
			mustDo(t, r.router, get("k"))
		}
		r.want(tentative, atOnce) // A caller who waits goes on asking.
		time.Sleep(6 * time.Second)
		for range 500 { // One client is no crowd.
			r.want(tentative, atOnce)
		}
	})
}
