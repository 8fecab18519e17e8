package e2e

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/disk/identity"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

// An upgrade is a cluster that 0.1.0 has bootstrapped. Its commands are those of this build.
type upgrade struct {
	cluster
	old, current string // The programs.
}

func startUpgrade(t *testing.T, nodes int) upgrade {
	u := upgrade{old: localtest.OldBinary(t), current: localtest.Binary(t)}
	u.cluster = start(t, localcluster.Options{Nodes: nodes, Prepare: func(n *localcluster.Node) error {
		n.Binary = u.old
		return nil
	}})
	return u
}

// install restarts the nodes with a program, one at a time.
func (u upgrade) install(program string, nodes ...*localcluster.Node) {
	u.t.Helper()
	for _, n := range nodes {
		check(u.t, n.Stop(testContext(u.t)))
		n.Binary = program
		u.startNodes(n)
		u.wait()
	}
}

func (u upgrade) cannotFinish(why string) {
	u.t.Helper()
	if _, err := u.Run(testContext(u.t), "upgrade", "finish"); err == nil || !strings.Contains(err.Error(), why) {
		u.t.Fatalf("finish ended with %v; want a refusal with %q", err, why)
	}
}

// exitsAsTooOld starts n with the old program, unless it runs, and waits for it to give up.
func (u upgrade) exitsAsTooOld(n *localcluster.Node) {
	u.t.Helper()
	select {
	case <-n.Exited():
	case <-testContext(u.t).Done():
		u.t.Fatalf("%v goes on with the old program", n)
	}
	if err := n.Crashed(); err == nil || !strings.Contains(err.Error(), "install "+version.Binary.String()) {
		u.t.Errorf("%v ended with %v", n, err)
	}
	if aside, _ := filepath.Glob(filepath.Join(n.Dir, "set-aside-*")); len(aside) > 0 {
		u.t.Errorf("%v has set its store aside", n)
	}
}

func TestAnUpgradeUnderLoadCanGoBackUntilItIsFinished(t *testing.T) {
	u := startUpgrade(t, 3)
	l, first := u.load(), u.Node(0)
	u.prints("already at version 0.1.0", "upgrade", "finish")

	u.install(u.current, u.others(first)...)
	u.cannotFinish("an old version still runs on n1")
	u.install(u.current, first)
	l.advances()
	u.prints("0.1.0, with an unfinished upgrade", "status")
	u.install(u.old, u.Nodes()...)
	l.advances()
	u.install(u.current, u.Nodes()...)
	u.prints("now at version "+version.Binary.String(), "upgrade", "finish")
	want := fmt.Sprintf(`drover_version_info{cluster_version="%v",version="%v"}`, version.Binary, version.Binary)
	for _, n := range u.Nodes() {
		metric(t, n, want)
	}
	l.advances()

	check(t, first.Stop(testContext(t)))
	before := readTree(t, first.Dir)
	first.Binary = u.old
	check(t, first.Start())
	u.exitsAsTooOld(first)
	if !maps.Equal(readTree(t, first.Dir), before) {
		t.Error("the old program has changed a directory that it cannot use")
	}
	u.install(u.current, first)
	l.finishUnharmed()

	// The old command line, and the client in it, still work.
	u.Node(1).Binary = u.old
	for _, args := range [][]string{{"put", "k", "v"}, {"get", "k"}, {"scan", "a", "z"}, {"status"}, {"verify"}, {"upgrade"}} {
		_, err := u.Node(1).Run(testContext(t), args...)
		check(t, err)
	}
}

func TestANodeThatMissedAnUpgradeMustCatchUpBeforeItReturns(t *testing.T) {
	u := startUpgrade(t, 5)
	away, idle := u.Node(3), u.Node(4)
	u.run("put", "k", "v")
	u.run("drain", idle.ID().String(), "--wait")
	u.install(u.current, u.others(away, idle)...)
	away.Kill()
	u.cannotFinish("no answer from " + away.ID().String())
	u.run("set", "dead-after", "1s")
	u.run("drain", away.ID().String(), "--wait")
	u.run("set", "dead-after", "5m")
	u.run("upgrade", "finish")

	u.exitsAsTooOld(idle)
	check(t, away.Start())
	u.exitsAsTooOld(away)
	check(t, os.RemoveAll(idle.Dir))
	check(t, idle.Start())
	u.exitsAsTooOld(idle)

	away.Binary, idle.Binary = u.current, u.current
	u.startNodes(away, idle)
	u.run("drain", away.ID().String(), "--undo")
	u.sound()
	eventually(t, func() error {
		for _, n := range u.Nodes() {
			if id, err := identity.Read(n.Dir); err != nil || id.OldestBinary != version.Binary {
				return fmt.Errorf("%v is marked for %v: %v", n, id.OldestBinary, err)
			}
		}
		return nil
	})
}

func TestANewClusterHasTheVersionOfItsProgram(t *testing.T) {
	c := start(t, localcluster.Options{})
	c.prints("version "+version.Binary.String(), "--version")
	var u api.Upgrade
	check(t, json.Unmarshal([]byte(c.run("upgrade", "--json")), &u))
	if s := c.status(); s.Version != version.Binary || s.Nodes[2].Version != version.Binary || u.Target != u.Version || len(u.Nodes) != 3 {
		t.Errorf("the status is %+v, and the upgrade %+v", s, u)
	}
}

// readTree returns the content of each file under dir.
func readTree(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		files[path] = string(content)
		return err
	}))
	return files
}
