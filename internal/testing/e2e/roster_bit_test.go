package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// flipInRoster changes one bit of the byte that follows some text in the roster.json of a stopped node.
func flipInRoster(t *testing.T, n *localcluster.Node, after string, bit byte) {
	t.Helper()
	path := filepath.Join(n.Dir, "roster.json")
	content, err := os.ReadFile(path)
	check(t, err)
	at := bytes.Index(content, []byte(after))
	if at < 0 {
		t.Fatalf("%s has no %s", path, after)
	}
	content[at+len(after)] ^= bit
	check(t, os.WriteFile(path, content, 0o600))
}

// roster.json is only a copy, so one bad bit in it must not keep a node from running.
func TestABadBitInTheRosterDoesNotStopANode(t *testing.T) {
	needsCores(t, 2)
	for name, after := range map[string]string{"forgotten": `,"member`, "too old": `"cluster_version":"0.`} {
		t.Run(name, func(t *testing.T) {
			c := start(t, localcluster.Options{})
			n := c.Node(1)
			check(t, n.Stop(testContext(t)))
			flipInRoster(t, n, after, 1)
			check(t, n.Start())
			select {
			case <-n.Exited():
				t.Fatalf("the node exits: %s", n.LastWords())
			case <-time.After(5 * time.Second):
			}
			c.wait()
		})
	}
}

// One bad bit raises the version in one node's roster.json. Its peers take that list from it while there is no
// planner. From then on no node takes any list from a planner.
func TestABadBitInOneRosterDoesNotSpread(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{})
	c.fill(1, 1)
	bad := c.Node(1)
	for i := 0; ; i++ { // Until the version has two digits, so that one bit can turn 1x into 9x.
		if list, err := membership.Load(bad.Dir); err == nil && list.Version >= 10 {
			break
		}
		c.run("set", "dead-after", strconv.Itoa(10+i)+"m")
	}
	c.Kill()
	flipInRoster(t, bad, `"version":`, 8)
	c.startNodes(c.Nodes()...)
	c.wait()

	added, err := c.Add(testContext(t), 1)
	check(t, err)
	if _, err := c.Run(testContext(t), "wait", "--even", "--timeout", "45s"); err != nil {
		t.Errorf("the cluster cannot grow: %v\n%s", err, c.run("status"))
	}
	for _, n := range c.others(added...) {
		list, err := membership.Load(n.Dir)
		check(t, err)
		if _, listed := list.Member(added[0].ID()); !listed {
			t.Errorf("%v does not know the new node: its list has version %d", n, list.Version)
		}
	}
}

// A node that has lost both copies of its list is given another, also when all nodes start at once.
func TestANodeWithoutAnyRosterIsGivenOne(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{})
	c.run("put", "k", "v")
	c.Kill()
	n := c.Node(2)
	for _, name := range []string{"roster.json", "roster-copy.json"} {
		check(t, os.WriteFile(filepath.Join(n.Dir, name), []byte("{"), 0o600))
	}
	c.startNodes(c.Nodes()...)
	c.wait()
	eventually(t, func() error {
		_, err := membership.Load(n.Dir)
		return err
	})
	c.prints("v", "get", "k")
}
