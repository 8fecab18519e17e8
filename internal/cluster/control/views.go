package control

import (
	"context"
	"errors"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/coordinator"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/report"
	"github.com/drover-kv/drover/internal/cluster/rpc"
	"github.com/drover-kv/drover/internal/kv/store"
)

// tilingTimeout is how long a list of ranges may wait for both halves of a
// split to have been reported.
const tilingTimeout = 2 * time.Second

// Status implements api.Cluster.
func (c *Control) Status(ctx context.Context) (api.Status, error) {
	s, err := onPlanner(ctx, c, callStatus, rpc.None{})
	if errors.Is(err, errNoPlanner) {
		return c.ownStatus(ctx), nil
	}
	return s, err
}

// ownStatus does without the planner: it has the range map, and can see who answers.
func (c *Control) ownStatus(ctx context.Context) api.Status {
	const why = "there is no planner, so this is only what one node knows; moves wait, and other ranges serve as usual"
	r, up := c.MemberList(), c.probeMembers(ctx)
	s := api.Status{Cluster: r.Cluster.String(), Stale: why, Uneven: "there is no planner", Moves: api.MoveCounts{Paused: r.Paused}}
	replicas, leaders := map[ranges.NodeID]int{}, map[ranges.NodeID]int{}
	for route := range c.rangeMap.All {
		s.Ranges++
		leaders[route.Leader]++
		voters := 0
		for _, rep := range route.Desc.Replicas {
			replicas[rep.Node]++
			if up[rep.Node] && rep.Role != ranges.Learner {
				voters++
			}
		}
		if !up[route.Leader] || !route.Desc.Quorum(func(rep ranges.Replica) bool { return up[rep.Node] }) {
			s.Unavailable++
		}
		if voters < ranges.Copies {
			s.UnderReplicated++
		}
		if route.Desc.Move.Active() {
			s.Moves.Running++
		}
	}
	s.Unavailable++ // The system range.
	if system, known := c.rangeMap.System(); known {
		s.SystemRange = new(api.RangeOf(ranges.Report{Route: ranges.Route{Desc: system.Desc}}))
	}
	for _, m := range r.Members {
		s.Nodes = append(s.Nodes, api.Node{
			ID: m.ID, Addr: m.Addr, RESP: m.RESP, HTTP: m.HTTP, Zone: m.Zone,
			State: coordinator.StateOf(m, up[m.ID]), Replicas: replicas[m.ID], Leaders: leaders[m.ID],
		})
		if m.ID == c.self() {
			c.addOwnDamage(ctx, &s)
		}
	}
	return s
}

// addOwnDamage fills in this node's entry, which is the last. Damage may be why there is
// no planner.
func (c *Control) addOwnDamage(ctx context.Context, s *api.Status) {
	ctx, cancel := context.WithTimeout(ctx, report.Interval)
	defer cancel()
	var waiting int
	if c.eachOnLoop(ctx, 1, func(s *store.Store, _ int) { waiting = s.Stats().Waiting }) == nil {
		self := &s.Nodes[len(s.Nodes)-1]
		s.Waiting, self.Waiting, self.Damage = waiting, waiting, c.host.Damage()
	}
}

// probeMembers returns the members that answer.
func (c *Control) probeMembers(ctx context.Context) map[ranges.NodeID]bool {
	r := c.MemberList()
	var addrs []string
	for _, m := range r.Members {
		if !m.Displaced {
			addrs = append(addrs, c.peer(m.ID).Addr)
		}
	}
	up := map[ranges.NodeID]bool{c.self(): true}
	for _, h := range c.helloAll(ctx, addrs) {
		if h.Cluster == r.Cluster && h.Node != 0 {
			up[h.Node] = true
		}
	}
	return up
}

// Isolated reports whether this node reaches no other, although there are others. While
// its reports reach a planner, it need not ask.
func (c *Control) Isolated(ctx context.Context) bool {
	return c.ready() == nil && len(c.MemberList().Members) > 1 && c.reporter.LostFor() > 0 && len(c.probeMembers(ctx)) == 1
}

// Ranges implements api.Cluster.
func (c *Control) Ranges(ctx context.Context, q api.RangeQuery) ([]api.Range, error) {
	reports, err := c.listRanges(ctx, q)
	if err != nil {
		return nil, err
	}
	list := make([]api.Range, len(reports))
	for i, r := range reports {
		list[i] = api.RangeOf(r)
		if i > 0 && (list[i-1].End == "" || list[i-1].End > list[i].Start) {
			list[i-1].End = list[i].Start // Its report is older than the split.
		}
	}
	return list, nil
}

func (c *Control) listRanges(ctx context.Context, q api.RangeQuery) ([]ranges.Report, error) {
	for began := time.Now(); ; sleep(ctx, 2*pollInterval) {
		reports, err := onPlanner(ctx, c, callRanges, q)
		if errors.Is(err, errNoPlanner) {
			return c.ownRanges(ctx, q)
		}
		switch {
		case err != nil:
			return nil, err
		case q.ID != 0 && len(reports) == 0:
			return nil, errNoRange(q.ID)
		case q.ID != 0, q.Key != nil && len(reports) > 0, q.Key == nil && tiles(reports), time.Since(began) > tilingTimeout:
			return reports, nil
		}
	}
}

func (c *Control) ownRanges(ctx context.Context, q api.RangeQuery) ([]ranges.Report, error) {
	if q.Key != nil {
		c.refresh(ctx, string(*q.Key))
	}
	up := c.probeMembers(ctx)
	var reports []ranges.Report
	for _, route := range c.pick(q) {
		if !up[route.Leader] || !route.Desc.Quorum(func(r ranges.Replica) bool { return up[r.Node] }) {
			route.Leader = 0
		}
		reports = append(reports, ranges.Report{Route: route})
	}
	if q.ID != 0 && len(reports) == 0 {
		return nil, errNoRange(q.ID)
	}
	return reports, nil
}

// pick returns the routes in the range map that q picks.
func (c *Control) pick(q api.RangeQuery) (routes []ranges.Route) {
	if q.ID == ranges.SystemRange {
		if route, known := c.rangeMap.System(); known {
			routes = append(routes, route)
		}
		return routes
	}
	if q.Key != nil {
		if route, holds := c.rangeMap.Lookup([]byte(*q.Key)); holds {
			routes = append(routes, route)
		}
		return routes
	}
	for route := range c.rangeMap.All {
		if q.ID == 0 || q.ID == route.Desc.ID {
			routes = append(routes, route)
		}
	}
	return routes
}

func errNoRange(id ranges.RangeID) error {
	return api.Errorf(api.NotFound, "there is no range %d: `drover ranges` lists them", id)
}

// tiles reports whether ranges in key order hold every key exactly once.
func tiles(reports []ranges.Report) bool {
	end := ""
	for _, r := range reports {
		if r.Desc.Span.Start != end {
			return false
		}
		end = r.Desc.Span.End
	}
	return end == "" && len(reports) > 0
}

// Heat implements api.Cluster.
func (c *Control) Heat(ctx context.Context, bands int) ([]api.Band, error) {
	heat, err := onPlanner(ctx, c, callHeat, bands)
	if errors.Is(err, errNoPlanner) {
		reports, err := c.ownRanges(ctx, api.RangeQuery{})
		return coordinator.Heat(reports, bands), err
	}
	return heat, err
}

// Timeline implements api.Cluster.
func (c *Control) Timeline(ctx context.Context) ([]api.Sample, error) {
	return onPlanner(ctx, c, callTimeline, rpc.None{})
}

// Events implements api.Cluster.
func (c *Control) Events(ctx context.Context, q api.EventQuery) ([]api.Event, error) {
	return onPlanner(ctx, c, callEvents, q)
}

// Moves implements api.Cluster.
func (c *Control) Moves(ctx context.Context) (api.Moves, error) {
	return onPlanner(ctx, c, callMoves, rpc.None{})
}

// Settings implements api.Cluster.
func (c *Control) Settings(ctx context.Context) ([]api.Setting, error) {
	list, err := onPlanner(ctx, c, callSettings, rpc.None{})
	if errors.Is(err, errNoPlanner) {
		return c.MemberList().ListSettings(), nil
	}
	return list, err
}

// Set implements api.Cluster. When it returns, every node that is up has the
// new value: the operator's next command may depend on it.
func (c *Control) Set(ctx context.Context, name, value string) error {
	if err := membership.Check(name, value); err != nil {
		return err
	}
	_, err := onPlanner(ctx, c, callSet, api.Setting{Name: name, Value: value})
	return err
}

// PauseMoves implements api.Cluster.
func (c *Control) PauseMoves(ctx context.Context, paused bool) error {
	_, err := onPlanner(ctx, c, callPause, paused)
	return err
}

// Drain implements api.Cluster.
func (c *Control) Drain(ctx context.Context, d api.DrainRequest) error {
	_, err := onPlanner(ctx, c, callDrain, d)
	return err
}
