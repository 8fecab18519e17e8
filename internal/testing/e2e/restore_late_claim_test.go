package e2e

import (
	"context"
	"encoding/json"
	"net"
	"strconv"
	"testing"

	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/backup/worker"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/rpc"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// The network has held up the first try of a restore's first call, which arrives after the restore has returned.
func TestALateClaimDoesNotReviveARestore(t *testing.T) {
	needsCores(t, 2)
	url := "file://" + t.TempDir()
	source := start(t, localcluster.Options{Nodes: 1})
	source.run("put", "a", "from the backup")
	var backup struct{ ID archive.ID }
	check(t, json.Unmarshal([]byte(source.run("backup", "--to", url, "--json")), &backup))
	c := source.another(localcluster.Options{Nodes: 1})
	c.run("restore", "--from", url)
	c.run("put", "a", "from a client")

	caller := rpc.NewNode(func(ctx context.Context, addr string) (net.Conn, error) { return transport.DialControl(ctx, addr, nil) })
	defer caller.Close()
	id, err := strconv.ParseUint(c.status().Cluster, 16, 64)
	check(t, err)
	caller.Identify(wire.ClusterID(id), 0)
	claim := worker.RestoreChange{New: worker.Restore{Backup: backup.ID, Run: 1}}
	_, err = rpc.Call(testContext(t), caller, rpc.Peer{Node: c.Node(0).ID(), Addr: c.Node(0).Listen}, worker.SwapRestore, claim, hangTimeout)
	if api.CodeOf(err) != api.Refused {
		t.Errorf("the late claim ended with %v", err)
	}
	if restoring := c.status().Restoring; restoring != "" {
		t.Errorf("the status shows an unfinished restore of %s", restoring)
	}
	c.refuses("not empty", "restore", "--from", url)
	c.prints("from a client", "get", "a")
}
