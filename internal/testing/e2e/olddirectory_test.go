package e2e

import (
	"archive/zip"
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

const (
	// oldDirectory is the data directory of a cluster of one node, as 0.1.0 left it in a crash.
	// Half of its keys are in the engine's files, and half only in the Raft log.
	oldDirectory = "testdata/directory-0.1.0.zip"
	oldKeys      = 60
)

// oldValue returns values of all sizes, up to those that the engine keeps in files of their own.
func oldValue(i int) []byte { return bytes.Repeat([]byte{byte(i), 0xff}, 1<<(i%16)) }

// Unlike the other tests of upgrades, this one needs no git history.
func TestADirectoryOfTheFirstVersionOpens(t *testing.T) {
	archive, err := zip.OpenReader(oldDirectory)
	check(t, err)
	defer archive.Close()
	dir := t.TempDir()
	check(t, os.CopyFS(filepath.Join(dir, "node1"), archive))
	c := start(t, localcluster.Options{Dir: dir, Nodes: 1})

	holdsAll := func() {
		db := c.dial(c.Nodes()...)
		for i := range oldKeys {
			value, found, err := db.Get(testContext(t), []byte(key(i)))
			if deleted := i%7 == 0; err != nil || found == deleted || (found && !bytes.Equal(value, oldValue(i))) {
				t.Errorf("%s has %d bytes; found %v, %v", key(i), len(value), found, err)
			}
		}
	}
	holdsAll()
	c.prints("1h", "set")
	if s := c.status(); s.Version != version.V0_1 || s.Nodes[0].ID != 1 || s.Nodes[0].Damage.Count > 0 {
		t.Errorf("the status is %+v", s)
	}
	c.run("upgrade", "finish")
	check(t, c.Node(0).Restart(testContext(t)))
	holdsAll()
	_, err = c.Add(testContext(t), 2)
	check(t, err)
	c.sound()
}
