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
	c          *cluster
	node       *node
	ledger     *admission.Ledger[*entered]
	place      admission.Client
	turnstiles [admission.Kinds]admission.Turnstile[*waiter]
	servedAt   time.Duration
}

// refusedAttempt is the count of attempts that ended as overload.
const refusedAttempt = "attempt-refused"

// A waiter is an attempt that needs credit.
type waiter struct {
	op   *operation
	kind admission.Kind
	send func()
}

// claim returns the room that an attempt at a range takes.
func (op *operation) claim(to ranges.RangeID) admission.Claim {
	req := op.req
	req.Range = to
	claim := admission.ClaimOf(0, &req, 0)
	claim.Cost *= costScale
	return claim
}

// withCredit calls send once target has room for op's attempt, or else refuses that.
func (op *operation) withCredit(to ranges.RangeID, target *node, send func()) {
	if !op.needsCredit {
		send()
		return
	}
	if target.port == nil {
		target.port = &port{c: op.c, node: target, ledger: admission.NewLedger[*entered](64 << 20)}
		for kind := range admission.Kinds {
			target.port.turnstiles[kind] = admission.NewTurnstile[*waiter]()
		}
		target.port.tick()
	}
	pt, claim := target.port, op.claim(to)
	w, turnstile := &waiter{op, claim.Kind, send}, &pt.turnstiles[claim.Kind]
	turnstile.Advance(clock.Time(op.c.now))
	if turnstile.Open(claim.Flow, claim.Cost) {
		pt.send(w, turnstile.Sent(claim.Flow, claim.Cost))
	} else if !turnstile.Wait(claim.Flow, w, claim.Cost, clock.Time(op.c.now)) {
		pt.refuse(w)
	}
}

// patience returns how long an attempt waits for target's answer. As in package router, that is longer while the node is congested,
// unless it has fallen silent.
func (op *operation) patience(target *node) time.Duration {
	if !op.needsCredit {
		return attemptTimeout
	}
	factor := time.Duration(target.port.turnstiles[admission.Writes].TimeoutFactor())
	if op.c.now-target.port.servedAt > admission.MaxWait {
		return max(300*ms*factor, 1200*ms) // What package transport gives a node that has just been late.
	}
	return 2 * attemptTimeout * factor
}

func (pt *port) send(w *waiter, ticket admission.Ticket) {
	turnstile := &pt.turnstiles[w.kind]
	if w.op.finished { // An earlier attempt has been answered.
		turnstile.Answered(ticket, false)
		return
	}
	w.op.returnCredit = func(served bool) {
		if served {
			pt.servedAt = pt.c.now
		}
		turnstile.Advance(clock.Time(pt.c.now))
		turnstile.Answered(ticket, served)
		pt.c.after(0, pt.release)
	}
	w.send()
}

// refuse has the caller try again, as an application would.
func (pt *port) refuse(w *waiter) {
	if !w.op.finished {
		w.op.retry(wire.Overloaded, admission.Horizon)
	}
}

// release starts and refuses what has waited, at the clients and in the ledger.
func (pt *port) release() {
	for kind := range admission.Kinds {
		turnstile := &pt.turnstiles[kind]
		turnstile.Advance(clock.Time(pt.c.now))
		for _, w := range turnstile.Expire() {
			pt.refuse(w)
		}
		for _, p := range turnstile.Release() {
			pt.send(p.Call, p.Ticket)
		}
	}
	start, refuse := pt.advance().Due()
	for _, e := range start {
		e.to.post(0, e.start)
	}
	for _, r := range refuse {
		r.Call.reply(r.Why.Refusal())
	}
}

func (pt *port) tick() {
	for kind, grant := range pt.advance().Heard(&pt.place) {
		pt.turnstiles[kind].SetGrant(grant)
	}
	pt.release()
	pt.c.after(admission.Tick, pt.tick)
}

func (pt *port) advance() *admission.Ledger[*entered] {
	pt.ledger.Advance(clock.Time(pt.c.now), func() (load admission.Load) {
		if p := pt.node.process; p != nil {
			load.Distance, load.Lag = p.store.Distance(), p.Strain().Lag
		}
		return load
	})
	return pt.ledger
}

// An entered write is one that has reached a node's ledger.
type entered struct {
	entry admission.Entry
	to    *process
	start func()
	reply func(wire.Response)
}

// throughLedger has an attempt that has arrived at p served, once the ledger has room for it.
func (op *operation) throughLedger(p *process, req *wire.Request, serve func(reply func(wire.Response)), reply func(wire.Response)) {
	pt := p.port
	if !op.needsCredit || pt == nil || !req.Op.Remembered() {
		serve(reply)
		return
	}
	e := &entered{entry: admission.Entry{Claim: op.claim(req.Range)}, to: p, reply: reply}
	e.start = func() {
		serve(func(resp wire.Response) {
			if resp.Code == wire.Overloaded && resp.Detail != "" && !req.Forward && pt.advance().HandBack(e, &e.entry, wire.Shortage(resp.Detail)) {
				return
			}
			pt.advance().End(&e.entry, resp.Code)
			reply(resp)
		})
	}
	if pt.advance().Enter(&pt.place, e, &e.entry, op.start+op.timeout-op.c.now) == admission.Start {
		e.start()
	}
}

// endAttempt gives back the credit of op's current attempt, if it has any.
func (op *operation) endAttempt(served bool) {
	if op.returnCredit != nil {
		op.returnCredit(served)
		op.returnCredit = nil
	}
}
