package control

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/coordinator"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/rpc"
)

// tilingTimeout is how long a list of ranges may wait for both halves of a
// split to have been reported.
const tilingTimeout = 2 * time.Second

// Status implements api.Cluster.
func (o *Operator) Status(ctx context.Context) (api.Status, error) {
	s, err := onPlanner(ctx, o.agent, callStatus, rpc.None{})
	if errors.Is(err, errNoPlanner) {
		return o.ownStatus(ctx), nil
	}
	return s, err
}

// Ranges implements api.Cluster.
func (o *Operator) Ranges(ctx context.Context, q api.RangeQuery) ([]api.Range, error) {
	reports, err := o.plannersRanges(ctx, q)
	alone := errors.Is(err, errNoPlanner)
	if alone {
		reports, err = o.ownRanges(ctx, q)
	}
	if err != nil {
		return nil, err
	}
	list := make([]api.Range, len(reports))
	for i, r := range reports {
		list[i] = api.RangeOf(r)
		list[i].Unconfirmed = alone && mayServeUnseen(r)
		if i > 0 && (list[i-1].End == "" || list[i-1].End > list[i].Start) {
			list[i-1].End = list[i].Start // Its report is older than the split.
		}
	}
	if q.Unavailable && !alone {
		return o.addGaps(ctx, q, list)
	}
	return list, nil
}

// addGaps adds to list the keys of which no node reports a range.
func (o *Operator) addGaps(ctx context.Context, q api.RangeQuery, list []api.Range) ([]api.Range, error) {
	gaps, err := onPlanner(ctx, o.agent, callGaps, q)
	if err != nil && !errors.Is(err, errNoPlanner) {
		return nil, err
	}
	for _, gap := range gaps {
		list = append(list, api.Range{Start: gap.Start, End: gap.End, Replicas: []api.Replica{}, Unavailable: "no usable copy"})
	}
	slices.SortFunc(list, func(a, b api.Range) int { return cmp.Compare(a.Start, b.Start) })
	if q.Limit > 0 {
		list = list[:min(len(list), q.Limit)]
	}
	return list, nil
}

func (o *Operator) listRanges(ctx context.Context, q api.RangeQuery) ([]ranges.Report, error) {
	reports, err := o.plannersRanges(ctx, q)
	if errors.Is(err, errNoPlanner) {
		return o.ownRanges(ctx, q)
	}
	return reports, err
}

func (o *Operator) plannersRanges(ctx context.Context, q api.RangeQuery) ([]ranges.Report, error) {
	for began := time.Now(); ; clock.Sleep(ctx, 2*pollInterval) {
		reports, err := onPlanner(ctx, o.agent, callRanges, q)
		switch {
		case err != nil:
			return nil, err
		case q.From != nil && !q.Unavailable && q.Key == nil && q.ID == 0:
			if tilesFrom(reports, q) || time.Since(began) > tilingTimeout {
				return reports, nil
			}
		case q.Unavailable || q.Limit > 0:
			return reports, nil // Gaps are expected.
		case q.ID != 0 && len(reports) == 0:
			return nil, errNoRange(q.ID)
		case q.ID != 0, q.Key != nil && len(reports) > 0, q.Key == nil && tilesFrom(reports, q), time.Since(began) > tilingTimeout:
			return reports, nil
		}
	}
}

// pick returns the routes in the range map that q picks.
func (o *Operator) pick(q api.RangeQuery) (routes []ranges.Route) {
	if q.ID == ranges.SystemRange {
		if route, known := o.agent.rangeMap.System(); known {
			routes = append(routes, route)
		}
		return routes
	}
	if q.Key != nil {
		if route, holds := o.agent.rangeMap.Lookup([]byte(*q.Key)); holds {
			routes = append(routes, route)
		}
		return routes
	}
	if q.ID == 0 && !q.Unavailable && q.Limit > 0 {
		from := string(*cmp.Or(q.From, new(api.Key)))
		if route, holds := o.agent.rangeMap.Lookup([]byte(from)); holds {
			from = route.Desc.Span.Start
		}
		routes, _ = o.agent.rangeMap.Stretch(from, q.Limit)
		return routes
	}
	for route := range o.agent.rangeMap.All {
		if end := api.Key(route.Desc.Span.End); q.ID == route.Desc.ID || q.ID == 0 && (q.From == nil || end == "" || end > *q.From) {
			routes = append(routes, route)
		}
	}
	return routes
}

func errNoRange(id ranges.RangeID) error {
	return api.Errorf(api.NotFound, "there is no range %d: `drover ranges` lists them", id)
}

// tilesFrom reports whether ranges in key order hold each key exactly once, from q's first until its limit or the last key.
func tilesFrom(reports []ranges.Report, q api.RangeQuery) bool {
	if len(reports) == 0 || reports[0].Desc.Span.Start > string(*cmp.Or(q.From, new(api.Key))) {
		return false
	}
	end := reports[0].Desc.Span.Start
	for _, r := range reports {
		if r.Desc.Span.Start != end {
			return false
		}
		end = r.Desc.Span.End
	}
	return end == "" || len(reports) == q.Limit
}

// Heat implements api.Cluster.
func (o *Operator) Heat(ctx context.Context, bands int) ([]api.Band, error) {
	heat, err := onPlanner(ctx, o.agent, callHeat, bands)
	if errors.Is(err, errNoPlanner) {
		reports, err := o.ownRanges(ctx, api.RangeQuery{})
		return coordinator.Heat(slices.Values(reports), len(reports), bands), err
	}
	return heat, err
}

// Timeline implements api.Cluster.
func (o *Operator) Timeline(ctx context.Context) ([]api.Sample, error) {
	samples, err := onPlanner(ctx, o.agent, callTimeline, rpc.None{})
	if errors.Is(err, errNoPlanner) {
		return o.agent.ownTimeline.Timeline(), nil
	}
	return samples, err
}

// Events implements api.Cluster.
func (o *Operator) Events(ctx context.Context, q api.EventQuery) ([]api.Event, error) {
	events, err := onPlanner(ctx, o.agent, callEvents, q)
	if errors.Is(err, errNoPlanner) {
		return o.ownEvents(q), nil
	}
	return events, err
}

// Moves implements api.Cluster.
func (o *Operator) Moves(ctx context.Context) (api.Moves, error) {
	moves, err := onPlanner(ctx, o.agent, callMoves, rpc.None{})
	if errors.Is(err, errNoPlanner) {
		return o.ownMoves(), nil
	}
	return moves, err
}

// Settings implements api.Cluster.
func (o *Operator) Settings(ctx context.Context) ([]api.Setting, error) {
	list, err := onPlanner(ctx, o.agent, callSettings, rpc.None{})
	if errors.Is(err, errNoPlanner) {
		return o.agent.MemberList().ListSettings(), nil
	}
	return list, err
}

// Set implements api.Cluster. When it returns, every node that answers has the
// new value: the operator's next command may depend on it.
func (o *Operator) Set(ctx context.Context, name, value string) (api.Announced, error) {
	if err := membership.Check(name, value); err != nil {
		return api.Announced{}, err
	}
	told, err := command(ctx, o.agent, callSet, api.Setting{Name: name, Value: value})
	return api.Announced{Unheard: told.Unheard}, err
}

// PauseMoves implements api.Cluster.
func (o *Operator) PauseMoves(ctx context.Context, paused bool) error {
	_, err := command(ctx, o.agent, callPause, paused)
	return err
}

// Drain implements api.Cluster.
func (o *Operator) Drain(ctx context.Context, d api.DrainRequest) error {
	_, err := command(ctx, o.agent, callDrain, d)
	return err
}
