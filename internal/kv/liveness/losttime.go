package liveness

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A write's deadline is on this node's clock, and comes from a reading that the node gave out earlier. If the clock has lost time since,
// as it does when its machine is frozen, the deadline is too late by as much. Only other machines' clocks can show that, and each word
// that confirms a read brings one. So deadlines are judged on a clock that is moved on by all that those say may have been lost.
// docs/internals/protocol.md has the argument, and journal/bugs/frozen-leader-applies-late.md the designs that lost.
//
// Invariant: once a peer's word confirms anything, Judged is past the Due of every write whose deadline had passed by that peer's clock
// when it spoke. TestADeadlinePassesByThePeersClock checks it.

// A Judged is a time on that clock.
type Judged clock.Time

// Never is later than every Judged.
const Never = Judged(clock.Never)

const (
	// Foresight is how far ahead an answer that has yet to be confirmed looks for deadlines. Its followers speak a little later than it was made.
	Foresight = 50 * time.Millisecond

	// A loss of up to mostUndated is mostly a delay, and is taken off all deadlines until it has faded. A greater one
	// is dated, so that it spares the writes that are sent afterwards.
	mostUndated = 20 * time.Millisecond

	maxSlips = 32
)

// losses are what a node's clock may have lost.
type losses struct {
	mu   sync.Mutex // Held to replace view, and to change a lead.
	view atomic.Pointer[lossView]
}

// A lossView never changes once it has been stored.
type lossView struct {
	total          time.Duration // All that has ever been added to the other two.
	dated, undated time.Duration
	slips          []slip // In order.
}

// A slip is a rise of lossView.dated, which was noticed at a time.
type slip struct {
	at   clock.Time
	from time.Duration
}

// A lead is the most by which this node's clock is ahead of one peer's. It falls when this one loses time.
type lead struct {
	of   *losses
	most atomic.Int64 // A time.Duration. Stored after the view that accounts for its fall.

	heardAt clock.Time    // Of the last heartbeat. Zero until the peer's present clock has been read.
	undated time.Duration // By which most has lately been greater.
	dated   time.Duration // How much of lossView.dated needs no further word from this peer.
}

// Judged returns the time by which to judge deadlines at now. It never falls. Any goroutine may call it.
func (t *Tracker) Judged(now clock.Time) Judged { return Judged(now.Add(t.losses.view.Load().total)) }

// Horizon is Judged for a tentative answer, which must miss no write that is due by then.
func (t *Tracker) Horizon(now clock.Time) Judged { return t.Judged(now.Add(Foresight)) }

// Due returns when a write's deadline passes. since is its wire.Request.Since. Any goroutine may call it.
func (t *Tracker) Due(since, deadline clock.Time) Judged {
	v := t.losses.view.Load()
	ahead := v.total - v.lostSince(since, deadline)
	return Judged(min(deadline, clock.Never.Add(-ahead)).Add(ahead))
}

// LostSince returns by how much such a deadline may be too late on this node's own clock. Any goroutine may call it.
func (t *Tracker) LostSince(since, deadline clock.Time) time.Duration {
	return t.losses.view.Load().lostSince(since, deadline)
}

func (v *lossView) lostSince(since, deadline clock.Time) time.Duration {
	read := max(since, deadline.Add(-wire.RetryWindow)).Add(-wire.MaxReadingAge)
	from := v.dated
	for i := len(v.slips) - 1; i >= 0 && v.slips[i].at >= read; i-- {
		from = v.slips[i].from
	}
	return v.undated + v.dated - from
}

// ClockAt returns the latest reading of p's clock that would not move Judged past at. Any goroutine may call it.
func (p *Peer) ClockAt(at Judged) clock.Time {
	most := time.Duration(p.lead.most.Load())
	return clock.Time(at).Add(-most - p.lead.of.view.Load().total)
}

// hearHeartbeat takes one that arrived at now. echoes says that its Heard is a reading of this node's clock.
func (l *lead) hearHeartbeat(b *wire.Heartbeat, echoes bool, now clock.Time) {
	l.of.mu.Lock()
	defer l.of.mu.Unlock()
	most, seen, passed := time.Duration(l.most.Load()), now.Sub(b.Sent), max(now.Sub(l.heardAt), 0)
	// A heartbeat that is merely late must not raise the lead, or the next would pass for a loss.
	if risen := most + clock.AtMost(passed) - passed; l.heardAt == 0 || echoes && b.Heard.Sub(b.Sent)-clock.Precision > risen {
		most, l.undated = seen, 0 // The peer's clock is new, or has lost time itself.
	} else {
		// Senders allow for more than this in their deadlines. See clock.Reading.Translate.
		rise := max(min(seen, risen)-most, -2*(passed-clock.Passed(passed)))
		most, l.undated = most+rise, max(l.undated-clock.MostGained(passed)-max(rise, 0), 0)
	}
	l.heardAt = now
	l.fall(most, seen, now)
	if v := l.of.view.Load(); len(v.slips) == 0 || echoes && b.Heard > v.slips[len(v.slips)-1].at {
		l.dated = v.dated // What it shows from now on is news.
	}
}

// hearAnswer takes a reading of the peer's clock that arrived at now.
func (l *lead) hearAnswer(theirs, now clock.Time) {
	if seen := now.Sub(theirs); seen < time.Duration(l.most.Load()) {
		l.of.mu.Lock()
		defer l.of.mu.Unlock()
		l.fall(time.Duration(l.most.Load()), seen, now)
	}
}

// fall sets the lead to the lesser of most and seen, and accounts for the difference.
func (l *lead) fall(most, seen time.Duration, now clock.Time) {
	if seen < most && !mutant.On("lost-time-goes-unseen") {
		v := *l.of.view.Load()
		dated := v.dated
		l.undated += most - seen
		if l.undated > mostUndated {
			l.dated, l.undated = l.dated+l.undated, 0
			dated = max(dated, l.dated) // Other peers show the same loss.
		}
		if dated > v.dated {
			v.slips = append(slices.Clip(v.slips), slip{now, v.dated})
			if len(v.slips) > maxSlips {
				v.slips[1].from = v.slips[0].from
				v.slips = v.slips[1:]
			}
		}
		if more := dated - v.dated + max(l.undated-v.undated, 0); more > 0 {
			v.total, v.dated, v.undated = v.total+more, dated, max(v.undated, l.undated)
			l.of.view.Store(new(v))
		}
	}
	l.most.Store(int64(min(most, seen)))
}

// restart follows a reboot of the peer's machine.
func (l *lead) restart() {
	l.of.mu.Lock()
	defer l.of.mu.Unlock()
	l.heardAt, l.dated = 0, l.of.view.Load().dated
}

// fadeLosses lowers the undated loss to what the peers still show.
func (t *Tracker) fadeLosses(now clock.Time) {
	t.losses.mu.Lock()
	defer t.losses.mu.Unlock()
	var undated time.Duration
	for _, p := range t.order {
		undated = max(undated, p.lead.undated-clock.MostGained(max(now.Sub(p.lead.heardAt), 0)))
	}
	if v := *t.losses.view.Load(); undated < v.undated {
		v.undated = undated
		t.losses.view.Store(new(v))
	}
}
