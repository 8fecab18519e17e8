package coordinator

import (
	"context"

	"github.com/drover-kv/drover/internal/api"
	"github.com/drover-kv/drover/internal/atlas"
	"github.com/drover-kv/drover/internal/ranges"
)

// Ranges returns the ranges that q picks, with what their leaders last said.
func (c *Coordinator) Ranges(ctx context.Context, q api.RangeQuery) ([]ranges.Report, error) {
	if err := c.awaitWarm(ctx); err != nil {
		return nil, err
	}
	if q.ID != 0 {
		return c.describe([]ranges.Route{{Desc: &ranges.Descriptor{ID: q.ID}}}, nil), nil
	}
	routes := Pick(c.Atlas, q)
	reports := make([]ranges.Report, 0, len(routes))
	// In batches, so that reports and orders do not wait for the whole list.
	for len(routes) > 0 {
		n := min(len(routes), 1024)
		reports, routes = c.describe(routes[:n], reports), routes[n:]
	}
	return reports, nil
}

func (c *Coordinator) describe(routes []ranges.Route, reports []ranges.Report) []ranges.Report {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.Env.Now()
	for _, route := range routes {
		if r, known := c.planner.Report(route.Desc.ID); known {
			if route.Desc.Generation > r.Desc.Generation {
				r.Desc = route.Desc
			}
			if !c.live(r.Leader) || c.vacant(now, r.Route) {
				r.Leader = 0
			}
			reports = append(reports, r)
		}
	}
	return reports
}

// Pick returns the routes in an atlas that q picks.
func Pick(a *atlas.Atlas, q api.RangeQuery) (routes []ranges.Route) {
	if q.ID == ranges.SystemRange {
		if route, known := a.System(); known {
			routes = append(routes, route)
		}
		return routes
	}
	if q.Key != nil {
		if route, holds := a.Lookup([]byte(*q.Key)); holds {
			routes = append(routes, route)
		}
		return routes
	}
	for route := range a.All {
		if q.ID == 0 || q.ID == route.Desc.ID {
			routes = append(routes, route)
		}
	}
	return routes
}

const defaultBands = 256

// Heat sums ranges, which are in key order, into at most limit bands.
func Heat(reports []ranges.Report, limit int) []api.Band {
	if limit <= 0 {
		limit = defaultBands
	}
	bands := make([]api.Band, min(limit, len(reports)))
	for i, r := range reports {
		b := &bands[i*len(bands)/len(reports)]
		if b.Ranges++; b.Ranges == 1 {
			b.Start = api.Key(r.Desc.Span.Start)
		}
		b.End = api.Key(r.Desc.Span.End)
		b.Bytes += r.Bytes
		b.WritesPerS += r.WritesPerS
		b.ReadsPerS += r.ReadsPerS
		if r.Desc.Move.Active() {
			b.Moving++
		}
	}
	return bands
}
