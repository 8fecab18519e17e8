package replica

import (
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica/sessions"
)

// answerClock answers wire.AskClock. A leader whose clock has lost time cannot tell how long ago it was last supported, so the answer
// waits among the reads to be confirmed. Late voters would make that cost the write most of its time.
func (r *Replica) answerClock(c call) {
	l := r.reader.lease.Load()
	if l == nil || !l.Confirmed(r.env.Now().Add(-sessions.ShortRetryWindow)) {
		r.calls.refuse(c, wire.Unavailable) // After a pause it may have been deposed long ago, and the stamp be too old for a retry.
		return
	}
	resp := wire.Response{Clock: r.lead.expiry.Stamp()}
	if r.lead.health.NeedsLateVoter() {
		r.calls.answer(c, resp)
		return
	}
	r.calls.count(&r.calls.writes, c, -c.bytes())
	c.recalled = &resp
	r.calls.count(&r.calls.reads, c, c.bytes())
	r.calls.reads.calls = append(r.calls.reads.calls, c)
	r.Wake()
}

// deleteForgotten deletes some records of forgotten sessions, and comes back for more in a later round.
func (r *Replica) deleteForgotten() {
	if !r.State.HasUndeleted() || r.life != alive {
		return
	}
	if !r.env.Receiving(r.Range()) && r.env.Engine.Backlog() <= r.env.Limit(maxBacklogBytes) {
		r.State.DeleteForgotten(&r.env.batch)
		r.store(&r.env.batch)
	}
	r.due(r.env.Now().Add(5 * time.Millisecond))
}

// Lead returns the term and the Clock of a wire.Lead, or zeros if the replica would not answer wire.AskClock.
//
// The clock is the leader's estimate, but no further than wire.LeadsLast beyond the last entry, since a restart loses what
// lies between. A reading that falls short for that still passes every session of the range, until one that is used after it has been forgotten.
func (r *Reader) Lead(now clock.Time) (ranges.Term, time.Duration) {
	l := r.lease.Load()
	if l == nil || l.closed || !l.Confirmed(now.Add(-sessions.ShortRetryWindow)) {
		return 0, 0
	}
	return l.term, min(l.origin.Estimate(r.env.Peers.Agreed(now)), r.stored()+wire.LeadsLast) + time.Millisecond
}
