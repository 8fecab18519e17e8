package control

import (
	"context"
	"slices"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/membership"
)

// An Operator carries out an operator's commands, such as `drover split` and `drover verify`,
// on the node that received them. It implements api.Cluster, and is safe for concurrent use.
//
// An Operator has no state of its own, and does nothing between calls. It reaches the
// coordinator and the ranges' leaders through its node's Agent, which knows nothing of it.
type Operator struct{ agent *Agent }

var _ api.Cluster = (*Operator)(nil)

// NewOperator returns the Operator of agent's node. It may be called before the node has joined.
func NewOperator(agent *Agent) *Operator { return &Operator{agent} }

// Init implements api.Cluster.
func (o *Operator) Init(ctx context.Context) (api.InitResult, error) {
	others, err := o.agent.initCluster(ctx)
	if err != nil {
		return api.InitResult{}, err
	}
	return o.awaitInitialNodes(ctx, others)
}

// awaitInitialNodes waits for the other nodes to join and to take their replicas.
func (o *Operator) awaitInitialNodes(ctx context.Context, others map[membership.Token]bool) (api.InitResult, error) {
	ctx, cancel := context.WithTimeout(ctx, initTimeout)
	defer cancel()
	voters := founders(others)
	for clock.Sleep(ctx, pollInterval) {
		s, err := o.Status(ctx)
		if err != nil || s.Stale != "" || s.Ranges == 0 || s.Unavailable > 0 {
			continue
		}
		r := o.agent.MemberList()
		for token := range others {
			if _, joined := r.ByToken(token); joined {
				delete(others, token)
			}
		}
		if len(others) == 0 && len(s.Nodes) == len(r.Members) && (s.Settled() || len(s.Nodes) < ranges.Copies) && o.allHave(ctx, voters) {
			return api.InitResult{Cluster: s.Cluster, Nodes: len(s.Nodes)}, nil
		}
	}
	return api.InitResult{}, api.Errorf(api.Refused, "the cluster was bootstrapped, but its nodes have not all joined and taken their replicas, and clients may be refused until they have: see `drover status` and their logs")
}

// allHave reports whether every range has at least that many voters.
func (o *Operator) allHave(ctx context.Context, voters int) bool {
	all, err := o.Ranges(ctx, api.RangeQuery{})
	return err == nil && !slices.ContainsFunc(all, func(r api.Range) bool {
		return len(slices.DeleteFunc(r.Replicas, func(rep api.Replica) bool { return rep.Role != ranges.Voter.String() })) < voters
	})
}
