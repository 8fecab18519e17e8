package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/identity"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// recoverOnlyNode spoils the files of a cluster's only node, and returns what `drover recover` then says.
func recoverOnlyNode(t *testing.T, spoil func(*localcluster.Node)) (cluster, error) {
	c := start(t, localcluster.Options{Nodes: 1})
	n := c.Node(0)
	c.run("put", "k", "v")
	id := n.ID()
	check(t, n.Stop(testContext(t)))
	spoil(n)
	check(t, n.Start())
	eventually(t, func() error {
		if _, err := c.Run(testContext(t), "init"); err == nil {
			t.Fatal("init has made a second cluster")
		}
		_, err := os.Stat(filepath.Join(n.Dir, "set-aside-1"))
		return err
	})
	_, err := c.Run(testContext(t), "recover", lostFlag(id), "--yes")
	return c, err
}

func TestARetiredStoreIsRecoveredDespiteItsRoster(t *testing.T) {
	needsCores(t, 2)
	for name, spoil := range map[string]func(*testing.T, *localcluster.Node){
		"no log, and a bad bit": func(t *testing.T, n *localcluster.Node) {
			check(t, os.RemoveAll(filepath.Join(n.Dir, "store", "log")))
			flipInRoster(t, n, `"version":`, 1)
		},
		"no identity, and no roster": func(t *testing.T, n *localcluster.Node) {
			check(t, os.Remove(filepath.Join(n.Dir, "identity.json")))
			check(t, os.Remove(filepath.Join(n.Dir, "roster.json")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, err := recoverOnlyNode(t, func(n *localcluster.Node) { spoil(t, n) })
			check(t, err)
			c.prints("v", "get", "k")
		})
	}
}

func TestARetiredStoreIsRecoveredWithoutAnyRoster(t *testing.T) {
	needsCores(t, 2)
	c, err := recoverOnlyNode(t, func(n *localcluster.Node) {
		for _, name := range []string{filepath.Join("store", "log"), "roster.json", "roster-copy.json"} {
			check(t, os.RemoveAll(filepath.Join(n.Dir, name)))
		}
	})
	if err != nil {
		t.Fatalf("the kept files cannot be recovered: %v", err)
	}
	c.prints("v", "get", "k")
}

// Only the kept store says whose the directory was. After the kill its list may be only in its log.
func TestAStoreIsRecoveredWithoutItsIdentityOrAnyRoster(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 1})
	n := c.Node(0)
	c.run("put", "k", "v")
	id := n.ID()
	c.Kill()
	for _, name := range []string{"identity.json", "roster.json", "roster-copy.json"} {
		check(t, os.Remove(filepath.Join(n.Dir, name)))
	}
	check(t, n.Start())
	eventually(t, func() error {
		if _, err := c.Run(testContext(t), "init"); err == nil {
			t.Fatal("init has made a second cluster")
		}
		_, err := os.Stat(filepath.Join(n.Dir, "set-aside-1"))
		return err
	})
	c.run("recover", lostFlag(id), "--yes")
	c.prints("v", "get", "k")
}

// The kept list is from before the others joined. Only the node's sightings still tell of them.
func TestAnOldKeptListDoesNotHideTheNodesThatWereSeen(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 1, Peak: 3})
	n, ctx := c.Node(0), testContext(t)
	c.run("put", "k", "v")
	check(t, n.Stop(ctx)) // That flushes.
	c.startNodes(n)
	others, err := c.Add(ctx, 2)
	check(t, err)
	ids := []ranges.NodeID{n.ID(), others[0].ID(), others[1].ID()}
	eventually(t, func() error {
		var saved struct {
			Body struct{ Seen identity.Sightings }
		}
		text, _ := os.ReadFile(filepath.Join(n.Dir, "sightings.json"))
		if json.Unmarshal(text, &saved) != nil || len(saved.Body.Seen) < 2 {
			return fmt.Errorf("the node has not saved its sightings: %s", text)
		}
		return nil
	})
	c.Kill()
	for _, name := range []string{filepath.Join("store", "log"), "roster.json", "roster-copy.json"} {
		check(t, os.RemoveAll(filepath.Join(n.Dir, name)))
	}
	check(t, n.Start())
	eventually(t, func() error {
		_, err := n.Run(ctx, "recover", lostFlag(ids[0]), "--yes")
		if err == nil {
			t.Fatal("two sound stores were barred, which nobody had named as lost")
		} else if !strings.Contains(err.Error(), "there is no answer from") {
			return err
		}
		return nil
	})
}
