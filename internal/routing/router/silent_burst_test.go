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
