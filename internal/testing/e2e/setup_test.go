package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

func TestAClusterOfOneNodeHasNothingToWaitFor(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 1})
	c.run("split", "b", "c")
	c.run("wait", "--even", "--timeout", "1m")
	if s, text := c.status(), c.run("status"); s.Moves.Remaining != 0 || s.UnderReplicated != 4 || !strings.Contains(text, "fewer than three nodes") {
		t.Errorf("the status is %+v, and reads:\n%s", s, text)
	}
}

func TestANodeWithAnOddZoneSaysSoAndExits(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 3, Peak: 7, Zones: []string{"a", "b", "c", "a ", "", "A", "a\tb"}})
	_, err := c.Add(testContext(t), 1)
	check(t, err)
	eventually(t, func() error {
		if nodes := c.status().Nodes; len(nodes) != 4 || nodes[3].Zone != "a" {
			return fmt.Errorf("the nodes are %+v", nodes)
		}
		return nil
	})
	for _, want := range []string{"has no --zone", "only in case", "control character"} {
		_, _ = c.Add(testContext(t), 1) // It may exit before it is seen to have started.
		n := c.Node(len(c.Nodes()) - 1)
		select {
		case <-n.Exited():
		case <-testContext(t).Done():
		}
		if n.Running() || !strings.Contains(n.LastWords(), want) {
			t.Errorf("a node in zone %q said: %s", n.Zone, n.LastWords())
		}
		n.Zone = "b"
		c.startNodes(n)
	}
}

func TestInitIsRefusedIfTheFirstNodeLacksItsZone(t *testing.T) {
	needsCores(t, 2)
	c, err := localcluster.Start(testContext(t), localcluster.Options{Dir: t.TempDir(), Binary: localtest.Binary(t), Nodes: 3, Zones: []string{"", "b", "c"}})
	if err == nil {
		check(t, c.Close())
	}
	if err == nil || !strings.Contains(err.Error(), "has no --zone") {
		t.Errorf("founding the cluster ended in %v", err)
	}
}
