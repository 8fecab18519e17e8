package admission

import (
	"math"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
)

const (
	// Tick is how often Due must be called while the Ledger is Busy.
	Tick = 5 * time.Millisecond

	// Clients' credit keeps a node's writes within one pool. The Ledger has room for twice that, so that it
	// holds back only what comes beyond their credit.
	slack = 2

	// Large writes that have been read may wait with so many times the bytes for which there is room.
	waitingShare = 3
)

// A Ledger is a node's account of its clients' work. T is a call. It is not safe for concurrent use.
//
// A write has its room from the moment at which it may start until End. One that finds none waits, and parties
// and ranges take turns. A later stage that is short of something hands the write back, and it then
// keeps its room and is started again. So a shortage anywhere fills the Ledger, and slows the clients.
// Only when a write's patience has run out is it refused, with the reason for its last wait.
//
// Invariant: each call that is told to Wait comes out of Due exactly once. TestEachCallLeavesTheLedgerOnce checks it.
type Ledger[T any] struct {
	now       clock.Time
	credit    credit
	sessions  sessionTurns
	reads     readTurns
	largeRoom Cost

	small, large gate[held[T]]
	unbooked     Cost      // Of the large writes that wait with their values.
	booked       []booking // Oldest first.
	handedBack   []held[T]
	expiredAt    clock.Time // When the queues were last searched for calls whose patience has run out.
	restartedAt  clock.Time // And handedBack, for those whose time has come.
}

// An Entry is one call's line in a Ledger. It must not move while its call waits.
type Entry struct {
	Claim
	ticket         Ticket
	arrived, until clock.Time
}

type held[T any] struct {
	call    T
	entry   *Entry
	from    *Client
	books   bool // It only asks for room.
	short   wire.Shortage
	startAt clock.Time
}

// A booking is room for a large write that is still with its client.
type booking struct {
	by     *Client
	ticket Ticket
	until  clock.Time
}

// A Verdict is what becomes of a call for the moment.
type Verdict uint8

// The verdicts.
const (
	Start  Verdict = iota
	Wait           // Due will return it.
	Refuse         // It cannot even wait. Drop its value, and refuse it after its Patience, or its client would send it again at once.
)

// A Refusal is a call whose patience has run out.
type Refusal[T any] struct {
	Call T
	Why  wire.Shortage
}

// NewLedger returns the Ledger of a node on which large writes may take so many bytes.
func NewLedger[T any](largeBytes int64) *Ledger[T] {
	l := &Ledger[T]{largeRoom: max(Cost(largeBytes/bytesPerCost), 1)}
	l.large.fixed = true
	l.credit.sizes = [Kinds]Cost{Reads: fullPool / readShare, Writes: math.MaxInt32, LargeWrites: min(l.largeRoom, fullPool)}
	l.resize()
	return l
}

// Patience returns how long a call may wait in a node if it has so much time left. It keeps most of that, so that
// it still has time to commit, or for its client to learn that it was not applied.
func Patience(left time.Duration) time.Duration { return min(left/4, MaxWait) }

// Advance tells the Ledger the time. Call it before any other method. It calls load once in each Period.
func (l *Ledger[T]) Advance(now clock.Time, load func() Load) {
	if now.Sub(l.now) < time.Millisecond { // Each step has every average decay, which is not worth it for less.
		return
	}
	l.now = now
	l.small.advance(now)
	l.large.advance(now)
	if now >= l.credit.periodEnds {
		load := load()
		l.credit.review(now, load)
		l.reads.review(l.credit.pools[Writes].withheld > 0, load)
		l.resize()
	}
}

// resize has the room follow the credit. That for large writes also shrinks with their pool: credit cannot
// limit them, since each connection may always send one.
func (l *Ledger[T]) resize() {
	small, large := &l.credit.pools[Writes], &l.credit.pools[LargeWrites]
	l.small.grant = Grant{Portion: slack*fullPool + small.rate}
	l.large.grant = Grant{Portion: min(l.largeRoom, slack*large.size()+large.rate), Congested: true}
}

func (l *Ledger[T]) gateOf(e *Entry) *gate[held[T]] {
	if e.Kind == LargeWrites {
		return &l.large
	}
	return &l.small
}

// Enter takes a write that has arrived with so much time left. e must have its Claim.
func (l *Ledger[T]) Enter(from *Client, call T, e *Entry, left time.Duration) Verdict {
	e.arrived, e.until = l.now, l.now.Add(Patience(left))
	g := l.gateOf(e)
	switch {
	case e.Kind == LargeWrites && l.useBooking(from, e):
		return Start
	case g.open(e.Flow, e.Cost):
		e.ticket = g.take(e.Flow, e.Cost)
		return Start
	case e.Kind == LargeWrites && l.unbooked > waitingShare*l.largeRoom:
		l.credit.note(e.Kind, e.Cost, MaxWait)
		return Refuse
	case e.Kind == LargeWrites:
		l.unbooked += e.Cost
	}
	from.waiting++
	g.wait(e.Flow, waiting[held[T]]{held[T]{call: call, entry: e, from: from}, e.Cost, l.now})
	return Wait
}

// Book is Enter for a large write that its client has yet to send. So it waits where it costs the node nothing.
// To start the call is to tell the client to send it, and its room is then kept for a moment. It needs no End.
func (l *Ledger[T]) Book(by *Client, call T, e *Entry, left time.Duration) Verdict {
	e.until = l.now.Add(Patience(left))
	if l.large.open(e.Flow, e.Cost) {
		l.booked = append(l.booked, booking{by, l.large.take(e.Flow, e.Cost), l.now.Add(Late)})
		return Start
	}
	by.waiting++
	l.large.wait(e.Flow, waiting[held[T]]{held[T]{call: call, entry: e, from: by, books: true}, e.Cost, l.now})
	return Wait
}

func (l *Ledger[T]) useBooking(by *Client, e *Entry) bool {
	i := slices.IndexFunc(l.booked, func(b booking) bool {
		return b.by == by && b.ticket.flow == e.Flow && b.ticket.cost >= min(e.Cost, fullPool)
	})
	if i >= 0 {
		e.ticket = l.booked[i].ticket
		l.booked = slices.Delete(l.booked, i, i+1)
	}
	return i >= 0
}

// Keep gives a read its patience, before HandBack. Until a stage is short, a read needs neither room nor the Ledger.
func (l *Ledger[T]) Keep(e *Entry, left time.Duration) {
	if e.until == 0 {
		e.arrived, e.until = l.now, l.now.Add(Patience(left))
	}
}

// HandBack takes a call that a later stage is too short of something to serve. It reports whether the
// call waits. If not, its patience has run out, and End must follow.
func (l *Ledger[T]) HandBack(call T, e *Entry, short wire.Shortage) (waits bool) {
	startAt := l.now.Add(max(Tick, l.now.Sub(e.arrived)/2))
	if startAt >= e.until {
		return false
	}
	l.handedBack = append(l.handedBack, held[T]{call: call, entry: e, short: short, startAt: startAt})
	return true
}

// End gives back the room of a write that was started, and has been answered with code.
func (l *Ledger[T]) End(e *Entry, code wire.Code) {
	served := code.Final() && !code.Rejected()
	if served || code == wire.Overloaded && e.Kind == LargeWrites { // The node has had to read that all the same.
		l.credit.note(e.Kind, e.Cost, l.now.Sub(e.arrived))
	}
	l.gateOf(e).giveBack(e.ticket, served)
	e.ticket = Ticket{}
}

// Open reports whether e's write has room, and so needs End.
func (e *Entry) Open() bool { return e.ticket.cost != 0 }

// Busy reports whether anything waits for Due.
func (l *Ledger[T]) Busy() bool {
	return l.small.waiting+l.large.waiting+len(l.handedBack)+len(l.booked) > 0
}

// Queued reports whether a write waits for room, so that Due should follow End at once.
func (l *Ledger[T]) Queued() bool { return l.small.waiting+l.large.waiting > 0 }

// Due returns the calls that may now start, and those that must be refused. The refused need no End.
func (l *Ledger[T]) Due() (start []T, refuse []Refusal[T]) {
	if l.now.Sub(l.expiredAt) >= Horizon/2 {
		l.expiredAt = l.now
		refuse = l.expire(l.expire(nil, &l.small, wire.ShortForWrites), &l.large, wire.ShortForLargeWrites)
	}
	if l.now.Sub(l.restartedAt) >= Tick {
		l.restartedAt = l.now
		l.handedBack = slices.DeleteFunc(l.handedBack, func(h held[T]) bool {
			if h.startAt <= l.now {
				start = append(start, h.call)
			}
			return h.startAt <= l.now
		})
	}
	for len(l.booked) > 0 && l.booked[0].until <= l.now {
		l.large.giveBack(l.booked[0].ticket, false)
		l.booked = slices.Delete(l.booked, 0, 1)
	}
	for _, p := range l.large.release(l.small.release(nil)) {
		h := l.left(p.Call)
		if h.books {
			l.booked = append(l.booked, booking{h.from, p.Ticket, l.now.Add(Late)})
		} else {
			h.entry.ticket = p.Ticket
		}
		start = append(start, h.call)
	}
	return start, refuse
}

// expire appends the calls in g whose patience has run out. If writes that were handed back
// hold the room, their reason is the better one.
func (l *Ledger[T]) expire(refuse []Refusal[T], g *gate[held[T]], why wire.Shortage) []Refusal[T] {
	if i := slices.IndexFunc(l.handedBack, func(h held[T]) bool { return h.entry.Open() && l.gateOf(h.entry) == g }); i >= 0 {
		why = l.handedBack[i].short
	}
	for _, h := range g.remove(func(h held[T]) bool { return h.entry.until <= l.now }) {
		refuse = append(refuse, Refusal[T]{l.left(h).call, why})
	}
	return refuse
}

// left notes that h has left its queue.
func (l *Ledger[T]) left(h held[T]) held[T] {
	h.from.waiting--
	if h.entry.Kind == LargeWrites && !h.books {
		l.unbooked -= h.entry.Cost
	}
	return h
}
