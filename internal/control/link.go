package control

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/api"
	"github.com/drover-kv/drover/internal/atlas"
	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/control/report"
	"github.com/drover-kv/drover/internal/control/rpc"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/wire"
)

const (
	// reportGap is the least time between reports, unless there is a backlog.
	// It also paces a whole copy of the atlas.
	reportGap     = 40 * time.Millisecond
	reportTimeout = 1500 * time.Millisecond
	retryGap      = 100 * time.Millisecond

	// plannerPatience is how long a caller waits for a planner to be elected.
	plannerPatience = 4 * time.Second
	plannerTimeout  = 15 * time.Second
)

var errNoPlanner = api.Errorf(api.Unavailable, "there is no planner: check that most of the system range's nodes are up, and try again")

// A link is the state of this node's contact with the planner.
type link struct {
	lost    atomic.Int64  // The clock.Time of the first of a run of failures; zero if none.
	planner atomic.Uint32 // The last other node that answered as the planner.
}

// lostFor returns how long reports have been failing.
func (l *link) lostFor() time.Duration {
	if since := l.lost.Load(); since != 0 {
		return clock.Now().Sub(clock.Time(since))
	}
	return 0
}

// reportLoop sends the outbox to the planner, and takes in its replies.
func (c *Control) reportLoop(ctx context.Context) {
	var (
		cursor atlas.Cursor
		tenure report.Tenure
	)
	for ctx.Err() == nil {
		to, began := c.plannerPeer(), clock.Now()
		r, through := c.outbox.take()
		r.Node, r.Run, r.Roster, r.Atlas = c.self(), c.run, c.Roster().Version, cursor
		reply, err := callPlanner(ctx, c, to, callReport, r, reportTimeout)
		if err != nil {
			c.outbox.putBack(&r)
			c.link.lost.CompareAndSwap(0, int64(began))
			c.seekPlanner(ctx, to.Node)
			continue
		}
		c.outbox.done(&r, through)
		if c.link.lost.Store(0); to.Node != c.self() {
			c.link.planner.Store(uint32(to.Node))
		}
		cursor = reply.Atlas.Next
		if reply.Survey || reply.Tenure != tenure {
			tenure = reply.Tenure
			c.news.requestSurvey(tenure)
		}
		c.members.offerEncoded(reply.Roster)
		c.learn(ctx, reply.Atlas.Routes)

		if !r.Backlog && sleep(ctx, reportGap) && !reply.Atlas.More() {
			// Only the collector starts a report, and it needs the store's
			// loop: so a node whose loop is stuck falls silent, as it should.
			select {
			case <-ctx.Done():
			case <-c.outbox.wake:
			}
		}
	}
}

// seekPlanner returns when another planner than failed is worth trying, or after
// a pause that grows with the outage.
func (c *Control) seekPlanner(ctx context.Context, failed ranges.NodeID) {
	c.news.wake.raise() // A replica of the system range here knows best.
	c.inquire(ctx, wire.Locate{System: true, Limit: 1})
	if c.plannerPeer().Node == failed {
		sleep(ctx, min(retryGap+c.link.lostFor()/10, report.Interval/2))
	}
}

func (c *Control) plannerPeer() rpc.Peer {
	system, _ := c.atlas.System()
	return c.peer(system.Leader)
}

func callPlanner[In, Out any](ctx context.Context, c *Control, to rpc.Peer, m rpc.Method[In, Out], in In, timeout time.Duration) (out Out, err error) {
	if to.Node == 0 {
		return out, errNoPlanner
	}
	return rpc.Call(ctx, c.rpc, to, m, in, timeout)
}

// onPlanner calls m on the planner, waiting out an election if need be. Every
// such call is safe to repeat. It gives up with errNoPlanner.
func onPlanner[In, Out any](ctx context.Context, c *Control, m rpc.Method[In, Out], in In) (out Out, err error) {
	if err := c.ready(); err != nil {
		return out, err
	}
	for began := time.Now(); ; {
		to := c.plannerPeer()
		watched, stop := c.whilePlanner(ctx, to.Node)
		out, err = callPlanner(watched, c, to, m, in, plannerTimeout)
		stop()
		if api.CodeOf(err) != api.Unavailable {
			return out, err
		}
		if c.link.lostFor() > plannerPatience || time.Since(began) > 2*plannerPatience {
			return out, errNoPlanner
		}
		c.outbox.wake.raise() // An idle node may not have noticed yet.
		if !sleep(ctx, retryGap/2) {
			return out, ctx.Err()
		}
	}
}

// whilePlanner returns a context that ends when there is no more point in waiting
// for planner. A long list takes seconds, so a timeout could not tell a slow
// answer from a paused node; the reports can.
func (c *Control) whilePlanner(ctx context.Context, planner ranges.NodeID) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for sleep(ctx, 2*retryGap) && c.plannerPeer().Node == planner && c.link.lostFor() < plannerPatience {
		}
	}()
	return ctx, cancel
}

// publish returns once the planner knows of routes, so that an operator's next
// call shows them. Without a planner it returns anyway: the next one will ask.
func (c *Control) publish(ctx context.Context, routes []ranges.Route) error {
	ctx, cancel := context.WithTimeoutCause(ctx, plannerTimeout, errNoPlanner)
	defer cancel()
	for n := c.outbox.add(parcel{routes: routes}); !c.outbox.hasDelivered(n) && c.link.lostFor() < plannerPatience; {
		if !sleep(ctx, pollInterval/5) {
			break
		}
	}
	if errors.Is(context.Cause(ctx), errNoPlanner) {
		return nil
	}
	return ctx.Err()
}
