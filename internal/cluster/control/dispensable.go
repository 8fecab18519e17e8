package control

import (
	"context"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/rpc"
)

// Dispensable reports whether the cluster can do without this node's data, so that the node may start with none and
// fetch it again. It is for a node that cannot open its store, and so asks another. It does not show that
// the files may be deleted: Operator.Superseded does.
func (a *Agent) Dispensable(ctx context.Context) bool {
	for id := range a.probeMembers(ctx) {
		if id == a.Self() {
			continue
		}
		// A node that is starting too, or runs version 0.1.0, cannot say.
		if yes, err := rpc.Call(ctx, a.rpc, a.peer(id), callDispensable, a.Self(), recoveryWait); err == nil {
			return yes
		}
	}
	return false
}

// judgeDispensable reports whether each range that node votes in has another leader, and two other voters on nodes that run
// with all their data. The node must also have been declared dead. Until then an operator may be about to bring it back, which costs no copying.
func (a *Agent) judgeDispensable(ctx context.Context, node ranges.NodeID) (bool, error) {
	if m, listed := a.MemberList().Member(node); !listed || !m.Dead {
		return false, nil
	}
	checks, ok := NewOperator(a).dependingOn(ctx, node, nil)
	whole := map[ranges.NodeID]bool{node: false}
	for _, k := range checks {
		others := 0
		for _, id := range k.waiting {
			if _, asked := whole[id]; !asked {
				waiting, err := rpc.Call(ctx, a.rpc, a.peer(id), callWaiting, rpc.None{}, checksumTime)
				whole[id] = err == nil && waiting == 0
			}
			if whole[id] {
				others++
			}
		}
		if others < 2 || k.Leader == node {
			return false, nil
		}
	}
	return ok, nil
}
