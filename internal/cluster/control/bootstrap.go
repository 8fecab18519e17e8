package control

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/coordinator"
	"github.com/drover-kv/drover/internal/cluster/membership"
)

// Init implements api.Cluster. It usually follows right after the nodes' start, so it
// gives this one and the others a while to read their disks.
func (c *Control) Init(ctx context.Context) (api.InitResult, error) {
	for began := time.Now(); c.hello().Token == 0 && time.Since(began) < joinTimeout && sleep(ctx, pollInterval); {
	}
	if err := c.claimBootstrap(); err != nil {
		return api.InitResult{}, err
	}
	others, err := c.bootstrap(ctx)
	if err != nil {
		c.joining.mu.Lock()
		defer c.joining.mu.Unlock()
		c.joining.bootstrapping = false
		return api.InitResult{}, err
	}
	return c.awaitInitialNodes(ctx, others)
}

// claimBootstrap is done before looking around. So of two Inits at once on nodes
// that list each other, at least one sees the other and gives up.
func (c *Control) claimBootstrap() error {
	const already = "this node already belongs to cluster %v: init is needed only once"
	if id := c.identity.Load(); id != nil {
		return api.Errorf(api.Refused, already, id.Cluster)
	}
	c.joining.mu.Lock()
	defer c.joining.mu.Unlock()
	switch {
	case c.joining.request == nil:
		return api.Errorf(api.Unavailable, "this node is still starting: try again")
	case c.joining.request.Cluster != 0:
		return api.Errorf(api.Refused, already, c.joining.request.Cluster)
	case c.joining.bootstrapping:
		return api.Errorf(api.Refused, "this node is already bootstrapping a cluster: see `drover status`")
	}
	c.joining.bootstrapping = true
	return nil
}

// bootstrap hands Join a new cluster, and returns the other nodes that are up.
func (c *Control) bootstrap(ctx context.Context) (others map[membership.Token]bool, err error) {
	others = map[membership.Token]bool{}
	for addr, h := range c.helloAllStarted(ctx) {
		switch {
		case h.Cluster != 0:
			return nil, api.Errorf(api.Refused, "%s already belongs to cluster %v, and this node will join it: init is needed only once", addr, h.Cluster)
		case h.Bootstrapping:
			return nil, api.Errorf(api.Refused, "%s is bootstrapping a cluster too: run init on one node only", addr)
		case h.Token == 0:
			return nil, api.Errorf(api.Unavailable, "%s is still starting, and may belong to a cluster: try again", addr)
		}
		others[h.Token] = true
	}
	select {
	case c.joining.bootstrapped <- wire.ClusterID(rand.Uint64() | 1):
		return others, nil
	case <-time.After(joinTimeout):
		return nil, api.Errorf(api.Refused, "this node is joining a cluster: see `drover status`")
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// helloAllStarted greets the join list, again and again while some are still starting.
func (c *Control) helloAllStarted(ctx context.Context) map[string]coordinator.Hello {
	for began := time.Now(); ; {
		hellos, starting := c.helloAll(ctx, c.cfg.Join), false
		for _, h := range hellos {
			starting = starting || h.Token == 0
		}
		if !starting || time.Since(began) > joinTimeout || !sleep(ctx, pollInterval) {
			return hellos
		}
	}
}

// awaitInitialNodes waits for the other nodes to join and to take their replicas.
func (c *Control) awaitInitialNodes(ctx context.Context, others map[membership.Token]bool) (api.InitResult, error) {
	ctx, cancel := context.WithTimeout(ctx, initTimeout)
	defer cancel()
	for sleep(ctx, pollInterval) {
		s, err := c.Status(ctx)
		if err != nil || s.Stale != "" || s.Ranges == 0 || s.Unavailable > 0 {
			continue
		}
		r := c.MemberList()
		for token := range others {
			if _, joined := r.ByToken(token); joined {
				delete(others, token)
			}
		}
		if len(others) == 0 && len(s.Nodes) == len(r.Members) && (s.Settled() || len(s.Nodes) < ranges.Copies) {
			return api.InitResult{Cluster: s.Cluster, Nodes: len(s.Nodes)}, nil
		}
	}
	return api.InitResult{}, api.Errorf(api.Refused, "the cluster was bootstrapped, but its nodes have not all joined and taken their replicas: see `drover status` and their logs")
}
