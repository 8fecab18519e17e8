package replica

import "github.com/drover-kv/drover/internal/base/clock"

// A timer decides when a replica advances next. No duty has a timer of its own. Instead each calls
// due with its deadline in every Advance, so a deadline that is no longer asked for needs no cancelling.
// Most deadlines guard against a lost message, and are dropped before they cause an Advance.
//
// Invariant: outside Advance, alarm ≤ deadline. Replica.checkInvariants checks it.
type timer struct {
	scheduled bool // The host has been asked for an Advance.
	advancing bool
	deadline  clock.Time // The earliest that was asked for since the last Advance began.
	alarm     clock.Time // When the host will next call Ring.
	calmUntil clock.Time // The first deadline of the duties that a calm leader leaves out, or zero. See calm.go.
}

// alarm is a replica's view.Timer.
type alarm Replica

func (a *alarm) Now() clock.Time       { return a.env.Now() }
func (a *alarm) Due(t clock.Time) bool { return (*Replica)(a).due(t) }

// Wake has Advance called soon, with all its duties.
func (r *Replica) Wake() {
	r.timer.calmUntil = 0
	r.stir()
}

// stir is Wake for what leaves a leader calm.
func (r *Replica) stir() {
	if !r.timer.scheduled {
		r.timer.scheduled = true
		r.env.Schedule(r)
	}
}

// due reports whether t has come, and if not, sees that Advance runs when it has.
func (r *Replica) due(t clock.Time) bool {
	if t <= r.env.Now() {
		return true
	}
	r.timer.deadline = min(r.timer.deadline, t)
	if !r.timer.advancing {
		r.timer.calmUntil = min(r.timer.calmUntil, t)
		r.setAlarm()
	}
	return false
}

func (r *Replica) setAlarm() {
	if t := &r.timer; t.deadline < t.alarm {
		t.alarm = t.deadline
		r.env.RingAt(r, t.alarm)
	}
}

// Ring says that a time which was passed to RingAt has come.
func (r *Replica) Ring() {
	t, now := &r.timer, r.env.Now()
	if t.alarm > now {
		return // An earlier alarm has replaced this one.
	}
	t.alarm = clock.Never
	if t.deadline <= now {
		r.Wake()
	} else {
		r.setAlarm()
	}
}
