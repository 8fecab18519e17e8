// Package sessions keeps the sessions of a node's replicas within its memory. It says how long a range remembers
// them, how fast new ones may come, and which writes must wait.
//
// It forgets nothing itself. Replicas forget only as the log tells them to, so that they stay equal, and a
// write's stamp keeps it from applying again once it is forgotten: see wire.Request.
package sessions

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica/view"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

const (
	// longRetention is how long a range remembers an idle session. It covers a client's
	// retries, and a margin for drift.
	longRetention = wire.RetryWindow + 8*time.Second

	// ShortRetention replaces it while the node of any replica has too many sessions. It covers
	// retries for ShortRetryWindow, which is enough for an election, and that margin. The log has room only for whole seconds.
	ShortRetention   = ShortRetryWindow + time.Second
	ShortRetryWindow = 5 * time.Second

	// maxLongKeptBytes is the size of a range's sessions at which they take no more long values. A snapshot holds them all in memory.
	maxLongKeptBytes = 64 << 20

	// pacedLife covers the life of a session under ShortRetention, with a stamp that is as far ahead again.
	pacedLife = 15 * time.Second

	// A write whose stamp is further ahead can keep its session for nine times as long, so it counts as farStampCost new
	// sessions. Clients send those in a burst, when their ranges' clocks have lost time, so room is saved up for farStampsSaved.
	farStampCost   = 32
	farStampsSaved = time.Minute
)

// A Budget is the memory that all the sessions on one node take. Its methods are safe for concurrent use. Those
// that are for a leader take its followers, whose nodes have budgets of their own.
type Budget struct {
	MaxBytes int64        // Where pacing begins. Zero for no limit.
	Over     bool         // Bytes is too high. The host changes this only while no replica runs.
	Bytes    atomic.Int64 // In the sessions of replicas that are not closed.

	long      atomic.Int64 // Of Bytes, in long values.
	farStamps farStamps
}

// A Share is one replica's part of a Budget.
type Share struct{ Bytes, Long int64 }

// ShareOf returns what the sessions of s take.
func ShareOf(s *statemachine.State) Share { return Share{s.SessionBytes(), s.LongBytes()} }

// Count changes one replica's share.
func (b *Budget) Count(share *Share, to Share) {
	if to.Bytes != share.Bytes {
		b.Bytes.Add(to.Bytes - share.Bytes)
	}
	if to.Long != share.Long {
		b.long.Add(to.Long - share.Long)
	}
	*share = to
}

// Retention returns how long a range is to remember an idle session.
func (b *Budget) Retention(followers []view.Follower) time.Duration {
	short := func(f view.Follower) bool {
		return f.Peer.Live() && f.Peer.OverSessionBudget() && !mutant.On("followers-budget-ignored")
	}
	if b.Over || slices.ContainsFunc(followers, short) {
		return ShortRetention
	}
	return longRetention
}

// Gap returns how much time this node needs between new sessions. It is zero while sessions are within MaxBytes. Beyond
// that, they may grow by as much again in pacedLife. Several nodes may each be adding so many, so the gap doubles with each further quarter.
func (b *Budget) Gap() time.Duration {
	limit, used := b.MaxBytes, b.Bytes.Load()
	if limit == 0 || used <= limit {
		return 0
	}
	return max(pacedLife*statemachine.PlainSessionBytes/time.Duration(limit), 1) << min(4*(used-limit)/limit, 4)
}

// longestGap returns the longest Gap of the range's nodes.
func (b *Budget) longestGap(followers []view.Follower) time.Duration {
	gap := b.Gap()
	for i := range followers {
		gap = max(gap, followers[i].Peer.SessionGap())
	}
	return gap
}

// Swells reports whether req must wait because the sessions of one of the range's nodes are far beyond their budget.
// Pacing bounds what heads leave there, but not the results of links behind them, nor the longest values. A link is sent again once it is the head.
// Long values have room of their own, which only they can fill. own is the size of the range's sessions.
func (b *Budget) Swells(followers []view.Follower, own int64, req *wire.Request) bool {
	switch limit := b.MaxBytes; {
	case req.Options.KeepsLong() && own > maxLongKeptBytes:
		return true
	case req.Options.Room > statemachine.MaxPacedValueBytes:
		return limit != 0 && b.long.Load() > limit/2 || b.longestGap(followers) != 0
	}
	return req.Unanswered > 0 && b.longestGap(followers) != 0
}

// farStamps paces the writes whose stamps are over ShortRetention ahead, while some node is far over its budget.
type farStamps struct {
	mu    sync.Mutex
	taken clock.Time // They have used up the time until this.
}

// TakeFarStamp reports whether there is room for req, whose stamp is far ahead, and if so counts it.
func (b *Budget) TakeFarStamp(followers []view.Follower, now clock.Time, req *wire.Request) bool {
	gap, f := b.longestGap(followers), &b.farStamps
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
