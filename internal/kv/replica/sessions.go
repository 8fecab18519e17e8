package replica

import (
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// This file is the leader's part in a range's sessions: it keeps the range's clock,
// says how old each write is, and chooses how long sessions are remembered. Replicas
// forget only as the log tells them to, so that they stay equal.
//
// A forgotten write cannot apply again if it has a stamp: see wire.Request. One of an old client, or in a
// cluster whose upgrade is not finished, has only an age, and is safe for this reason. Between any two entries the
// range's clock gains no more than real time does, and an attempt's age is no less than
// the real time since the first attempt that may have applied. So the clock less the age
// is no later than the clock was when that attempt applied, and the range refuses every
// attempt from an unknown session that dates from before what it has forgotten.
// Where a node's clock has stood still, Since and dates.go make up for it.

const (
	// longRetention is how long a range remembers an idle session. It covers a client's
	// retries, and the margins for drift that each node on their way adds to their age.
	longRetention = wire.RetryWindow + 8*time.Second

	// shortRetention replaces it while the node of any replica has too many sessions. It covers
	// retries for shortRetryWindow, which is enough for an election, and those margins. The log has room only for whole seconds.
	shortRetention   = shortRetryWindow + time.Second
	shortRetryWindow = 5 * time.Second

	// maxLongKeptBytes is the size of a range's sessions at which they take no more long values. A snapshot holds them all in memory.
	maxLongKeptBytes = 64 << 20
)

func (r *Replica) retention() time.Duration {
	short := func(f follower) bool { return f.peer.Live() && f.peer.OverSessionBudget() }
	if r.env.OverSessionBudget || slices.ContainsFunc(r.lead.followers, short) {
		return shortRetention
	}
	return longRetention
}

// swellsSessions reports whether req must wait because the node's sessions are far beyond their budget. Only results
// that are kept in memory can take them there within shortRetention: those of links behind a head, and values.
// A link is sent again once it is the head, and a value in a session that is in use takes the place of another.
// Long values must wait sooner, so that they get no short ones refused.
func (r *Replica) swellsSessions(req *wire.Request) bool {
	limit := r.env.MaxSessionBytes
	if req.Options.KeepsLong() {
		return r.sessionBytes > maxLongKeptBytes || limit != 0 && r.env.SessionBytes.Load() > limit/2
	}
	if limit == 0 || r.env.SessionBytes.Load() <= limit {
		return false
	}
	keepsValue := req.Op == wire.OrderedGet || req.Options.Has(wire.ReturnOld) && req.Options.Room != wire.NoRoom
	return req.Unanswered > 0 || keepsValue && !r.state.KeepsResults(req.ID.Session)
}

// keepingLess returns req, or a copy that need not wait if only a short old value would make it. Its client is told that
// the value is too long, and writes again on condition that the key still holds that. The session then keeps none of it.
func (r *Replica) keepingLess(req *wire.Request) *wire.Request {
	if req.Options.Room == 0 || req.Options.KeepsLong() || req.Unanswered > 0 || r.lead == nil || !r.swellsSessions(req) {
		return req
	}
	less := *req
	less.Options.Room = wire.NoRoom
	return &less
}

// tellClock answers wire.AskClock. Only a session that is used from now on can get that stamp refused, and no sooner
// than retention later. The leader's estimate would do too, but could be hours ahead of the next leader's clock.
func (r *Replica) tellClock() wire.Response {
	now := r.env.Now()
	if l := r.lease.Load(); l == nil || !l.confirmedAfter(now.Add(-shortRetryWindow)) {
		return r.refusal(wire.Unavailable) // After a pause it may have been deposed long ago, and the stamp be too old for a retry.
	}
	return wire.Response{Clock: min(r.state.LastUse(), r.lead.origin.estimate(now)) + time.Millisecond}
}

// stampedTooLate reports whether req would have its session kept for too long.
func (r *Replica) stampedTooLate(req *wire.Request) bool {
	if req.Stamp == 0 {
		return false
	}
	lead, limit := req.Stamp-r.lead.origin.estimate(r.env.Now()), r.env.MaxSessionBytes
	return lead > wire.MaxStampLead || lead > shortRetention && limit != 0 && r.env.SessionBytes.Load() > limit
}

// Since returns req.Since, less any time that this node's clock is known to have lost after it.
func (s *Shared) Since(req *wire.Request) clock.Time {
	if s.Thaw == nil {
		return req.Since
	}
	return s.Thaw(req.Since)
}

// age returns no less than the real time from req.Since until now.
func (r *Replica) age(req *wire.Request, now clock.Time) time.Duration {
	return clock.AtMost(max(now.Sub(r.env.Since(req)), 0))
}

// localMillisecond is how far this node's clock must advance for the range's to gain
// a millisecond. It allows for this node's clock being 1% fast.
const localMillisecond = time.Millisecond + time.Millisecond/100

// takeElapsed returns how far an entry that is proposed at now advances the range's clock.
// That is in whole milliseconds, with the rest left for the next entry.
func (r *Replica) takeElapsed(now clock.Time) time.Duration {
	millis := max(now.Sub(r.clockedAt), 0) / localMillisecond
	r.clockedAt = r.clockedAt.Add(millis * localMillisecond)
	return millis * time.Millisecond
}

// noteClocked follows the applying of an entry that advanced the range's clock. If this
// replica comes to lead, it counts on from here, which is later than the entry was proposed.
// A leader that serves applies only its own entries, and has counted their time already.
func (r *Replica) noteClocked() {
	if r.lead == nil || !r.lead.serving {
		r.clockedAt = r.env.Now()
	}
	r.clockedBy = r.state.Applied
}

// forgetIfIdle has a range that takes no writes drop all its sessions, by one empty batch
// once the newest is due. One whose stamp is far ahead takes another. A range that takes writes forgets as it applies them.
// The batch comes no sooner than a quarter of the retention after the last entry, or it might not look for sessions to forget.
//
// It comes after the leader's other duties. While those have an earlier alarm, it sets none.
func (r *Replica) forgetIfIdle() {
	if r.sessionBytes == 0 || r.state.Applied != r.lead.last {
		return
	}
	retention := r.retention()
	if ahead := min(max(r.state.NewestUse()-r.state.Clock(), -3*retention/4), retention/4); r.due(r.clockedAt.Add(clock.AtMost(retention + ahead))) {
		r.proposeClockEntry()
	}
}

// deleteForgotten deletes some records of forgotten sessions, and comes back for more in a later round.
func (r *Replica) deleteForgotten() {
	if !r.state.HasUndeleted() || r.life != alive {
		return
	}
	if !r.env.Receiving(r.Range()) && r.env.Engine.Backlog() <= r.env.Limit(maxBacklogBytes) {
		r.state.DeleteForgotten(&r.env.batch)
		r.store(&r.env.batch)
	}
	r.due(r.env.Now().Add(5 * time.Millisecond))
}

// proposeClockEntry proposes an entry that only advances the range's clock.
func (r *Replica) proposeClockEntry() {
	r.propose(statemachine.AppendWrites(nil, r.timing(r.env.Now()), nil, nil, nil))
}

func (r *Replica) timing(now clock.Time) statemachine.Timing {
	return statemachine.Timing{Elapsed: r.takeElapsed(now), Retention: r.retention()}
}

// countSessions sets this replica's share of Shared.SessionBytes.
func (r *Replica) countSessions(bytes int64) {
	if bytes != r.sessionBytes {
		r.env.SessionBytes.Add(bytes - r.sessionBytes)
		r.sessionBytes = bytes
	}
}
