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
func (o *Operator) Status(ctx context.Context) (api.Status, error) {
	s, err := onPlanner(ctx, o.agent, callStatus, rpc.None{})
	if errors.Is(err, errNoPlanner) {
		return o.ownStatus(ctx), nil
	}
	return s, err
}

// ownStatus builds a status without the planner, from this node's range map and from which members
// answer.
func (o *Operator) ownStatus(ctx context.Context) api.Status {
	const why = "there is no planner, so this is only what one node knows; moves wait, and other ranges serve as usual"
	r, up := o.agent.MemberList(), o.agent.probeMembers(ctx)
	s := api.Status{Cluster: r.Cluster.String(), Stale: why, Uneven: "there is no planner", Moves: api.MoveCounts{Paused: r.Paused}}
	replicas, leaders := map[ranges.NodeID]int{}, map[ranges.NodeID]int{}
	for route := range o.agent.rangeMap.All {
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
	if system, known := o.agent.rangeMap.System(); known {
		s.SystemRange = new(api.RangeOf(ranges.Report{Route: ranges.Route{Desc: system.Desc}}))
	}
	for _, m := range r.Members {
		s.Nodes = append(s.Nodes, api.Node{
			ID: m.ID, Addr: m.Addr, RESP: m.RESP, HTTP: m.HTTP, Zone: m.Zone,
			State: coordinator.StateOf(m, up[m.ID]), Replicas: replicas[m.ID], Leaders: leaders[m.ID],
		})
		if m.ID == o.agent.self() {
			o.addOwnDamage(ctx, &s)
		}
	}
	return s
}

// addOwnDamage fills in this node's entry, which is the last. Damage may be why there is
// no planner.
func (o *Operator) addOwnDamage(ctx context.Context, s *api.Status) {
	ctx, cancel := context.WithTimeout(ctx, report.Interval)
	defer cancel()
	var waiting int
	if o.agent.eachOnLoop(ctx, 1, func(s *store.Store, _ int) { waiting = s.Stats().Waiting }) == nil {
		self := &s.Nodes[len(s.Nodes)-1]
		s.Waiting, self.Waiting, self.Damage = waiting, waiting, o.agent.host.Damage()
	}
}

// Ranges implements api.Cluster.
func (o *Operator) Ranges(ctx context.Context, q api.RangeQuery) ([]api.Range, error) {
	reports, err := o.listRanges(ctx, q)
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

func (o *Operator) listRanges(ctx context.Context, q api.RangeQuery) ([]ranges.Report, error) {
	for began := time.Now(); ; sleep(ctx, 2*pollInterval) {
		reports, err := onPlanner(ctx, o.agent, callRanges, q)
		if errors.Is(err, errNoPlanner) {
			return o.ownRanges(ctx, q)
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

func (o *Operator) ownRanges(ctx context.Context, q api.RangeQuery) ([]ranges.Report, error) {
	if q.Key != nil {
		o.refresh(ctx, string(*q.Key))
	}
	up := o.agent.probeMembers(ctx)
	var reports []ranges.Report
	for _, route := range o.pick(q) {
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
	for route := range o.agent.rangeMap.All {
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
func (o *Operator) Heat(ctx context.Context, bands int) ([]api.Band, error) {
	heat, err := onPlanner(ctx, o.agent, callHeat, bands)
	if errors.Is(err, errNoPlanner) {
		reports, err := o.ownRanges(ctx, api.RangeQuery{})
		return coordinator.Heat(reports, bands), err
	}
	return heat, err
}

// Timeline implements api.Cluster.
func (o *Operator) Timeline(ctx context.Context) ([]api.Sample, error) {
	return onPlanner(ctx, o.agent, callTimeline, rpc.None{})
}

// Events implements api.Cluster.
func (o *Operator) Events(ctx context.Context, q api.EventQuery) ([]api.Event, error) {
	return onPlanner(ctx, o.agent, callEvents, q)
}

// Moves implements api.Cluster.
func (o *Operator) Moves(ctx context.Context) (api.Moves, error) {
	return onPlanner(ctx, o.agent, callMoves, rpc.None{})
}

// Settings implements api.Cluster.
func (o *Operator) Settings(ctx context.Context) ([]api.Setting, error) {
	list, err := onPlanner(ctx, o.agent, callSettings, rpc.None{})
	if errors.Is(err, errNoPlanner) {
		return o.agent.MemberList().ListSettings(), nil
	}
	return list, err
}

// Set implements api.Cluster. When it returns, every node that is up has the
// new value: the operator's next command may depend on it.
func (o *Operator) Set(ctx context.Context, name, value string) error {
	if err := membership.Check(name, value); err != nil {
		return err
	}
	_, err := onPlanner(ctx, o.agent, callSet, api.Setting{Name: name, Value: value})
	return err
}

// PauseMoves implements api.Cluster.
func (o *Operator) PauseMoves(ctx context.Context, paused bool) error {
	_, err := onPlanner(ctx, o.agent, callPause, paused)
	return err
}

// Drain implements api.Cluster.
func (o *Operator) Drain(ctx context.Context, d api.DrainRequest) error {
	_, err := onPlanner(ctx, o.agent, callDrain, d)
	return err
}
