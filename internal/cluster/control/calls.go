package control

import (
	"context"
	"time"

	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/coordinator"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/placement"
	"github.com/drover-kv/drover/internal/cluster/report"
	"github.com/drover-kv/drover/internal/cluster/rpc"
)

// Calls that any node serves.
const (
	callHello     rpc.Method[rpc.None, coordinator.Hello]               = "hello"
	callRelayJoin rpc.Method[coordinator.JoinRequest, *membership.List] = "relay-join"
	callAnnounce  rpc.Method[[]byte, rpc.None]                          = "announce"
	callExecute   rpc.Method[[]placement.Operation, []string]           = "orders"
	callLocate    rpc.Method[peerLookup, report.Routes]                 = "locate"
	callGossip    rpc.Method[gossipAsk, report.Reply]                   = "gossip"
	callHistory   rpc.Method[rpc.None, coordinator.Past]                = "history"
	callSplit     rpc.Method[[]rangeSplit, splitOutcome]                = "cut"
	callChecksum  rpc.Method[checksumAsk, []checksumAnswer]             = "checksum"
)

// Calls that only the planner serves.
const (
	callReport   rpc.Method[report.Report, report.Reply]               = "report"
	callJoin     rpc.Method[coordinator.JoinRequest, *membership.List] = "join"
	callStatus   rpc.Method[rpc.None, api.Status]                      = "status"
	callRanges   rpc.Method[api.RangeQuery, report.Ranges]             = "ranges"
	callHeat     rpc.Method[int, []api.Band]                           = "heat"
	callTimeline rpc.Method[rpc.None, []api.Sample]                    = "timeline"
	callEvents   rpc.Method[api.EventQuery, []api.Event]               = "events"
	callMoves    rpc.Method[rpc.None, api.Moves]                       = "moves"
	callSettings rpc.Method[rpc.None, []api.Setting]                   = "settings"
	callSet      rpc.Method[api.Setting, rpc.None]                     = "set"
	callPause    rpc.Method[bool, rpc.None]                            = "pause"
	callHold     rpc.Method[time.Duration, rpc.None]                   = "hold"
	callDrain    rpc.Method[api.DrainRequest, rpc.None]                = "drain"
)

// serve registers the handler of every call.
func (c *Control) serve() {
	rpc.Handle(c.rpc, callHello, func(context.Context, rpc.None) (coordinator.Hello, error) { return c.hello(), nil })
	asMember(c, callRelayJoin, func(ctx context.Context, req coordinator.JoinRequest) (*membership.List, error) {
		return onPlanner(ctx, c, callJoin, req)
	})
	asMember(c, callAnnounce, func(_ context.Context, encoded []byte) (rpc.None, error) {
		c.members.offerEncoded(encoded)
		return rpc.None{}, nil
	})
	asMember(c, callExecute, c.reporter.Execute)
	asMember(c, callLocate, c.answerLookup)
	asMember(c, callGossip, c.answerGossip)
	asMember(c, callHistory, func(context.Context, rpc.None) (coordinator.Past, error) { return c.history.Take(), nil })
	asMember(c, callSplit, c.splitLocal)
	asMember(c, callChecksum, c.checksums)
	c.servePlanner()
}

func (c *Control) servePlanner() {
	type planner = *coordinator.Coordinator
	asPlanner(c, callJoin, planner.Register)
	asPlanner(c, callReport, func(p planner, _ context.Context, r report.Report) (report.Reply, error) {
		return p.Report(r), nil
	})
	asPlanner(c, callStatus, func(p planner, ctx context.Context, _ rpc.None) (api.Status, error) { return p.Status(ctx) })
	asPlanner(c, callMoves, func(p planner, ctx context.Context, _ rpc.None) (api.Moves, error) { return p.Moves(ctx) })
	asPlanner(c, callRanges, func(p planner, ctx context.Context, q api.RangeQuery) (report.Ranges, error) {
		return p.Ranges(ctx, q)
	})
	asPlanner(c, callHeat, func(p planner, ctx context.Context, bands int) ([]api.Band, error) {
		all, err := p.Ranges(ctx, api.RangeQuery{})
		return coordinator.Heat(all, bands), err
	})
	asPlanner(c, callTimeline, func(planner, context.Context, rpc.None) ([]api.Sample, error) { return c.history.Timeline(), nil })
	asPlanner(c, callEvents, func(_ planner, _ context.Context, q api.EventQuery) ([]api.Event, error) {
		return c.history.Events(q), nil
	})
	asPlanner(c, callSettings, func(p planner, _ context.Context, _ rpc.None) ([]api.Setting, error) { return p.Settings(), nil })
	asPlanner(c, callSet, func(p planner, ctx context.Context, s api.Setting) (rpc.None, error) {
		return rpc.None{}, p.Set(ctx, s.Name, s.Value)
	})
	asPlanner(c, callPause, func(p planner, ctx context.Context, paused bool) (rpc.None, error) {
		return rpc.None{}, p.Pause(ctx, paused)
	})
	asPlanner(c, callHold, func(p planner, _ context.Context, d time.Duration) (rpc.None, error) {
		p.Hold(d)
		return rpc.None{}, nil
	})
	asPlanner(c, callDrain, func(p planner, ctx context.Context, d api.DrainRequest) (rpc.None, error) {
		return rpc.None{}, p.Drain(ctx, d)
	})
}

// asMember serves m once this node is running.
func asMember[In, Out any](c *Control, m rpc.Method[In, Out], f func(context.Context, In) (Out, error)) {
	rpc.Handle(c.rpc, m, func(ctx context.Context, in In) (out Out, err error) {
		if c.ready() != nil {
			return out, api.Errorf(api.Unavailable, "%s is still starting: try again", c.cfg.Contact.Addr)
		}
		return f(ctx, in)
	})
}

// asPlanner serves m while this node is the planner.
func asPlanner[In, Out any](c *Control, m rpc.Method[In, Out], f func(*coordinator.Coordinator, context.Context, In) (Out, error)) {
	rpc.Handle(c.rpc, m, func(ctx context.Context, in In) (out Out, err error) {
		if p := c.leadership.coordinator.Load(); p != nil {
			return f(p, ctx, in)
		}
		return out, errNoPlanner
	})
}
