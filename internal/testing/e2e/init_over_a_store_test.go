package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// A node whose identity.json is damaged still has its cluster's roster.json and all its data. It tells the
// operator to run `drover init`. That must be refused: `drover recover` never uses the files of another cluster.
func TestInitIsRefusedOnANodeThatHasAClustersFiles(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 1})
	n := c.Node(0)
	c.run("put", "k", "v")
	id := n.ID()
	check(t, n.Stop(testContext(t)))
	path := filepath.Join(n.Dir, "identity.json")
	content, err := os.ReadFile(path)
	check(t, err)
	content[len(content)/2] ^= 1
	check(t, os.WriteFile(path, content, 0o600))
	check(t, n.Start())

	_, err = c.Run(testContext(t), "status")
	t.Log(err)
	if out, err := c.Run(testContext(t), "init"); err == nil {
		t.Errorf("init has made a second cluster: %s", out)
	}
	out, err := c.Run(testContext(t), "recover", lostFlag(id), "--yes")
	t.Log(out, err)
	if err != nil {
		out, err = c.Run(testContext(t), "recover", "--yes")
		t.Log(out, err)
	}
	c.prints("v", "get", "k")
}
