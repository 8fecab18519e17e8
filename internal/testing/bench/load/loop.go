package load

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
	"github.com/drover-kv/drover/internal/testing/workload"
)

// All writers wake on the same tick, and send what has fallen due since the last.
// That spares the machine a send and its wake-ups for every few requests. The wait
// that it adds counts as latency.
const tick = 500 * time.Microsecond

// writerRate keeps each writer mostly asleep, so that it catches up at once after
// a delay.
const writerRate = 40_000

// mostBehind is how late a writer may be before it drops all that is overdue. Left to itself it would settle at tally.GiveUp,
// where it drops just so many that the rest are sent with no time left, and fail at a greater cost than an answer.
const mostBehind = tally.GiveUp / 2

// A Loop is a running open loop: requests fall due on a fixed schedule, whatever
// became of the earlier ones. So a stall counts against every request it delays.
type Loop struct {
	d        *Driver
	rates    workload.Rates
	recorder *tally.Recorder

	stopAt  atomic.Int64 // A time.Duration.
	active  sync.WaitGroup
	heap    heap
	flights sync.Pool    // Spare ones.
	behind  atomic.Int64 // How late some writer lately was.
	open    atomic.Int64 // The requests of Callers who retry at once.
	unknown atomic.Int64

	writers  int           // Started so far.
	changeAt *atomic.Int64 // When the latest of them are to end.
}

// Start starts the open loop.
func (d *Driver) Start(rates workload.Rates) *Loop {
	l := &Loop{d: d, rates: rates, recorder: tally.NewRecorder(d.start, d.workload.Layout().Ranges)}
	l.stopAt.Store(math.MaxInt64)
	l.heap.makeRoom(rates)
	l.startWriters(rates, Callers{}, d.now()+10*time.Millisecond)
	l.active.Go(func() {
		for n := 1; d.now() < time.Duration(l.stopAt.Load()); n++ {
			time.Sleep(100 * time.Millisecond)
			if n%20 == 0 {
				l.recorder.Collect()
			}
		}
	})
	return l
}

func (l *Loop) startWriters(rates workload.Rates, callers Callers, first time.Duration) {
	writers, gap := max(2, int(math.Ceil(rates.Total()/writerRate))), float64(time.Second)/rates.Total()
	end := new(atomic.Int64)
	end.Store(math.MaxInt64)
	for i := range writers {
		g := l.d.workload.Generator(l.writers+i, rates)
		l.active.Go(func() {
			l.write(g, callers, end, func(n int) time.Duration { return first + time.Duration(gap*float64(n*writers+i)) })
		})
	}
	l.writers, l.changeAt = l.writers+writers, end
}

func (l *Loop) write(g *workload.Generator, callers Callers, end *atomic.Int64, schedule func(n int) time.Duration) {
	const tellEvery = 64
	var now, dropUntil time.Duration // The first is as last read.
	for n := 0; ; n++ {
		due := schedule(n)
		if due > now {
			now = l.d.awaitTick(due)
		}
		if due >= time.Duration(min(l.stopAt.Load(), end.Load())) {
			return
		}
		if n%tellEvery == 0 {
			l.behind.Store(int64(now - due))
		}
		if due >= dropUntil && now-due > mostBehind {
			dropUntil = now
		}
		switch {
		case callers.Attempts == 0 && due < dropUntil:
			l.drop(g.Skip(), due, now)
		case callers.Attempts == 0:
			now = l.send(g.Next(due))
		case now-time.Second >= time.Duration(end.Load()):
			return // A load that has fallen behind must not run on into the next.
		case callers.Count == 0 || l.open.Load() < callers.Count:
			l.sendAttempts(g.Next(due), callers.Attempts)
		}
	}
}

// awaitTick returns the time, after sleeping until the first tick past due if that is ahead.
func (d *Driver) awaitTick(due time.Duration) time.Duration {
	now := d.now()
	for ; now < due; now = d.now() {
		nap(due.Truncate(tick) + tick - now)
	}
	return now
}

// A flight is an operation of the open loop, from its sending until its end.
type flight struct {
	call
	l    *Loop
	op   *workload.Op
	sent time.Duration
}

// send returns when it has handed op to the Sender.
func (l *Loop) send(op *workload.Op) (sent time.Duration) {
	f, _ := l.flights.Get().(*flight)
	if f == nil {
		f = &flight{l: l}
		f.d, f.done = l.d, f.land
	}
	l.active.Add(1)
	l.recorder.Begin(op)
	sent = l.d.now()
	f.op, f.sent = op, sent
	f.restart(&op.Request, op.Due+tally.GiveUp)
	f.tryAt(sent)
	return sent
}

func (f *flight) land(resp *wire.Response, err error) {
	l, now := f.l, f.d.now()
	l.d.workload.Finish(f.op, resp, now)
	l.end(f.op, f.op.Request.Key, f.sent, now, err)
	f.op.Release()
	f.op, f.answer = nil, wire.Response{}
	l.flights.Put(f)
	l.active.Done()
}

// drop counts a request as failed, without making it.
func (l *Loop) drop(class workload.Class, due, now time.Duration) {
	l.recorder.Drop(class, due, now)
	if l.d.failure.Load() == nil {
		l.fail([]byte("a request"), due, errDropped)
	}
}

var errDropped = fmt.Errorf("the load generator was over %v behind, and dropped it", mostBehind)

// end records how op, which is on the given key, has ended.
func (l *Loop) end(op *workload.Op, key []byte, sent, now time.Duration, err error) {
	l.recorder.End(op, sent, now, err != nil)
	if errors.Is(err, client.ErrUnknown) {
		l.unknown.Add(1)
	}
	if err != nil && l.d.failure.Load() == nil {
		l.fail(key, op.Due, err)
	}
}

// fail keeps the first failure.
func (l *Loop) fail(key []byte, due time.Duration, err error) {
	l.d.failure.CompareAndSwap(nil, new(fmt.Errorf("%s, due at %s: %w", key, l.d.start.Add(due).Format(time.TimeOnly), err)))
}

// Recent sums up the last whole second. Its lag is at least the present one, since a load that is far behind has sent nothing of that second.
func (l *Loop) Recent() tally.Window {
	last := time.Now().Unix() - 1
	w := l.recorder.Series(last).Window(last, last+1)
	w.LagP99Ms = max(w.LagP99Ms, tally.Round(1000*time.Duration(l.behind.Load()).Seconds()))
	return w
}

// Served returns how many writes and reads have been answered so far.
func (l *Loop) Served() (writes, reads int64) { return l.recorder.Served() }

// Stop ends the schedule with the current second, and waits for every request
// that was due. It may be called again.
func (l *Loop) Stop() tally.Series {
	end := time.Now().Truncate(time.Second).Add(time.Second)
	l.stopAt.CompareAndSwap(math.MaxInt64, int64(end.Sub(l.d.start)))
	l.active.Wait()
	l.heap.stop()
	return l.recorder.Series(0)
}
