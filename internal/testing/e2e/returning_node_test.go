package e2e

import (
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// A node is down while its two peers are replaced by new machines. It returns with its directory, its address
// and its flags as they were, and the new nodes can reach it. It is a voter of every range, and must count as one.
func TestANodeThatWasDownWhileItsPeersWereReplacedComesBack(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{})
	c.run("put", "k", "v")
	join, away, old := strings.Join(c.Addrs(), ","), c.Node(2), c.Nodes()[:2]
	check(t, away.Stop(testContext(t)))
	added, err := c.Add(testContext(t), 2)
	check(t, err)
	eventually(t, func() error {
		_, err := c.Run(testContext(t), "drain", old[0].ID().String(), old[1].ID().String(), "--wait")
		return err
	})
	for _, n := range old {
		check(t, n.Stop(testContext(t)))
	}

	// Node.Start would put the new nodes on its --join list.
	back := exec.CommandContext(t.Context(), away.Binary, "node", "--dir", away.Dir, "--memory", "512MiB",
		"--listen", away.Listen, "--resp", away.RESP, "--http", away.HTTP, "--join", join)
	check(t, back.Start())
	t.Cleanup(func() { _ = back.Wait() })
	if _, err := added[0].Run(testContext(t), "wait", "--timeout", "30s"); err != nil {
		t.Errorf("the node has not come back: %v", err)
	}

	added[1].Kill()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	for db := c.dial(added[0]); ; {
		if _, _, err := db.Get(ctx, []byte("k")); err == nil {
			break
		} else if ctx.Err() != nil {
			t.Fatalf("two of three voters are up and connected, and yet: %v", err)
		}
	}
}
