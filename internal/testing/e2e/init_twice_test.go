package e2e

import (
	"context"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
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
	needsCores(t, 2)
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
	needsCores(t, 2)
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

// The old node could not join the new cluster, and so would never know of it.
func TestInitIsRefusedBesideAnOlderNode(t *testing.T) {
	needsCores(t, 2)
	u := startUpgrade(t, 3)
	u.Kill()
	old, n := u.Node(0), u.Node(1)
	n.Binary, u.Node(2).Binary = u.current, u.current
	u.startEmpty(u.Nodes()...)
	if out, err := n.Run(testContext(t), "init"); err == nil || !strings.Contains(err.Error(), old.Listen+" runs version 0.2.0, and could not join") {
		t.Errorf("init printed %q, and ended with %v", out, err)
	}
	if n.ID() != 0 || !old.Running() {
		t.Fatalf("init has made a cluster, and the old node ended with %v", old.Crashed())
	}

	check(t, old.Stop(testContext(t)))
	old.Binary = u.current
	check(t, old.Start())
	_, err := n.Run(testContext(t), "init")
	check(t, err)
	if s := u.status(); len(s.Nodes) != 3 {
		t.Errorf("the cluster has %d nodes", len(s.Nodes))
	}
}

// The first node goes down as soon as there is a cluster, and is the only one that is up when init is run again.
func TestInitOnAnotherNodeIsKnownToTheFirst(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{})
	c.Kill()
	first, second := c.Node(0), c.Node(1)
	c.startEmpty(first, second)
	ctx, stop := context.WithCancel(testContext(t))
	var running sync.WaitGroup
	running.Go(func() { _, _ = second.Run(ctx, "init") }) // It may or may not end before its node does.
	for first.ID() == 0 && second.ID() == 0 && clock.Sleep(ctx, time.Millisecond) {
	}
	first.Kill()
	second.Kill()
	stop()
	running.Wait()

	check(t, first.Start())
	eventually(t, func() error {
		out, err := first.Run(testContext(t), "init")
		if err == nil {
			t.Fatalf("init has made a second cluster: %s", out)
		} else if !strings.Contains(err.Error(), "already") {
			return err
		}
		return nil
	})
}
