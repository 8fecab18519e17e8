package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// LeastLull leaves out busy ranges, whose logs keep the time well enough.
const LeastLull = time.Second

// A Lull says that a range's log, through one entry, has counted none of the time after Since. A node
// keeps these across a restart, or its quiet ranges' keys would get that time back. A voter tells its own
// to a candidate, which may have got that entry much later.
//
// A lull is about the log and not about a replica, and stays true for ever. So one that is old, or lost,
// can only make keys late. The script lull_makes_no_key_early checks that it ends with the next write.
type Lull struct {
	Index ranges.Index
	Term  ranges.Term
	Clock time.Duration // The range's, after that entry.
	Since clock.Time
}

// maxLulls is how many a replica keeps until it has applied their entries: its node's, and one from each voter.
const maxLulls = 1 + 2*ranges.Copies

// Lull returns the range's current lull, if it has expiring keys.
func (r *Replica) Lull() (_ Lull, expiring bool) {
	if len(r.lulls) > 0 {
		return slices.MinFunc(r.lulls, func(a, b Lull) int { return cmp.Or(cmp.Compare(b.Index, a.Index), cmp.Compare(a.Since, b.Since)) }), r.state.Marked()
	}
	return r.ownLull(), r.state.Expiring().Due != 0
}

func (r *Replica) ownLull() Lull {
	return Lull{Index: r.state.Applied, Term: r.state.AppliedTerm, Clock: r.state.Clock(), Since: r.clockedAt}
}

// ResumeLull gives a replica a lull from a voter, or from before its node restarted. It is ignored if a later entry has ended it.
func (r *Replica) ResumeLull(l Lull) {
	switch {
	case l.Index >= r.state.Applied && len(r.lulls) < maxLulls:
		r.lulls = append(r.lulls, l)
	case l.Index < r.state.Applied && l.Index >= r.clockedBy && l.Clock == r.state.Clock():
		r.countFrom(l.Since)
	}
}

// passLull precedes the applying of each entry. A resumed lull counts once the replica has applied all
// the entries that it covers. If a later one advances the range's clock, noteClocked ends it as usual.
func (r *Replica) passLull() {
	if len(r.lulls) == 0 {
		return
	}
	own := r.ownLull()
	for _, l := range r.lulls {
		if l.Index == own.Index && l.Term == own.Term && l.Clock == own.Clock {
			r.countFrom(l.Since)
		}
	}
	r.lulls = slices.DeleteFunc(r.lulls, func(l Lull) bool { return l.Index <= own.Index })
}

// countFrom does nothing at a leader that serves, whose origin must hold for its term.
func (r *Replica) countFrom(since clock.Time) {
	if _, serves := r.Leads(); !serves {
		r.clockedAt = min(r.clockedAt, since)
	}
}

// tellLull precedes a vote. Some voter of each majority had the range's last entry when it committed.
func (r *Replica) tellLull(candidate ranges.ReplicaID) {
	l, expiring := r.Lull()
	if length := r.env.Now().Sub(l.Since); expiring && length >= LeastLull {
		r.sendTo(candidate, wire.Message{
			Kind: wire.KindLull, Extra: wire.Extra{Commit: l.Index, CommitTerm: l.Term}, Lull: &wire.Lull{Clock: l.Clock, Length: length},
		})
	}
}

// heardLull reads the clock afresh, since the round may have begun before the message was sent.
func (r *Replica) heardLull(m *wire.Message) {
	r.ResumeLull(Lull{Index: m.Extra.Commit, Term: m.Extra.CommitTerm, Clock: m.Lull.Clock, Since: r.env.Clock().Add(-m.Lull.Length)})
}
