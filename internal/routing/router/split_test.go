package router

import (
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

// script has each of the next attempts at key answered by one of steps.
func script(c *routertest.Cluster, key string, steps ...func(serve func() wire.Response) wire.Response) {
	var next atomic.Int32
	c.Intercept(func(_ ranges.NodeID, call *transport.Call, serve func() wire.Response) bool {
		if string(call.Request.Key) != key || int(next.Load()) == len(steps) {
			return false
		}
		step := steps[next.Add(1)-1]
		go func() { call.Reply(step(serve)) }()
		return true
	})
}

func answer(code wire.Code) func(func() wire.Response) wire.Response {
	return func(func() wire.Response) wire.Response { return wire.Response{Code: code} }
}

// splitAndLearn gives the keys from "m" on to a new range, and has r find that out.
func splitAndLearn(t *testing.T, c *routertest.Cluster, r *Router) {
	c.Split("m")
	if _, err := r.Do(t.Context(), get("z")); err != nil {
		t.Error(err)
	}
}

func attemptsAt(c *routertest.Cluster, key string) (found []routertest.Attempt) {
	attempts, _ := c.Seen()
	for _, a := range attempts {
		if string(a.Key) == key {
			found = append(found, a)
		}
	}
	return found
}

func TestAnUndecidedWriteStaysWithItsRangeAcrossASplit(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		script(c, "x", func(serve func() wire.Response) wire.Response {
			serve()
			splitAndLearn(t, c, r)
			return wire.Response{Code: wire.Unknown}
		}, answer(wire.WrongRange)) // That says only that one node has no replica.
		if n := mustDo(t, r, increment("x")).Number; n != 1 {
			t.Errorf("the increment applied %d times", n)
		}
		for _, a := range attemptsAt(c, "x") {
			if a.Range != ranges.FirstRange {
				t.Errorf("an attempt went to %v", a.Range)
			}
		}
	})
}

func TestMovedDecidesAWrite(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		lost := func(func() wire.Response) wire.Response {
			splitAndLearn(t, c, r)
			return wire.Response{Code: wire.Unknown}
		}
		script(c, "x", lost, func(serve func() wire.Response) wire.Response { return serve() }, answer(wire.DiskFull))
		_, err := r.Do(t.Context(), increment("x"))
		wantOutcome(t, err, ErrNotApplied)
		a := attemptsAt(c, "x")
		if len(a) != 3 || a[1].ID != a[0].ID || a[1].Range != a[0].Range || a[2].Range == a[0].Range || a[2].ID.Session == a[0].ID.Session {
			t.Errorf("the attempts were %+v", a)
		}
	})
}

// The refusal of an attempt from before Moved must not be taken for that of a later one.
func TestALateRefusalFromTheOldRangeDecidesNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		held := make(chan *transport.Call, 3)
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			if string(call.Request.Key) == "x" {
				held <- call
			}
			return string(call.Request.Key) == "x"
		})
		call, done := begin(r, increment("x"), 0)
		<-held
		call.first.Unanswered()
		second := <-held
		splitAndLearn(t, c, r)
		second.Reply(wire.Response{Code: wire.Moved})
		<-held
		call.first.Answered(wire.Response{Code: wire.Unavailable})
		call.cancel(nil)
		wantOutcome(t, <-done, ErrUnknown)
	})
}

func TestAWritesAgeCountsFromItsOldestUndecidedAttempt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		const delay = 200 * time.Millisecond
		var arrived [2]atomic.Int64
		slowly := func(i int, code wire.Code) func(func() wire.Response) wire.Response {
			return func(func() wire.Response) wire.Response {
				arrived[i].Store(int64(clock.Now()))
				time.Sleep(delay)
				return wire.Response{Code: code}
			}
		}
		script(c, "x", slowly(0, wire.Forgotten), slowly(1, wire.Unknown))
		mustDo(t, r, increment("x"))
		a := attemptsAt(c, "x") // These nodes share the test's clock.
		if len(a) < 3 || a[1].Since <= clock.Time(arrived[0].Load()) || a[2].Since > clock.Time(arrived[1].Load()) {
			t.Errorf("attempts arrived at %d and %d, and were %+v", arrived[0].Load(), arrived[1].Load(), a)
		}
	})
}

func TestAForgottenRetryEndsAsUnknown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3)
		script(c, "x", answer(wire.Unknown), answer(wire.Forgotten))
		_, err := r.Do(t.Context(), increment("x"))
		wantOutcome(t, err, ErrUnknown)
	})
}
