package control

import (
	"context"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/store"
)

// Superseded reports whether the cluster has no more need of files that were kept from a
// node's store, which is either this one or a retired one. That is so if, for each range:
//
//   - it serves, and the node is not a voter of it, so that any replica it had has been replaced
//     by a copy, which both its sender and its receiver read in full; or
//   - the node is this one, and runs a replica of it, which is either untouched or such a
//     copy; or
//   - two replicas have just read all of it, and agree. This takes a committed entry, so
//     they lack nothing that was acknowledged. It is tried only if compare is set.
func (o *Operator) Superseded(ctx context.Context, node ranges.NodeID, compare bool) bool {
	// A range that a recovery has rebuilt from these files may have no second copy yet.
	var fences ranges.Fences
	if o.agent.onLoop(ctx, func(s *store.Store) { fences = s.Fences() }) != nil || !o.agent.rangeMap.Healed(fences) {
		return false
	}
	proved := map[ranges.RangeID]bool{}
	for range verifyRounds {
		checks, ok := o.dependingOn(ctx, node, proved)
		if !ok || len(checks) == 0 || !compare {
			return ok && len(checks) == 0
		}
		// One range that cannot be proved would make reading all the others pointless.
		if slices.ContainsFunc(checks, func(k *check) bool { return !k.hasTwoOthers(node) }) {
			break
		}
		o.runChecks(ctx, checks)
		before := len(proved)
		for _, k := range checks {
			if len(k.sums) >= 2 && k.agree() {
				proved[k.Desc.ID] = true
			}
		}
		if len(proved) == before {
			break
		}
	}
	return false
}

// hasTwoOthers reports whether two voters, apart from the one on node, are there to be read.
func (k *check) hasTwoOthers(node ranges.NodeID) bool {
	others := len(k.waiting)
	if slices.Contains(k.waiting, node) {
		others--
	}
	return others >= 2
}

// dependingOn returns a check for each range that is not yet proved to do without node's
// kept files. It is not ok unless the planner's view is complete and current.
func (o *Operator) dependingOn(ctx context.Context, node ranges.NodeID, proved map[ranges.RangeID]bool) (_ []*check, ok bool) {
	if status, err := o.Status(ctx); err != nil || status.Stale != "" {
		return nil, false
	}
	checks, whole, err := o.unsettled(ctx, proved)
	if err != nil || !whole {
		return nil, false
	}
	// A range that does not serve may be known only from a replica that is behind, and have moved to node since.
	census := o.agent.takeCensus(ctx)
	checks = slices.DeleteFunc(checks, func(k *check) bool {
		replica, listed := k.Desc.On(node)
		return (!listed || replica.Role == ranges.Learner) && k.Leader != 0 && census.leader(k.Route) != 0
	})
	if node != o.agent.Self() {
		return checks, true
	}
	running := make([]bool, len(checks))
	if o.agent.eachOnLoop(ctx, len(checks), func(s *store.Store, i int) { _, running[i] = s.Report(checks[i].Desc.ID) }) != nil {
		return nil, false
	}
	var rest []*check
	for i, k := range checks {
		if !running[i] {
			rest = append(rest, k)
		}
	}
	return rest, true
}
