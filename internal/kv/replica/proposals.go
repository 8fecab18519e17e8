package replica

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/liveness"
	"github.com/drover-kv/drover/internal/kv/replica/view"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// proposalTimeout is how long a write may be in the log before its client is told that the outcome is unknown.
// One that has waited long to be proposed gets less, so that it has an answer within longestCall of its arrival.
const proposalTimeout, longestCall = 3 * time.Second, 4 * time.Second

// A proposal is an entry of this term whose clients are waiting.
type proposal struct {
	index    ranges.Index
	at       clock.Time
	giveUpAt clock.Time
	agreed   clock.Time      // The same moment, by the clock that ages keys.
	earliest liveness.Judged // Of the deadlines of its writes, and of those of later proposals.
	calls    []call          // One for each write of the entry, in order.
}

// proposals are the writes that a leader has put in its log, and not applied.
//
// They keep the promise that after a write's deadline, any read that succeeds tells for good whether it applied. No write enters a log
// after its deadline, and a new leader decides all earlier entries before it serves. So only one that is among these could still
// apply. Once any of them is past its deadline, reads take the way of the loop, and those of their keys wait here for the log.
// Deadlines are on the clock of liveness.Judged, which is right only as of the followers' last word. So an answer that is made
// before that word looks liveness.Foresight ahead, and some writes wait for a word of their own: see lacksWitness.
// The simulator checks it, by ending each write's interval at its deadline.
type proposals struct {
	*view.Leader
	waiting []proposal  // In order of index, so only the first can be the next to apply.
	few     [1]proposal // Its array while it fits.

	givenUp         ranges.Index    // The last entry that has left waiting before it was applied.
	givenUpEarliest liveness.Judged // No later than the deadlines of those, until it is applied.

	overdueFrom *atomic.Int64 // The Reader's. No write that is or may get into the log unapplied has an earlier deadline.
	loweredAt   clock.Time    // A reading of the clock from after that was last lowered, and after a read last passed here.

	// While diverts is set, and since the mark divertedAt, all reads take the way of the loop.
	diverts    bool
	divertedAt clock.Time

	loggedRead clock.Time // One more than the latest mark of a read in the log, until that has been confirmed.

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
	overdueFrom.Store(int64(liveness.Never))
	return proposals{Leader: l, overdueFrom: overdueFrom}
}

func (ps *proposals) due(c *call) liveness.Judged {
	return ps.Peers.Due(cmp.Or(c.req.Since, c.arrived), c.req.Deadline)
}

// announce returns the time by which to judge a write that is due then. A call of publish must follow its proposal, or its refusal.
//
// Reads on other goroutines go by the clock and then by overdueFrom, and this goes the other way round. So however long
// the loop is held up, a read that begins after the deadline either finds the write announced, or the write is too late.
func (ps *proposals) announce(due liveness.Judged, host Host) clock.Time {
	if int64(due) < ps.overdueFrom.Load() {
		ps.overdueFrom.Store(int64(due))
		ps.loweredAt = host.Clock()
	}
	return max(ps.Now(), ps.loweredAt)
}

// inTime reports whether a write may be proposed, if it lacks no witness.
func (ps *proposals) inTime(c *call, host Host) bool {
	due := ps.due(c)
	return ps.Peers.Judged(ps.announce(due, host)) <= due
}

// lacksWitness reports whether a write may be past its deadline for all that the leader knows, and some read that began after that has
// missed it. The followers' word from after the mark that it returns will tell. l may be nil.
func (ps *proposals) lacksWitness(c *call, l *lease, host Host) (mark clock.Time, lacks bool) {
	due := ps.due(c)
	now := ps.announce(due, host)
	switch {
	case c.req.Op.Unlocks() || c.req.Options.Has(wire.ReturnClock) || ps.Peers.Judged(now) > due:
		return 0, false
	case ps.Peers.Horizon(now) > due && !mutant.On("late-write-needs-no-witness"): // Tentative answers have looked past its deadline.
		if !ps.diverts {
			ps.overdueFrom.Store(0)
			ps.diverts, ps.divertedAt = true, ps.Peers.Mark()
		}
		mark, lacks = ps.divertedAt, true
	}
	if ps.loggedRead != 0 && l != nil && l.Confirmed(ps.loggedRead-1) {
		ps.loggedRead = 0
	} else if ps.loggedRead != 0 && c.req.Op != wire.Commit && !c.has(statemachine.OnlyReads) { // No follower's clock has been asked for that read.
		mark, lacks = max(mark, ps.loggedRead-1), true
	}
	if c.has(statemachine.CommitsElsewhere) && !mutant.On("decide-needs-no-witness") { // Nor has this leader's been for reads of those ranges.
		mark, lacks = max(mark, c.mark), true
	}
	return mark, lacks && (l == nil || !l.Confirmed(mark))
}

// noteRead must follow the admission of each call to the log.
func (ps *proposals) noteRead(c *call) {
	if c.has(statemachine.OnlyReads) && !mutant.On("logged-read-needs-no-witness") {
		ps.loggedRead = max(ps.loggedRead, c.mark+1)
	}
}

// endDiversion lets reads pass the loop again, unless the next write needs a witness for them.
func (ps *proposals) endDiversion(writes *callQueue) {
	if ps.diverts && (len(writes.calls) == 0 || ps.Peers.Horizon(ps.Now()) <= ps.due(&writes.calls[0])) {
		ps.diverts = false
		ps.publish()
	}
}

// earliest returns a time that is no later than the deadline of any of them.
func (ps *proposals) earliest() liveness.Judged {
	at := liveness.Never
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
	if at := int64(ps.earliest()); at != ps.overdueFrom.Load() && !ps.diverts {
		ps.overdueFrom.Store(at)
	}
}

func (ps *proposals) add(index ranges.Index, agreed clock.Time, calls []call) {
	p := proposal{index: index, at: ps.Now(), agreed: agreed, earliest: liveness.Never, calls: calls}
	p.giveUpAt = p.at.Add(proposalTimeout)
	for i := range calls {
		p.giveUpAt = min(p.giveUpAt, calls[i].arrived.Add(longestCall))
		p.earliest = min(p.earliest, ps.due(&calls[i]))
	}
	for i := len(ps.waiting) - 1; i >= 0 && ps.waiting[i].earliest > p.earliest; i-- {
		ps.waiting[i].earliest = p.earliest
	}
	ps.waiting = appendWithin(ps.few[:], ps.waiting, p)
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
	ps.endDiversion(&cs.writes)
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
func (ps *proposals) takesRead(c call, host Host) bool {
	ps.loweredAt = host.Clock() // From after the word that has confirmed it.
	if c.decided || ps.Peers.Judged(ps.loweredAt) <= ps.earliest() || mutant.On("read-passes-an-overdue-write") {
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
			if !yield(c.logged, p.agreed) {
				return
			}
		}
	}
}
