package replica

import (
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica/view"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// lookaheadTimeout is how long a write waits for a lookahead before it goes into the
// log undecided, so that a slow disk does not get it refused. The alarm is one that
// proposing it would have set anyway.
const lookaheadTimeout = view.LostAfter

// A lookahead is a leader's read of the keys that its waiting writes will test. With
// it the leader decides them, and no replica has to read in order to apply them. An
// entry can only commit after the very entries that its leader had before it, so the
// decisions hold whoever commits them. Keys that are in memory are read at once, and
// only for the others do the writes wait. They wait only if all earlier entries have been applied.
//
// values are what their keys hold once entry at is applied. lookAhead uses them only if that
// is still the last entry.
type lookahead struct {
	at       ranges.Index
	fetching bool
	values   statemachine.Values
}

// lookAhead reports whether the next entry may be proposed now, and returns what is
// known of its keys. Writes wait in their queue meanwhile, so whatever befalls the
// leadership, they are treated like any other that has not been proposed.
func (r *Replica) lookAhead() (known statemachine.Values, ready bool) {
	l, a := r.lead, &r.lead.lookahead
	until := r.calls.writes.calls[0].arrived.Add(lookaheadTimeout)
	known, a.values = a.values, nil
	switch {
	case a.fetching:
		return nil, a.at != l.Last || r.due(until)
	case known != nil && a.at == l.Last:
		return known, true
	case r.State.Applied < l.Last && !mutant.On("decided-behind-unapplied"):
		return r.peekBehindUnapplied(), true // Storage is behind the log, and a busy range must not wait for it.
	}
	needs := needsOf(r.calls.writes.calls)
	if values, known := needs.Peek(r.env.Engine, r.State.Home.Space); known || r.due(until) {
		return values, true
	}
	a.at, a.fetching = l.Last, true
	r.env.fetch(r.State.Home.Space, needs, func(values statemachine.Values) {
		a.fetching = false
		if len(r.calls.writes.calls) > 0 {
			a.values = values
			r.Wake()
		}
	})
	return nil, false
}

// mostUnapplied is how many writes peekBehindUnapplied looks at. It bounds what each entry of a busy range pays.
const mostUnapplied = 32

// peekBehindUnapplied returns what memory has of the keys that the waiting writes will test, and that no unapplied entry can change.
// Followers would have to read those from their disks.
func (r *Replica) peekBehindUnapplied() statemachine.Values {
	waiting := r.lead.proposals.waiting
	if n := len(waiting); n > mostUnapplied || ranges.Index(n) != r.lead.Last-r.State.Applied {
		return nil // Some entry is of another kind, or nobody waits for it.
	}
	needs, seen := needsOf(r.calls.writes.calls), 0
	for i := 0; i < len(waiting) && len(needs) > 0; i++ {
		for _, c := range waiting[i].calls {
			seen++
			if seen > mostUnapplied || c.req.Op >= wire.SetGate { // Those change more than their key.
				return nil
			}
			delete(needs, string(c.req.Key))
		}
	}
	values, _ := needs.Peek(r.env.Engine, r.State.Home.Space)
	return values
}

// needsOf returns what one entry's worth of calls will test.
func needsOf(calls []call) (needs statemachine.Needs) {
	for n, bytes := 0, 0; n < len(calls) && bytes < view.MaxEntryBytes; n++ {
		req := calls[n].req
		bytes += statemachine.WriteBytes(req)
		if statemachine.Decidable(req.Op, req.Options) {
			needs.AddKey(req.Key, req.Expected)
		}
	}
	return needs
}
