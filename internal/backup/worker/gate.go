package worker

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/rpc"
	"github.com/drover-kv/drover/internal/routing/router"
)

const (
	// gatesAtOnce is how many ranges are sent a gate at a time.
	gatesAtOnce = 64

	gateTimeout = 10 * time.Second
)

// setGate returns when every range has the gate, or a higher one.
func (w *Worker) setGate(ctx context.Context, gate wire.Gate) (rpc.None, error) {
	return w.setFence(ctx, Fence{Gate: gate})
}

// A Fence is a gate for the ranges that have keys with a prefix.
type Fence struct {
	Gate   wire.Gate
	Prefix api.Key
}

// setFence is setGate for those.
func (w *Worker) setFence(ctx context.Context, f Fence) (rpc.None, error) {
	span := ranges.Prefixed(string(f.Prefix))
	db := w.cfg.Node.NewRouter()
	defer db.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(gatesAtOnce)
	// The node's routes only divide the work. They may be stale, or missing.
	for start, more := span.Start, true; more; {
		from, to := start, span.End
		if route, known := w.cfg.Node.Locate([]byte(from)); known && route.Desc.Span.End > from && span.Contains([]byte(route.Desc.Span.End)) {
			to = route.Desc.Span.End
		}
		group.Go(func() error { return setGateWithin(ctx, db, f.Gate, from, to) })
		start, more = to, to != span.End
	}
	return rpc.None{}, group.Wait()
}

// setGateWithin goes from range to range by their own answers, so that it misses none. One that splits later passes its gate on.
func setGateWithin(ctx context.Context, db *router.Router, gate wire.Gate, from, to string) error {
	for {
		call, cancel := context.WithTimeout(ctx, gateTimeout)
		resp, err := settled(db.Do(call, wire.Request{Op: wire.SetGate, Key: []byte(from), Delta: int64(gate), Options: wire.Options{Flags: wire.ForRestore}}))
		cancel()
		from = string(resp.Resume)
		if err != nil || from == "" || to != "" && from >= to {
			return err
		}
	}
}
