package sim

import (
	"fmt"

	"github.com/drover-kv/drover/internal/api"
	"github.com/drover-kv/drover/internal/ranges"
)

// status returns what `drover status` would show.
func (c *cluster) status() (api.Status, error) {
	p := c.planner()
	if p == nil {
		return api.Status{}, errNoPlanner
	}
	return p.coordinator().Status(noWait)
}

// misreported names something in which the status differs from a cluster that is tidy and even.
func (c *cluster) misreported() string {
	s, err := c.status()
	switch {
	case err != nil:
		return fmt.Sprint("there is no status: ", err)
	case !s.Settled() || !s.Even:
		return fmt.Sprintf("the status is not healthy and even: %s", s.Uneven)
	case s.Ranges != len(c.ledger.all)-1 || len(s.Nodes) != len(c.nodes):
		return fmt.Sprintf("the status has %d ranges on %d nodes, for %d on %d", s.Ranges, len(s.Nodes), len(c.ledger.all)-1, len(c.nodes))
	}
	for _, shown := range s.Nodes {
		state, replicas, leaders := c.node(shown.ID).trueStatus()
		if shown.State != state || shown.Replicas != replicas || shown.Leaders != leaders {
			return fmt.Sprintf("the status has %v as %s with %d replicas and %d leaders, but it is %s with %d and %d",
				shown.ID, shown.State, shown.Replicas, shown.Leaders, state, replicas, leaders)
		}
	}
	return ""
}

// trueStatus returns what the status should say of n once the cluster has settled.
func (n *node) trueStatus() (state api.NodeState, replicas, leaders int) {
	for _, r := range n.c.ledger.all {
		if _, holds := r.latest().On(n.id); holds && r.id != ranges.SystemRange {
			replicas++
			if r.leader.Node == n.id {
				leaders++
			}
		}
	}
	switch {
	case n.draining:
		return api.Removed, replicas, leaders
	case n.destroyed:
		return api.Dead, replicas, leaders
	}
	return api.Live, replicas, leaders
}
