package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/drover-kv/drover/internal/net/admission"
)

// portionAfterLateCalls returns a lone connection's portion once its node has served twenty late calls, gap apart.
func portionAfterLateCalls(t *testing.T, gap time.Duration) (portion admission.Cost) {
	synctest.Test(t, func(*testing.T) {
		g := grantor{started: time.Now()}
		var member admission.Member
		var total admission.Cost
		for range 20 {
			time.Sleep(gap)
			total += admission.WriteCost
			_, portion, _ = g.renew(&member, admission.WriteCost, func() (served, late admission.Cost) { return total, total })
		}
	})
	return portion
}

func TestStrayLateCallsDoNotEmptyThePool(t *testing.T) {
	if portion := portionAfterLateCalls(t, 3*time.Second); portion < 8*admission.AssumedPortion {
		t.Errorf("a node that is all but idle grants %d", portion)
	}
	if portion := portionAfterLateCalls(t, time.Second); portion != admission.AssumedPortion {
		t.Errorf("a node whose rounds take a second grants %d", portion)
	}
}
