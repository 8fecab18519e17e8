package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// startWith starts a node with just the given flags. Node.Start would put all others on its --join list.
func startWith(t *testing.T, n *localcluster.Node, flags ...string) {
	t.Helper()
	args := []string{"node", "--dir", n.Dir, "--memory", "512MiB", "--listen", n.Listen, "--resp", n.RESP, "--http", n.HTTP}
	cmd := exec.CommandContext(t.Context(), n.Binary, append(args, flags...)...)
	check(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
}

// grownWhileAway returns a cluster that has grown by two nodes while one of its first three was down.
func grownWhileAway(t *testing.T) (c cluster, away *localcluster.Node, old, added []*localcluster.Node) {
	c = start(t, localcluster.Options{})
	away, old = c.Node(2), c.Nodes()[:2]
	c.run("put", "k", "old")
	check(t, away.Stop(testContext(t)))
	added, err := c.Add(testContext(t), 2)
	check(t, err)
	eventually(t, func() error {
		_, err := c.Run(testContext(t), "drain", away.ID().String(), "--wait")
		return err
	})
	c.run("put", "k", "new")
	c.wait("--even")
	c.run("verify")
	return c, away, old, added
}

// The node that is asked has been drained meanwhile, has only just started, and may have to retire its store.
func TestRecoverThroughANodeThatHasJustComeBackKeepsTheLatestWrites(t *testing.T) {
	needsCores(t, 2)
	t.Parallel()
	for name, spoil := range map[string]string{"intact": "nothing", "retired": filepath.Join("store", "log")} {
		t.Run(name, func(t *testing.T) {
			c, away, lost, added := grownWhileAway(t)
			named := lostFlag(lost[0].ID(), lost[1].ID())
			for _, n := range lost {
				n.Kill()
			}
			check(t, os.RemoveAll(filepath.Join(away.Dir, spoil)))
			startWith(t, away)
			eventually(t, func() error {
				_, err := c.Run(testContext(t), "recover", "--addr", away.Listen, named, "--yes")
				return err
			})
			for _, n := range append(added, away) {
				eventually(t, func() error {
					out, err := n.Run(testContext(t), "get", "k")
					if err == nil && out != "new\n" {
						t.Fatalf("%v gives %q", n, out)
					}
					return err
				})
			}
		})
	}
}

func TestRecoverAsksEveryAddressThatItIsGiven(t *testing.T) {
	needsCores(t, 2)
	c, away, lost, added := grownWhileAway(t)
	named, ids := lostFlag(lost[0].ID(), lost[1].ID()), []string{added[0].ID().String(), added[1].ID().String()}
	for _, n := range lost {
		n.Kill()
	}
	// At a new address, the others cannot find it.
	moved := &localcluster.Node{Binary: away.Binary, Dir: away.Dir, Listen: away.HTTP}
	startWith(t, moved)
	var plan string
	eventually(t, func() (err error) {
		_, err = c.Run(testContext(t), "set", "--addr", moved.Listen)
		return err
	})
	eventually(t, func() (err error) {
		plan, err = c.Run(testContext(t), "recover", "--addr", moved.Listen+","+added[0].Listen, named)
		return err
	})
	survivors, _, _ := strings.Cut(plan, "\n")
	if !strings.Contains(survivors, ids[0]) || !strings.Contains(survivors, ids[1]) {
		t.Errorf("the plan lacks one of %v:\n%s", ids, plan)
	}
}

// The first node of a cluster needs no --join list.
func TestARetiredStoreRejoinsWithoutAJoinList(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{})
	n := c.Node(0)
	id := n.ID()
	check(t, n.Stop(testContext(t)))
	check(t, os.RemoveAll(filepath.Join(n.Dir, "store", "log")))
	startWith(t, n)
	eventually(t, func() error {
		if !slices.ContainsFunc(c.status().Nodes, func(listed api.Node) bool { return listed.Addr == n.Listen && listed.ID != id }) {
			return errors.New("it has not joined again")
		}
		return nil
	})
	c.sound()
}

// retire stops a node, and starts it again without its log.
func retire(t *testing.T, n *localcluster.Node) {
	t.Helper()
	check(t, n.Stop(testContext(t)))
	check(t, os.RemoveAll(filepath.Join(n.Dir, "store", "log")))
	startWith(t, n)
}

// restartAway starts a node with no --join list, and returns once it runs its store.
func (c cluster) restartAway(n *localcluster.Node) {
	c.t.Helper()
	startWith(c.t, n)
	eventually(c.t, func() error {
		_, err := c.Run(testContext(c.t), "set", "--addr", n.Listen)
		return err
	})
}

// The newer nodes have only their kept files. They run no store, and so take no part in gossip.
func TestRecoverFindsNewerNodesThatHaveRetiredTheirStores(t *testing.T) {
	needsCores(t, 2)
	c, away, lost, added := grownWhileAway(t)
	named := lostFlag(lost[0].ID(), lost[1].ID())
	for _, n := range lost {
		n.Kill()
	}
	for _, n := range added {
		retire(t, n)
	}
	c.restartAway(away)
	eventually(t, func() error {
		_, err := away.Run(testContext(t), "recover", named, "--yes")
		return err
	})
	c.prints("new", "get", "k")
}

// The node that is asked has never heard of the newer ones, which are down. The operator's --addr has them.
func TestRecoverIsRefusedWhileAGivenAddressIsSilentAndUnknown(t *testing.T) {
	needsCores(t, 2)
	c, away, lost, added := grownWhileAway(t)
	named := lostFlag(lost[0].ID(), lost[1].ID())
	c.Kill()
	c.restartAway(away)
	c.refuses("leave it out of --addr", "recover", named, "--yes")

	c.startNodes(added...)
	eventually(t, func() error {
		_, err := c.Run(testContext(t), "recover", named, "--yes")
		return err
	})
	c.prints("new", "get", "k")
}

// The node that is asked has come back at another address. Neither it nor the command knows of the newer ones,
// so only the operator can tell that they are missing, from the plan.
func TestThePlanOfRecoverShowsThatItHasNotFoundASurvivor(t *testing.T) {
	needsCores(t, 2)
	c, away, lost, _ := grownWhileAway(t)
	named, id := lostFlag(lost[0].ID(), lost[1].ID()), away.ID()
	for _, n := range lost {
		n.Kill()
	}
	moved := &localcluster.Node{Binary: away.Binary, Dir: away.Dir, Listen: away.HTTP}
	c.restartAway(moved)
	eventually(t, func() error {
		plan, err := c.Run(testContext(t), "recover", "--addr", moved.Listen, named)
		if !strings.Contains(plan, "Survivors  "+id.String()+"\n") {
			return fmt.Errorf("the plan does not show that %v is all that it has found: %v\n%s", id, err, plan)
		}
		return nil
	})
}
