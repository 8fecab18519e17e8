package e2e

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/cluster/api"
)

// Scripts keep a total busy. Slower ones reach it from another range, and a transaction and plain writes do too.
func TestRivalsForAKeyAllGetTheirTurns(t *testing.T) {
	needsCores(t, 4)
	const (
		quick = "return redis.call('INCR', KEYS[1])"
		slow  = "redis.call('INCR', KEYS[1]) redis.call('INCR', KEYS[2]) for i = 1, 300000 do end return 1"
		reads = "redis.call('SET', KEYS[1], redis.call('GET', KEYS[2]) or 0) for i = 1, 300000 do end return 1"
	)
	c, ctx := startFaulty(t, 3), testContext(t)
	_, err := c.Admin().Split(ctx, []api.Key{"m"})
	check(t, err)
	c.wait("--even")
	c.pauseMoves()
	db := redis.NewClient(&redis.Options{Addr: c.leaderOf("a").RESP, MaxRetries: -1, PoolSize: 16, ReadTimeout: -1})
	defer db.Close()
	eventually(t, func() error { return db.Eval(ctx, quick, []string{"warm"}).Err() })

	var counted atomic.Int64
	var done atomic.Bool
	var busy, modest sync.WaitGroup
	send := func(name string, adds int64, err error) {
		if err != nil {
			t.Errorf("%s: %v", name, err)
			done.Store(true)
		} else {
			counted.Add(adds)
		}
	}
	for range 8 {
		busy.Go(func() {
			for !done.Load() {
				send("a quick script", 1, db.Eval(ctx, quick, []string{"total"}).Err())
			}
		})
	}
	for _, call := range []func(){
		func() { send("a slow script", 1, db.Eval(ctx, slow, []string{"a", "total"}).Err()) },
		func() { send("a script that reads", 0, db.Eval(ctx, reads, []string{"b", "total"}).Err()) },
		func() { send("INCR", 1, db.Incr(ctx, "total").Err()) },
		func() {
			tx := db.TxPipeline()
			tx.Incr(ctx, "c")
			tx.Incr(ctx, "total")
			_, err := tx.Exec(ctx)
			send("MULTI", 1, err)
		},
	} {
		modest.Go(func() {
			for i := 0; i < 30 && !done.Load(); i++ {
				call()
			}
		})
	}
	modest.Wait()
	done.Store(true)
	busy.Wait()
	if total, err := db.Get(ctx, "total").Int64(); total != counted.Load() {
		t.Errorf("the total is %d after %d additions: %v", total, counted.Load(), err)
	}
}
