package router

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/transport"
	"github.com/drover-kv/drover/internal/wire"
)

func TestCallersWhoTakeTurnsAreNotRefusedAndCrowdNoOtherRange(t *testing.T) {
	c, r := start(t, 3, "m")
	// Nothing in the first range is answered until every caller has been stopped.
	const callers, each = 8, 16
	var stopped, answered sync.WaitGroup
	stopped.Add(callers)
	answered.Add(callers * each)
	c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
		if string(call.Request.Key) != "a" {
			return false
		}
		go func() {
			stopped.Wait()
			call.Reply(wire.Response{})
		}()
		return true
	})
	put := wire.Request{Op: wire.Put, Key: []byte("a"), Value: make([]byte, wire.MaxValueBytes)}
	if callers*each*put.Size() <= maxRangeBytes {
		t.Fatal("this would not have been refused anyway")
	}
	var failed, otherCrowded atomic.Bool
	for range callers {
		go func() {
			var turn Turn
			defer turn.End()
			stop := sync.OnceFunc(func() {
				if !r.TryPush(new(Turn), alone(get("x"), func(wire.Response, error) {}), clock.Now()) {
					otherCrowded.Store(true)
				}
				stopped.Done()
			})
			done := func(_ wire.Response, err error) {
				failed.CompareAndSwap(false, err != nil)
				answered.Done()
			}
			for range each {
				for !r.TryPush(&turn, alone(put, done), clock.Now()) {
					stop()
					turn.Await(time.Hour)
				}
			}
		}()
	}
	if answered.Wait(); failed.Load() || otherCrowded.Load() {
		t.Errorf("a call failed: %v; the other range was crowded: %v", failed.Load(), otherCrowded.Load())
	}
}

func TestACallerWhoWaitedInVainIsRefusedUntilItPauses(t *testing.T) {
	c, r := start(t, 3)
	c.Intercept(func(ranges.NodeID, *transport.Call, func() wire.Response) bool { return true })
	var turn Turn
	ended := make(chan error, rangeCrowd/callWeight+2)
	try := func() bool {
		return r.TryPush(&turn, alone(increment("k"), func(_ wire.Response, err error) { ended <- err }), clock.Now())
	}
	for try() {
	}
	turn.Await(time.Millisecond)
	for range 2 {
		if !try() {
			t.Fatal("it has to wait again")
		}
		err := <-ended
		wantOutcome(t, err, ErrNotApplied)
		wantOutcome(t, err, ErrOverloaded)
	}
	if turn.End(); try() || len(turn.at.waiting) > 0 {
		t.Error("it may not wait afresh, or is still in line")
	}
}
