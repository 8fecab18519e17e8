package control

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/drover-kv/drover/internal/api"
	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/control/coordinator"
	"github.com/drover-kv/drover/internal/control/roster"
	"github.com/drover-kv/drover/internal/control/rpc"
	"github.com/drover-kv/drover/internal/placement"
	"github.com/drover-kv/drover/internal/ranges"
	"github.com/drover-kv/drover/internal/store"
	"github.com/drover-kv/drover/internal/wire"
)

// A seat holds the coordinator, for as long as this node leads the system range.
type seat struct {
	term    atomic.Uint64 // In which this node leads it; zero if it does not.
	changed signal
	holder  atomic.Pointer[coordinator.Coordinator]
}

func (s *seat) init() { s.changed = newSignal() }

// observe takes in the state of the local replica of the system range, and
// reports whether it is about to serve, so that it is worth looking again soon.
// A lease that lapses does not empty the seat: a new coordinator is dear.
func (s *seat) observe(system ranges.Report, self ranges.NodeID, serves bool) (soon bool) {
	term := uint64(system.Term)
	if system.Leader != self || (!serves && s.term.Load() != term) {
		term = 0
	}
	if s.term.Swap(term) != term {
		s.changed.raise()
	}
	return system.Leader == self && term == 0
}

// seatLoop runs one coordinator for each term that this node leads.
func (c *Control) seatLoop(ctx context.Context) {
	for ctx.Err() == nil {
		tenure, resign := context.WithCancel(ctx)
		ended := make(chan struct{})
		go func(leads bool) {
			defer close(ended)
			if leads {
				c.coordinate(tenure)
			}
		}(c.seat.term.Load() != 0)
		select {
		case <-ctx.Done():
		case <-c.seat.changed:
		}
		resign()
		<-ended
	}
}

func (c *Control) coordinate(ctx context.Context) {
	for ; ctx.Err() == nil; sleep(ctx, retryGap) {
		co, err := coordinator.Start(ctx, coordinator.Config{
			Self: c.self(), Env: world{c}, Atlas: c.atlas, History: c.history, Log: c.cfg.Log, Roster: c.Roster(),
		})
		if err != nil {
			if _, passing := errors.AsType[*api.Error](err); !passing {
				c.cfg.Log.Error("cannot read the system range", "error", err)
				sleep(ctx, plannerPatience)
			}
			continue
		}
		c.seat.holder.Store(co)
		c.outbox.wake.raise()
		go c.inheritHistory(ctx)
		co.Run(ctx)
		c.seat.holder.Store(nil)
	}
}

// inheritHistory fetches the last planner's history, which is lost if it is down.
func (c *Control) inheritHistory(ctx context.Context) {
	if last := ranges.NodeID(c.link.planner.Swap(0)); last != 0 {
		if past, err := rpc.Call(ctx, c.rpc, c.peer(last), callHistory, rpc.None{}, plannerTimeout); err == nil {
			c.history.Inherit(past)
		}
	}
}

// world is the coordinator's Env.
type world struct{ c *Control }

func (world) Now() clock.Time { return clock.Now() }

func (w world) Submit(ctx context.Context, req *wire.Request) (wire.Response, error) {
	answer := make(chan wire.Response, 1)
	w.c.host.Do(func(s *store.Store) { s.Submit(req, func(resp wire.Response) { answer <- resp }) })
	select {
	case resp := <-answer:
		return resp, nil
	case <-ctx.Done():
		return wire.Response{}, ctx.Err()
	}
}

func (w world) Order(ctx context.Context, to ranges.NodeID, orders []placement.Order) ([]string, error) {
	return rpc.Call(ctx, w.c.rpc, w.c.peer(to), callOrders, orders, orderTimeout)
}

func (w world) Announce(ctx context.Context, to ranges.NodeID, r *roster.Roster) {
	_, _ = rpc.Call(ctx, w.c.rpc, w.c.peer(to), callAnnounce, r.Encode(), helloTimeout)
}

func (w world) Hello(ctx context.Context, addr string) (coordinator.Hello, error) {
	return w.c.helloAt(ctx, addr)
}
