package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// operating.md says to drain a node whose disk keeps being damaged. If that node retires its store meanwhile,
// it joins again under a new ID, which is not draining. The command must not say that it can be switched off
// while it holds replicas.
func TestADrainingNodeThatRetiresItsStoreStaysEmpty(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 4})
	c.fill(10, 10)
	n := c.Node(3)
	id := n.ID()
	c.pauseMoves() // So that the drain is still under way when the damage is found.
	c.run("drain", n.Listen)
	drain := c.inBackground("drain", id.String(), "--wait")

	check(t, n.Stop(testContext(t)))
	check(t, os.RemoveAll(filepath.Join(n.Dir, "store", "log")))
	check(t, n.Start())
	c.replaced(n, id)
	c.run("moves", "resume")
	<-drain.ended
	if drain.err != nil {
		return // It has made no promise.
	}
	c.wait("--even")
	for _, listed := range c.status().Nodes {
		if listed.Addr == n.Listen && listed.Replicas > 0 {
			t.Errorf("the drain printed %q, but that node now holds %d replicas, as %v", drain.out, listed.Replicas, listed.ID)
		}
	}
}
