package coordinator

import (
	"context"
	"slices"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/kv/replica/split"
)

// A RaiseRequest asks for the cluster's version to be raised.
type RaiseRequest struct {
	Version version.Version
	Marked  []ranges.NodeID // The nodes whose directories no binary older than Version will open.
}

// Raise raises the cluster's version, if every member that is not removed has been marked. It
// returns when every node that answers has the new version. Repeating it changes nothing.
func (c *Coordinator) Raise(ctx context.Context, req RaiseRequest) error {
	err := c.updateMemberList(ctx, func(r *membership.List) error {
		if r.ClusterVersion >= req.Version {
			return nil
		}
		for _, m := range r.Members {
			if !m.Removed && !slices.Contains(req.Marked, m.ID) {
				return api.Errorf(api.Refused, "the upgrade is not finished, because %v has just joined: see that it runs %v, and finish again", m.ID, req.Version)
			}
		}
		if !r.RecordsKeeps() {
			r.KeptUntil = clock.Today().Add(split.KeepRequested)
		}
		r.ClusterVersion = req.Version
		return nil
	})
	if err == nil {
		c.Announce(ctx)
	}
	return err
}
