package replica

import (
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// A Lull says that a range's log, through one entry, has counted none of the time after Since. A node
// keeps these across a restart, or its quiet ranges' keys would get that time back.
//
// A lull is about the log and not about a replica, and stays true for ever. So one that is old, or lost,
// can only make keys late. The script lull_makes_no_key_early checks that it ends with the next write.
type Lull struct {
	Index ranges.Index
	Term  ranges.Term
	Clock time.Duration // The range's, after that entry.
	Since clock.Time
}

// Lull returns the range's current lull, if it has expiring keys.
func (r *Replica) Lull() (_ Lull, expiring bool) {
	if r.lull != nil {
		return *r.lull, true
	}
	return r.ownLull(), r.state.Expiring().Due != 0
}

func (r *Replica) ownLull() Lull {
	return Lull{Index: r.state.Applied, Term: r.state.AppliedTerm, Clock: r.state.Clock(), Since: r.clockedAt}
}

// ResumeLull gives a replica that has just been opened a lull from before its node restarted.
func (r *Replica) ResumeLull(l Lull) {
	if r.state.Applied <= l.Index {
		r.lull = &l
	}
}

// passLull precedes the applying of each entry. A resumed lull counts once the replica has applied all
// the entries that it covers. If a later one advances the range's clock, noteClocked ends it as usual.
func (r *Replica) passLull() {
	if r.lull == nil || r.state.Applied < r.lull.Index {
		return
	}
	if own := r.ownLull(); own.Index == r.lull.Index && own.Term == r.lull.Term && own.Clock == r.lull.Clock {
		r.clockedAt = min(r.clockedAt, r.lull.Since)
	}
	r.lull = nil
}
