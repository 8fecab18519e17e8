package e2e

import (
	"errors"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// A drained node still runs when three others are lost. The operator has been told that it can be switched off,
// and `drover status` goes on listing it as removed. So a recovery must not make any range depend on it.
func TestRecoverPutsNoRangeOnARemovedNode(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 4})
	removed := c.ByID(1)
	eventually(t, func() error {
		_, err := c.Run(testContext(t), "drain", "n1", "--wait")
		return err
	})
	c.wait()
	c.pauseMoves()
	lost := c.others(removed)
	added, err := c.Add(testContext(t), 1)
	check(t, err)
	eventually(t, func() error {
		if list, err := membership.Load(removed.Dir); err != nil || list.NextNode <= added[0].ID() {
			return errors.New("n1 has not heard of the new node")
		}
		return nil
	})
	var ids []ranges.NodeID
	for _, n := range lost {
		ids = append(ids, n.ID())
		n.Kill()
	}
	c.run("recover", lostFlag(ids...), "--allow-empty", "--yes")
	c.run("put", "k", "v")
	time.Sleep(5 * time.Second) // For the planner to do what it can.
	for _, n := range c.status().Nodes {
		if n.ID == 1 && n.State == api.Removed && n.Replicas > 0 {
			t.Errorf("n1 is listed as removed, and holds %d replicas", n.Replicas)
		}
	}

	check(t, removed.Stop(testContext(t)))
	time.Sleep(3 * time.Second) // Until no lease is left.
	if out, err := added[0].Run(testContext(t), "get", "k"); err != nil || out != "v\n" {
		t.Errorf("once the removed node is switched off, a key that was written after the recovery reads as %q, %v", out, err)
	}
}
