package replica

import (
	"math"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
)

// This file bounds the age of a write by the range's clock, which goes on while this node's stands still. A write with a stamp needs none of it.
//
// An attempt's Earliest is a time that this node's clock had reached before the write was first sent. So if the
// write has applied, this replica learned of it no sooner than that, and the range's clock then stood no lower than
// in the first entry that it has learned of since. That rests on the order of events alone, and needs no witness.
//
// But to a replica that has lagged, or has come by a snapshot, the range's clock seems to leap just as it does
// after a stop. So the bound is waived if another replica's node vouches that Shared.Since knows of every stop.

const (
	// maxDates is how many dates a replica keeps. One is usual.
	maxDates = 4

	// leastLeap is how far the range's clock must gain on this node's to get a date of its own.
	leastLeap = 50 * time.Millisecond
)

// A date covers the entries that the replica learned of by a time on its node's clock, and after the date before it.
// At any time until it learned of one, origin's estimate was no more than the range's clock in that entry.
type date struct {
	by     clock.Time
	origin origin
}

// dates is what a replica knows of when it learned of its range's writes.
//
// Invariant: along list, by never falls and origin does. TestDatesNeverPlaceAWriteTooLate checks what that is for.
type dates struct {
	list   []date
	leapAt clock.Time // When the last of them began.
}

// note says that the replica has just learned of an entry with the clock that o estimates for now.
func (d *dates) note(o origin, now clock.Time) {
	n := len(d.list)
	if n == 0 || clock.Time(d.list[n-1].origin).Sub(clock.Time(o)) >= leastLeap {
		d.list, d.leapAt = append(d.list, date{now, o}), now
		if n == maxDates {
			d.shorten(now)
		}
		return
	}
	last := date{max(now, d.list[n-1].by), max(o, d.list[n-1].origin)}
	for n > 0 && d.list[n-1].origin <= last.origin {
		n--
	}
	d.list = append(d.list[:n], last)
}

// shorten drops a date that no write in time can need, or else merges the two for which that ages writes least.
// It spares the last, or new writes could go on being covered by an old origin.
func (d *dates) shorten(now clock.Time) {
	if now.Sub(d.list[0].by) > 2*wire.RetryWindow {
		d.list = slices.Delete(d.list, 0, 1)
		return
	}
	best, least := 0, math.Inf(1)
	for i, next := range d.list[1 : len(d.list)-1] {
		if harm := float64(next.by-d.list[i].by) * float64(d.list[i].origin-next.origin); harm < least {
			best, least = i, harm
		}
	}
	d.list[best].by = d.list[best+1].by
	d.list = slices.Delete(d.list, best+1, best+2)
}

// age returns how far rangeClock may be ahead of the entries that the replica has learned of at or after since.
func (d *dates) age(since clock.Time, rangeClock time.Duration) time.Duration {
	for _, date := range d.list {
		if date.by >= since {
			return rangeClock - date.origin.estimate(since)
		}
	}
	return 0
}

// datedAge returns the age of req that the range's clock shows, or zero if that is needless. If awaited, one is about to.
func (r *Replica) datedAge(req *wire.Request, rangeClock time.Duration) (age time.Duration, awaited bool) {
	if req.Stamp != 0 {
		return 0, false
	}
	since := req.Earliest()
	age = r.dates.age(since, rangeClock)
	if age < shortRetryWindow {
		return 0, false // No range forgets so soon, even under a leader of an older version.
	}
	if !r.env.Peers.HeardAnyBefore(since) {
		return 0, false // A node that has just started must catch up, and can have no witness.
	}
	for _, other := range r.state.Desc.Replicas {
		if other.ID == r.id {
			continue
		}
		p := r.env.Peers.Peer(other.Node)
		switch {
		case !p.HeardBefore(since):
		case p.Confirms(p.Epoch(), r.dates.leapAt):
			return 0, false
		case p.Answers():
			r.env.Peers.Ask(p, r.env.Peers.Mark())
			awaited = true
		}
	}
	return age, awaited
}

// awaitsWitness reports whether a leader would take req for an old write only because a witness has yet to answer.
func (r *Replica) awaitsWitness(req *wire.Request) bool {
	_, awaited := r.datedAge(req, r.lead.origin.estimate(r.env.Now()))
	return awaited
}

// dateApplied follows the applying of a batch of writes. A leader that serves dates its own as it proposes them.
func (r *Replica) dateApplied() {
	if r.lead == nil || !r.lead.serving {
		r.dates.note(originOf(r.state.Clock(), r.env.Now()), r.env.Now())
	}
}

// CameBySnapshot says that the replica has just learned of all its range's writes, however old they are.
func (r *Replica) CameBySnapshot() {
	now := r.env.Clock()
	r.dates = dates{list: []date{{now, originOf(0, now)}}, leapAt: now}
}
