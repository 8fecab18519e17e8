package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/drover-kv/drover/internal/net/admission"
)

// shareAfterLateCalls returns a lone connection's share once its node has served twenty late calls, gap apart.
func shareAfterLateCalls(t *testing.T, gap time.Duration) (share admission.Cost) {
	synctest.Test(t, func(*testing.T) {
		g := grantor{started: time.Now()}
		var member admission.Member
		var total admission.Cost
		for range 20 {
			time.Sleep(gap)
			total += admission.WriteCost
			_, share, _ = g.renew(&member, admission.WriteCost, func() (served, late admission.Cost) { return total, total })
		}
	})
	return share
}

func TestStrayLateCallsDoNotEmptyThePool(t *testing.T) {
	if share := shareAfterLateCalls(t, 3*time.Second); share < 8*admission.AssumedShare {
		t.Errorf("a node that is all but idle grants %d", share)
	}
	if share := shareAfterLateCalls(t, time.Second); share != admission.AssumedShare {
		t.Errorf("a node whose rounds take a second grants %d", share)
	}
}
