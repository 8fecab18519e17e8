package e2e

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/disk/identity"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// backUp copies a node's directory, and returns what puts the copy back.
func backUp(t *testing.T, dir string) (restore func()) {
	t.Helper()
	backup := t.TempDir()
	check(t, os.CopyFS(backup, os.DirFS(dir)))
	return func() {
		t.Helper()
		check(t, os.RemoveAll(dir))
		check(t, os.CopyFS(dir, os.DirFS(backup)))
	}
}

func flipBytes(t *testing.T, pattern string) {
	t.Helper()
	files, _ := filepath.Glob(pattern)
	if len(files) == 0 {
		t.Fatalf("nothing matches %s", pattern)
	}
	for _, file := range files {
		content, err := os.ReadFile(file)
		check(t, err)
		for i := 40; i < len(content); i += 500 {
			content[i] ^= 0x10
		}
		check(t, os.WriteFile(file, content, 0o600))
	}
}

func removeFiles(t *testing.T, pattern string) {
	t.Helper()
	files, _ := filepath.Glob(pattern)
	if len(files) == 0 {
		t.Fatalf("nothing matches %s", pattern)
	}
	for _, file := range files {
		check(t, os.RemoveAll(file))
	}
}

// replaced waits until n is a new store, and its old one's replicas are gone.
// dead-after is far longer than this waits.
func (c cluster) replaced(n *localcluster.Node, old ranges.NodeID) {
	c.t.Helper()
	eventually(c.t, func() error {
		if id := n.ID(); id == old || id == 0 {
			return errors.Join(fmt.Errorf("%v is still store %v", n, id), n.Crashed())
		}
		s := c.status()
		for _, r := range append(c.ranges(), *cmp.Or(s.SystemRange, new(api.Range))) {
			if slices.ContainsFunc(r.Replicas, func(r api.Replica) bool { return r.Node == old }) {
				return fmt.Errorf("%v still has a replica on %v", r.ID, old)
			}
		}
		return nil
	})
}

func TestASpoiledDiskRejoinsAsANewStore(t *testing.T) {
	for name, spoil := range map[string]func(t *testing.T, dir string, restore func(part string)){
		"wiped":       func(t *testing.T, dir string, _ func(string)) { removeFiles(t, dir) },
		"old":         func(_ *testing.T, _ string, restore func(string)) { restore("") },
		"old log":     func(_ *testing.T, _ string, restore func(string)) { restore("store/log") },
		"no identity": func(t *testing.T, dir string, _ func(string)) { removeFiles(t, dir+"/identity.json") },
		"no log":      func(t *testing.T, dir string, _ func(string)) { removeFiles(t, dir+"/store/log/*") },
		"damaged log": func(t *testing.T, dir string, _ func(string)) { flipBytes(t, dir+"/store/log/*") },
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, localcluster.Options{})
			l, n := c.load(), c.Node(0)
			old := n.ID()
			check(t, n.Stop(testContext(t)))
			restores := map[string]func(){"": backUp(t, n.Dir), "store/log": backUp(t, n.Dir+"/store/log")}
			c.startNodes(n)
			l.advances()
			c.sound()
			check(t, n.Stop(testContext(t)))
			spoil(t, n.Dir, func(part string) { restores[part]() })
			check(t, n.Start())
			c.replaced(n, old)
			l.finish()
			if id, err := identity.Read(n.Dir + "/set-aside-1"); id.Node != old && name != "wiped" {
				t.Errorf("the old files were kept as %v: %v", id.Node, err)
			}
		})
	}
}

// The log holds all that a store has promised, so without its data it is still the same store.
//
//gate:race
func TestANodeKeepsItsIDThroughTheLossOfItsData(t *testing.T) {
	needsCores(t, 2)
	for name, spoil := range map[string]func(t *testing.T, data string){
		"no data":          func(t *testing.T, data string) { removeFiles(t, data) },
		"no tables":        func(t *testing.T, data string) { removeFiles(t, data+"/*.sst") },
		"no manifest":      func(t *testing.T, data string) { removeFiles(t, data+"/*anifest*") },
		"damaged manifest": func(t *testing.T, data string) { flipBytes(t, data+"/MANIFEST*") },
		"damaged tables":   func(t *testing.T, data string) { flipBytes(t, data+"/*.sst") },
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, localcluster.Options{})
			l, n := c.load(), c.Node(0)
			id := n.ID()
			check(t, n.Stop(testContext(t)))
			spoil(t, n.Dir+"/store/data")
			c.startNodes(n)
			c.found(n)
			c.sound()
			// The copies must be good enough to stand in for another node.
			c.Node(1).Kill()
			l.advances()
			c.startNodes(c.Node(1))
			l.finish()
			if _, err := os.Stat(n.Dir + "/set-aside-1"); n.ID() != id || err == nil {
				t.Errorf("%v was retired, and is now %v", id, n.ID())
			}
		})
	}
}

// A write is on A and B. A goes down, and B returns with a disk from before the
// write. B and C are a majority, and both lack it; but C saw B after the copy.
func TestAnOldDiskCannotOutvoteAnAcknowledgedWrite(t *testing.T) {
	for _, witness := range []string{"up first", "up late"} {
		t.Run(witness, func(t *testing.T) {
			cl := start(t, localcluster.Options{})
			a, b, c := cl.Node(0), cl.Node(1), cl.Node(2)
			cl.run("put", "k", "old")
			old := b.ID()
			check(t, b.Stop(testContext(t)))
			restore := backUp(t, b.Dir)
			cl.startNodes(b)
			a.Kill()
			cl.run("put", "seen", "C has heard B's next boot")
			cl.startNodes(a)
			check(t, c.Stop(testContext(t)))
			cl.run("put", "k", "new")
			cl.Kill()

			check(t, b.LoseToken()) // Or that would show it first.
			restore()
			if witness == "up late" {
				cl.startNodes(b)
			}
			cl.startNodes(c)
			if witness == "up first" {
				check(t, b.Start())
			}
			db := cl.dial(c)
			eventually(t, func() error {
				if got, _, err := db.Get(testContext(t), []byte("k")); !errors.Is(err, client.ErrNotApplied) {
					t.Fatalf("without A, k reads as %q, %v", got, err)
				} else if b.ID() == old {
					return errors.New("B has not retired")
				}
				return nil
			})
			cl.startNodes(a)
			cl.replaced(b, old)
			cl.sound()
			cl.prints("new", "get", "k")
		})
	}
}

func TestACloneLeavesItsRunningOriginalAlone(t *testing.T) {
	c := start(t, localcluster.Options{Peak: 4, Prepare: func(n *localcluster.Node) error {
		if n.Index < 3 {
			return nil
		}
		return os.Rename(filepath.Join(filepath.Dir(n.Dir), "clone"), n.Dir)
	}})
	l, original := c.load(), c.Node(0)
	id := original.ID()
	check(t, original.Stop(testContext(t)))
	check(t, os.CopyFS(filepath.Join(c.Dir(), "clone"), os.DirFS(original.Dir)))
	c.startNodes(original)
	added, err := c.Add(testContext(t), 1)
	check(t, err)
	c.wait("--even")
	l.finish()
	if added[0].ID() == id || original.ID() != id || strings.Count(c.run("status"), " live") != 4 {
		t.Errorf("the original is %v and the clone %v:\n%s", original.ID(), added[0].ID(), c.run("status"))
	}
}

// A snapshot of a running machine has the right boot, and only its log is short.
func TestACopyFromTheSameBootIsCaught(t *testing.T) {
	c := start(t, localcluster.Options{})
	l, n := c.load(), c.Node(1)
	old := n.ID()
	n.Pause()
	l.advances() // By now its last writes have reached the files.
	restore := backUp(t, n.Dir)
	n.Resume()
	c.sound()
	c.Node(0).Kill()
	l.advances() // The third node has now had heartbeats from n that report these writes.
	n.Kill()
	restore()
	check(t, n.Start())
	c.startNodes(c.Node(0))
	c.replaced(n, old)
	l.finish()
}
