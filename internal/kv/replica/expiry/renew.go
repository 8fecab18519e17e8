package expiry

import (
	"cmp"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/replica/aging"
)

// A replica that takes an entry late has a receipt that is too young, and cannot know that unless it had an earlier one. After an outage
// it would pass for proof that another voter's clock gains. So the leader, which does know, gives it a new one.

// A lastReading is the latest entry of a term for which replicas keep receipts.
type lastReading struct {
	index       ranges.Index
	committedAt clock.Time // Zero until then.
	renews      bool       // Then it causes no other renewal, or a slow replica would keep the range awake.
}

// renewLateReceipts proposes an entry when a follower has taken the last reading long after the majority did.
func (k *Keeper) renewLateReceipts() {
	last := &k.lastReading
	if last.index == 0 || k.Commit < last.index || mutant.On("late-receipt-is-kept") {
		return
	}
	isNew, late := last.committedAt == 0 && !last.renews, false
	last.committedAt = cmp.Or(last.committedAt, k.Now())
	for i := range k.Followers {
		if f := &k.Followers[i]; f.Match < last.index {
			f.OwesReceipt = f.OwesReceipt || isNew
		} else if f.OwesReceipt {
			f.OwesReceipt, late = false, k.Now().Sub(last.committedAt) > aging.MostSlip
		}
	}
	if late {
		k.proposeClockEntry()
		last.renews = true
	}
}
