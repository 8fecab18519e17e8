package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/faultinject"
	"github.com/drover-kv/drover/internal/testing/timelimit"
)

// A node that returns needs more than a second to reach a split in its log, so it is sent paced snapshots of
// the parts. The split then gives it those replicas after all. They vote and can be elected, but apply nothing
// while their snapshots are on the way. Then the parts' leader is slow for a few seconds.
func TestAReplicaThatAwaitsASnapshotDoesNotSilenceItsRange(t *testing.T) {
	needsCores(t, 2)
	const parts = 6
	c := startFaulty(t, 3)
	c.run("set", "move-rate", "1MB")
	c.pauseMoves()
	leader := c.leaderOf("a")
	away, db, value := c.others(leader)[0], c.dial(leader), make([]byte, 1<<20)
	random := rand.NewChaCha8([32]byte{})
	put := func(key string) {
		random.Read(value)
		check(t, db.Put(testContext(t), []byte(key), value))
	}
	split := []string{"split"}
	for part := range parts {
		split = append(split, fmt.Sprint("p", part))
		for i := range 10 {
			put(fmt.Sprint("p", part, "-", i))
		}
	}
	check(t, away.Stop(testContext(t)))
	for range 100 {
		put("a")
	}
	c.run(split...)

	// Catching up takes it a few seconds, as it would with more ranges or a longer absence.
	c.proxies[away.Index].SetDisk(faultinject.Disk{Delay: 100 * time.Millisecond})
	c.startNodes(away)
	time.Sleep(6 * time.Second)
	c.proxies[away.Index].SetDisk(faultinject.Disk{})
	time.Sleep(4 * time.Second)

	// Each part gets small writes, and its longest silence is measured.
	var writers sync.WaitGroup
	var longest [parts]time.Duration
	writing, stop := context.WithCancel(t.Context())
	for part := range parts {
		writers.Go(func() {
			for last := time.Now(); writing.Err() == nil; time.Sleep(10 * time.Millisecond) {
				ctx, cancel := context.WithTimeout(writing, time.Second)
				err := db.Put(ctx, fmt.Append(nil, "p", part), []byte("v"))
				cancel()
				longest[part] = max(longest[part], time.Since(last))
				if err == nil {
					last = time.Now()
				}
			}
		})
	}
	time.Sleep(time.Second)
	c.proxies[leader.Index].SetDisk(faultinject.Disk{Delay: 100 * time.Millisecond})
	time.Sleep(6 * time.Second)
	c.proxies[leader.Index].SetDisk(faultinject.Disk{})
	time.Sleep(20 * time.Second) // All three nodes are sound.
	status := c.run("status") + c.run("ranges")
	stop()
	writers.Wait()
	for part, silence := range longest {
		if timelimit.Exceeded(silence, 5*time.Second) {
			t.Errorf("the range that starts at p%d took no write for %v", part, silence.Round(time.Second))
		}
	}
	t.Logf("%v was away, and %v was slow. The longest silences: %v\n%s", away.ID(), leader.ID(), longest, strings.TrimSpace(status))
}
