package control

import (
	"context"
	"fmt"
	"sync"

	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/rpc"
	"github.com/drover-kv/drover/internal/net/certs"
)

const callRevoked rpc.Method[rpc.None, []certs.Revoked] = "revoked"

func (a *Agent) listRevoked(context.Context, rpc.None) ([]certs.Revoked, error) {
	return a.cfg.Keys.Revoked(), nil
}

// learnRevoked comes before a join. The members may remember lists that this node was never given, such as a former authority's.
func (a *Agent) learnRevoked(ctx context.Context, addr string) error {
	if a.cfg.Keys == nil {
		return nil
	}
	revoked, err := rpc.Call(ctx, a.rpc, rpc.Peer{Addr: addr}, callRevoked, rpc.None{}, joinTimeout)
	if err != nil {
		return fmt.Errorf("cannot learn which certificates are revoked: %w", err)
	}
	return a.cfg.Keys.Learn(revoked)
}

// learnRevokedAmidUpgrade follows a join, until the upgrade is finished. A member that came from before 0.4.0 remembers only what it has read since.
// One that cannot be asked does not keep the node out.
func (a *Agent) learnRevokedAmidUpgrade(ctx context.Context, list *membership.List) {
	if a.cfg.Keys == nil || list.ClusterVersion >= version.Binary {
		return
	}
	var calls sync.WaitGroup
	for addr, hello := range a.helloMembers(ctx, list) {
		if hello.Cluster != list.Cluster {
			continue
		}
		calls.Go(func() {
			if err := a.learnRevoked(ctx, addr); err != nil {
				a.cfg.Log.Warn("a member may know revocations that this node lacks", "member", hello.Node, "reason", err)
			}
		})
	}
	calls.Wait()
}
