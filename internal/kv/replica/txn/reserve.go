package txn

import (
	"slices"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

// This file serves only until version.Claims, when claim.go takes its place.
//
// A tentative transaction runs again if a key that it has read has changed, and a busy key would always have changed again by then.
// So a range keeps such keys for the next try. That only decides whose turn it is, and nothing relies on it.

// reserveFor is how long a key is kept for a try that may never come. A call that has waited as long gives way no more.
const reserveFor = maxWait / 4

type reservation struct {
	home  ranges.RangeID // A Prepare says no more of whose it is.
	until clock.Time
}

// admits reports whether p may be the next try.
func (r reservation) admits(p *intent.Prepare) bool {
	return p.Part.Tentative && p.Attempt.Home == r.home
}

// runsAgain reports whether t is followed by another try, if its condition at a place fails. It is not if that is a watch's.
func runsAgain(t *wire.Transaction, place uint32) bool {
	return t.Tentative && !slices.ContainsFunc(t.Conditions, func(c wire.Condition) bool {
		return c.Place == place && (c.Test == wire.Untouched || c.Test == wire.Present) && !mutant.On("failed-watch-reserves")
	})
}

func (w *waiting) reserve(tested []wire.Condition, home ranges.RangeID) {
	if w.Settings.ClusterVersion >= version.Claims {
		return
	}
	for _, c := range tested {
		if _, taken := w.reserved[string(c.Key)]; !taken && len(w.reserved) < maxWaiters && !mutant.On("failed-run-reserves-nothing") {
			w.reserved[string(c.Key)] = reservation{home, w.Now().Add(reserveFor)}
		}
	}
}

func (w *waiting) unreserve(key []byte, home ranges.RangeID) {
	if w.reserved[string(key)].home == home {
		delete(w.reserved, string(key))
		w.lookedAt = 0
	}
}

// concluded follows the final answer to a transaction whose home this is. own is its part here.
func (w *waiting) concluded(all, own *wire.Transaction, resp *wire.Response) {
	if resp.Code == wire.No && runsAgain(all, uint32(resp.Number)) {
		w.reserve(own.Conditions, w.Range())
	} else if all.Tentative {
		for _, c := range own.Conditions {
			w.unreserve(c.Key, w.Range())
		}
	}
}

// voted follows the applying of a Prepare.
func (w *waiting) voted(req *wire.Request, resp *wire.Response) {
	if vote, _ := intent.DecodeVote(resp.Value); vote.Verdict == intent.Failed && !mutant.On("only-the-home-reserves") {
		if p := intent.PartOf(req.Op, req.Value); runsAgain(&p.Part, vote.Place) {
			w.reserve(p.Part.Conditions, p.Attempt.Home)
		}
	}
}

// resolving precedes the end of an intent, which may be nil. One that is aborted keeps its reservations, or a transaction
// with busy keys in two ranges could fail in each by turns. If it changes nothing, it is aborted even after a commit.
func (w *waiting) resolving(in *intent.Intent, commits bool) {
	if len(w.reserved) > 0 && in != nil && (commits || !slices.ContainsFunc(in.Locks, func(l intent.Lock) bool { return l.Changes })) {
		for _, l := range in.Locks {
			w.unreserve(l.Key, in.Attempt.Home)
		}
	}
}

// givesWay reports whether c must leave key to the next try of another. p is c's part, if it has one.
// No tentative transaction must: two homes could each reserve one key, and wait for the other's.
func (w *waiting) givesWay(c Call, p *intent.Prepare, key []byte) bool {
	r, reserved := w.reserved[string(key)]
	return reserved && (p == nil || !p.Part.Tentative) && !w.Due(r.until) && (c.Waited == 0 || w.Now().Sub(c.Waited) < reserveFor)
}

func (w *waiting) expireReservations() {
	for key, r := range w.reserved {
		if w.Due(r.until) {
			w.unreserve([]byte(key), r.home)
		}
	}
}
