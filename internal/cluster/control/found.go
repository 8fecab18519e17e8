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
func (c *Control) Init(ctx context.Context) (api.Founded, error) {
	for began := time.Now(); c.hello().Token == 0 && time.Since(began) < joinTimeout && sleep(ctx, pollInterval); {
	}
	if err := c.claimFounding(); err != nil {
		return api.Founded{}, err
	}
	others, err := c.found(ctx)
	if err != nil {
		c.lobby.mu.Lock()
		defer c.lobby.mu.Unlock()
		c.lobby.founding = false
		return api.Founded{}, err
	}
	return c.awaitFounders(ctx, others)
}

// claimFounding is done before looking around. So of two Inits at once on nodes
// that list each other, at least one sees the other and gives up.
func (c *Control) claimFounding() error {
	const founded = "this node already belongs to cluster %v: init is needed only once"
	if id := c.identity.Load(); id != nil {
		return api.Errorf(api.Refused, founded, id.Cluster)
	}
	c.lobby.mu.Lock()
	defer c.lobby.mu.Unlock()
	switch {
	case c.lobby.applying == nil:
		return api.Errorf(api.Unavailable, "this node is still starting: try again")
	case c.lobby.applying.Cluster != 0:
		return api.Errorf(api.Refused, founded, c.lobby.applying.Cluster)
	case c.lobby.founding:
		return api.Errorf(api.Refused, "this node is already founding a cluster: see `drover status`")
	}
	c.lobby.founding = true
	return nil
}

// found hands Admit a new cluster, and returns the other nodes that are up.
func (c *Control) found(ctx context.Context) (others map[membership.Token]bool, err error) {
	others = map[membership.Token]bool{}
	for addr, h := range c.greetStarted(ctx) {
		switch {
		case h.Cluster != 0:
			return nil, api.Errorf(api.Refused, "%s already belongs to cluster %v, and this node will join it: init is needed only once", addr, h.Cluster)
		case h.Founding:
			return nil, api.Errorf(api.Refused, "%s is founding a cluster too: run init on one node only", addr)
		case h.Token == 0:
			return nil, api.Errorf(api.Unavailable, "%s is still starting, and may belong to a cluster: try again", addr)
		}
		others[h.Token] = true
	}
	select {
	case c.lobby.found <- wire.ClusterID(rand.Uint64() | 1):
		return others, nil
	case <-time.After(joinTimeout):
		return nil, api.Errorf(api.Refused, "this node is joining a cluster: see `drover status`")
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// greetStarted greets the join list, again and again while some are still starting.
func (c *Control) greetStarted(ctx context.Context) map[string]coordinator.Hello {
	for began := time.Now(); ; {
		hellos, starting := c.greet(ctx, c.cfg.Join), false
		for _, h := range hellos {
			starting = starting || h.Token == 0
		}
		if !starting || time.Since(began) > joinTimeout || !sleep(ctx, pollInterval) {
			return hellos
		}
	}
}

// awaitFounders waits for the other nodes to join and to take their replicas.
func (c *Control) awaitFounders(ctx context.Context, others map[membership.Token]bool) (api.Founded, error) {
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
			return api.Founded{Cluster: s.Cluster, Nodes: len(s.Nodes)}, nil
		}
	}
	return api.Founded{}, api.Errorf(api.Refused, "the cluster was founded, but its nodes have not all joined and taken their replicas: see `drover status` and their logs")
}
