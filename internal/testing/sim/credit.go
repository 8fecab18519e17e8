package sim

import (
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
)

// A port drives the shipped admission control between one node and all the clients that obey it, as package transport
// does for a connection.
type port struct {
	c            *cluster
	pool         admission.Pool
	member       admission.Member
	turnstile    admission.Turnstile[*waiter]
	served, late admission.Cost // In this period.
	servedAt     time.Duration
}

// refusedAttempt is the count of attempts that ended as overload.
const refusedAttempt = "attempt-refused"

// A waiter is an attempt that needs credit.
type waiter struct {
	op   *operation
	flow admission.Flow
	send func()
}

func (w *waiter) cost() admission.Cost { return costScale * admission.CostOf(w.op.req.Op.Writes(), 0) }

// withCredit calls send once target has room for op's attempt, or else refuses that.
func (op *operation) withCredit(to ranges.RangeID, target *node, send func()) {
	if !op.needsCredit {
		send()
		return
	}
	if target.port == nil {
		target.port = &port{c: op.c, turnstile: admission.NewTurnstile[*waiter]()}
		target.port.review()
	}
	pt, w := target.port, &waiter{op, admission.FlowOf(0, to), send}
	pt.turnstile.Advance(clock.Time(op.c.now))
	if pt.turnstile.Open(w.flow, w.cost()) {
		pt.send(w, pt.turnstile.Sent(w.flow, w.cost()))
	} else if !pt.turnstile.Wait(w.flow, w, w.cost(), clock.Time(op.c.now)) {
		pt.refuse(w)
	}
}

// patience returns how long an attempt waits for target's answer. As in package router, that is longer while the node is congested,
// unless it has fallen silent.
func (op *operation) patience(target *node) time.Duration {
	if !op.needsCredit || op.c.now-target.port.servedAt > admission.MaxWait {
		return attemptTimeout
	}
	return 2 * attemptTimeout * time.Duration(target.port.turnstile.TimeoutFactor())
}

func (pt *port) send(w *waiter, ticket admission.Ticket) {
	if w.op.finished { // An earlier attempt has been answered.
		pt.turnstile.Answered(ticket, false)
		return
	}
	sent := pt.c.now
	w.op.returnCredit = func(served bool) {
		if served {
			pt.servedAt = pt.c.now
		}
		pt.note(w.cost(), pt.c.now-sent)
		pt.turnstile.Advance(clock.Time(pt.c.now))
		pt.turnstile.Answered(ticket, served)
		pt.c.after(0, pt.release)
	}
	w.send()
}

func (pt *port) note(cost admission.Cost, took time.Duration) {
	pt.served += cost
	if took > admission.LateAfter(0) {
		pt.late += cost
	}
}

// refuse has the caller try again, as an application would.
func (pt *port) refuse(w *waiter) {
	if !w.op.finished {
		w.op.retry(wire.Overloaded, admission.Horizon)
	}
}

func (pt *port) release() {
	pt.turnstile.Advance(clock.Time(pt.c.now))
	for _, w := range pt.turnstile.Expire() {
		pt.refuse(w)
	}
	for _, p := range pt.turnstile.Release() {
		pt.send(p.Call, p.Ticket)
	}
}

func (pt *port) review() {
	pt.pool.Review(pt.served, pt.late)
	pt.served, pt.late = 0, 0
	pt.turnstile.SetGrant(pt.pool.Heard(&pt.member))
	pt.release()
	pt.c.after(admission.Period, pt.review)
}

// endAttempt gives back the credit of op's current attempt, if it has any.
func (op *operation) endAttempt(served bool) {
	if op.returnCredit != nil {
		op.returnCredit(served)
		op.returnCredit = nil
	}
}
