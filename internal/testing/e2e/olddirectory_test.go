package e2e

import (
	"archive/zip"
	"bytes"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

const (
	// oldDirectory is the data directory of a cluster of one node, as 0.1.0 left it in a crash.
	oldDirectory = "testdata/directory-0.1.0.zip"
	oldKeys      = 60
)

var writeOldDirectory = flag.Bool("write-old-directory", false, "write "+oldDirectory+" with the program of that version")

// oldValue returns values of all sizes, up to those that the engine keeps in files of their own.
func oldValue(i int) []byte { return bytes.Repeat([]byte{byte(i), 0xff}, 1<<(i%16)) }

// Unlike the other tests of upgrades, this one needs no git history.
func TestADirectoryOfTheFirstVersionOpens(t *testing.T) {
	if *writeOldDirectory {
		makeOldDirectory(t)
	}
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

// makeOldDirectory leaves half of the keys in the engine's files, and half only in the Raft log.
func makeOldDirectory(t *testing.T) {
	c := cluster{localtest.Start(t, localcluster.Options{Binary: localtest.OldBinary(t), Nodes: 1}), t}
	c.run("set", "dead-after", "1h")
	for half := range 2 {
		db := c.dial(c.Nodes()...)
		for i := half; i < oldKeys; i += 2 {
			check(t, db.Put(testContext(t), []byte(key(i)), oldValue(i)))
			if i%7 == 0 {
				check(t, db.Delete(testContext(t), []byte(key(i))))
			}
		}
		_, err := db.Increment(testContext(t), []byte("counter"), 1)
		check(t, err)
		c.run("split", key(20+20*half))
		if half == 0 {
			check(t, c.Node(0).Restart(testContext(t)))
		}
	}
	c.Kill()
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	check(t, errors.Join(archive.AddFS(os.DirFS(c.Node(0).Dir)), archive.Close(), os.WriteFile(oldDirectory, packed.Bytes(), 0o644)))
}
