package node

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/drover-kv/drover/internal/cluster/api"
)

var (
	nodesByState  = prometheus.NewDesc("drover_cluster_nodes", "Nodes in each state.", []string{"state"}, nil)
	votersMissing = prometheus.NewDesc("drover_cluster_voters_missing", "Voters on each node that do not keep up, and the commonest reason.", []string{"node", "reason"}, nil)
)

// collectCluster reports the whole cluster, but only from the planner, so that a
// scrape never waits for another node and no figure is counted twice.
func (h *storeHost) collectCluster(report gauge, out chan<- prometheus.Metric) {
	plans := h.control.Plans()
	report("planner", "Whether this node is the planner, and so has the cluster's metrics.", oneIf(plans))
	if !plans {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), scrapeWait)
	defer cancel()
	s, err := h.operator.Status(ctx)
	if err != nil {
		return
	}
	report("cluster_ranges", "User ranges.", int64(s.Ranges))
	report("cluster_ranges_unavailable", "Ranges with no leader, no live majority, or no commit while writes wait.", int64(s.Unavailable))
	report("cluster_ranges_under_replicated", "Ranges with fewer voters that keep up than the setting replicas asks for.", int64(s.UnderReplicated))
	report("cluster_ranges_crowded", "Ranges that are not in as many zones as they can be.", int64(s.Crowded))
	report("cluster_warnings", "Warnings in the status that are about the cluster, such as of a missing volume or zone.", int64(len(s.Warnings)))
	report("cluster_replicas_waiting", "Replicas that have lost their data, and wait for a copy.", int64(s.Waiting))
	report("cluster_even", "Whether load is even.", oneIf(s.Even))
	report("cluster_moves_running", "Replicas on the move.", int64(s.Moves.Running))
	report("cluster_moves_remaining", "An estimate of the moves not yet begun.", int64(s.Moves.Remaining))
	report("cluster_moves_stuck", "Moves that are getting nowhere.", int64(s.Moves.Stuck))
	report("cluster_moves_paused", "Whether an operator has paused balancing and drains.", oneIf(s.Moves.Paused))
	report("cluster_moves_done_total", "Moves done since the cluster was bootstrapped.", int64(s.Moves.Done))
	report("cluster_moves_abandoned_total", "Moves abandoned since the cluster was bootstrapped.", int64(s.Moves.Abandoned))

	states := map[api.NodeState]float64{api.Live: 0, api.Suspect: 0, api.Dead: 0, api.Draining: 0, api.Removed: 0}
	var slow, full int64
	for _, n := range s.Nodes {
		states[n.State]++
		if n.State != api.Removed {
			out <- prometheus.MustNewConstMetric(votersMissing, prometheus.GaugeValue, float64(n.Missing), n.ID.String(), n.MissingReason)
		}
		slow, full = slow+oneIf(n.Slow && n.State == api.Live), full+oneIf(n.Full && n.State == api.Live)
	}
	for state, count := range states {
		out <- prometheus.MustNewConstMetric(nodesByState, prometheus.GaugeValue, count, string(state))
	}
	report("cluster_nodes_slow", "Live nodes that answer their peers much later than the others do.", slow)
	report("cluster_nodes_nearly_full", "Live nodes that take no more replicas for lack of room.", full)
}
