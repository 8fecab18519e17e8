package e2e

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/knownbug"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

// succeedsWithin returns how often some callers have succeeded in a time. Each call has a number of its own.
func succeedsWithin(t *testing.T, limit time.Duration, callers int, call func(n int64) error) int64 {
	ctx, stop := context.WithTimeout(t.Context(), limit)
	defer stop()
	var all sync.WaitGroup
	var calls, successes atomic.Int64
	for range callers {
		all.Go(func() {
			for ctx.Err() == nil {
				if call(calls.Add(1)) == nil {
					successes.Add(1)
				}
			}
		})
	}
	all.Wait()
	return successes.Load()
}

func TestAQueueInTwoRangesHasAQuarterOfTheRate(t *testing.T) {
	if knownbug.ExpectHeavy(t, "a-parted-queue-stays-slow", "under a quarter") {
		return
	}
	const callers = 200
	c := start(t, localcluster.Options{Dir: localtest.MemoryDir(t)})
	c.run("set", "split-by-load", "false")
	_, err := c.Admin().Split(testContext(t), []api.Key{"parted\x00"}) // Between its head and its pages.
	check(t, err)
	db := redis.NewClient(&redis.Options{Addr: c.Node(0).RESP, MaxRetries: -1, ReadTimeout: hangTimeout, PoolSize: callers})
	defer db.Close()
	rate := func(queue string) int64 {
		c.port(c.Node(0)).push(queue)
		return succeedsWithin(t, 5*time.Second, callers, func(n int64) error {
			if n%2 == 0 {
				return db.LPop(t.Context(), queue).Err()
			}
			return db.RPush(t.Context(), queue, fmt.Sprintf("%-100d", n)).Err()
		})
	}
	if whole, parted := rate("whole"), rate("parted"); parted < whole/4 {
		t.Errorf("it serves %d commands, which is under a quarter of %d", parted, whole)
	}
}

// Celery's and RQ's workers take TRYAGAIN as fatal, and connect again after LOADING or a closed connection.
func TestAWorkerIsToldToComeBackWhileItsNodeCannotServe(t *testing.T) {
	needsCores(t, 2)
	if knownbug.Expect(t, "workers-exit-at-tryagain", "on which workers exit") {
		return
	}
	c := start(t, localcluster.Options{})
	for _, n := range c.others(c.Node(0)) {
		n.Kill()
	}
	if err := c.port(c.Node(0)).BRPop(testContext(t), time.Second, "jobs").Err(); redis.HasErrorPrefix(err, "TRYAGAIN") || redis.HasErrorPrefix(err, "UNKNOWN") {
		t.Errorf("a pop gets an error on which workers exit: %v", err)
	}
}

func TestTheCollectorKeepsUpWithCollectionsThatAreDeleted(t *testing.T) {
	if knownbug.ExpectHeavy(t, "garbage-outruns-its-collector", "are still stored") {
		return
	}
	c := start(t, localcluster.Options{Dir: localtest.MemoryDir(t)})
	db := c.port(c.Node(0))
	var fields []any
	for i := range 40 {
		fields = append(fields, i, fmt.Sprintf("%-100d", i))
	}
	made := succeedsWithin(t, 20*time.Second, 16, func(n int64) error {
		defer db.Del(t.Context(), fmt.Sprint("session/", n))
		return db.HSet(t.Context(), fmt.Sprint("session/", n), fields...).Err()
	})
	time.Sleep(20 * time.Second) // As long as it took to make them.
	pairs, err := c.rawPairs()
	check(t, err)
	if len(pairs) > 0 {
		t.Errorf("%d pages of %d hashes are still stored", len(pairs), made)
	}
}
