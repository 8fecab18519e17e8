package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/workload"
)

// counterKey lies in the workload's first range, among keys that it could harm.
var counterKey = []byte("bench/counter")

// A Counter increments and reads one key, which must not exist yet, and checks every answer.
//
// All increments are by one, so an answer tells the place of its request in the key's
// history. That history is linearizable, with each increment applied once, if:
//
//   - no answer is less than one that had arrived before its request was sent;
//   - each increment returns a number of its own, greater than any such answer;
//   - no answer exceeds the number of increments sent;
//   - in the end the key counts the answered increments, and at most those of unknown outcome.
type Counter struct {
	sideLoad

	mu                      sync.Mutex
	sent, answered, unknown int64  // Increments.
	highest                 int64  // Of all answers.
	returned                []bool // Whether an increment has returned n+1. Its length is sent.
	violations              int
	examples                []string
}

// NewCounter returns a counter whose requests may take effect in any order while they are
// in flight together. It sends nothing.
func NewCounter(send Sender, rates workload.Rates) *Counter {
	c := &Counter{sideLoad: sideLoad{d: &Driver{send: send, start: time.Now()}}}
	c.strands = []*strand{
		{name: "counter increments", class: workload.Write, perS: rates.Writes, begin: c.increment},
		{name: "counter reads", perS: rates.Reads, begin: c.read},
	}
	return c
}

// NewPipelinedCounter returns a counter that mixes increments and reads on each of the
// pipelines, and also checks that each pipeline's requests take effect in the order sent.
// A pipeline must answer in that order, on one goroutine.
func NewPipelinedCounter(pipelines []Sender, rates workload.Rates) *Counter {
	c := NewCounter(nil, rates)
	c.d.send = &rotation{counter: c, pipelines: pipelines, latest: make([]int64, len(pipelines))}
	return c
}

// A rotation sends all requests of one tick on one pipeline, and those of the next on the next.
type rotation struct {
	counter   *Counter
	pipelines []Sender
	latest    []int64 // Each pipeline's latest answer.
}

func (r *rotation) Start(req wire.Request, timeout time.Duration, done func(wire.Response, error)) {
	i, op := int(r.counter.d.now()/tick)%len(r.pipelines), req.Op
	r.pipelines[i].Start(req, timeout, func(resp wire.Response, err error) {
		if n, ok := countIn(op, &resp); ok && err == nil {
			if n < r.latest[i] || n == r.latest[i] && op == wire.Increment {
				r.counter.mu.Lock()
				r.counter.violation("a pipeline's commands took effect out of order: it answered %d and then %d", r.latest[i], n)
				r.counter.mu.Unlock()
			}
			r.latest[i] = n
		}
		done(resp, err)
	})
}

// countIn returns the counter's value in an answer, if it has one.
func countIn(op wire.Op, resp *wire.Response) (n int64, ok bool) {
	if op == wire.Increment {
		return resp.Number, resp.Code == wire.OK
	}
	if resp.Code != wire.OK {
		return 0, resp.Code == wire.No
	}
	n, err := strconv.ParseInt(string(resp.Value), 10, 64)
	return n, err == nil
}

func (c *Counter) increment(*rand.Rand) (wire.Request, func(*wire.Response)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sent++
	c.returned = append(c.returned, false)
	least := c.highest + 1
	return wire.Request{Op: wire.Increment, Key: counterKey, Delta: 1}, func(resp *wire.Response) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if resp.Code == wire.Unknown {
			c.unknown++
		}
		n, ok := c.check(wire.Increment, resp, least, c.sent)
		if !ok {
			return
		}
		if c.returned[n-1] {
			c.violation("two increments returned %d", n)
		}
		c.returned[n-1] = true
		c.answered++
	}
}

func (c *Counter) read(*rand.Rand) (wire.Request, func(*wire.Response)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	least := c.highest
	return wire.Request{Op: wire.Get, Key: counterKey}, func(resp *wire.Response) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.check(wire.Get, resp, least, c.sent)
	}
}

// check returns the value in resp, if it is an answer and lies within the bounds.
// The caller holds c.mu.
func (c *Counter) check(op wire.Op, resp *wire.Response, least, most int64) (n int64, ok bool) {
	if !resp.Code.Final() {
		return 0, false
	}
	n, ok = countIn(op, resp)
	switch {
	case !ok:
		c.violation("an answer with code %d and value %.40q is no count: %s", resp.Code, resp.Value, resp.Detail)
	case n < least || n > most:
		c.violation("an answer was %d, and had to be from %d to %d", n, least, most)
	default:
		c.highest = max(c.highest, n)
		return n, true
	}
	return 0, false
}

// violation notes a wrong answer. The caller holds c.mu.
func (c *Counter) violation(format string, args ...any) {
	const shown = 5
	c.violations++
	if len(c.examples) < shown {
		c.examples = append(c.examples, fmt.Sprintf("%s: %s", counterKey, fmt.Sprintf(format, args...)))
	}
}

// Finish stops a counter that was started, and reads it back.
func (c *Counter) Finish(ctx context.Context, _ Progress) SideResult {
	r := c.result()
	resp, err := c.d.do(ctx, wire.Request{Op: wire.Get, Key: counterKey})
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		r.Problems = append(r.Problems, "the counter was not read back: "+err.Error())
	} else {
		c.check(wire.Get, resp, max(c.highest, c.answered), c.answered+c.unknown)
	}
	r.Violations, r.Problems = c.violations, append(r.Problems, c.examples...)
	return r
}
