package e2e

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/knownbug"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
	"github.com/drover-kv/drover/internal/testing/timelimit"
)

var (
	largeOverloadMemory  = flag.String("large-overload-memory", "512MiB", "each node's --memory in TestAnOverloadOfLargeValuesCostsOnlyTime")
	largeOverloadClients = flag.Int("large-overload-clients", 100, "how many clients share its calls")
	largeOverloadCalls   = flag.Int("large-overload-calls", 800, "how many calls they keep open")
)

// A hundred clients, each with 8 puts of the largest value open, are a plain bulk load. There is no fault.
// A cluster that collapses serves a few hundredths of its best rate.
//
//gate:disk
func TestAnOverloadOfLargeValuesCausesNoCollapse(t *testing.T) {
	needsCores(t, 4)
	if peak, rate := overloadWithLargeValues(t); rate < peak/10 {
		t.Error("the cluster collapsed")
	}
}

// This compares speeds, so .ci/run leaves it out. Select it by name, on four idle cores.
func TestAnOverloadOfLargeValuesCostsOnlyTime(t *testing.T) {
	if flag.Lookup("test.run").Value.String() == "" {
		t.Skip("runs if -run selects it")
	}
	if peak, rate := overloadWithLargeValues(t); rate < peak/2 {
		t.Error("the overload halved what is served")
	}
}

// overloadWithLargeValues returns the puts served in a second, before the overload and in it. None may end as unknown.
func overloadWithLargeValues(t *testing.T) (peak, rate float64) {
	const buckets, callTimeout = 24, 20 * time.Second
	c := cluster{localtest.Start(t, localcluster.Options{Flags: []string{"--memory", *largeOverloadMemory}}), t}
	c.run("set", "split-by-load", "false")
	split := []string{"split"}
	for b := 1; b < buckets; b++ {
		split = append(split, fmt.Sprintf("%02d/", b))
	}
	c.run(split...)
	c.wait("--even")
	value := make([]byte, wire.MaxValueBytes)
	rand.Read(value)

	load := func(clients, depth int, length time.Duration) (perSecond float64, unknown int64) {
		var dbs []*client.Client
		for range clients {
			db, err := client.Dial(testContext(t), c.Addrs())
			check(t, err)
			defer db.Close()
			check(t, db.Warm(testContext(t)))
			dbs = append(dbs, db)
		}
		var served, undecided atomic.Int64
		var callers sync.WaitGroup
		began := time.Now()
		for i := range clients * depth {
			callers.Go(func() {
				for ended := make(chan error, 1); time.Since(began) < length; {
					key := fmt.Appendf(nil, "%02d/%d", mathrand.N(buckets), mathrand.N(4))
					dbs[i%clients].Start(client.Put(key, value), callTimeout, func(_ client.Result, err error) { ended <- err })
					switch err := <-ended; {
					case errors.Is(err, client.ErrUnknown):
						undecided.Add(1)
					case err != nil:
						time.Sleep(10 * time.Millisecond)
					case time.Since(began) < length:
						served.Add(1)
					}
				}
			})
		}
		callers.Wait()
		return float64(served.Load()) / length.Seconds(), undecided.Load()
	}
	peak, _ = load(1, 4, 3*time.Second)
	if peak == 0 {
		t.Fatal("nothing was served before the overload, so there is no rate to compare with")
	}
	rate, unknown := load(*largeOverloadClients, *largeOverloadCalls / *largeOverloadClients, 12*time.Second)
	t.Logf("%.0f puts a second with 4 open, and %.0f with %d; %d ended as unknown", peak, rate, *largeOverloadCalls, unknown)
	if unknown > 0 {
		t.Error("overload alone ended writes as unknown")
	}
	return peak, rate
}

// The same load through the Redis port, whose commands have only 2.5 s.
//
//gate:disk
func TestAnOverloadOfLargeRedisValuesEndsNoWriteAsUnknown(t *testing.T) {
	needsCores(t, 4)
	if knownbug.Expect(t, "overload-ends-redis-writes-unknown", "were neither served nor refused") {
		return
	}
	c := cluster{localtest.Start(t, localcluster.Options{}), t}
	c.wait("--even")
	value := make([]byte, wire.MaxValueBytes)
	rand.Read(value)
	var undecided atomic.Int64
	var callers sync.WaitGroup
	began := time.Now()
	for i := range 200 {
		callers.Go(func() {
			db := redis.NewClient(&redis.Options{Addr: c.Node(i % 3).RESP, MaxRetries: -1, ReadTimeout: 10 * time.Second})
			defer db.Close()
			for ; time.Since(began) < 5*time.Second; time.Sleep(10 * time.Millisecond) {
				if err := db.Set(t.Context(), key(i), value, 0).Err(); err != nil && !strings.HasPrefix(err.Error(), "TRYAGAIN") {
					undecided.Add(1)
				}
			}
		})
	}
	callers.Wait()
	if n := undecided.Load(); n > 0 {
		t.Errorf("%d writes were neither served nor refused", n)
	}
}

// Beside 800 writers of large values, a light client keeps one small write open in each range. None may be silent for 5 s.
//
//gate:disk
func TestLargeWritersLeaveEveryRangeToALightClient(t *testing.T) {
	needsCores(t, 4)
	const buckets, length = 24, 9 * time.Second
	c := cluster{localtest.Start(t, localcluster.Options{Flags: []string{"--memory", "512MiB"}}), t}
	c.run("set", "split-by-load", "false")
	split := []string{"split"}
	for b := 1; b < buckets; b++ {
		split = append(split, fmt.Sprintf("%02d/", b))
	}
	c.run(split...)
	c.wait("--even")
	dbs := make([]*client.Client, 1+800)
	for i := range dbs {
		db, err := client.Dial(testContext(t), c.Addrs())
		check(t, err)
		defer db.Close()
		check(t, db.Warm(testContext(t)))
		dbs[i] = db
	}
	value := make([]byte, wire.MaxValueBytes)
	rand.Read(value)

	ctx, cancel := context.WithTimeout(t.Context(), length)
	defer cancel()
	var callers sync.WaitGroup
	for i := range 6400 {
		callers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				_ = dbs[1+i/8].Put(ctx, fmt.Appendf(nil, "%02d/%d", i/8%buckets, i%4), value) // An overload may refuse it.
			}
		})
	}
	gaps := make([]time.Duration, buckets)
	for b := range gaps {
		callers.Go(func() {
			for last := time.Now(); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				err := dbs[0].Put(ctx, fmt.Appendf(nil, "%02d/light", b), []byte("v"))
				gaps[b] = max(gaps[b], time.Since(last))
				if err == nil {
					last = time.Now()
				}
			}
		})
	}
	callers.Wait()
	if gap := slices.Max(gaps); timelimit.Exceeded(gap, 5*time.Second) {
		t.Errorf("a range took no small write for %v", gap)
	} else {
		t.Logf("the longest gap was %v", gap)
	}
}
