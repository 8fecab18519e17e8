package e2e

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

const spreadKeys = 100_000

func spreadKey(i int) string { return fmt.Sprintf("%05d", i%spreadKeys) }

// startSpread starts three nodes that share the leaders of so many ranges of spreadKeys.
func startSpread(b *testing.B, ranges int) *localcluster.Cluster {
	c, split := localtest.Start(b, localcluster.Options{}), "split"
	for i := 1; i < ranges; i++ {
		split += " " + spreadKey(i*spreadKeys/ranges)
	}
	for _, line := range []string{"set split-by-load false", split, "wait --even"} {
		if _, err := c.Run(b.Context(), strings.Fields(line)...); err != nil {
			b.Fatal(err)
		}
	}
	return c
}

// timeCalls reports the median time of call, from so many callers, and the share that failed.
func timeCalls(b *testing.B, name string, callers int, call func(uneven *rand.Zipf) error) {
	b.Run(name, func(b *testing.B) {
		var next, failed atomic.Int64
		var all sync.WaitGroup
		var once sync.Once
		took := make([]time.Duration, b.N)
		for range callers {
			all.Go(func() {
				uneven := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.01, 100, spreadKeys-1)
				for i := next.Add(1); i <= int64(b.N); i = next.Add(1) {
					began := time.Now()
					if err := call(uneven); err != nil {
						failed.Add(1)
						once.Do(func() { b.Log(err) })
					}
					took[i-1] = time.Since(began)
				}
			})
		}
		all.Wait()
		slices.Sort(took)
		b.ReportMetric(float64(took[b.N/2].Microseconds()), "p50-µs")
		b.ReportMetric(float64(failed.Load())/float64(b.N), "failed/op")
	})
}

// BenchmarkCommit has one caller put and commit in turn, a hundred at a time.
func BenchmarkCommit(b *testing.B) {
	db, err := client.Dial(b.Context(), startSpread(b, 30).Addrs())
	if err != nil {
		b.Fatal(err)
	}
	defer db.Close()
	var took [2][]time.Duration
	for i, value := 0, make([]byte, 100); b.Loop() && err == nil; i++ {
		k, kind, began := rand.IntN(spreadKeys), i/100%2, time.Now()
		if first, other := []byte(spreadKey(k)), []byte(spreadKey(k+spreadKeys/4+rand.IntN(spreadKeys/2))); kind == 0 {
			err = db.Put(b.Context(), first, value)
		} else {
			_, err = db.Commit(b.Context(), client.If().Then(client.Put(first, value), client.Put(other, value)))
		}
		took[kind] = append(took[kind], time.Since(began))
	}
	if err != nil || took[1] == nil {
		b.Fatal("it failed, or was too short: ", err)
	}
	median := func(all []time.Duration) float64 { slices.Sort(all); return all[len(all)/2].Seconds() }
	b.ReportMetric(1e6*median(took[0]), "put-p50-µs")
	b.ReportMetric(median(took[1])/median(took[0]), "puts/commit")
}

// BenchmarkAtomicity shows what it costs the Redis port, beside a run with DROVER_TEST_BINARY set to release 0.2.0.
func BenchmarkAtomicity(b *testing.B) {
	for _, ranges := range []int{30, 3000} {
		b.Run(fmt.Sprint(ranges, "ranges"), func(b *testing.B) {
			ctx, db := b.Context(), redis.NewClient(&redis.Options{Addr: startSpread(b, ranges).Node(0).RESP, PoolSize: 64, MaxRetries: -1, ReadTimeout: time.Minute})
			defer db.Close()
			for _, s := range []struct{ keys, bytes, callers int }{{2, 100, 1}, {2, 100, 48}, {10, 100, 48}, {100, 100, 8}, {2000, 100, 2}, {8191, 2000, 1}, {16, 1<<20 - 20, 1}} {
				value := strings.Repeat("v", s.bytes)
				for _, verb := range []string{"MSET", "MGET", "EXISTS", "DEL"} {
					timeCalls(b, fmt.Sprintf("%dx%dB-by%d/%s", s.keys, s.bytes, s.callers, verb), s.callers, func(uneven *rand.Zipf) error {
						args := []any{verb}
						for i := range s.keys {
							if s.bytes == 100 {
								i = int(uneven.Uint64())
							}
							args = append(args, fmt.Sprint(spreadKey(i*7919), ":", s.bytes))
							if verb == "MSET" {
								args = append(args, value)
							}
						}
						return db.Do(ctx, args...).Err()
					})
				}
			}
			for _, depth := range []int{2, 16, 128} {
				for i, begin := range []func() redis.Pipeliner{db.Pipeline, db.TxPipeline} {
					timeCalls(b, fmt.Sprint("pipeline/", depth, []string{"", "-together"}[i]), 8, func(uneven *rand.Zipf) error {
						pipe := begin()
						for range depth {
							pipe.Set(ctx, spreadKey(int(uneven.Uint64())*7919), "value", 0)
						}
						_, err := pipe.Exec(ctx)
						return err
					})
				}
			}
			limiter := redis.NewScript("local n = redis.call('INCR', KEYS[1]) if n == 1 then redis.call('EXPIRE', KEYS[1], 3600) end return {n, redis.call('PTTL', KEYS[1])}")
			timeCalls(b, "hot/INCR", 48, func(*rand.Zipf) error { return db.Incr(ctx, "hot:1").Err() })
			timeCalls(b, "hot/script", 48, func(*rand.Zipf) error { return limiter.Run(ctx, db, []string{"hot:2"}).Err() })
		})
	}
}
