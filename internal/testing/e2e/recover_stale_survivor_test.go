package e2e

import (
	"errors"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// One of the first three nodes is down while the cluster grows by two. The other two of the three are then lost.
// The operator follows recovering.md: every other node is started with its directory, and `drover recover` is
// run with the usual --addr list, of which only the node that was down answers. That node has never heard of the
// two new ones, which are up, can reach it, and hold every acknowledged write.
func TestRecoverFindsTheSurvivorsThatJoinedWhileItsNodeWasDown(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{})
	first := strings.Join(c.Addrs(), ",")
	away, lost := c.Node(2), c.Nodes()[:2]
	c.run("set", "dead-after", "3s")
	old := c.fill(1, 1)
	c.run("verify")

	check(t, away.Stop(testContext(t)))
	added, err := c.Add(testContext(t), 2)
	check(t, err)
	eventually(t, func() error {
		if s := c.status(); !s.Even || slices.ContainsFunc(s.Nodes, func(n api.Node) bool { return n.ID == away.ID() && n.Replicas > 0 }) {
			return errors.New("the node that is down has not been replaced")
		}
		return nil
	})
	want := dataset{}
	for key := range old {
		want[key] = "written while one node was down"
	}
	c.store(want)
	c.run("verify") // Every range has a replica on a new node, and that has applied every write.
	before := c.ranges()
	for _, n := range lost {
		n.Kill()
	}

	// Node.Start would put the new nodes on its --join list.
	back := exec.CommandContext(t.Context(), away.Binary, "node", "--dir", away.Dir, "--memory", "512MiB",
		"--listen", away.Listen, "--resp", away.RESP, "--http", away.HTTP, "--join", first)
	check(t, back.Start())
	t.Cleanup(func() { _ = back.Wait() })
	time.Sleep(10 * time.Second) // Ample time for the three survivors to find each other.

	var working []api.Range // The two new nodes are a majority of these.
	for _, r := range before {
		if onNew := slices.DeleteFunc(r.Replicas, func(rep api.Replica) bool { return !slices.Contains(added, c.ByID(rep.Node)) }); len(onNew) == 2 {
			_, _, err := c.dial(added...).Get(testContext(t), []byte(r.Start))
			check(t, err)
			working = append(working, r)
		}
	}

	out, err := c.Run(testContext(t), "recover", "--addr", first, lostFlag(lost[0].ID(), lost[1].ID()), "--yes")
	t.Logf("%.300s\n%v", out, err)
	if err != nil {
		return // A refusal loses nothing.
	}
	time.Sleep(3 * time.Second)
	db, stale := c.dial(away), 0
	for key, value := range want {
		got, _, err := db.Get(testContext(t), []byte(key))
		check(t, err)
		if string(got) != value {
			stale++
		}
	}
	if stale > 0 {
		t.Errorf("%d of %d keys have lost a write that a running node had applied", stale, len(want))
	}
	after := c.ranges("--addr", first)
	if replaced := slices.DeleteFunc(slices.Clone(working), func(r api.Range) bool {
		return slices.ContainsFunc(after, func(now api.Range) bool { return now.ID == r.ID })
	}); len(replaced) > 0 {
		t.Errorf("%d of the %d ranges that were serving have been replaced", len(replaced), len(working))
	}
}
