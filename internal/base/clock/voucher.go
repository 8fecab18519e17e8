package clock

import (
	"time"

	"github.com/drover-kv/drover/internal/base/mutant"
)

// A Voucher is another machine's word on when it sent a request. A node's own clock cannot tell it that it
// has been frozen or slowed. The zero Voucher vouches for nothing.
type Voucher struct {
	From Time // A reading of this machine's clock.
	By   Time // What that clock would have read, at most, when the request was sent, had it lost no time since From.
}

// tie is how far apart two readings must be to show their order. A node that sends
// heartbeats while its clock stands still dates each a nanosecond after the last.
const tie = time.Millisecond

// Within reports whether the request was sent before d had passed since this machine's clock read start. The answer
// holds however much time that clock has lost, and when. So it is no if start is not after From, since
// the clock may have stood still between the two.
func (v Voucher) Within(start Time, d time.Duration) bool {
	return v.From != 0 && (v.From.Add(tie) < start || mutant.On("late-reading-vouches")) && v.By < start.Add(d)
}

const (
	// ripeAfter is how old a reading should be before vouchers count from it. It is as long as a lease,
	// so that every heartbeat that a lease can rest on is later than the reading.
	ripeAfter = 1200 * time.Millisecond

	// heldUp is by how much a later message must have been quicker for its reading to take the place of one
	// that is not yet ripe. Vouchers err late by however long their reading's message was on its way.
	heldUp = 50 * time.Millisecond

	// uselessAfter keeps a sender's nonsense from overflowing. The margin for drift has outgrown a lease by then.
	uselessAfter = time.Minute
)

// An Asker makes the vouchers for the requests of one sender, from the readings of its clock
// that come with its messages. Each voucher is sound whichever reading it counts from. The choice only decides how
// often it is of use. The zero Asker is ready.
type Asker struct {
	ripe, young Reading // Of the sender's clock when a message left, and of this machine's when it had arrived.
}

// Hear takes a message that had not left when its sender's clock read sent, and has arrived by now.
func (a *Asker) Hear(sent, now Time) {
	switch latest := (Reading{Theirs: sent, Ours: now}); {
	case a.young.Ours == 0:
		a.ripe, a.young = latest, latest
	case sent.Sub(a.young.Theirs) >= ripeAfter:
		a.ripe, a.young = a.young, latest
	case now.Sub(a.young.Ours) < sent.Sub(a.young.Theirs)-heldUp:
		a.young = latest
	}
}

// Vouch returns the voucher for requests that had all begun when their sender's clock read sent.
func (a *Asker) Vouch(sent Time) Voucher {
	passed := max(sent.Sub(a.ripe.Theirs), 0)
	if passed > uselessAfter {
		return Voucher{}
	}
	return Voucher{From: a.ripe.Ours, By: a.ripe.Ours.Add(AtMost(passed))}
}
