package load

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
	"github.com/drover-kv/drover/internal/testing/workload"
)

// This file has the loads that overload is expected to refuse. They time each attempt by
// itself, and a refusal is no failure.

// Callers says who sends a load. The zero Callers are those of Driver.Start, who back off
// and retry until tally.GiveUp, and time a request over all its attempts.
type Callers struct {
	Attempts int   // How often a request is tried. Each retry follows its refusal at once.
	Count    int64 // A request that falls due while so many are open is left out. Zero is no limit.
}

// Offer changes the load from the next second on, and returns when that is.
func (l *Loop) Offer(rates workload.Rates, callers Callers) time.Time {
	at := l.endWriters()
	l.startWriters(rates, callers, at.Sub(l.d.start))
	return at
}

func (l *Loop) endWriters() time.Time {
	at := time.Now().Add(10 * time.Millisecond).Truncate(time.Second).Add(time.Second)
	l.changeAt.Store(int64(at.Sub(l.d.start)))
	return at
}

// Close is Offer for a closed loop: each connection has one request open, from the mix of
// rates, and sends the next when that ends.
func (l *Loop) Close(connections []Sender, rates workload.Rates) time.Time {
	at, end := l.endWriters(), new(atomic.Int64)
	end.Store(math.MaxInt64)
	var mu sync.Mutex
	g := l.d.workload.Generator(l.writers, rates)
	l.writers, l.changeAt = l.writers+1, end
	for _, conn := range connections {
		l.active.Go(func() {
			time.Sleep(time.Until(at))
			ended := make(chan struct{}, 1)
			for l.d.now() < time.Duration(min(l.stopAt.Load(), end.Load())) {
				mu.Lock()
				op := g.Next(l.d.now())
				mu.Unlock()
				l.attempt(conn, op, op.Due, 1, func() { ended <- struct{}{} })
				<-ended
			}
		})
	}
	return at
}

// sendAttempts is send for callers who retry at once.
func (l *Loop) sendAttempts(op *workload.Op, attempts int) {
	l.active.Add(1)
	l.open.Add(1)
	l.attempt(l.d.send, op, op.Due, attempts, func() {
		l.open.Add(-1)
		l.active.Done()
	})
}

// attempt tries op, which was due then, up to so many times.
func (l *Loop) attempt(via Sender, op *workload.Op, due time.Duration, attempts int, done func()) {
	sent := l.d.now()
	l.recorder.Begin(&workload.Op{Class: op.Class, Range: op.Range, Due: due})
	c := &call{d: l.d, via: via, req: op.Request, once: true, deadline: sent + tally.GiveUp, done: func(resp *wire.Response, err error) {
		now, timed := l.d.now(), &workload.Op{Class: op.Class, Range: op.Range, Due: due}
		refused := errors.Is(err, client.ErrOverloaded)
		if refused {
			l.recorder.Refuse(timed, sent, now)
		} else {
			l.end(timed, op.Request.Key, sent, now, err)
		}
		if refused && attempts > 1 {
			l.attempt(via, op, now, attempts-1, done)
			return
		}
		l.d.workload.Finish(op, resp, now)
		op.Release()
		done()
	}}
	c.try()
}

// Unknown returns how many writes have ended with their outcome unknown.
func (l *Loop) Unknown() int64 { return l.unknown.Load() }
