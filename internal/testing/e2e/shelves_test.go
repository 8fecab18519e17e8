package e2e

import (
	"fmt"
	"maps"
	"path/filepath"
	"testing"

	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
	"github.com/drover-kv/drover/internal/testing/release"
)

func hasShelves(t *testing.T, n *localcluster.Node) bool {
	files, _ := filepath.Glob(n.Dir + "/store/data/*.[tb][ra][as][ye]") // Trays and bases.
	on := metric(t, n, "drover_storage_on_shelves") == 1
	if len(files) > 0 && !on {
		t.Fatalf("%v says that it is not on shelves, and has %v", n, files)
	}
	return on
}

// The nodes ask for shelves all along.
//
//gate:disk
func TestShelvesWaitForTheUpgradeAndThenConvertUnderLoad(t *testing.T) {
	needsCores(t, 4)
	u := startUpgradeFrom(t, localtest.BinaryAt(t, release.Of(version.V0_4)), localcluster.Options{})
	u.putRandom(2048, 16<<10)
	for _, n := range u.Nodes() {
		n.Env = append(n.Env, "DROVER_LAYOUT=shelves", "DROVER_CONVERT=true")
	}
	u.installStopped()
	l, first := u.load(), u.Node(0)
	l.advances()
	for _, n := range u.Nodes() {
		if hasShelves(t, n) {
			t.Fatalf("%v is on shelves, before the finish", n)
		}
	}
	u.run("upgrade", "finish")

	u.install(u.current, first, u.Node(1))
	first.Kill() // It has hardly begun.
	first.Env = nil
	u.startNodes(first)
	l.advances()
	for i, n := range u.Nodes() {
		eventually(t, func() error {
			if left := metric(t, n, "drover_storage_unconverted_bytes"); left > 0 || hasShelves(t, n) != (i < 2) {
				return fmt.Errorf("%v has %v bytes to convert, or the wrong layout", n, left)
			}
			return nil
		})
	}
	u.sound()

	check(t, first.Stop(testContext(t)))
	before := readTree(t, first.Dir)
	first.Binary = u.old
	check(t, first.Start())
	u.exitsAsTooOld(first)
	if !maps.Equal(readTree(t, first.Dir), before) {
		t.Error("the old program has changed a directory that it cannot use")
	}
	u.install(u.current, first)
	l.finish()
}
