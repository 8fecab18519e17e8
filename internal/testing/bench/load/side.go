package load

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
	"github.com/drover-kv/drover/internal/testing/workload"
)

// A sideLoad is an open loop beside the workload's, with requests and checks of its own.
type sideLoad struct {
	d       *Driver
	strands []*strand
	stopAt  atomic.Int64 // A time.Duration, or zero.
	active  sync.WaitGroup
}

// A strand is one kind of a side load's requests.
type strand struct {
	name  string
	class workload.Class
	perS  float64
	// begin returns the next request, and the function that checks its outcome.
	begin func(*rand.Rand) (wire.Request, func(*wire.Response))
	// bulky answers are checked on a goroutine of their own, so as not to hold up the
	// connection's other answers.
	bulky bool

	recorder *tally.Recorder
}

// Start starts the open loop.
func (l *sideLoad) Start(seed uint64) {
	first := l.d.now()
	for i, s := range l.strands {
		s.recorder = tally.NewRecorder(l.d.start, 1)
		if s.perS > 0 {
			l.active.Go(func() { l.run(s, rand.New(rand.NewPCG(seed, uint64(i))), first) })
		}
	}
}

func (l *sideLoad) run(s *strand, rng *rand.Rand, first time.Duration) {
	gap := time.Duration(float64(time.Second) / s.perS)
	// Strands start apart, or their requests would always fall due together.
	for due, collected := first+time.Duration(rng.Int64N(int64(gap))), first; ; due += gap {
		sent := l.d.awaitTick(due)
		if stop := time.Duration(l.stopAt.Load()); stop != 0 && due >= stop {
			return
		}
		l.send(s, rng, due, sent)
		if due-collected > 2*time.Second {
			collected = due
			l.active.Go(s.recorder.Collect)
		}
	}
}

func (l *sideLoad) send(s *strand, rng *rand.Rand, due, sent time.Duration) {
	req, finish := s.begin(rng)
	op, key := &workload.Op{Class: s.class, Due: due}, req.Key
	l.active.Add(1)
	s.recorder.Begin(op)
	c := &call{d: l.d, req: req, deadline: due + tally.GiveUp, done: func(resp *wire.Response, err error) {
		defer l.active.Done()
		s.recorder.End(op, sent, l.d.now(), err != nil)
		if err != nil {
			l.d.failure.CompareAndSwap(nil, new(fmt.Errorf("%s: %w", key, err)))
		}
		if !s.bulky {
			finish(resp)
			return
		}
		kept := resp.Clone()
		l.active.Go(func() { finish(&kept) })
	}}
	c.try()
}

// Stop ends the schedule with the current second, and waits for every request
// that was due. It may be called again.
func (l *sideLoad) Stop() {
	l.stopAt.CompareAndSwap(0, int64(time.Now().Truncate(time.Second).Add(time.Second).Sub(l.d.start)))
	l.active.Wait()
}

// A SideResult is all that a Mix or a Counter measured and checked.
type SideResult struct {
	Series     map[string]tally.Series // By kind of request.
	Refusals   int64
	Violations int
	Problems   []string // Some violations, and any failure.
}

// result stops the load, which must have been started, and returns what it measured.
func (l *sideLoad) result() SideResult {
	l.Stop()
	r := SideResult{Series: map[string]tally.Series{}, Refusals: l.d.refusals.Load()}
	for _, s := range l.strands {
		r.Series[s.name] = s.recorder.Series(0)
	}
	if err := l.d.failure.Load(); err != nil {
		r.Problems = append(r.Problems, "a request beside the workload failed: "+(*err).Error())
	}
	return r
}
