package control

import (
	"context"
	"time"

	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/rpc"
)

const (
	callTrust rpc.Method[api.TrustRequest, api.Trusted] = "trust"

	trustTimeout = 10 * time.Second // For a turn of the loop, and a sync.
)

// Trust implements api.Cluster. It asks the node itself, since the system range may be among those that wait.
func (o *Operator) Trust(ctx context.Context, req api.TrustRequest) (api.Trusted, error) {
	a := o.agent
	if err := a.ready(); err != nil {
		return api.Trusted{}, err
	}
	m, listed := a.MemberList().Member(req.Node)
	if !listed {
		return api.Trusted{}, api.Errorf(api.NotFound, "there is no node %v; `drover status` lists them", req.Node)
	}
	trusted, err := rpc.Call(ctx, a.rpc, a.peer(m.ID), callTrust, req, trustTimeout)
	switch {
	case err == nil:
		return trusted, nil
	case api.CodeOf(err) == api.Unavailable && a.runs(ctx, m.ID):
		return trusted, api.Errorf(api.Unavailable, "%v cannot be trusted yet; if that lasts, its log says why: %v", m.ID, err)
	}
	return trusted, api.Errorf(api.Refused, "%v must be running to be trusted; start it, and try again: %v", m.ID, err)
}

func (a *Agent) trustSelf(_ context.Context, req api.TrustRequest) (api.Trusted, error) {
	if req.Node != a.Self() {
		return api.Trusted{}, api.Errorf(api.Unavailable, "its address is that of %v", a.Self())
	}
	return a.host.Trust()
}
