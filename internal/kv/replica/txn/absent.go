package txn

import (
	"maps"
	"slices"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
)

// absentees are the ranges that owed a vote when an attempt was given up, and have given none since. It maps their ends to when that is forgotten.
type absentees map[string]clock.Time

func (co *coordinator) noteAbsent(a *attempt) {
	if a.probed {
		return // They do answer, and the probes have used up the time.
	}
	for _, end := range a.awaited {
		co.absent[end] = co.Now().Add(stuckAfter)
	}
}

func (co *coordinator) answered(a *attempt, end string) {
	i := slices.Index(a.awaited, end)
	a.awaited = slices.Delete(a.awaited, i, i+1)
	delete(co.absent, end)
}

// mayLockInVain reports whether r needs an absent range, and would lock keys of another while it waits for that.
func (co *coordinator) mayLockInVain(r *run) bool {
	maps.DeleteFunc(co.absent, func(_ string, until clock.Time) bool { return until <= co.Now() })
	if len(co.absent) == 0 {
		return false
	}
	home, others, absent := co.Desc().Span, 0, false
	for p := range r.all.byRange(home, co.host.RangeEnd) {
		if !home.Contains(p.first()) {
			others++
			absent = absent || co.absent[co.host.RangeEnd(p.first())] != 0
		}
	}
	return absent && others > 1
}

// A range may take its time over a Prepare of more than quickPrepareBytes.
const quickPrepareBytes = 64 << 10

// handBackIfLate refuses a Redis port's Commit if the answer to its Prepare of some size may have waited out an outage. Only its sender knows whether
// the client still waits, or has sent it again as a new command. The range may be only slow, so the next Commits wait for it.
func (co *coordinator) handBackIfLate(a *attempt, size int) {
	longest := maxSilence
	if a.manner == probing {
		longest = reviewEvery // Its client has waited for an earlier run too.
	}
	if a.call.Req.Options.Has(wire.PastGate) && !a.voted && !a.patient && size <= quickPrepareBytes && co.Now().Sub(a.heardAt) >= longest {
		co.patientUntil = co.Now().Add(maxRun)
		co.giveUp(a, refusal(backDetail))
	}
}
