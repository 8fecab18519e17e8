package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// A restore sends the first keys of all ranges in one request, which a node refuses if it is over 1/64 of
// its --memory, or over 64 MiB. The same command then fails in the same way for ever.
func TestABackupWithLongRangeBoundariesRestoresIntoASmallNode(t *testing.T) {
	needsCores(t, 2)
	source := start(t, localcluster.Options{Nodes: 1})
	var keys []string
	for i := range 1500 {
		keys = append(keys, fmt.Sprintf("%04d/%s", i, strings.Repeat("x", 2000)))
	}
	file := filepath.Join(t.TempDir(), "keys")
	check(t, os.WriteFile(file, []byte(strings.Join(keys, "\n")), 0o600))
	source.run("split", "--file", file)
	source.run("put", "k", "v")
	url := "file://" + t.TempDir()
	source.run("backup", "--to", url)
	source.Kill()

	c := source.another(localcluster.Options{Nodes: 1, Flags: []string{"--memory", "128MiB"}})
	c.prints("is sound", "restore", "--from", url, "--check")
	c.run("restore", "--from", url)
	c.contents().mustEqual(t, dataset{"k": "v"})
}
