package e2e

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// Verify waits for a node that restarts while it runs. Ranges that are made meanwhile must not keep it waiting.
func TestVerifyEndsWhileRangesSplitAndANodeRestarts(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{})
	splitting, stop := context.WithCancel(t.Context())
	var splitter sync.WaitGroup
	defer splitter.Wait()
	defer stop()
	splitter.Go(func() {
		for i := 0; splitting.Err() == nil; i++ {
			_, _ = c.Admin().Split(splitting, []api.Key{api.Key(fmt.Sprintf("k%06d", i))})
			time.Sleep(100 * time.Millisecond)
		}
	})
	verify := c.inBackground("verify")
	time.Sleep(500 * time.Millisecond)
	n := c.Node(2)
	n.Kill()
	time.Sleep(time.Second)
	c.startNodes(n)
	select {
	case <-verify.ended: // It may have left the newest ranges unchecked.
	case <-time.After(time.Minute):
		verify.kill()
		t.Error("verify has not ended, a minute after the node came back")
	}
}

// The last range has a stray key on one node, and splits again between each listing and its check.
func TestVerifyDoesNotPassKeysThatKeepSplittingOff(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{})
	admin, n := c.Admin(), c.Node(2)
	c.sound()
	check(t, n.Stop(testContext(t)))
	db, err := engine.Open(filepath.Join(n.Dir, "store", "data"), engine.Options{MustExist: true})
	check(t, err)
	var stray engine.Batch
	check(t, db.Load(func(home engine.Home, _ []engine.Record) error {
		if home.Range == ranges.FirstRange {
			stray.Add(engine.PutData, home, []byte("z"), []byte("only here"))
		}
		return nil
	}))
	for seq := db.Write(&stray); db.Durable() < seq; time.Sleep(time.Millisecond) {
		db.Flush()
	}
	check(t, db.Close())
	c.startNodes(n)
	c.wait()

	splitting, stop := context.WithCancel(t.Context())
	var splitters sync.WaitGroup
	var splits atomic.Int64
	for range 2 {
		splitters.Go(func() {
			for splitting.Err() == nil && splits.Load() < 1500 {
				_, _ = admin.Split(splitting, []api.Key{api.Key(fmt.Sprintf("k%06d", splits.Add(1)))})
			}
		})
	}
	time.Sleep(200 * time.Millisecond)
	passed := false
	for try := 0; try < 3 && !passed; try++ {
		v, err := admin.Verify(t.Context())
		passed = err == nil && v.OK()
	}
	stop()
	splitters.Wait()
	if !passed {
		return
	}
	if after, _ := admin.Verify(t.Context()); len(after.Mismatches) > 0 { // Otherwise a snapshot has removed the key.
		t.Errorf("verify passed amid splits, and then found %+v", after.Mismatches)
	}
}
