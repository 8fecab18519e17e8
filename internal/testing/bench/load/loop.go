package load

import (
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/bytesize"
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

// A Loop is a running open loop: requests fall due on a fixed schedule, whatever
// became of the earlier ones. So a stall counts against every request it delays.
type Loop struct {
	d        *Driver
	rates    workload.Rates
	recorder *tally.Recorder

	stopAt  atomic.Int64 // A time.Duration.
	active  sync.WaitGroup
	ballast []byte
	open    atomic.Int64 // The requests of Callers who retry at once.
	unknown atomic.Int64

	writers  int           // Started so far.
	changeAt *atomic.Int64 // When the latest of them are to end.
}

// Start starts the open loop.
func (d *Driver) Start(rates workload.Rates) *Loop {
	l := &Loop{d: d, rates: rates, recorder: tally.NewRecorder(d.start, d.workload.Layout().Ranges)}
	l.stopAt.Store(math.MaxInt64)
	l.ballast = makeRoom(rates)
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

// makeRoom puts collections far apart, for as long as the ballast that it
// returns is kept. The live heap is small, so they would otherwise come ten times
// a second. Each makes requests late for up to 50 ms, so even one every few seconds
// would be the tail that is measured.
func makeRoom(rates workload.Rates) (ballast []byte) {
	const garbagePerOp, seconds = 3500, 15
	size := min(int(rates.Total()*garbagePerOp*seconds), int(bytesize.Memory()/8))
	ballast = make([]byte, size) // Never touched, so it takes no memory.
	// The room that it earns is touched now, as first touches are slow.
	room := make([]byte, size)
	for i := 0; i < size; i += os.Getpagesize() {
		room[i] = 1
	}
	runtime.GC()
	return ballast
}

func (l *Loop) write(g *workload.Generator, callers Callers, end *atomic.Int64, schedule func(n int) time.Duration) {
	var through time.Duration
	for n := 0; ; n++ {
		due := schedule(n)
		if due > through {
			through = l.d.awaitTick(due)
		}
		if due >= time.Duration(min(l.stopAt.Load(), end.Load())) {
			return
		}
		switch {
		case callers.Attempts == 0:
			l.send(g.Next(due))
		case through-time.Second >= time.Duration(end.Load()):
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

func (l *Loop) send(op *workload.Op) {
	l.active.Add(1)
	l.recorder.Begin(op)
	sent := l.d.now()
	c := &call{d: l.d, req: op.Request, deadline: op.Due + tally.GiveUp, done: func(resp *wire.Response, err error) {
		now := l.d.now()
		l.d.workload.Finish(op, resp, now)
		l.end(op, op.Request.Key, sent, now, err)
		l.active.Done()
	}}
	if left := c.deadline - sent; left > 0 {
		l.d.send.Start(c.req, left, c.answered)
	} else {
		c.try()
	}
}

// end records how op, which is on the given key, has ended.
func (l *Loop) end(op *workload.Op, key []byte, sent, now time.Duration, err error) {
	l.recorder.End(op, sent, now, err != nil)
	if errors.Is(err, client.ErrUnknown) {
		l.unknown.Add(1)
	}
	if err != nil && l.d.failure.Load() == nil {
		first := fmt.Errorf("%s, due at %s: %w", key, l.d.start.Add(op.Due).Format(time.TimeOnly), err)
		l.d.failure.CompareAndSwap(nil, &first)
	}
}

// Recent sums up the last whole second.
func (l *Loop) Recent() tally.Window {
	last := time.Now().Unix() - 1
	return l.recorder.Series(last).Window(last, last+1)
}

// Served returns how many writes and reads have been answered so far.
func (l *Loop) Served() (writes, reads int64) { return l.recorder.Served() }

// Stop ends the schedule with the current second, and waits for every request
// that was due. It may be called again.
func (l *Loop) Stop() tally.Series {
	end := time.Now().Truncate(time.Second).Add(time.Second)
	l.stopAt.CompareAndSwap(math.MaxInt64, int64(end.Sub(l.d.start)))
	l.active.Wait()
	return l.recorder.Series(0)
}
