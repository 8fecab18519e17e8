package control

import (
	"context"

	"github.com/drover-kv/drover/internal/control/report"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/store"
)

// survey goes through every local replica. The atlas learns from each, each
// learns from the atlas whether it was removed, and the planner that asked, if
// any, is told of all: a range that has no leader has no one else to speak for it.
func (c *Control) survey(ctx context.Context, by report.Tenure) error {
	var ids []ranges.RangeID
	if err := c.onLoop(ctx, func(s *store.Store) { ids = s.Ranges() }); err != nil {
		return err
	}
	reports, err := c.reports(ctx, ids)
	if err != nil {
		return err
	}
	batch := parcel{surveyed: by}
	var newer []*ranges.Descriptor
	for _, r := range reports {
		if r.Desc == nil {
			continue
		}
		if merged, _ := c.atlas.Merge(r.Route); merged.Desc.Generation > r.Desc.Generation {
			newer = append(newer, merged.Desc)
		}
		if r.Leader != c.self() {
			r.Route = ranges.Route{Desc: r.Desc} // Its leader may be long gone.
		}
		batch.routes = append(batch.routes, r.Route)
		batch.loads = append(batch.loads, c.loadOf(r.Desc.ID, r))
	}
	if by != 0 {
		c.outbox.add(batch)
	}
	return c.teach(ctx, newer)
}

// learn merges routes that came from other nodes, and reports whether any was news.
func (c *Control) learn(ctx context.Context, routes func(yield func(ranges.Route) bool)) (news bool) {
	var descs []*ranges.Descriptor
	for route := range routes {
		_, learned := c.atlas.Merge(route)
		news = news || learned
		// Even if it is no news to the atlas: the planner's own has seen it all.
		if mayProveRemoval(route.Desc) {
			descs = append(descs, route.Desc)
		}
	}
	_ = c.teach(ctx, descs) // If it is cut short, the planner asks for a survey.
	return news
}

// mayProveRemoval reports whether any replica has ever left d or its ancestors.
func mayProveRemoval(d *ranges.Descriptor) bool {
	return int(d.NextReplica)-1 > len(d.Replicas)
}

// teach shows descriptors to the store. A removed replica that slept through its
// removal hears from no leader, and would otherwise keep its data for ever.
func (c *Control) teach(ctx context.Context, descs []*ranges.Descriptor) error {
	return c.eachOnLoop(ctx, len(descs), func(s *store.Store, i int) { s.Learn(descs[i]) })
}
