package e2e

import (
	"encoding/json"
	"testing"

	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/backup/worker"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

func backUpTo(c cluster, url string) archive.ID {
	var backup struct{ ID archive.ID }
	check(c.t, json.Unmarshal([]byte(c.run("backup", "--to", url, "--json")), &backup))
	return backup.ID
}

// The network has held up the first try of a restore's first call, which arrives after the restore has returned.
func TestALateClaimDoesNotReviveARestore(t *testing.T) {
	needsCores(t, 2)
	url := "file://" + t.TempDir()
	source := start(t, localcluster.Options{Nodes: 1})
	source.run("put", "a", "from the backup")
	id := backUpTo(source, url)
	c := source.another(localcluster.Options{Nodes: 1})
	c.run("restore", "--from", url)
	c.run("put", "a", "from a client")

	_, err := callWorker(c, worker.SwapRestore, worker.RestoreChange{New: worker.Restore{Backup: id, Run: 1, Gate: 1, Unproven: true}})
	if api.CodeOf(err) != api.Refused {
		t.Errorf("the late claim ended with %v", err)
	}
	if restoring := c.status().Restoring; restoring != "" {
		t.Errorf("the status shows an unfinished restore of %s", restoring)
	}
	c.refuses("not empty", "restore", "--from", url)
	c.prints("from a client", "get", "a")
}
