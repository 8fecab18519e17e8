package reporter

import (
	"context"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/report"
	"github.com/drover-kv/drover/internal/kv/store"
)

// Survey goes through every local replica. It merges each one's route into the range map, and tells
// the store of any newer descriptor there, which may show that the replica was removed. Unless by
// is zero, it also reports every replica to that coordinator. Followers are included, because
// nobody else would report a range that has no leader.
func (rp *Reporter) Survey(ctx context.Context, by report.Tenure) error {
	var ids []ranges.RangeID
	if err := rp.OnLoop(ctx, 1, func(s *store.Store, _ int) { ids = s.Ranges() }); err != nil {
		return err
	}
	reports, err := rp.Reports(ctx, ids)
	if err != nil {
		return err
	}
	batch := update{surveyed: by}
	var newer []*ranges.Descriptor
	for _, r := range reports {
		if r.Desc == nil {
			continue
		}
		if merged, _ := rp.RangeMap.Merge(r.Route); merged.Desc.Generation > r.Desc.Generation {
			newer = append(newer, merged.Desc)
		}
		newer = rp.appendSuccessor(newer, r.Desc)
		if r.Leader != rp.Self() {
			r.Route = ranges.Route{Desc: r.Desc} // Its leader may be long gone.
		}
		batch.routes = append(batch.routes, r.Route)
		batch.loads = append(batch.loads, rp.loadOf(r.Desc.ID, r))
	}
	if by != 0 {
		rp.outbox.add(batch)
	}
	return rp.showToStore(ctx, newer)
}

// appendSuccessor appends the descriptor that shows d's range to have ended, if the range map has one.
func (rp *Reporter) appendSuccessor(descs []*ranges.Descriptor, d *ranges.Descriptor) []*ranges.Descriptor {
	if !rp.RangeMap.Replaced(d) {
		return descs
	} else if holder, holds := rp.RangeMap.Lookup([]byte(d.Span.Start)); holds {
		return append(descs, holder.Desc)
	}
	return descs
}

// Learn merges routes that came from other nodes.
func (rp *Reporter) Learn(ctx context.Context, routes func(yield func(ranges.Route) bool)) {
	var descs []*ranges.Descriptor
	for route := range routes {
		rp.RangeMap.Merge(route)
		descs = append(descs, route.Desc) // Even if it is no news to the range map: the planner's own has seen it all.
	}
	_ = rp.showToStore(ctx, descs) // If it is cut short, the planner asks for a survey.
}

// deleteAsideIfHealed has the store delete the replicas that fences have set aside, once the range
// map shows that nobody needs them.
func (rp *Reporter) deleteAsideIfHealed(ctx context.Context, fences ranges.Fences) error {
	if len(fences) == 0 || !rp.RangeMap.Healed(fences) {
		return nil
	}
	return rp.OnLoop(ctx, 1, func(s *store.Store, _ int) { s.DeleteAside(fences) })
}

// showToStore shows descriptors to the store. A removed replica that slept through its
// removal hears from no leader, and would otherwise keep its data for ever. One that
// has lost its data may have no other way to learn whom to ask for a snapshot.
func (rp *Reporter) showToStore(ctx context.Context, descs []*ranges.Descriptor) error {
	return rp.OnLoop(ctx, len(descs), func(s *store.Store, i int) { s.Learn(descs[i]) })
}
