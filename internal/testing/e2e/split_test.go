package e2e

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

var longSplits = flag.Bool("long-splits", false, "run TestSplittingAfterABulkLoad at full size, and log its times")

// A bulk load leaves a range with a session for each write that was in flight. A split
// must not hand those to its parts, nor fail a write to another range.
func TestSplittingAfterABulkLoad(t *testing.T) {
	type size struct{ writers, puts, cuts int }
	sizes := []size{{1000, 2000, 64}}
	if *longSplits {
		sizes = []size{{2000, 20_000, 9999}, {40_000, 40_000, 256}}
	}
	for _, size := range sizes {
		t.Run(fmt.Sprintf("%d writers, %d cuts", size.writers, size.cuts), func(t *testing.T) {
			opts := localcluster.Options{Nodes: 3}
			if *longSplits {
				opts.Flags = []string{"--memory", "4GiB"}
			}
			c := start(t, opts)
			c.run("split", "user/")
			c.wait()
			c.bulkLoad(size.writers, size.puts)
			sessionBytes := func() float64 { return metric(t, c.leaderOf("user/"), "drover_session_bytes") }
			before := sessionBytes()

			split := []string{"split"}
			for i := range size.cuts {
				split = append(split, fmt.Sprintf("user/%04d", 1+i))
			}
			stop, began := c.keepWriting("unrelated"), time.Now()
			defer stop()
			c.run(split...)
			c.wait()
			t.Logf("all ranges were ready %v after the split began", time.Since(began).Round(time.Millisecond))
			stop()
			if after := sessionBytes(); after > 2*before {
				t.Errorf("a node's sessions took %.0f bytes before the split, and %.0f after it", before, after)
			}
			c.prints("loaded", "get", "user/0033")
			c.sound()
		})
	}
}

// bulkLoad puts keys from user/0000 on. The writers share as few clients as can carry them.
func (c cluster) bulkLoad(writers, puts int) {
	const writersPerClient = 20_000
	ctx := testContext(c.t)
	var db *client.Client
	var running sync.WaitGroup
	for w := range writers {
		if w%writersPerClient == 0 {
			db = c.dial(c.Nodes()...)
		}
		db := db
		running.Go(func() {
			for i := w; i < puts && ctx.Err() == nil; {
				if db.Put(ctx, fmt.Appendf(nil, "user/%04d", i), []byte("loaded")) == nil {
					i += writers
				}
			}
		})
	}
	running.Wait()
	check(c.t, ctx.Err())
}

// keepWriting increments a key until it is stopped. Every increment must succeed, once.
func (c cluster) keepWriting(key string) (stop func()) {
	db := c.dial(c.Nodes()...)
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		var longest time.Duration
		for want := int64(1); ctx.Err() == nil; want++ {
			began := time.Now()
			got, err := db.Increment(c.t.Context(), []byte(key), 1)
			longest = max(longest, time.Since(began))
			if err != nil || got != want {
				c.t.Errorf("increment %d of %q gave %d, %v", want, key, got, err)
				break
			}
			time.Sleep(5 * time.Millisecond)
		}
		c.t.Logf("the slowest write to %q took %v", key, longest.Round(time.Millisecond))
	})
	return func() { cancel(); running.Wait() }
}
