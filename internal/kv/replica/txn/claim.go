package txn

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

// A program that has lost a race claims its keys before it runs again, and so does a transaction that has met such a claim.
// Claims lie in the leader's memory, and only decide who goes first. The conditions of a Commit still decide what is right.
//
// A turn takes keys from any higher one, and waits for lower ones. No lock is held meanwhile: a part that meets a claim is
// turned away at once, and its attempt frees its locks. Plain writes wait, and get in between any two turns. Reads pass.

const (
	// A Claim that waits is told so after claimWait. So its sender can tell a busy key from a lost range, and renews its other claims.
	claimWait = 100 * time.Millisecond

	// claimsShare is the share of Shared.MaxBytes that a node's claims may take. Beyond that, keys are not kept.
	claimsShare = 4
)

// turns is a leader's part in that.
type turns struct {
	*office
	claims  intent.Claims
	numbers intent.Turns

	ends    []turnEnd  // Of those that have keys here, the soonest first.
	asking  []claimant // They wait for lower turns, or for plain writes. The lowest is first.
	granted []claimant // They wait for the writes that were in the log before them.
	changed bool       // Some of those that are asking may now go on, or some plain writes.

	writes map[string]clock.Time // The keys for which those wait, and since when.
}

type turnEnd struct {
	turn wire.Turn
	at   clock.Time
}

type claimant struct {
	Call
	intent.Claim
	after ranges.Index // The last of those writes.
}

// take takes a wire.Claim or a wire.EndTurn.
func (ts *turns) take(c Call) {
	m, ok := intent.DecodeClaim(c.Req.Value)
	switch {
	case !ok || m.Turn == 0:
		ts.host.Answer(c, wire.Response{Code: wire.Invalid, Detail: "the claim is malformed"})
	case c.Req.Op == wire.EndTurn:
		ts.end(m.Turn)
		ts.answer(c, wire.OK)
	case len(ts.asking)+len(ts.granted) >= maxWaiters:
		ts.host.Answer(c, intent.ClaimRefusal())
	default:
		ts.numbers.See(m.Turn)
		m.Keys = slices.DeleteFunc(m.Keys, func(u intent.Use) bool { return !ts.Desc().Span.Contains(u.Key) })
		c.Waited = ts.Now()
		at, _ := slices.BinarySearchFunc(ts.asking, m.Turn, func(other claimant, turn wire.Turn) int { return cmp.Compare(other.Turn, turn) })
		ts.asking, ts.changed = slices.Insert(ts.asking, at, claimant{Call: c, Claim: m}), true
		ts.host.Wake()
	}
}

func (ts *turns) answer(c Call, code wire.Code) {
	ts.host.Answer(c, wire.Response{Code: code, Number: int64(ts.numbers.See(0))})
}

// end frees a turn's keys. A Claim of it that still waits has been given up by its sender.
func (ts *turns) end(turn wire.Turn) {
	before := ts.claims.Bytes()
	ts.claims.End(turn)
	ts.node.claimed.Add(ts.claims.Bytes() - before)
	ts.ends = slices.DeleteFunc(ts.ends, func(e turnEnd) bool { return e.turn == turn })
	ts.asking = slices.DeleteFunc(ts.asking, func(c claimant) bool {
		if c.Turn == turn {
			ts.answer(c.Call, wire.No)
		}
		return c.Turn == turn
	})
	ts.changed = true
	ts.host.Wake()
}

// expire ends the turns whose senders have fallen silent.
func (ts *turns) expire() {
	for len(ts.ends) > 0 && ts.Due(ts.ends[0].at) && !mutant.On("claim-never-lapses") {
		ts.end(ts.ends[0].turn)
	}
}

// writeWaits has later claims of key let a plain write go first.
func (ts *turns) writeWaits(key []byte) {
	if _, known := ts.writes[string(key)]; !known && len(ts.writes) < maxWaiters && !mutant.On("turns-leave-no-gap") {
		ts.writes[string(key)] = ts.Now()
	}
}

// writeGoes follows the end of that wait. The replica may refuse a write without it, so drive also goes by the time.
func (ts *turns) writeGoes(key []byte) {
	if _, known := ts.writes[string(key)]; known {
		delete(ts.writes, string(key))
		if len(ts.asking) > 0 {
			ts.changed = true
			ts.host.Wake()
		}
	}
}

// drive grants what it can. All writes that have passed must be in the log.
func (ts *turns) drive() {
	if ts.changed {
		maps.DeleteFunc(ts.writes, func(_ string, since clock.Time) bool { return ts.Now().Sub(since) > maxWait })
	}
	ts.asking = slices.DeleteFunc(ts.asking, func(c claimant) (answered bool) {
		awaited := func(key []byte) bool {
			since, known := ts.writes[string(key)]
			return known && since <= c.Waited
		}
		if ts.changed && !ts.claims.MustWait(c.Claim, awaited) {
			ts.grant(c)
			return true
		} else if ts.Due(c.Waited.Add(claimWait)) {
			ts.answer(c.Call, wire.No)
			return true
		}
		return false
	})
	ts.changed = false
	for len(ts.granted) > 0 && (ts.granted[0].after <= ts.State.Applied || mutant.On("claim-passes-the-log")) {
		ts.answer(ts.granted[0].Call, wire.OK)
		ts.granted = slices.Delete(ts.granted, 0, 1)
	}
}

func (ts *turns) grant(c claimant) {
	if most := ts.node.MaxBytes / claimsShare; most == 0 || ts.node.claimed.Load() < most {
		before := ts.claims.Bytes()
		for _, u := range c.Keys {
			ts.claims.Grant(c.Turn, u)
		}
		ts.node.claimed.Add(ts.claims.Bytes() - before)
	}
	until := ts.Now().Add(intent.ClaimFor)
	ts.ends = append(slices.DeleteFunc(ts.ends, func(e turnEnd) bool { return e.turn == c.Turn }), turnEnd{c.Turn, until})
	ts.Due(until)
	c.after = ts.Last
	ts.granted = append(ts.granted, c)
}

// close hands back the Claims that have not been answered.
func (ts *turns) close() {
	ts.node.claimed.Add(-ts.claims.Bytes())
	for _, c := range slices.Concat(ts.granted, ts.asking) {
		ts.queued = append(ts.queued, c.Call)
	}
}

// yield follows an attempt that would have changed a key of another turn. A program must run again, and claims for itself.
func (co *coordinator) yield(a *attempt) {
	co.end(a)
	if a.all.Tentative || mutant.On("transaction-takes-no-turn") {
		co.finish(a.run, intent.ClaimRefusal())
	} else {
		co.claim(a.run)
	}
}

// claim leads to r's next attempt once that has its turn, or else to its refusal.
func (co *coordinator) claim(r *run) {
	if r.all.Turn == 0 {
		r.all.Turn = co.turns.numbers.Next(uint64(co.Range()))
	}
	var claims []wire.Request
	claims, r.endsOfTurn = intent.Claim{Turn: r.all.Turn, Keys: intent.UsesOf(&r.all.Transaction)}.Requests(co.host.RangeEnd)
	open, waits := len(claims), false
	for _, req := range claims {
		co.host.Call(req, max(min(reviewEvery, r.until.Sub(co.Now())), 1), func(resp wire.Response) {
			open, waits = open-1, co.turns.numbers.Hear(&resp) || waits
			switch {
			case open > 0:
			case co.closed || co.Now() >= r.until:
				co.finish(r, intent.ClaimRefusal())
			case waits:
				co.claim(r)
			default:
				co.attempt(r, inOrder)
			}
		})
	}
}

// endTurn frees the keys that r has claimed, if any.
func (co *coordinator) endTurn(r *run) {
	for _, req := range r.endsOfTurn {
		co.host.Call(req, intent.ClaimFor, func(wire.Response) {})
	}
}
