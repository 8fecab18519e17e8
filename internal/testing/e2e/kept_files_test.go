package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/faultinject"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// A range moves to a node while another voter is away. After a restart only that voter tells of the
// range, and so nobody knows that the new voter's files, which are set aside, hold its last good copy.
func TestKeptFilesStayWhileARangeThatMayBeInThemIsDown(t *testing.T) {
	needsCores(t, 2)
	c := startFaulty(t, 3)
	c.pauseMoves()
	added, err := c.Add(testContext(t), 3)
	check(t, err)
	away, lost, last := added[0], added[1], added[2]
	move := func(from, to *localcluster.Node) {
		c.run("move", c.ranges()[0].ID.String(), "--from", from.ID().String(), "--to", to.ID().String(), "--wait")
	}
	move(c.Node(0), away)
	move(c.Node(1), lost)
	c.run("put", "k", "old")
	c.wait()
	check(t, away.Stop(testContext(t)))
	move(c.Node(2), last)
	c.run("put", "k", "new")
	eventually(t, func() error {
		if held := metric(t, c.Node(2), "drover_replicas"); held > 1 { // That is the system range's.
			return fmt.Errorf("%v still has %v replicas", c.Node(2), held)
		}
		return nil
	})
	check(t, c.Stop(testContext(t)))

	old := last.ID()
	check(t, os.WriteFile(filepath.Join(last.Dir, "identity.json"), []byte("#"), 0o644))
	c.proxies[last.Index].SetRoom(crampedDisk)
	c.startNodes(c.others(lost)...)
	eventually(t, func() error {
		if s := c.status(); s.Stale != "" || s.Unavailable == 0 || last.ID() == old || last.ID() == 0 {
			return fmt.Errorf("the status is %+v", s)
		}
		return nil
	})
	if slices.ContainsFunc(c.ranges()[0].Replicas, func(r api.Replica) bool { return r.Node == old }) {
		t.Log("the planner knows of the move, so this run shows less")
	}
	time.Sleep(6 * time.Second)
	c.proxies[last.Index].SetRoom(faultinject.Room{})
	out := c.run("recover", lostFlag(lost.ID(), old), "--yes")
	if !strings.Contains(out, "set-aside-1/data") || !strings.Contains(out, "LEFTOVER") {
		t.Errorf("the range was not rebuilt from the kept files, marked as such: %s", out)
	}
	c.prints("new", "get", "k")
}
