package e2e

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

// The workers' own node stays up, so it can always learn that a pop has applied. It must then have the job.
func TestNoLongJobIsLostWithItsLeader(t *testing.T) {
	needsCores(t, 4)
	c := start(t, localcluster.Options{Dir: localtest.MemoryDir(t)})
	c.run("set", "split-by-load", "false")
	for range 6 {
		leader := c.leaderOf("jobs")
		db := redis.NewClient(&redis.Options{Addr: c.others(leader)[0].RESP, MaxRetries: -1, ReadTimeout: hangTimeout, PoolSize: 8})
		ctx, stop := context.WithCancel(t.Context())
		var workers sync.WaitGroup
		var pops atomic.Int64
		for range 8 {
			workers.Go(func() {
				for job := strings.Repeat("j", 200<<10); ctx.Err() == nil; {
					if db.RPush(t.Context(), "jobs", job).Err() != nil {
						continue
					}
					got, err := db.LPop(t.Context(), "jobs").Result()
					if err == nil && got != job || err != nil && strings.Contains(err.Error(), "too long to be kept") {
						t.Errorf("a pop gives %d bytes: %v", len(got), err)
					}
					pops.Add(1)
				}
			})
		}
		goOn := func() {
			from := pops.Load()
			eventually(t, func() error {
				if n := pops.Load() - from; n < 40 {
					return fmt.Errorf("there are %d more pops", n)
				}
				return nil
			})
		}
		goOn()
		leader.Kill()
		goOn()
		stop()
		workers.Wait()
		db.Close()
		c.startNodes(leader)
		c.wait()
	}
}
