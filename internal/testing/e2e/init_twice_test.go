package e2e

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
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

// A wiped node cannot tell a cluster that is down from machines that have not been set up yet. Nor can two.
func TestInitNeedsEveryListedNode(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{})
	c.Kill()
	for i, n := range c.Nodes()[:2] {
		c.startEmpty(n)
		out, err := n.Run(testContext(t), "init")
		if err == nil {
			t.Fatalf("init has made a second cluster: %s", out)
		}
		_, advice := n.Run(testContext(t), "status")
		for _, silent := range c.Nodes()[i+1:] {
			if text := silent.Listen + " does not answer"; !strings.Contains(err.Error(), text) || !strings.Contains(fmt.Sprint(advice), text) {
				t.Errorf("init ended with %v, and status with %v", err, advice)
			}
		}
		log, err := os.ReadFile(n.LogFile)
		check(t, err)
		if all := fmt.Sprint(advice, string(log)); strings.Contains(all, "drover init") {
			t.Errorf("%v advises init: %s", n, all)
		}
	}
	c.startEmpty(c.Node(2))
	c.run("init")
}

// The first node founds a cluster with a list of its own, and is down when the others start.
func TestInitIsRefusedWhileTheFirstListedNodeIsDown(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{})
	c.Kill()
	first, others := c.Node(0), c.others(c.Node(0))
	first.Flags = []string{"--join", first.Listen}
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

// The old node could not join the new cluster, and so would never know of it.
func TestInitIsRefusedBesideAnOlderNode(t *testing.T) {
	needsCores(t, 2)
	u := startUpgrade(t, 3)
	u.Kill()
	old, n := u.Node(0), u.Node(1)
	n.Binary, u.Node(2).Binary = u.current, u.current
	u.startEmpty(u.Nodes()...)
	if out, err := n.Run(testContext(t), "init"); err == nil || !strings.Contains(err.Error(), old.Listen+" runs version 0.5.0, and could not join") {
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
	c.startEmpty(c.Nodes()...)
	ctx, stop := context.WithCancel(testContext(t))
	var running sync.WaitGroup
	running.Go(func() { _, _ = second.Run(ctx, "init") }) // It may or may not end before its node does.
	for first.ID() == 0 && second.ID() == 0 && clock.Sleep(ctx, time.Millisecond) {
	}
	first.Kill()
	second.Kill()
	c.Node(2).Kill()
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
