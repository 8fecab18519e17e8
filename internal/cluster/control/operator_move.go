package control

import (
	"context"
	"errors"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/placement"
	"github.com/drover-kv/drover/internal/cluster/reporter"
	"github.com/drover-kv/drover/internal/cluster/rpc"
)

const (
	// leaderTimeout is how long an operator's call bears with a range that has
	// no leader, or one that keeps refusing.
	leaderTimeout = 10 * time.Second
	// resendAfter is when an operation that was accepted but never took effect, as
	// when its leader fell, is given again.
	resendAfter = time.Second
)

// refresh asks around for the range that holds key.
func (o *Operator) refresh(ctx context.Context, key string) (ranges.Route, bool) {
	q := wire.Locate{Key: []byte(key), Limit: 1}
	o.agent.askPeers(ctx, q)
	return o.agent.nearest(q)
}

// current asks around for the latest route of the range that d describes.
func (o *Operator) current(ctx context.Context, d *ranges.Descriptor) ranges.Route {
	q := wire.Locate{System: d.ID == ranges.SystemRange, Key: []byte(d.Span.Start), Limit: 1}
	o.agent.rangeMap.Merge(ranges.Route{Desc: d})
	o.agent.askPeers(ctx, q)
	route, _ := o.agent.nearest(q)
	return route
}

func (o *Operator) findRange(ctx context.Context, id ranges.RangeID) (ranges.Route, error) {
	if id == 0 {
		return ranges.Route{}, errNoRange(id)
	}
	reports, err := o.listRanges(ctx, api.RangeQuery{ID: id})
	if err != nil {
		return ranges.Route{}, err
	}
	o.agent.rangeMap.Merge(reports[0].Route)
	return o.current(ctx, reports[0].Desc), nil
}

// sendUntilApplied gives an operation to a range's leader until its descriptor shows the
// effect. Next returns the operation for the latest descriptor, or nil when done.
func (o *Operator) sendUntilApplied(ctx context.Context, route ranges.Route, next func(*ranges.Descriptor) (*placement.Operation, error)) (ranges.Route, error) {
	var accepted time.Time
	lastFailure := errors.New("it has no leader")
	for began := time.Now(); time.Since(began) < leaderTimeout; route = o.current(ctx, route.Desc) {
		op, err := next(route.Desc)
		if op == nil {
			return route, err
		}
		if route.Leader != 0 && time.Since(accepted) > resendAfter {
			switch refusals, err := rpc.Call(ctx, o.agent.rpc, o.agent.peer(route.Leader), callExecute, []placement.Operation{*op}, reporter.OperationTimeout); {
			case err != nil:
				lastFailure = err
			case len(refusals) > 0 && refusals[0] != "":
				lastFailure = errors.New(refusals[0])
			default:
				accepted, lastFailure = time.Now(), errors.New("its leader took the operation, but could not commit it")
			}
		}
		if !clock.Sleep(ctx, 2*pollInterval) {
			return route, ctx.Err()
		}
	}
	return route, api.Errorf(api.Refused, "%v did not respond in %v: %v; see `drover moves`", route.Desc.ID, leaderTimeout, lastFailure)
}

// Move implements api.Cluster.
func (o *Operator) Move(ctx context.Context, m api.MoveRequest) error {
	route, err := o.findRange(ctx, m.Range)
	if err != nil {
		return err
	}
	if err := o.checkNodes(ctx, m); err != nil {
		return err
	}
	var move ranges.Move // What the last operation would begin.
	route, err = o.sendUntilApplied(ctx, route, func(d *ranges.Descriptor) (*placement.Operation, error) {
		if move.Active() && (hasBegun(d, move, m.To) || d.Removed(move.Target)) {
			return nil, nil
		}
		next, err := d.BeginMove(m.From, m.To, ranges.Manual)
		if err != nil {
			return nil, api.Errorf(api.Refused, "%v: see `drover ranges` and `drover moves`", err)
		}
		move = next.Move
		return &placement.Operation{Kind: placement.Move, Range: d.ID, Generation: d.Generation, From: m.From, To: m.To, Priority: ranges.Manual}, nil
	})
	if err != nil {
		return err
	}
	for m.Wait && route.Desc.Move.Target == move.Target {
		if !clock.Sleep(ctx, 2*pollInterval) {
			return ctx.Err()
		}
		route = o.current(ctx, route.Desc)
	}
	if err := o.agent.publish(ctx, []ranges.Route{route}); err != nil {
		return err
	}
	if route.Desc.Removed(move.Target) {
		return api.Errorf(api.Refused, "the move of %v was abandoned: %s", m.Range, o.whyAbandoned(ctx, m.Range))
	}
	return nil
}

// hasBegun reports whether d shows that move is under way or done. Another move to the same node would give its replica the same ID.
func hasBegun(d *ranges.Descriptor, move ranges.Move, to ranges.NodeID) bool {
	if r, _ := d.Replica(move.Target); r.Node != to {
		return false
	}
	if d.Move.Target == move.Target {
		return d.Move.Source == move.Source
	}
	return move.Source == 0 || d.Removed(move.Source)
}

func (o *Operator) checkNodes(ctx context.Context, m api.MoveRequest) error {
	s, err := o.Status(ctx)
	if err != nil {
		return err
	}
	nodes := map[ranges.NodeID]api.Node{}
	for _, n := range s.Nodes {
		nodes[n.ID] = n
	}
	for _, id := range []ranges.NodeID{m.From, m.To} {
		if _, listed := nodes[id]; !listed {
			return api.Errorf(api.NotFound, "there is no node %v: `drover status` lists them", id)
		}
	}
	if to := nodes[m.To]; to.State != api.Live {
		return api.Errorf(api.Refused, "%v is %s, so it takes no replicas: pick a live node", m.To, to.State)
	} else if to.Full {
		return api.Errorf(api.Refused, "the disk of %v is nearly full: pick another node", m.To)
	} else if len(to.InPlaceOf) > 0 {
		return api.Errorf(api.Refused, "%v came up empty in the place of %v, whose volume may only be missing: pick another node, or let `drover wait` return first", m.To, to.InPlaceOf[0])
	}
	return nil
}

func (o *Operator) whyAbandoned(ctx context.Context, id ranges.RangeID) string {
	clock.Sleep(ctx, 2*(reporter.CollectGap+reporter.ReportGap)) // Gives the range's leader time to report.
	events, _ := o.Events(ctx, api.EventQuery{Range: id, Limit: 1})
	if len(events) == 1 && events[0].Kind == api.EventMoveAbandoned && events[0].Reason != "" {
		return events[0].Reason
	}
	return "see its leader's log"
}

// CancelMove implements api.Cluster.
func (o *Operator) CancelMove(ctx context.Context, id ranges.RangeID) error {
	route, err := o.findRange(ctx, id)
	if err != nil {
		return err
	}
	target := route.Desc.Move.Target
	if target == 0 {
		return api.Errorf(api.Refused, "%v is not moving: `drover moves` lists what is", id)
	}
	route, err = o.sendUntilApplied(ctx, route, func(d *ranges.Descriptor) (*placement.Operation, error) {
		if d.Removed(target) {
			return nil, nil
		}
		if d.Move.Target != target || d.NextStep() != ranges.EnterJoint {
			return nil, api.Errorf(api.Refused, "too late: the new replica of %v already votes; move it back with `drover move`", id)
		}
		return &placement.Operation{Kind: placement.Cancel, Range: id, Generation: d.Generation}, nil
	})
	if err != nil {
		return err
	}
	return o.agent.publish(ctx, []ranges.Route{route})
}
