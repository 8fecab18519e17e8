package router

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/liveness"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/routing/router/routertest"
)

func TestUnknownIsResolvedByRetrying(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		var seen atomic.Int32
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, serve func() wire.Response) bool {
			if seen.Add(1) > 1 {
				return false
			}
			serve()
			call.Answer(wire.Response{Code: wire.Unknown})
			return true
		})
		if resp := mustDo(t, r, increment("k")); resp.Number != 1 {
			t.Fatalf("the increment applied %d times", resp.Number)
		}
	})
}

func TestAWriteWhoseOldValueIsLostIsUnknown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		var seen atomic.Int32
		c.Intercept(func(node ranges.NodeID, call *transport.Call, serve func() wire.Response) bool {
			seen.Add(1)
			return refuseAll(wire.ValueLost)(node, call, serve)
		})
		_, done := begin(r, wire.Request{Op: wire.Put, Key: []byte("k"), Options: wire.Options{Flags: wire.ReturnOld}}, 0)
		wantOutcome(t, <-done, ErrUnknown)
		if seen.Load() != 1 {
			t.Errorf("it was sent %d times, although no attempt could bring the value", seen.Load())
		}
	})
}

func TestLaterRefusalsDoNotClearUnknown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, code := range []wire.Code{wire.NotLeader, wire.Unavailable, wire.Overloaded, wire.DiskFull, wire.Expired, wire.Denied} {
			c, r := start(t, 3)
			var seen atomic.Int32
			c.Intercept(func(node ranges.NodeID, call *transport.Call, serve func() wire.Response) bool {
				if seen.Add(1) == 1 {
					return refuseAll(wire.Unknown)(node, call, serve)
				}
				return refuseAll(code)(node, call, serve)
			})
			_, done := begin(r, increment("k"), 300*time.Millisecond)
			wantOutcome(t, <-done, ErrUnknown)
		}
	})
}

func TestUnavailableRangeFailsAsNotAppliedAndHoldsUpNoOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3, "m")
		c.Lead("a", 0)
		const calls = 2000
		var failures []<-chan error
		for range calls {
			_, done := begin(r, increment("a"), 0)
			failures = append(failures, done)
		}
		mustDo(t, r, increment("z"))
		if len(failures[0]) != 0 {
			t.Fatal("the healthy range was served only after the other gave up")
		}
		for _, done := range failures {
			err := <-done
			wantOutcome(t, err, ErrNotApplied)
			if errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("it waited out the whole retry window: %v", err)
			}
		}
		// Each backing off on its own, they would make some fifty attempts apiece.
		if attempts, _ := c.Seen(); len(attempts) > calls*(maxHops+2) {
			t.Fatalf("%d attempts for %d calls", len(attempts), calls)
		}
	})
}

func TestWriteOfUnknownOutcomeOutlastsTheRefusalTimeout(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		c.Intercept(refuseAll(wire.Unknown))
		_, write := begin(r, increment("k"), 0)
		_, read := begin(r, get("k"), 0)
		wantOutcome(t, <-read, ErrNotApplied)
		c.Intercept(nil)
		if err := <-write; err != nil {
			t.Fatal(err)
		}
	})
}

func TestNothingSentIsNotApplied(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		for id := ranges.NodeID(1); id <= 3; id++ {
			c.Kill(id)
		}
		for r.nodes.anyConnected() {
			time.Sleep(time.Millisecond)
		}
		_, done := begin(r, increment("k"), 50*time.Millisecond)
		err := <-done
		wantOutcome(t, err, ErrNotApplied)
		wantOutcome(t, err, context.DeadlineExceeded)
	})
}

func TestDiskFullFailsWithoutRetrying(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		c.Intercept(refuseAll(wire.DiskFull))
		_, err := r.Do(t.Context(), increment("k"))
		wantOutcome(t, err, ErrNotApplied)
		wantPath(t, c, "n1")
	})
}

// Nothing can decide such a write until there is room, which may take an operator.
func TestUndecidedWritesEndOnceTheDisksHaveStayedFull(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const calls = 200
		c, r := start(t, 3)
		mustDo(t, r, increment("k")) // After a slow first dial some calls would never be sent, and so never be undecided.
		var sessions sync.Map
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			code := wire.Unknown
			if _, retried := sessions.LoadOrStore(call.Request.ID, true); retried {
				code = wire.DiskFull
			}
			call.Reply(wire.Response{Code: code})
			return true
		})
		var outcomes []<-chan error
		for range calls {
			_, done := begin(r, increment("k"), 0)
			outcomes = append(outcomes, done)
		}
		for _, done := range outcomes {
			err := <-done
			wantOutcome(t, err, ErrUnknown)
			if errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "no disk space") {
				t.Fatalf("a call ended with %v", err)
			}
		}
	})
}

// A disk often fills while an earlier attempt is still in the log, and about to commit.
func TestAWriteLongUndecidedOutlastsAShortLackOfSpace(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		began, refusals := time.Now(), new(atomic.Int32)
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			code := wire.DiskFull
			if time.Since(began) < refusalTimeout+time.Second/2 {
				code = wire.Unknown
			} else if refusals.Add(1) > 2 {
				return false
			}
			call.Reply(wire.Response{Code: code})
			return true
		})
		mustDo(t, r, increment("k"))
	})
}

// hold leaves every request for key unanswered, and reports each.
func hold(c *routertest.Cluster, key string) <-chan wire.Request {
	held := make(chan wire.Request, maxRangeCalls)
	c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
		if string(call.Request.Key) == key {
			held <- call.Request
		}
		return string(call.Request.Key) == key
	})
	return held
}

func TestSessionsAreReusedOnlyOnceSettled(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		mustDo(t, r, increment("a"))
		first, _ := c.Seen()
		held := hold(c, "held")
		call, done := begin(r, increment("held"), 0)
		if id := (<-held).ID; id != (wire.WriteID{Session: first[0].ID.Session, Seq: 2}) {
			t.Fatalf("%+v followed %+v", id, first[0].ID)
		}
		mustDo(t, r, increment("a"))
		call.cancel(context.Canceled)
		wantOutcome(t, <-done, ErrUnknown)
		mustDo(t, r, increment("a"))
		later, _ := c.Seen()
		for _, a := range later {
			if string(a.Key) == "a" && a.ID.Session == first[0].ID.Session {
				t.Fatalf("a session with a write outstanding sent %+v", a.ID)
			}
		}
	})
}

func TestDeadlineFallsWithinTheCall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		held := hold(c, "k")
		for _, timeout := range []time.Duration{30 * time.Second, time.Hour} {
			before := clock.Now()
			call, _ := begin(r, increment("k"), timeout)
			window := min(timeout, wire.RetryWindow)
			if deadline := (<-held).Deadline; deadline > call.until.Add(-window/50) || deadline < before.Add(window/2) {
				t.Fatalf("a timeout of %v gave a deadline in %v", timeout, deadline.Sub(before))
			}
		}
	})
}

func TestARangeThatAnswersNothingHoldsUpNoOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3, "m")
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			return string(call.Request.Key) == "a"
		})
		useUpCredit(r, "a")
		mustDo(t, r, increment("z"))
	})
}

func TestReadsCountTowardsARangesLimit(t *testing.T) {
	var s rangeState
	for range maxRangeCalls {
		s.admit(false)
	}
	for _, write := range []bool{false, true} {
		if _, ok := s.admit(write); ok {
			t.Errorf("there was room for one more (a write: %v)", write)
		}
	}
}

func TestCloseEndsEveryCall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3, "m")
		held := hold(c, "a")
		c.Lead("z", 0)
		_, inFlight := begin(r, increment("a"), 0)
		_, queued := begin(r, get("z"), 0)
		<-held
		r.Close()
		err := <-inFlight
		wantOutcome(t, err, ErrClosed)
		wantOutcome(t, err, ErrUnknown)
		wantOutcome(t, <-queued, ErrClosed)
		_, err = r.Do(t.Context(), increment("a"))
		wantOutcome(t, err, ErrNotApplied)
	})
}

func TestConnectSaysWhatIsWrong(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := routertest.New(t, 1)
		r := New(Config{Seeds: c.Addrs(1), Dialer: bubble.Dial, Cluster: 8})
		defer r.Close()
		if err := r.Connect(t.Context()); err == nil || !strings.Contains(err.Error(), "belongs to cluster") {
			t.Fatalf("got %v", err)
		}
	})
}

// On a busy machine a refusal is slow to come, and the deadline must not find a retry in flight.
func TestSlowRefusalsOfARangeWithoutAMajorityLeaveNothingUndecided(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			time.AfterFunc(2*maxBackoff, func() { call.Reply(wire.Response{Code: wire.Unavailable}) })
			return true
		})
		var outcomes []<-chan error
		for i := range 8 {
			_, done := begin(r, increment("k"), refusalTimeout-time.Duration(i)*maxBackoff)
			outcomes = append(outcomes, done)
		}
		for _, done := range outcomes {
			wantOutcome(t, <-done, ErrNotApplied)
		}
	})
}

// The client was idle, or paused, while the leader went, so its connection still looks good.
func TestAWriteToALeaderThatIsLongGoneLeavesNothingUndecided(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		gone := make(chan struct{})
		back := sync.OnceFunc(func() { close(gone) })
		defer back()
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, serve func() wire.Response) bool {
			call.Reply(serve())
			<-gone // It reads no more, not even pings.
			return true
		})
		mustDo(t, r, increment("k"))
		c.Intercept(refuseAll(wire.Unavailable))
		time.Sleep(liveness.SupportDuration)
		_, done := begin(r, increment("k"), refusalTimeout)
		wantOutcome(t, <-done, ErrNotApplied)

		c.Intercept(nil)
		back()
		time.Sleep(liveness.SupportDuration)
		if n := mustDo(t, r, increment("k")).Number; n != 2 {
			t.Errorf("the counter is %d after two increments", n)
		}
	})
}

// Calls that have backed off would otherwise leave their queue one for each tick, and
// most would time out with the refusal that first put them there.
func TestCallsThatHaveBackedOffLearnThatTheDiskIsFull(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const calls = 200
		c, r := start(t, 3)
		var arrivals atomic.Int32
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			code := wire.DiskFull
			if arrivals.Add(1) <= calls {
				code = wire.Overloaded
			}
			call.Reply(wire.Response{Code: code})
			return true
		})
		var outcomes []<-chan error
		for range calls {
			_, done := begin(r, increment("k"), 0)
			outcomes = append(outcomes, done)
		}
		for _, done := range outcomes {
			if err := <-done; err == nil || !strings.Contains(err.Error(), "no disk space") {
				t.Fatalf("a call ended with %v", err)
			}
		}
	})
}

// overloadedOnceAmid returns the error of a call that is refused once as overloaded, and otherwise with usual.
func overloadedOnceAmid(t *testing.T, usual wire.Code) error {
	c, r := start(t, 3)
	var arrivals atomic.Int32
	c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
		code := usual
		if arrivals.Add(1) == 10 { // After a few backoffs.
			code = wire.Overloaded
		}
		call.Reply(wire.Response{Code: code})
		return true
	})
	_, err := r.Do(t.Context(), increment("k"))
	return err
}

// The last refusal says little of why a call ran into refusalTimeout: leaders change under overload too.
func TestACallThatOverloadHasHeldUpSaysSoWhateverRefusedItLast(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		err := overloadedOnceAmid(t, wire.NotLeader)
		wantOutcome(t, err, ErrNotApplied)
		if !errors.Is(err, ErrOverloaded) {
			t.Errorf("the call ended with %v", err)
		}
	})
}

// A range's queue drains as fast as the range answers, which may be too slow.
func TestACallThatWaitsBehindOthersForARangeThatServesIsOverloaded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		var serving atomic.Bool
		var served atomic.Int32
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			if !serving.Load() {
				call.Reply(wire.Response{Code: wire.NotLeader})
			} else if served.Add(1) == 1 { // The others get no answer.
				call.Reply(wire.Response{})
			}
			return true
		})
		ended := make(chan error, 200)
		for range cap(ended) {
			req := increment("k")
			r.start(&req, clock.Now(), 0, receiverFunc(func(_ wire.Response, err error) { ended <- err }))
		}
		time.Sleep(refusalTimeout / 4)
		serving.Store(true)
		for err := range ended {
			if errors.Is(err, ErrNotApplied) {
				if !errors.Is(err, ErrOverloaded) {
					t.Errorf("a call ended with %v", err)
				}
				return
			}
		}
	})
}

// A leader that overload has starved loses its majority for a moment. The call's time went on the overload.
func TestACallThatOverloadHasHeldUpSaysSoThoughItsLeaderWasDeposed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		err := overloadedOnceAmid(t, wire.Unavailable)
		wantOutcome(t, err, ErrNotApplied)
		if !errors.Is(err, ErrOverloaded) || !strings.Contains(err.Error(), "cannot reach a majority") {
			t.Errorf("the call ended with %v, and should give both reasons", err)
		}
	})
}
