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

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/disk/identity"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

// An upgrade is a cluster that the previous release has bootstrapped. Its commands are those of this build.
type upgrade struct {
	cluster
	old, current string // The programs.
}

func startUpgrade(t *testing.T, nodes int) upgrade {
	return startUpgradeFrom(t, localtest.OldBinary(t), localcluster.Options{Nodes: nodes})
}

func startUpgradeFrom(t *testing.T, old string, opts localcluster.Options) upgrade {
	opts.Prepare = func(n *localcluster.Node) error {
		n.Binary = old
		return nil
	}
	return upgrade{start(t, opts), old, localtest.Binary(t)}
}

// installStopped is the upgrade from a release that cannot run beside this build.
func (u upgrade) installStopped() {
	u.t.Helper()
	for _, n := range u.Nodes() {
		n.Kill()
		n.Binary = u.current
	}
	u.startNodes(u.Nodes()...)
	u.wait()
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

// exitsAsTooOld waits for n, which was started with the old program, to give up.
func (u upgrade) exitsAsTooOld(n *localcluster.Node) {
	u.t.Helper()
	u.exitsWith(n, "install "+version.Binary.String())
}

func (u upgrade) exitsWith(n *localcluster.Node, advice string) {
	u.t.Helper()
	select {
	case <-n.Exited():
	case <-testContext(u.t).Done():
		u.t.Fatalf("%v goes on", n)
	}
	if err := n.Crashed(); err == nil || !strings.Contains(err.Error(), advice) {
		u.t.Errorf("%v ended with %v", n, err)
	}
	if aside, _ := filepath.Glob(filepath.Join(n.Dir, "set-aside-*")); len(aside) > 0 {
		u.t.Errorf("%v has set its store aside", n)
	}
}

//gate:race
//gate:disk
func TestAnUpgradeUnderLoadCanGoBackUntilItIsFinished(t *testing.T) {
	needsCores(t, 4)
	u := startUpgrade(t, 3)
	l, first := u.load(), u.Node(0)
	u.prints("already at version "+version.Previous.String(), "upgrade", "finish")

	u.install(u.current, u.others(first)...)
	u.cannotFinish("an old version still runs on n1")
	u.install(u.current, first)
	l.advances()
	u.prints(version.Previous.String()+", with an unfinished upgrade", "status")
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

//gate:race
func TestANodeThatMissedAnUpgradeMustCatchUpBeforeItReturns(t *testing.T) {
	needsCores(t, 2)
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

// One node cannot write its mark, and then goes back. The others are marked, but must go on serving with it.
//
//gate:race
func TestAFinishThatFailsHalfwayLeavesTheOldVersionInForce(t *testing.T) {
	needsCores(t, 2)
	u := startUpgrade(t, 3)
	unmarked, marked := u.Node(0), u.Node(1)
	u.install(u.current, u.Nodes()...)
	obstacle := filepath.Join(unmarked.Dir, "identity.json.new")
	check(t, os.Mkdir(obstacle, 0o700))
	u.cannotFinish("some nodes can no longer go back")
	check(t, os.Remove(obstacle))

	u.install(u.old, unmarked)
	u.cannotFinish("an old version still runs")
	marked.Kill()
	marked.Binary = u.old
	check(t, marked.Start())
	u.exitsAsTooOld(marked)
	u.run("put", "k", "v") // This needs the old node and a marked one.

	u.install(u.current, marked, unmarked)
	u.prints("now at version", "upgrade", "finish")
	u.sound()
}

// A peer that has heard of a finish may send new formats before the member list arrives.
func TestAHandshakeMarksANewNodeAndEndsAnOldOne(t *testing.T) {
	u := startUpgrade(t, 1)
	n := u.Node(0)
	greet := func() {
		id, err := identity.Read(n.Dir)
		check(t, err)
		peer := transport.NewPeers(transport.PeerConfig{
			Self:    transport.Identity{Cluster: id.Cluster, Node: id.Node + 1},
			Address: func(ranges.NodeID) (string, bool) { return n.Listen, true },
			Versions: func() wire.Versions {
				return wire.Versions{Binary: version.Binary, Cluster: version.Binary, Revision: version.Formats}
			},
		})
		// The node refuses a peer without a history, but only after it has taken in the versions.
		if _, err := peer.DialSnapshot(testContext(t), id.Node); err == nil {
			t.Fatal("the node took a stranger for a peer")
		}
	}
	greet()
	u.exitsAsTooOld(n)

	n.Binary = u.current
	u.startNodes(n)
	greet()
	if id, err := identity.Read(n.Dir); err != nil || id.OldestBinary != version.Binary {
		t.Errorf("after the handshake the directory is marked for %v: %v", id.OldestBinary, err)
	}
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
