package router

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/testing/knownbug"
)

// The calls come before the range can be known to be silent.
func TestARangeThatFallsSilentUnderLoadLeavesCreditToOthers(t *testing.T) {
	if knownbug.Expect(t, "silent-range-takes-the-credit", "had to wait for credit") {
		return
	}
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
}
