package control

import (
	"context"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/coordinator"
	"github.com/drover-kv/drover/internal/cluster/rpc"
)

// Upgrade implements api.Cluster.
func (o *Operator) Upgrade(ctx context.Context) (api.Upgrade, error) {
	s, err := o.Status(ctx)
	if err != nil {
		return api.Upgrade{}, err
	}
	u := api.Upgrade{Version: s.Version, Target: s.Version}
	for _, n := range s.Nodes {
		if n.State != api.Removed {
			u.Nodes = append(u.Nodes, api.NodeVersion{ID: n.ID, Addr: n.Addr, Version: n.Version})
		}
	}
	var calls errgroup.Group
	for i := range u.Nodes {
		calls.Go(func() error {
			n := &u.Nodes[i]
			if h, err := rpc.Call(ctx, o.agent.rpc, o.agent.peer(n.ID), callHello, o.agent.greeting(), joinTimeout); err == nil {
				n.Version, n.Answers = h.Version, true
			}
			return ctx.Err()
		})
	}
	err = calls.Wait()
	for _, n := range u.Nodes {
		u.Target = max(u.Target, n.Version)
	}
	u.Blocked = whyBlocked(u)
	return u, err
}

// whyBlocked says which nodes keep an upgrade from being finished, and what to do about them.
func whyBlocked(u api.Upgrade) string {
	if u.Target == u.Version {
		return ""
	}
	var old, silent, reasons []string
	for _, n := range u.Nodes {
		if !n.Answers {
			silent = append(silent, n.ID.String())
		} else if n.Version < u.Target {
			old = append(old, n.ID.String())
		}
	}
	if len(old) > 0 {
		reasons = append(reasons, fmt.Sprintf("an old version still runs on %s: restart each with %v", strings.Join(old, ", "), u.Target))
	}
	if len(silent) > 0 {
		reasons = append(reasons, fmt.Sprintf("there is no answer from %s: start each with %v, or remove it with `drover drain`", strings.Join(silent, ", "), u.Target))
	}
	return strings.Join(reasons, "; ")
}

// FinishUpgrade implements api.Cluster, in three steps:
//
//  1. It asks every node that is not removed for its version. A refusal here changes nothing.
//  2. Each of them marks its data directory, so that no older binary will open it.
//  3. The coordinator raises the version in the member list, unless that has gained a node since.
//
// So every member runs a new binary, and always will, before any writes a new format. A node that
// goes back after step 1 fails step 2. A removed node that returns is marked or turned away by its
// handshakes. See journal/decisions/upgrades.md.
func (o *Operator) FinishUpgrade(ctx context.Context) (version.Version, error) {
	u, err := o.Upgrade(ctx)
	if err != nil {
		return 0, err
	}
	if u.Blocked != "" {
		return 0, api.Errorf(api.Refused, "cannot finish the upgrade to %v: %s", u.Target, u.Blocked)
	}
	raise := coordinator.RaiseRequest{Version: u.Target}
	if u.Target > u.Version {
		// Without a planner the marks would bar the way back, and the version could not rise.
		if _, err := onPlanner(ctx, o.agent, callSettings, rpc.None{}); err != nil {
			return 0, err
		}
		var calls errgroup.Group
		for _, n := range u.Nodes {
			raise.Marked = append(raise.Marked, n.ID)
			calls.Go(func() error {
				if _, err := rpc.Call(ctx, o.agent.rpc, o.agent.peer(n.ID), callMark, u.Target, plannerTimeout); err != nil {
					return api.Errorf(api.Refused, "the upgrade is not finished, though some nodes can no longer go back: see that %v runs %v, and finish again (%v)", n.ID, u.Target, err)
				}
				return nil
			})
		}
		if err := calls.Wait(); err != nil {
			return 0, err
		}
	}
	_, err = onPlanner(ctx, o.agent, callRaise, raise)
	return u.Target, err
}
