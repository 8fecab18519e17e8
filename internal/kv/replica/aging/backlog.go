package aging

import (
	"time"

	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// A Backlog marks the receipts of entries that waited while their replica took none. Only the first of those comes later
// than the one before it suggests. The mark is the greatest Slip, which is still a true bound. See Poll.lagExplains.
type Backlog struct {
	until time.Duration // What the range's clock should have read when the first one came.
	added time.Duration // To the Slip of the last receipt.
}

// Then is last.Then, with a Slip of at least leastSlip, and with the mark.
func (b *Backlog) Then(last Receipt, entry statemachine.Position, reading, leastSlip time.Duration, now Moment) Receipt {
	last.Slip = max(last.Slip-b.added, 0)
	next := last.Then(entry, reading, now)
	next.Slip = max(next.Slip, leastSlip)
	passed, _ := last.elapsed(now)
	if late := lost(passed, reading-last.Clock); last.Term != entry.Term {
		b.until = 0
	} else if late > MostSlip {
		b.until = max(b.until, reading+late)
	}
	b.added = 0
	if reading+MostSlip < b.until {
		b.added, next.Slip = MostSlip-next.Slip, MostSlip
	}
	return next
}
