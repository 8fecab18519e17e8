//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sort"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/tools/check/history"
)

// A flood is load too heavy to record in full. It increments counters and keeps a tally
// for each, which still shows a write that is lost, repeated, or applied though refused.
type flood struct {
	r        *run
	group    *group
	open     atomic.Int64 // Calls in flight.
	counters []tally

	served, refused, unknown atomic.Int64
	firstDoubt               atomic.Pointer[string]
}

type tally struct {
	key                        []byte
	done, inDoubt, sums, reads atomic.Int64
}

const countersPerBucket = 50

func (r *run) newFlood() *flood {
	f := &flood{r: r, group: newGroup(), counters: make([]tally, buckets*countersPerBucket)}
	for i := range f.counters {
		f.counters[i].key = []byte(keyIn(i/countersPerBucket, fmt.Sprintf("flood/%d/%d", i%countersPerBucket, len(r.floods))))
	}
	r.floods = append(r.floods, f)
	return f
}

func (f *flood) stop() {
	f.group.stop()
	for began := time.Now(); f.open.Load() > 0; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > callTimeout+5*time.Second {
			f.r.fail("%d calls of Start were not done within their timeout", f.open.Swap(0))
		}
	}
}

func (f *flood) count(t *tally, o history.Outcome, sum int64, why func() string) {
	switch o {
	case history.Done:
		f.served.Add(1)
		t.done.Add(1)
		t.sums.Add(sum)
	case history.Refused:
		f.refused.Add(1)
	default:
		t.inDoubt.Add(1)
		if f.unknown.Add(1) == 1 {
			f.firstDoubt.Store(new(fmt.Sprintf("at %v: %s", short(f.r.now()), why())))
		}
	}
}

// increment starts one increment, and calls then with its outcome.
func (f *flood) increment(db *client.Client, t *tally, then func(history.Outcome)) {
	f.open.Add(1)
	db.Start(client.Increment(t.key, 1), callTimeout, func(res client.Result, err error) {
		o := outcome(err)
		f.count(t, o, res.Number, func() string { return err.Error() })
		then(o)
		f.open.Add(-1)
	})
}

func (f *flood) anyCounter() *tally { return &f.counters[rand.N(len(f.counters))] }

// keepInFlight keeps depth calls open on db: each that ends is replaced at once. It returns a count of those served.
func (f *flood) keepInFlight(db *client.Client, depth int) *atomic.Int64 {
	ended, served := make(chan struct{}, depth), new(atomic.Int64)
	then := func(o history.Outcome) {
		if o == history.Done {
			served.Add(1)
		}
		ended <- struct{}{}
	}
	f.group.Go(func(ctx context.Context) {
		for started := 0; ctx.Err() == nil; started++ {
			if started >= depth {
				<-ended
			}
			f.increment(db, f.anyCounter(), then)
		}
	})
	return served
}

// atRate calls send perSecond times a second, whatever becomes of the calls.
func (f *flood) atRate(perSecond float64, send func()) {
	f.group.Go(func(ctx context.Context) {
		began, sent := time.Now(), 0.0
		for sleep(ctx, time.Millisecond) {
			for due := perSecond * time.Since(began).Seconds(); sent < due && ctx.Err() == nil; sent++ {
				send()
			}
		}
	})
}

// retryAtOnce starts calls at a fixed rate, and repeats each that is refused, without a pause.
func (f *flood) retryAtOnce(db *client.Client, perSecond float64) {
	const mostOpen = 500_000
	var again func(history.Outcome)
	again = func(o history.Outcome) {
		if o == history.Refused && f.group.ctx.Err() == nil {
			f.increment(db, f.anyCounter(), again)
		}
	}
	f.atRate(perSecond, func() {
		if f.open.Load() < mostOpen {
			again(history.Refused)
		}
	})
}

// pipelines sends pipelines of depth increments to n's Redis port, one after another.
func (f *flood) pipelines(n *node, depth int) {
	conn, err := n.dialRedis()
	f.r.must("dial the Redis port", err)
	f.group.Go(func(ctx context.Context) {
		defer conn.Close()
		ops, tallies := make([]history.Op, depth), make([]*tally, depth)
		for good := true; good && ctx.Err() == nil; {
			for i := range ops {
				tallies[i] = f.anyCounter()
				ops[i] = history.Op{Kind: history.Increment, Key: string(tallies[i].key)}
			}
			good = f.r.pipeline(conn, ops)
			last := map[*tally]int64{}
			for i, op := range ops {
				sum, _ := strconv.ParseInt(op.Value, 10, 64)
				f.count(tallies[i], op.Outcome, sum, func() string { return op.Err })
				if op.Outcome == history.Done {
					if sum <= last[tallies[i]] {
						f.r.fail("WRONG ANSWER: out of its connection's order: %v", op)
					}
					last[tallies[i]] = sum
				}
			}
		}
	})
}

// skewed sends steady traffic, four fifths of it reads, of which the first bucket gets 25 times as much as the last.
func (f *flood) skewed(db *client.Client, perSecond float64) {
	var total float64
	var upTo []float64
	for b := range buckets {
		total += 1 / float64(b+4)
		upTo = append(upTo, total)
	}
	f.atRate(perSecond, func() {
		t := &f.counters[sort.SearchFloat64s(upTo, rand.Float64()*total)*countersPerBucket+rand.N(countersPerBucket)]
		if rand.N(5) == 0 {
			f.increment(db, t, func(history.Outcome) {})
			return
		}
		least := t.done.Load()
		db.Start(client.Get(t.key), callTimeout, func(res client.Result, err error) {
			if err != nil {
				f.refused.Add(1)
				return
			}
			f.served.Add(1)
			t.reads.Add(1)
			if sum, _ := strconv.ParseInt(string(res.Value), 10, 64); sum < least {
				f.r.fail("WRONG ANSWER: read %d from %s after %d increments", sum, t.key, least)
			}
		})
	})
}

// rate waits for d, and returns how many calls a second were served meanwhile.
func (f *flood) rate(d time.Duration) float64 {
	before := f.served.Load()
	span := f.r.during(func() { time.Sleep(d) })
	return float64(f.served.Load()-before) / span.Length().Seconds()
}

// perBucket returns how many increments each bucket has served.
func (f *flood) perBucket() (served [buckets]int64) {
	for i := range f.counters {
		served[i/countersPerBucket] += f.counters[i].done.Load()
	}
	return served
}

// checkCounters compares the tallies with the data, and takes their keys out of it.
func (f *flood) checkCounters(data map[string]string) {
	for i := range f.counters {
		t := &f.counters[i]
		if err := t.check(data[string(t.key)]); err != nil {
			f.r.fail("WRONG ANSWER: %s: %v", t.key, err)
		}
		delete(data, string(t.key))
	}
}

func (t *tally) check(value string) error {
	done, inDoubt := t.done.Load(), t.inDoubt.Load()
	n, err := strconv.ParseInt(cmp.Or(value, "0"), 10, 64)
	if err != nil || n < done || n > done+inDoubt {
		return fmt.Errorf("is %q after %d increments, and %d in doubt", value, done, inDoubt)
	}
	if inDoubt == 0 && t.sums.Load() != n*(n+1)/2 {
		return fmt.Errorf("its increments were not answered with 1 to %d", n)
	}
	return nil
}
