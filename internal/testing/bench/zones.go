package bench

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/drover-kv/drover/internal/testing/bench/tally"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// zones is grow, with one zone killed as the moves begin, and started again after twice dead-after.
// Every range keeps a majority, so the loss is no Fault, and excuses no failed request.
func (r *rig) zones(ctx context.Context, report *Report) error {
	s := r.spec
	deadAfter, err := time.ParseDuration(s.Settings[deadAfterSetting])
	if err != nil {
		return fmt.Errorf("%s: %w", deadAfterSetting, err)
	}
	if s.Nodes%len(s.Zones)+s.NodesEnd%len(s.Zones) != 0 {
		return fmt.Errorf("the nodes must divide equally among %d zones, at the start and at the end", len(s.Zones))
	}
	from, began, err := r.steadyToGrow(ctx)
	if err != nil {
		return err
	}
	zone := s.Zones[s.Seed%uint64(len(s.Zones))]
	return r.growFrom(ctx, report, from, began, func() error {
		if err := r.awaitMoves(ctx, from, 1); err != nil {
			return err
		}
		_ = r.inZone(ctx, zone, always((*localcluster.Node).Kill))
		report.Figures = Figures{"dead_after_s": deadAfter.Seconds(), "lost_at_s": tally.Round(time.Since(began).Seconds())}
		if err := r.pass(ctx, "without zone "+zone, 2*deadAfter); err != nil {
			return err
		}
		report.Figures["back_at_s"] = tally.Round(time.Since(began).Seconds())
		r.stage("zone " + zone + " is back")
		return r.inZone(ctx, zone, (*localcluster.Node).Restart)
	})
}

// inZone does the same to all nodes of a zone at once.
func (r *rig) inZone(ctx context.Context, zone string, do func(*localcluster.Node, context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, r.spec.EvenTimeout)
	defer cancel()
	var group errgroup.Group
	for _, n := range r.cluster.Nodes() {
		if n.Zone == zone {
			group.Go(func() error { return do(n, ctx) })
		}
	}
	return group.Wait()
}
