package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/faultinject"
	"github.com/drover-kv/drover/internal/testing/timelimit"
)

// One node is getting its replicas by paced snapshots when the disk of a node that sends them fills. The
// ranges now have no majority with room without those snapshots, which must therefore ignore the pace.
func TestSnapshotsFromAFullDiskAreNotPacedWhileWritesWaitForThem(t *testing.T) {
	needsCores(t, 2)
	const parts = 6
	c := startFaulty(t, 3)
	c.run("set", "move-rate", "1MB")
	split := []string{"split"}
	for part := range parts {
		split = append(split, fmt.Sprint("p", part))
	}
	c.run(split...)
	away, full := c.Node(2), c.Node(0)
	db, value, random := c.dial(c.Node(1)), make([]byte, 1<<20), rand.NewChaCha8([32]byte{})
	for i := range 10 * parts {
		random.Read(value)
		check(t, db.Put(testContext(t), fmt.Append(nil, "p", i%parts, "-", i), value))
	}
	check(t, away.Stop(testContext(t)))
	removeFiles(t, away.Dir+"/store/data") // Being away for long would do as well.
	c.startNodes(away)
	time.Sleep(3 * time.Second)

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
	c.proxies[full.Index].SetRoom(faultinject.Room{Free: 200 << 20, Total: 8 << 30})
	time.Sleep(20 * time.Second)
	stop()
	writers.Wait()
	for part, silence := range longest {
		if timelimit.Exceeded(silence, 5*time.Second) {
			t.Errorf("the range that starts at p%d took no write for %v", part, silence.Round(time.Second))
		}
	}
	t.Logf("%v awaited snapshots, and %v was full. The longest silences: %v\n%s", away.ID(), full.ID(), longest, c.run("ranges"))
}
