package e2e

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/faultinject"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
	"github.com/drover-kv/drover/internal/testing/timelimit"
)

// Two nodes of three have slow disks, though not so slow that they count as stalled, and the third fails.
// The two are a majority of every range, so each range must take a write within 5 s.
func TestTwoSlowDisksElectALeaderInTime(t *testing.T) {
	needsCores(t, 4)
	loseAppends := func(c *faultyCluster, n *localcluster.Node) { c.proxies[n.Index].LoseAppends(true) }
	kill := func(_ *faultyCluster, n *localcluster.Node) { n.Kill() }
	for _, tc := range []struct {
		name  string
		delay time.Duration
		fail  func(*faultyCluster, *localcluster.Node)
	}{
		{"lost appends", 200 * time.Millisecond, loseAppends},
		{"lost appends", 300 * time.Millisecond, loseAppends},
		{"kill", 300 * time.Millisecond, kill},
		{"kill", 400 * time.Millisecond, kill},
	} {
		t.Run(fmt.Sprint(tc.name, " ", tc.delay), func(t *testing.T) {
			const keys, giveUpAfter = 24, 40 * time.Second
			c := new(faultyCluster)
			opts := c.options(t, 3)
			opts.Dir = localtest.MemoryDir(t) // So the disks are as slow as the case says, and no slower.
			c.cluster = start(t, opts)
			split := []string{"split"}
			for i := 1; i < keys; i++ {
				split = append(split, key(i))
			}
			c.run(split...)
			c.wait("--even")
			c.pauseMoves()
			failing := c.Node(0)
			db := c.dial(c.Nodes()...)
			for i := range keys {
				check(t, db.Put(testContext(t), []byte(key(i)), []byte("before")))
			}

			for _, n := range c.others(failing) {
				c.proxies[n.Index].SetDisk(faultinject.Disk{Delay: tc.delay})
				defer c.proxies[n.Index].SetDisk(faultinject.Disk{})
			}
			tc.fail(c, failing)
			time.Sleep(100 * time.Millisecond) // The nodes hear of their faults.
			ctx, cancel := context.WithTimeout(t.Context(), giveUpAfter)
			defer cancel()
			began, took := time.Now(), make([]time.Duration, keys)
			var writers sync.WaitGroup
			for i := range keys {
				writers.Go(func() {
					for db.Put(ctx, []byte(key(i)), []byte("after")) != nil && ctx.Err() == nil {
					}
					took[i] = time.Since(began).Round(100 * time.Millisecond)
				})
			}
			writers.Wait()
			slices.Sort(took)
			t.Logf("the ranges took %v", took)
			if longest := took[keys-1]; timelimit.Exceeded(longest, 5*time.Second) {
				t.Errorf("a range with a majority took no write for %v (the test gives up after %v)", longest, giveUpAfter)
			}
		})
	}
}
