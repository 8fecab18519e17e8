package e2e

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// rotRoster stops n, and flips one bit of its roster.json, in the byte that follows the first occurrence of before.
func (c cluster) rotRoster(n *localcluster.Node, before string, bit byte) {
	c.t.Helper()
	check(c.t, n.Stop(testContext(c.t)))
	path := filepath.Join(n.Dir, "roster.json")
	text, err := os.ReadFile(path)
	check(c.t, err)
	at := bytes.Index(text, []byte(before))
	if at < 0 {
		c.t.Fatalf("no %s in %s", before, text)
	}
	text[at+len(before)] ^= bit
	check(c.t, os.WriteFile(path, text, 0o600))
	c.t.Logf("%v now has %s", n, text)
}

func TestAFlippedBitInTheRosterDoesNotStopTheNodeForGood(t *testing.T) {
	needsCores(t, 2)
	for name, before := range map[string]string{"the name of the members": `"member`, "the cluster's version": `"cluster_version":"0.`} {
		t.Run(name, func(t *testing.T) {
			c := start(t, localcluster.Options{})
			c.wait()
			n := c.Node(2)
			c.rotRoster(n, before, 1)
			for range 3 { // As a supervisor would.
				check(t, n.Start())
				select {
				case <-n.Exited():
					t.Log(n.LastWords())
				case <-time.After(5 * time.Second):
					c.sound()
					return
				}
			}
			t.Error("the node exits at every start")
		})
	}
}

func TestAFlippedBitInOneRosterDoesNotSpread(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{})
	c.wait()
	versionOn := func(n *localcluster.Node) uint64 {
		list, err := membership.Load(n.Dir)
		check(t, err)
		return list.Version
	}
	for i := 0; versionOn(c.Node(2)) < 10; i++ {
		c.run("set", "dead-after", strconv.Itoa(10+i)+"m")
		time.Sleep(300 * time.Millisecond)
	}
	c.Node(0).Kill() // While there is no planner, the nodes ask each other for the list.
	c.Node(1).Kill()
	c.rotRoster(c.Node(2), `"version":`, 8) // 1x becomes 9x.
	c.startNodes(c.Nodes()...)
	c.wait()

	c.run("set", "dead-after", "7m")
	time.Sleep(5 * time.Second)
	for _, n := range c.Nodes() {
		list, err := membership.Load(n.Dir)
		check(t, err)
		if list.Values["dead-after"] != "7m" {
			t.Errorf("5 s after dead-after was set to 7m, %v has %s, in version %d of the list", n, list.Values["dead-after"], list.Version)
		}
	}
	c.pauseMoves() // Or the planner could move the range first.
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	added, err := c.Add(ctx, 1)
	check(t, err)
	c.run("split", "b", "c", "d", "e", "f", "g", "h")
	if out, err := c.Run(ctx, "move", c.ranges("--key", "h")[0].ID.String(), "--from", "n3", "--to", added[0].ID().String(), "--wait"); err != nil {
		status, _ := c.Run(testContext(t), "status")
		t.Errorf("a move to a new node: %v\n%s%s", err, out, status)
	}
}
