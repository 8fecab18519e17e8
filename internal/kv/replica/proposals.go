package replica

import (
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica/view"
)

// proposalTimeout is how long a write may be in the log before its client is told that the outcome is unknown.
// One that has waited long to be proposed gets less, so that it has an answer within longestCall of its arrival.
const proposalTimeout, longestCall = 3 * time.Second, 4 * time.Second

// A proposal is an entry of this term whose clients are waiting.
type proposal struct {
	index    ranges.Index
	at       clock.Time
	giveUpAt clock.Time
	agreed   clock.Time // The same moment, by the clock that ages keys.
	earliest clock.Time // Of the deadlines of its writes, and of those of later proposals.
	calls    []call     // One for each write of the entry, in order.
}

// proposals are the writes that a leader has put in its log, and not applied.
//
// They keep the promise that after a write's deadline, any read that succeeds tells for good whether it applied. No write enters a log
// after its deadline, and a new leader decides all earlier entries before it serves. So only one that is among these could still
// apply. Once any of them is past its deadline, reads take the way of the loop, and those of their keys wait here for the log.
// The simulator checks it, by ending each write's interval at its deadline.
type proposals struct {
	*view.Leader
	waiting []proposal // In order of index, so only the first can be the next to apply.

	givenUp         ranges.Index // The last entry that has left waiting before it was applied.
	givenUpEarliest clock.Time   // No later than the deadlines of those, until it is applied.

	overdueFrom *atomic.Int64 // The Reader's. No write that is or may get into the log unapplied has an earlier deadline.
	loweredAt   clock.Time    // A reading of the clock from after that was last lowered.

	keys   view.Unapplied[string] // What the entries through listed write. They are listed only once a read or a timeout needs it.
	listed ranges.Index
	reads  []heldRead // In order of index.
}

// A heldRead waits until an entry has been applied.
type heldRead struct {
	call
	index ranges.Index
}

func newProposals(l *view.Leader, overdueFrom *atomic.Int64) proposals {
	overdueFrom.Store(int64(clock.Never))
	return proposals{Leader: l, overdueFrom: overdueFrom}
}

// inTime reports whether a write with that deadline may be proposed. A call of publish must follow its proposal, or its refusal.
//
// Reads on other goroutines go by the clock and then by overdueFrom, and this goes the other way round. So however long
// the loop is held up, a read that begins after the deadline either finds the write announced, or the write is too late.
func (ps *proposals) inTime(deadline clock.Time, host Host) bool {
	if int64(deadline) < ps.overdueFrom.Load() {
		ps.overdueFrom.Store(int64(deadline))
		ps.loweredAt = host.Clock()
	}
	return max(ps.Now(), ps.loweredAt) <= deadline
}

// earliest returns a time that is no later than the deadline of any of them.
func (ps *proposals) earliest() clock.Time {
	at := clock.Never
	if ps.givenUp > ps.State.Applied && !mutant.On("given-up-write-is-forgotten") {
		at = ps.givenUpEarliest
	}
	if len(ps.waiting) > 0 {
		at = min(at, ps.waiting[0].earliest)
	}
	return at
}

// publish tells the Reader. All that has been applied must have been stored.
func (ps *proposals) publish() {
	if at := int64(ps.earliest()); at != ps.overdueFrom.Load() {
		ps.overdueFrom.Store(at)
	}
}

func (ps *proposals) add(index ranges.Index, agreed clock.Time, calls []call) {
	p := proposal{index: index, at: ps.Now(), agreed: agreed, earliest: clock.Never, calls: calls}
	p.giveUpAt = p.at.Add(proposalTimeout)
	for i := range calls {
		p.giveUpAt = min(p.giveUpAt, calls[i].arrived.Add(longestCall))
		p.earliest = min(p.earliest, calls[i].req.Deadline)
	}
	for i := len(ps.waiting) - 1; i >= 0 && ps.waiting[i].earliest > p.earliest; i-- {
		ps.waiting[i].earliest = p.earliest
	}
	ps.waiting = append(ps.waiting, p)
	ps.Due(ps.waiting[0].giveUpAt)
}

// claim returns the calls that wait for the entry that has just been applied, if this replica proposed it.
func (ps *proposals) claim() []call {
	if len(ps.waiting) == 0 || ps.waiting[0].index != ps.State.Applied {
		return nil
	}
	first := ps.waiting[0]
	ps.Peers.Commits.Note(ps.Now().Sub(first.at))
	ps.waiting = dropFront(ps.waiting, 1)
	return first.calls
}

// drive gives up the writes and the reads that have waited too long, and puts the reads whose entries have been applied back in their queue.
func (ps *proposals) drive(cs *calls) {
	for len(ps.waiting) > 0 && ps.Due(ps.waiting[0].giveUpAt) {
		ps.listKeys()
		ps.givenUp, ps.givenUpEarliest = ps.waiting[0].index, ps.earliest()
		ps.waiting[0].giveUp(cs)
		ps.waiting = dropFront(ps.waiting, 1)
	}
	if ps.listed == 0 {
		return
	}
	ps.keys.Settle(ps.listed, ps.State.Applied)
	var decided []call
	for ; len(ps.reads) > 0; ps.reads = dropFront(ps.reads, 1) {
		if read := ps.reads[0]; read.index <= ps.State.Applied {
			read.decided = true
			decided = append(decided, read.call)
		} else if ps.Due(read.arrived.Add(callTimeout)) {
			cs.answer(read.call, wire.Response{Code: wire.Locked, Detail: "a write of the key is past its deadline, and has yet to be decided"})
		} else {
			break
		}
	}
	if len(decided) > 0 {
		cs.reads.calls = ahead(decided, cs.reads.calls)
	}
}

// takesRead reports whether a read that was about to be served could miss a write that is past its deadline, and so waits here.
// Any that concerns it is in the log by now, so it waits only once.
func (ps *proposals) takesRead(c call) bool {
	if c.decided || ps.Now() <= ps.earliest() || mutant.On("read-passes-an-overdue-write") {
		return false
	}
	ps.listKeys()
	if c.req.Op != wire.Scan && !ps.keys.Has(string(c.req.Key)) {
		return false
	}
	ps.reads = append(ps.reads, heldRead{c, ps.listed})
	ps.Due(ps.reads[0].arrived.Add(callTimeout))
	return true
}

// listKeys looks at each proposal only once.
func (ps *proposals) listKeys() {
	last := ps.listed
	for i := len(ps.waiting) - 1; i >= 0 && ps.waiting[i].index > ps.listed; i-- {
		last = max(last, ps.waiting[i].index)
		for _, c := range ps.waiting[i].calls {
			for key := range ps.State.Touches(c.req, 0) {
				ps.keys.Add(string(key))
			}
		}
	}
	ps.listed = last
	ps.keys.Settle(last, ps.State.Applied)
}

// close follows the end of the leadership. The reads go on waiting in their queue.
func (ps *proposals) close(cs *calls) {
	for _, p := range ps.waiting {
		p.giveUp(cs)
	}
	var reads []call
	for _, read := range ps.reads {
		reads = append(reads, read.call)
	}
	cs.reads.calls = ahead(reads, cs.reads.calls)
}

func (p proposal) giveUp(cs *calls) {
	for _, c := range p.calls {
		cs.answer(c, wire.Response{Code: wire.Unknown})
	}
}

// writes yields each write, with the time of its proposal.
func (ps *proposals) writes(yield func(*wire.Request, clock.Time) bool) {
	for _, p := range ps.waiting {
		for _, c := range p.calls {
			if !yield(c.req, p.agreed) {
				return
			}
		}
	}
}
