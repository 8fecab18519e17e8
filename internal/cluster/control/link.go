package control

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/reporter"
	"github.com/drover-kv/drover/internal/cluster/rpc"
	"github.com/drover-kv/drover/internal/kv/replica"
)

const (
	// plannerElectionTimeout is how long a caller waits for a planner to be elected.
	plannerElectionTimeout = 4 * time.Second
	plannerTimeout         = 15 * time.Second
)

var errNoPlanner = api.Errorf(api.Unavailable, "there is no planner: check that most of the system range's nodes are up, and try again")

// A link is the state of the goroutines that drive this node's reporter.
type link struct {
	news    signal        // Wakes the collector.
	outbox  signal        // Wakes the sender.
	planner atomic.Uint32 // The last other node that answered as the planner.
}

func (l *link) init() { l.news, l.outbox = newSignal(), newSignal() }

// Notify tells c of an event in the store, so that it need not poll. It is
// called on the loop, and does not block.
func (c *Control) Notify(e replica.Event) { c.reporter.Notify(e) }

// collectLoop is the reporter's collector.
func (c *Control) collectLoop(ctx context.Context) {
	if c.reporter.Survey(ctx, 0) != nil {
		return
	}
	for c.reporter.Collect(ctx) == nil && sleep(ctx, reporter.CollectGap) {
		select {
		case <-ctx.Done():
		case <-time.After(c.reporter.UntilVitals()):
		case <-c.link.news:
		}
	}
}

// reportLoop is the reporter's sender.
func (c *Control) reportLoop(ctx context.Context) {
	complained := false // Of the current outage.
	refusals := rate.Sometimes{Interval: time.Minute}
	for ctx.Err() == nil {
		to, draft := c.plannerPeer(), c.reporter.Draft(c.MemberList().Version)
		reply, err := callPlanner(ctx, c, to, callReport, draft.Report, reporter.ReportTimeout)
		if api.CodeOf(err) == api.Invalid {
			refusals.Do(func() {
				c.cfg.Log.Error("the planner cannot read this node's report, which is a bug", "planner", to.Node, "error", err,
					"report", fmt.Sprintf("%.16384x", draft.Append(nil)))
			})
			sleep(ctx, c.reporter.Refused(draft))
			continue
		} else if err != nil {
			pause := c.reporter.Failed(draft)
			if !complained && c.reporter.LostFor() > plannerElectionTimeout && ctx.Err() == nil {
				complained = true
				c.cfg.Log.Warn("cannot report to the planner", "planner", to.Node, "error", err)
			}
			c.askPeers(ctx, wire.Locate{System: true, Limit: 1})
			if c.reporter.Planner() == to.Node {
				sleep(ctx, pause)
			}
			continue
		}
		complained = false
		if to.Node != c.self() {
			c.link.planner.Store(uint32(to.Node))
		}
		c.members.offerEncoded(reply.MemberList)
		pause, idle := c.reporter.Delivered(ctx, draft, &reply)
		if sleep(ctx, pause) && idle {
			select {
			case <-ctx.Done():
			case <-c.link.outbox:
			}
		}
	}
}

func (c *Control) plannerPeer() rpc.Peer { return c.peer(c.reporter.Planner()) }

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
		if c.reporter.LostFor() > plannerElectionTimeout || time.Since(began) > 2*plannerElectionTimeout {
			return out, errNoPlanner
		}
		c.link.outbox.raise() // An idle node may not have noticed yet.
		if !sleep(ctx, reporter.RetryGap/2) {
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
		for sleep(ctx, 2*reporter.RetryGap) && c.plannerPeer().Node == planner && c.reporter.LostFor() < plannerElectionTimeout {
		}
	}()
	return ctx, cancel
}

// publish returns once the planner knows of routes, so that an operator's next
// call shows them. Without a planner it returns anyway: the next one will ask.
func (c *Control) publish(ctx context.Context, routes []ranges.Route) error {
	ctx, cancel := context.WithTimeoutCause(ctx, plannerTimeout, errNoPlanner)
	defer cancel()
	for n := c.reporter.Publish(routes); !c.reporter.HasDelivered(n) && c.reporter.LostFor() < plannerElectionTimeout; {
		if !sleep(ctx, pollInterval/5) {
			break
		}
	}
	if errors.Is(context.Cause(ctx), errNoPlanner) {
		return nil
	}
	return ctx.Err()
}
