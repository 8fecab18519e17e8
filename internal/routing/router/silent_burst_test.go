package router

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
	"github.com/drover-kv/drover/internal/net/transport"
)

// The calls come before the range can be known to be silent.
func TestARangeThatFallsSilentUnderLoadLeavesCreditToOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3, "m")
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			return string(call.Request.Key) == "a"
		})
		for range 10_000 {
			begin(r, increment("a"), 0)
		}
		time.Sleep(2 * admission.Late)
		if healthy, _ := begin(r, increment("z"), 0); waitsForCredit(healthy) {
			t.Error("a call to the healthy range had to wait for credit")
		}
	})
}

// The healthy range's only call comes between two bursts.
func TestACallThatWaitsAsARangeFallsSilentIsServed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3, "m")
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			return string(call.Request.Key) == "a"
		})
		burst := func() {
			for range 7_000 {
				begin(r, increment("a"), 0)
			}
		}
		burst()
		_, healthy := begin(r, increment("z"), 0)
		burst()
		if err := <-healthy; err != nil {
			t.Errorf("the healthy range's call failed: %v", err)
		}
	})
}

// The node holds one range's reads through an election, and then serves them, or refuses them once.
func TestNoReadFailsBecauseItWaitsForAnElection(t *testing.T) {
	for _, refuses := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			c, r := start(t, 3, "m")
			elected := time.Now().Add(2 * time.Second)
			c.Intercept(func(_ ranges.NodeID, call *transport.Call, serve func() wire.Response) bool {
				held := string(call.Request.Key) == "a" && time.Now().Before(elected)
				if held {
					answer := serve()
					if refuses {
						answer = wire.Response{Code: wire.NotLeader}
					}
					time.AfterFunc(time.Until(elected), func() { call.Reply(answer) })
				}
				return held
			})
			var reads []<-chan error
			for time.Now().Before(elected) {
				for range 400 {
					_, done := begin(r, get("a"), 0)
					reads = append(reads, done)
				}
				mustDo(t, r, get("z"))
				time.Sleep(50 * time.Millisecond)
			}
			for i, done := range reads {
				if err := <-done; err != nil {
					t.Fatalf("read %d of %d: %v", i, len(reads), err)
				}
			}
		})
	}
}

// The range cannot be known to be silent yet, and its calls hold all the credit.
func TestARangeThatHasJustFallenSilentHoldsUpNoCall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, r := start(t, 3, "m")
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			return string(call.Request.Key) == "a"
		})
		useUpCredit(r, "a")
		if healthy, _ := begin(r, increment("z"), 0); waitsForCredit(healthy) {
			t.Error("a call to the healthy range had to wait for credit")
		}
	})
}
