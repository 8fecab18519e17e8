package router

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/transport"
	"github.com/drover-kv/drover/internal/wire"
)

// startFull returns a router that has no room for key "a", and never will.
func startFull(t *testing.T) *Router {
	c, r := start(t, 3, "m")
	c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
		return string(call.Request.Key) == "a"
	})
	if err := r.Warm(t.Context()); err != nil {
		t.Fatal(err)
	}
	for range maxRangeCalls {
		begin(r, increment("a"), 0)
	}
	return r
}

func TestARetryLoopCannotSpin(t *testing.T) {
	r := startFull(t)
	began := time.Now()
	const tries = 20 * freeRefusals
	var told atomic.Int64
	for range tries {
		r.Start(increment("a"), 0, func(wire.Response, error) { told.Add(1) })
		if took := time.Since(began); took < patience/2 && told.Load() > freeRefusals+freePerTick*int64(2+2*took/tellerTick) {
			t.Fatalf("%d refusals in %v, with no answer to pay for them", told.Load(), took)
		}
	}
	mustDo(t, r, increment("z"))
	for told.Load() < tries {
		time.Sleep(tellerTick)
	}
}

func TestAWithheldRefusalIsToldOnceAndIsNotApplied(t *testing.T) {
	r := startFull(t)
	r.teller.credit.Store(-1 << 40)
	for name, c := range map[string]struct {
		timeout time.Duration
		then    func(*Call)
	}{
		"its time is half over": {100 * time.Millisecond, func(*Call) { time.Sleep(50 * time.Millisecond) }},
		"it is cancelled":       {0, func(c *Call) { c.Cancel(context.Canceled) }},
	} {
		t.Run(name, func(t *testing.T) {
			call, done := begin(r, increment("a"), c.timeout)
			c.then(call)
			if c.timeout == 0 && len(done) == 0 {
				t.Error("its caller is still waiting")
			}
			err := <-done
			wantOutcome(t, err, ErrOverloaded)
			wantOutcome(t, err, ErrNotApplied)
			call.Cancel(context.Canceled)
			if r.teller.tick(clock.Never); len(done) > 0 {
				t.Error("it was told twice")
			}
		})
	}
	_, done := begin(r, increment("a"), 0)
	r.Close()
	wantOutcome(t, <-done, ErrNotApplied)
}

// Each tick, 1,000 calls are answered and others refused.
func TestAnswersPayForEarlyRefusals(t *testing.T) {
	var teller teller
	var now clock.Time
	waiting := 0
	run := func(refused int) (late int) {
		for range 1000 {
			teller.earn(1000 * refusalsPerAnswer)
			for range refused {
				if !teller.spend() {
					late, waiting = late+1, waiting+1
					teller.withhold(&notice{done: func(wire.Response, error) { waiting-- }, latest: now.Add(patience / 2)})
				}
			}
			now = now.Add(tellerTick)
			teller.tick(now)
		}
		return late
	}
	if late := run(2000); late > 0 {
		t.Errorf("at three times what is served, %d refusals were late", late)
	}
	if late := run(2400); late == 0 || waiting > 400*int(patience/2/tellerTick) {
		t.Errorf("beyond that, %d were late and %d still wait", late, waiting)
	}
	if run(0); waiting > 0 || !teller.idle() {
		t.Errorf("%d still wait after the overload", waiting)
	}
}
