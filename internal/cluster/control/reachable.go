package control

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/coordinator"
	"github.com/drover-kv/drover/internal/cluster/rpc"
	"github.com/drover-kv/drover/internal/net/effort"
)

// Unreachable reports whether other members fail to reach this node's --listen address. It takes two that say so,
// since one may have a fault of its own, and none that gets through. While the same one does, no other is asked.
func (a *Agent) Unreachable(ctx context.Context) bool {
	if a.ready() != nil {
		return false
	}
	if last := ranges.NodeID(a.reachedBy.Swap(0)); last != 0 {
		if reached, _ := a.reachedFrom(ctx, last); reached {
			return false
		}
	}
	asked := a.detourCandidates()
	failed := make([]bool, len(asked))
	var calls sync.WaitGroup
	for i, id := range asked {
		calls.Go(func() {
			reached, err := a.reachedFrom(rpc.As(ctx, effort.Guess), id)
			failed[i] = err == nil && !reached
		})
	}
	calls.Wait()
	return a.reachedBy.Load() == 0 && len(slices.DeleteFunc(failed, func(f bool) bool { return !f })) >= 2
}

// reachedFrom has a member call this node.
func (a *Agent) reachedFrom(ctx context.Context, id ranges.NodeID) (reached bool, err error) {
	hello, err := rpc.Call(ctx, a.rpc, a.peer(id), callDialAt, a.cfg.Contact.Addr, 3*helloTimeout)
	if err != nil || hello.Run != a.run {
		return false, err
	}
	if id != a.reporter.Planner() || a.reachedBy.Load() == 0 { // Every node asks the planner's, which has enough to do.
		a.reachedBy.Store(uint32(id))
	}
	return true, nil
}

// dialAt returns who answers at addr, or the zero Hello. It first opens a new connection, as a
// client would have to, since most firewalls spare those that are open.
func (a *Agent) dialAt(ctx context.Context, addr string) (coordinator.Hello, error) {
	if err := a.cfg.Budget.Spend(ctx, effort.Spare, effort.Dial); err != nil {
		return coordinator.Hello{}, err // The caller turns to a node with less to do.
	}
	dialing, cancel := context.WithTimeout(ctx, helloTimeout)
	defer cancel()
	conn, err := a.cfg.Dial(dialing, addr)
	if failure, ok := errors.AsType[*net.DNSError](err); ok && !failure.IsNotFound {
		return coordinator.Hello{}, err // This node's name servers are no evidence against the other.
	} else if err != nil {
		return coordinator.Hello{}, nil
	}
	conn.Close()
	hello, _ := a.helloAt(ctx, addr)
	return hello, nil
}
