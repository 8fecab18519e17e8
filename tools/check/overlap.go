//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/tools/check/history"
)

// A row is counters that only rise, two in each range, with no other key between them.
type row struct {
	*run
	confirmed [12]atomic.Int64
	replies   atomic.Int64
}

func rowKey(i int) string { return fmt.Sprintf("row/%02d/counter", i) }

// read sends a pipeline of RANGEs that overlap, and reports whether the connection is still good. No counter may fall from one reply to a later one.
func (w *row) read(conn *redisConn) bool {
	var least [len(w.confirmed)]int64
	for i := range least {
		least[i] = w.confirmed[i].Load()
	}
	var out []byte
	wanted := make([][]int, 40)
	for c := range wanted {
		first, limit, step := rand.N(len(least)), 1+rand.N(6), 1
		command := []string{"RANGE", rowKey(first), "row0", "LIMIT", fmt.Sprint(limit)}
		if rand.N(3) == 0 {
			command, step = []string{"RANGE", "row/", rowKey(first + 1), "LIMIT", fmt.Sprint(limit), "REV"}, -1
		}
		for i := first; i >= 0 && i < len(least) && len(wanted[c]) < limit; i += step {
			wanted[c] = append(wanted[c], i)
		}
		out = appendCommand(out, command...)
	}
	_ = conn.SetDeadline(time.Now().Add(callTimeout)) // A failure of either shows as a missing reply.
	_, _ = conn.Write(out)
	for _, want := range wanted {
		items, refusal, err := conn.readAny()
		if err != nil {
			return false
		}
		if conn.refuses(refusal) {
			continue
		}
		if len(items) != 2*len(want) {
			w.fail("WRONG ANSWER: a RANGE of the counters %v got %q %s", want, items, refusal)
			return false
		}
		w.replies.Add(1)
		for at, i := range want {
			value, _ := strconv.ParseInt(items[2*at+1], 10, 64)
			w.expect(items[2*at] == rowKey(i) && value >= least[i], "WRONG ANSWER: a RANGE got %q, after %s had been %d", items, rowKey(i), least[i])
			least[i] = value
		}
	}
	return true
}

// overlappingRanges reads busy counters with pipelines of RANGEs, while nodes fail.
func overlappingRanges(r *run) {
	r.proxied = true
	r.found(4)
	w, db := &row{run: r}, r.dial()
	for i := range w.confirmed {
		if i%2 == 0 {
			r.do("split", rowKey(i))
		}
		raise := func() {
			if op := r.call(db, history.Op{Kind: history.Increment, Key: rowKey(i)}); op.Outcome == history.Done {
				sum, _ := strconv.ParseInt(op.Value, 10, 64)
				w.confirmed[i].Store(sum)
			}
		}
		raise()
		r.load.Go(func(ctx context.Context) {
			for sleep(ctx, time.Millisecond) {
				raise()
			}
		})
	}
	r.startLoad()
	for _, n := range r.nodes {
		r.load.Go(func(ctx context.Context) {
			for sleep(ctx, 100*time.Millisecond) {
				if conn, err := n.dialRedis(); err == nil {
					for sleep(ctx, 5*time.Millisecond) && w.read(conn) {
					}
					conn.Close()
				}
			}
		})
	}
	for _, f := range []fault{slow(50), crash, pause, cutOff} {
		heal := r.inflict(f, r.anyOf(r.nodes))
		time.Sleep(4 * time.Second)
		heal()
		r.settle()
	}
	r.note("%d RANGEs were answered", w.replies.Load())
	r.expect(w.replies.Load() > 10_000, "the scenario missed its aim: too few RANGEs were answered")
}
