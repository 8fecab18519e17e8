package replica

import (
	"slices"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// This file is the leader's part in a range's sessions: it keeps the range's clock, tells it to clients,
// and chooses how long sessions are remembered. Replicas forget only as the log tells them to, so that
// they stay equal. A write's stamp keeps it from applying again once it is forgotten: see wire.Request.

const (
	// longRetention is how long a range remembers an idle session. It covers a client's
	// retries, and a margin for drift.
	longRetention = wire.RetryWindow + 8*time.Second

	// shortRetention replaces it while the node of any replica has too many sessions. It covers
	// retries for shortRetryWindow, which is enough for an election, and that margin. The log has room only for whole seconds.
	shortRetention   = shortRetryWindow + time.Second
	shortRetryWindow = 5 * time.Second

	// maxLongKeptBytes is the size of a range's sessions at which they take no more long values. A snapshot holds them all in memory.
	maxLongKeptBytes = 64 << 20

	// pacedLife covers the life of a session under shortRetention, with a stamp that is as far ahead again.
	pacedLife = 15 * time.Second

	// A write whose stamp is further ahead can keep its session for nine times as long, so it counts as farStampCost new
	// sessions. Clients send those in a burst, when their ranges' clocks have lost time, so room is saved up for farStampsSaved.
	farStampCost   = 32
	farStampsSaved = time.Minute
)

func (r *Replica) retention() time.Duration {
	short := func(f follower) bool {
		return f.peer.Live() && f.peer.OverSessionBudget() && !mutant.On("followers-budget-ignored")
	}
	if r.env.OverSessionBudget || slices.ContainsFunc(r.lead.followers, short) {
		return shortRetention
	}
	return longRetention
}

// SessionGap returns how much time this node needs between new sessions. It is zero while sessions are within MaxSessionBytes. Beyond
// that, they may grow by as much again in pacedLife. Several nodes may each be adding so many, so the gap doubles with each further quarter.
func (s *Shared) SessionGap() time.Duration {
	limit, used := s.MaxSessionBytes, s.SessionBytes.Load()
	if limit == 0 || used <= limit {
		return 0
	}
	return max(pacedLife*statemachine.PlainSessionBytes/time.Duration(limit), 1) << min(4*(used-limit)/limit, 4)
}

// sessionGap returns the longest SessionGap of the range's nodes.
func (r *Replica) sessionGap() time.Duration {
	gap := r.env.SessionGap()
	for i := range r.lead.followers {
		gap = max(gap, r.lead.followers[i].peer.SessionGap())
	}
	return gap
}

// swellsSessions reports whether req must wait because the sessions of one of the range's nodes are far beyond their budget.
// Pacing bounds what heads leave there, but not the results of links behind them, nor long values. A link is sent again once it is the head.
// Long values must wait sooner, so that they slow no others.
func (r *Replica) swellsSessions(req *wire.Request) bool {
	if limit := r.env.MaxSessionBytes; req.Options.KeepsLong() {
		return r.sessionBytes > maxLongKeptBytes || limit != 0 && r.env.SessionBytes.Load() > limit/2 || r.sessionGap() != 0
	}
	return req.Unanswered > 0 && r.sessionGap() != 0
}

// answerClock answers wire.AskClock. A leader whose clock has lost time cannot tell how long ago it was last supported, so an answer
// that nobody vouches for waits among the reads to be confirmed. Late voters would make that cost the write most of its time.
func (r *Replica) answerClock(c call) {
	resp := r.tellClock()
	if resp.Code != wire.OK || r.lease.Load().holds(r.env.Now(), c.req.Voucher) || r.needsLateVoter() {
		r.answer(c, resp)
		return
	}
	r.count(&r.writes, c, -c.bytes())
	c.recalled = &resp
	r.count(&r.reads, c, c.bytes())
	r.reads.calls = append(r.reads.calls, c)
	r.schedule()
}

// tellClock returns the answer to wire.AskClock. Only a session that is used from now on can get that stamp refused, and no sooner
// than retention later. The leader's estimate would do too, but could be hours ahead of the next leader's clock.
func (r *Replica) tellClock() wire.Response {
	now := r.env.Now()
	if l := r.lease.Load(); l == nil || !l.confirmedAfter(now.Add(-shortRetryWindow)) {
		return r.refusal(wire.Unavailable) // After a pause it may have been deposed long ago, and the stamp be too old for a retry.
	}
	used := r.state.LastUse()
	if r.state.Applied < r.commit { // Others may have applied those entries, and forgotten the sessions that they used.
		used = max(used, r.lead.origin.estimate(r.clockedAt))
	}
	return wire.Response{Clock: min(used, r.lead.origin.estimate(now)) + time.Millisecond}
}

// stampLead returns how far req's stamp is ahead of the range's clock, and so would have its session kept for longer.
func (r *Replica) stampLead(req *wire.Request) time.Duration {
	if req.Stamp == 0 {
		return 0
	}
	return req.Stamp - r.lead.origin.estimate(r.env.Now())
}

// farStamps paces the writes whose stamps are over shortRetention ahead, while some node is far over its budget.
type farStamps struct {
	mu    sync.Mutex
	taken clock.Time // They have used up the time until this.
}

// takeFarStamp reports whether there is room for req, whose stamp is far ahead, and if so counts it.
func (r *Replica) takeFarStamp(req *wire.Request) bool {
	gap, now, f := r.sessionGap(), r.env.Now(), &r.env.farStamps
	if gap == 0 {
		return true
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.taken > now {
		return false
	}
	f.taken = max(f.taken, now.Add(-farStampsSaved)).Add(farStampCost * gap * time.Duration(statemachine.SessionWeight(req)))
	return true
}

// localMillisecond is how far this node's clock must advance for the range's to gain
// a millisecond. It allows for this node's clock being as fast as clock.Passed does.
func localMillisecond() time.Duration {
	switch {
	case mutant.On("expiry-clock-has-no-margin"):
		return time.Millisecond
	case mutant.On("expiry-clock-has-wide-margin"):
		return time.Millisecond + time.Millisecond/100
	}
	return 2*time.Millisecond - clock.Passed(time.Millisecond)
}

// takeElapsed returns how far an entry that is proposed at now advances the range's clock.
// That is in whole milliseconds, with the rest left for the next entry.
func (r *Replica) takeElapsed(now clock.Time) time.Duration {
	millis := max(now.Sub(r.clockedAt), 0) / localMillisecond()
	r.clockedAt = r.clockedAt.Add(millis * localMillisecond())
	return millis * time.Millisecond
}

// noteClocked follows the applying of an entry that advanced the range's clock. If this
// replica comes to lead, it counts on from here, which is later than the entry was proposed.
// A leader that serves applies only its own entries, and has counted their time already.
func (r *Replica) noteClocked() {
	if (r.lead == nil || !r.lead.serving) && !mutant.On("clock-counts-time-twice") && !mutant.On("expiry-catches-up-lost-time") {
		r.clockedAt = r.env.Now()
	}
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
	r.propose(statemachine.AppendWrites(nil, r.timing(r.env.Now()), nil, nil))
}

func (r *Replica) timing(now clock.Time) statemachine.Timing {
	t := statemachine.Timing{Elapsed: r.takeElapsed(now), Retention: r.retention()}
	if r.keepsReceipts() {
		t.Elapsed, t.Reading = 0, r.lead.origin.estimate(r.clockedAt)
	}
	return t
}

// countSessions sets this replica's share of Shared.SessionBytes.
func (r *Replica) countSessions(bytes int64) {
	if bytes != r.sessionBytes {
		r.env.SessionBytes.Add(bytes - r.sessionBytes)
		r.sessionBytes = bytes
	}
}
