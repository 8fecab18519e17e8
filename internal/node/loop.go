package node

import (
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/replica"
	"github.com/drover-kv/drover/internal/transport"
	"github.com/drover-kv/drover/internal/wire"
)

// turnItems is how many messages and calls may pass before the loop sees to
// urgent mail and lets the store act. It is about a millisecond of work.
const turnItems = 512

// stint is how long a busy loop stays on one goroutine. A thread that never sleeps is
// never moved, not even off a core that spends half its time on the disk's interrupts.
const stint = 2 * time.Millisecond

// A protocol is what the loop drives: the store, or a test's stand-in.
type protocol interface {
	Receive(from ranges.NodeID, m *wire.Message)
	Submit(req *wire.Request, reply func(wire.Response))
	Turn() clock.Time
}

// A loop owns the store, and works in rounds: all the mail, and then a turn.
//
// It is a role, not a goroutine. Whoever brings mail to an idle loop does the round,
// and then writes what the round has sent, so that a message gets through a node on
// the one thread that it woke. If more mail has come by then, the loop's two
// goroutines take turns until there is none. See journal/wake-ups.md.
//
// Invariant: there is one owner at a time (see inbox.claim), and only it uses the
// store and the fields below wake.
type loop struct {
	inbox *inbox
	meter *meter
	open  atomic.Int64  // Calls that the store has yet to answer.
	wake  chan struct{} // Makes one of the loop's own goroutines the owner.

	store   protocol
	stop    <-chan struct{}
	failure error
	timer   *time.Timer
	armed   clock.Time
	urgent  urgentMail
	bulk    bulkMail
	sends   transport.Sends
	items   int // Since the last turn.
}

// newLoop returns a loop that only collects mail until it is run.
func newLoop(inboxBytes int, m *meter) *loop {
	return &loop{inbox: newInbox(inboxBytes), meter: m, wake: make(chan struct{}, 1), armed: clock.Never}
}

// run returns at stop, or with the reason why the log cannot be read. It never
// gives up the ownership that it then has, so the store is silent from then on.
func (l *loop) run(stop <-chan struct{}) error {
	defer l.inbox.close()
	l.stop, l.timer = stop, time.AfterFunc(math.MaxInt64, l.ring)
	defer l.timer.Stop()
	ended := make(chan struct{})
	go l.standBy(ended)
	go l.standBy(ended)
	l.wake <- struct{}{}
	select {
	case <-ended:
	case <-stop:
		l.post(func() {}) // Whoever owns the loop then hands it over.
		<-ended
	}
	return l.failure
}

// standBy is one of the loop's own goroutines. It closes ended if the loop has.
func (l *loop) standBy(ended chan struct{}) {
	for {
		select {
		case <-l.wake:
		case <-ended:
			return
		}
		if l.ended() {
			close(ended)
			return
		}
		l.serve(stint)
	}
}

// post has the loop run f, on another goroutine. It never blocks.
func (l *loop) post(f func()) {
	if l.inbox.post(f); l.inbox.claim() {
		l.wake <- struct{}{}
	}
}

// attend follows mail that a goroutine has added. The goroutine may have to do one
// round, so it must hold no lock.
func (l *loop) attend() {
	if l.inbox.claim() {
		l.serve(0)
	}
}

// serve does rounds until there is no more mail, or else hands over after a while.
func (l *loop) serve(while time.Duration) {
	for until := sinceStart() + while; !l.ended(); l.sends.Kick() {
		if l.round() && l.release() {
			return
		}
		if sinceStart() >= until {
			break
		}
	}
	sends := l.takeSends()
	l.wake <- struct{}{}
	sends.Offer() // This thread is busy meanwhile, so the loop goes on with another.
}

// release gives up the loop and then writes, unless there is more mail.
func (l *loop) release() bool {
	sends := l.takeSends()
	if !l.inbox.release() {
		l.sends = sends
		return false
	}
	sends.Offer()
	return true
}

func (l *loop) takeSends() (sends transport.Sends) {
	sends, l.sends = l.sends, transport.Sends{}
	return sends
}

func (l *loop) ended() bool {
	select {
	case <-l.stop:
		return true
	default:
		return l.failure != nil
	}
}

// round reports whether the store is done until its timer or more mail.
func (l *loop) round() (done bool) {
	began := sinceStart()
	var next clock.Time
	l.failure = unlessUnreadable(func() {
		l.takeUrgent()
		l.takeBulk(began)
		next = l.turn()
	})
	l.meter.loopBusy.Add(int64(sinceStart() - began))

	// Waking too early costs one empty turn, which is less than moving the timer on
	// every busy one.
	now := clock.Now()
	if now < next && next < l.armed {
		l.armed = next
		l.timer.Reset(next.Sub(now))
	}
	return next > now
}

// unlessUnreadable calls f, and returns the error if it panics with replica.ErrUnreadable.
func unlessUnreadable(f func()) (err error) {
	defer func() {
		if r := recover(); r != nil {
			if err, _ = r.(error); !errors.Is(err, replica.ErrUnreadable) {
				panic(r)
			}
		}
	}()
	f()
	return nil
}

// ring is the timer's.
func (l *loop) ring() {
	l.inbox.post(func() { l.armed = clock.Never })
	l.attend()
}

func (l *loop) takeUrgent() {
	if !l.inbox.hasUrgent.Load() {
		return
	}
	l.inbox.swapUrgent(&l.urgent)
	for _, d := range l.urgent.beats {
		for i := range d.msgs {
			l.store.Receive(d.from, &d.msgs[i])
		}
	}
	for _, f := range l.urgent.funcs {
		f()
	}
}

// takeBulk passes on peers' mail first. If it takes several turns, finishing work then
// comes before taking more.
func (l *loop) takeBulk(now time.Duration) {
	l.inbox.swapBulk(&l.bulk)
	if l.bulk.empty() {
		return
	}
	l.meter.loopLag.record(now - l.bulk.since)
	for _, d := range l.bulk.deliveries {
		for i := range d.msgs {
			l.store.Receive(d.from, &d.msgs[i])
			l.count()
		}
	}
	for _, s := range l.bulk.submissions {
		l.open.Add(1)
		l.store.Submit(&s.call.Request, func(resp wire.Response) {
			l.meter.served(s.call.Request.Op, resp.Code, sinceStart()-s.arrived)
			s.call.ReplyAmong(&l.sends, resp)
			l.open.Add(-1)
		})
		l.count()
	}
	clear(l.bulk.deliveries)
	clear(l.bulk.submissions)
}

func (l *loop) count() {
	if l.items++; l.items >= turnItems {
		l.takeUrgent()
		l.turn()
		l.sends.Kick()
	}
}

func (l *loop) turn() clock.Time {
	l.items = 0
	return l.store.Turn()
}
