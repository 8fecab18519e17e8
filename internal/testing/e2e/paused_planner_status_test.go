package e2e

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// A planner that wakes from a pause must not answer from what it knew before. Here another node has
// been dead for 12 s by then, and guarantees.md allows 10 s.
//
// The request races with the old planner's learning that it was deposed, so this may pass by luck.
func TestAPlannerThatWasPausedDoesNotCallASickClusterHealthy(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 5})
	c.fill(1, 1)
	c.pauseMoves()
	c.wait()
	planner := c.ByID(c.status().Planner)
	holders, _ := c.systemNodes(3)
	victim := c.others(holders...)[0] // So the system range keeps its majority, and elects another planner.
	planner.Pause()
	victim.Kill()
	time.Sleep(12 * time.Second)

	time.AfterFunc(500*time.Millisecond, planner.Resume)
	if _, err := planner.Run(testContext(t), "wait", "--timeout", "4s"); err == nil {
		t.Errorf("`drover wait` has returned, although %v has been dead for 12 s", victim)
	}
}
