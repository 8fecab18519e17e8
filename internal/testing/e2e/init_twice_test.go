package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/testing/knownbug"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// startEmpty starts nodes that are down on empty directories, and returns when they wait for a cluster.
func (c cluster) startEmpty(nodes ...*localcluster.Node) {
	c.t.Helper()
	for _, n := range nodes {
		check(c.t, os.RemoveAll(n.Dir))
		check(c.t, n.Start())
	}
	for _, n := range nodes {
		eventually(c.t, func() error {
			resp, err := n.Get(testContext(c.t), "/healthz")
			if err != nil {
				return err
			}
			return resp.Body.Close()
		})
	}
}

// The first node founds a cluster before the others are up, and is down when they start.
func TestInitIsRefusedWhileTheFirstListedNodeIsDown(t *testing.T) {
	long(t)
	c := start(t, localcluster.Options{})
	c.Kill()
	first, others := c.Node(0), c.others(c.Node(0))
	c.startEmpty(first)
	c.run("init")
	c.run("put", "k", "v")
	first.Kill()

	c.startEmpty(others...)
	if out, err := c.Run(testContext(t), "init"); err == nil {
		t.Fatalf("init has made a second cluster: %s", out)
	} else if !strings.Contains(err.Error(), first.Listen) {
		t.Errorf("init ended with %v", err)
	}
	c.startNodes(first)
	c.wait()
	c.prints("v", "get", "k")
}

// This node sees what it saw when it founded the first cluster, if the others were not up then.
func TestInitIsRefusedOnAWipedFirstNodeWhileItsClusterIsDown(t *testing.T) {
	long(t)
	if knownbug.Expect(t, "init-founds-a-second-cluster", "init has made a second cluster") {
		return
	}
	c := start(t, localcluster.Options{})
	c.Kill()
	c.startEmpty(c.Node(0))
	if out, err := c.Run(testContext(t), "init"); err == nil {
		t.Errorf("init has made a second cluster: %s", out)
	}
}
