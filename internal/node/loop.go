package node

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/replica"
	"github.com/drover-kv/drover/internal/wire"
)

// turnItems is how many messages and calls may pass before the loop sees to
// urgent mail and lets the store act. It is about a millisecond of work.
const turnItems = 512

// A protocol is what the loop drives: the store, or a test's stand-in.
type protocol interface {
	Receive(from ranges.NodeID, m *wire.Message)
	Submit(req *wire.Request, reply func(wire.Response))
	Turn() clock.Time
}

// A loop is the one goroutine that owns the store. It never waits for anything
// but its inbox and the time that the store asks to be woken.
type loop struct {
	inbox *inbox
	store protocol
	meter *meter
	open  atomic.Int64 // Calls that the store has yet to answer.

	urgent urgentMail
	bulk   bulkMail
	items  int // Since the last turn.
}

// run returns at stop, or with the reason why the log cannot be read.
func (l *loop) run(stop <-chan struct{}) (err error) {
	defer l.inbox.close()
	defer func() {
		r := recover()
		if err, _ = r.(error); r != nil && !errors.Is(err, replica.ErrUnreadable) {
			panic(r)
		}
	}()
	timer, armed := time.NewTimer(time.Hour), clock.Never
	defer timer.Stop()
	for {
		began := sinceStart()
		l.takeUrgent()
		l.takeBulk(began)
		next := l.turn()
		l.meter.loopBusy.Add(int64(sinceStart() - began))

		now := clock.Now()
		if next <= now || !l.inbox.doze() {
			select {
			case <-stop:
				return nil
			default:
				continue
			}
		}
		// Waking too early costs one empty turn, which is less than moving the
		// timer on every busy one.
		if next < armed {
			armed = next
			timer.Reset(next.Sub(now))
		}
		select {
		case <-l.inbox.wake:
		case <-timer.C:
			armed = clock.Never
		case <-stop:
			return nil
		}
	}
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

// takeBulk hears peers before clients: finishing work comes before taking more.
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
			s.call.Reply(resp)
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
	}
}

func (l *loop) turn() clock.Time {
	l.items = 0
	return l.store.Turn()
}
