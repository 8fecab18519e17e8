package control_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/faultinject"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

func TestAGrowthAndARestartNeedNoNameServer(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute) // With the build.
	defer cancel()
	c := &cluster{T: t, ctx: ctx}
	server, err := faultinject.NewNameServer()
	c.must(err)
	defer server.Close()
	c.Cluster = localtest.Start(t, localcluster.Options{
		Binary: localtest.LabBinary(t), Peak: 5, Flags: []string{"--" + faultinject.NameServerFlag, server.LocalAddr().String()},
		Prepare: func(n *localcluster.Node) error {
			_, port, err := net.SplitHostPort(n.Listen)
			n.Advertise = fmt.Sprintf("node%d.test:%s", n.Index, port)
			return err
		},
	})
	c.through(c.Node(0))
	even := func(s api.Status) bool {
		return s.Even && !slices.ContainsFunc(s.Nodes, func(n api.Node) bool { return n.State != api.Live || n.Leaders == 0 })
	}
	c.must(c.admin.Split(ctx, keys(30)))
	c.await("even", even)
	c.must(c.admin.PauseMoves(ctx, true))
	added, err := c.Add(ctx, 2)
	c.must(err)

	server.Silent.Store(true)
	for _, n := range added { // They forget all that the server has told them.
		n.Kill()
		c.must(n.Start())
	}
	c.must(c.admin.PauseMoves(ctx, false))
	c.await("grown", even)
}
