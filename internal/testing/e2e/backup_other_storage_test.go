package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/backup/bucket/s3test"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// One node of four sees other storage at the backup's URL, as a new machine does on which the shared
// directory is not mounted. It leads no range. A backup may fail for that, but one that exits with 0 must be whole.
//
// The command picks a node at random for each small file, so the test takes many backups.
func TestABackupThatSucceedsHasItsManifestInTheSharedStorage(t *testing.T) {
	needsCores(t, 2)
	shared, private := s3test.Start(t), s3test.Start(t)
	c := start(t, localcluster.Options{Prepare: func(n *localcluster.Node) error {
		n.Env = shared.Env(n.String())
		if n.Index == 3 {
			n.Env = private.Env(n.String())
		}
		return nil
	}})
	c.fill(10, 10)
	c.pauseMoves() // As operating.md says to do before nodes are added.
	_, err := c.Add(testContext(t), 1)
	check(t, err)
	reader := c.another(usingS3(shared, localcluster.Options{Nodes: 1}))

	const backups = 60
	var succeeded int
	var broken []string
	for i := range backups {
		url := fmt.Sprintf("%s-%d", s3URL, i)
		if _, err := c.Run(testContext(t), "backup", "--to", url); err != nil {
			continue
		}
		succeeded++
		if _, err := reader.Run(testContext(t), "restore", "--from", url, "--check"); err != nil {
			broken = append(broken, err.Error())
		}
	}
	if len(broken) > 0 {
		t.Errorf("of %d backups %d exited with 0, and %d of those cannot be restored, such as:\n%s\n%s",
			backups, succeeded, len(broken), slices.Min(broken), slices.Max(broken))
	}
}
