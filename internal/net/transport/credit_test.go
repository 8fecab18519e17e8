package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
)

func TestALateNodeTakesCreditAwayAndGivesItBack(t *testing.T) {
	t.Parallel()
	var isLate atomic.Bool
	var all, late admission.Cost
	s, addr := listen(t, nil)
	s.Activate(Services{
		Self: self,
		Clients: serveFunc(func(who Principal, c *Call) {
			if c.Request.Op == wire.Get {
				echo(who, c)
			}
		}),
		Served: func() (admission.Cost, admission.Cost) {
			all++
			if isLate.Load() {
				late++
			}
			return all, late
		},
	})
	c := connect(t, addr, nil)
	roundTrip(t, c, "k")
	// The scans get no answer. Unless the node is congested, too few are recent to use up a full pool.
	isLate.Store(true)
	for c.HasCredit() {
		if err := c.SendCosting(256, &wire.Request{Op: wire.Scan, Range: 2}, clock.Never, make(waiter, 2)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(admission.Horizon)
	}
	isLate.Store(false)
	for !c.HasCredit() {
		time.Sleep(admission.Horizon)
	}
}
