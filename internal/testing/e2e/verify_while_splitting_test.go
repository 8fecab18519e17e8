package e2e

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// Verify waits for a node that restarts while it runs. Ranges that are made meanwhile must not keep it waiting.
func TestVerifyEndsWhileRangesSplitAndANodeRestarts(t *testing.T) {
	long(t)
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
