package worker

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/drover-kv/drover/internal/base/wire"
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
	db := w.cfg.Node.NewRouter()
	defer db.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(gatesAtOnce)
	// The node's routes only divide the work. They may be stale, or missing.
	for start, more := "", true; more; {
		from, to := start, ""
		if route, known := w.cfg.Node.Locate([]byte(from)); known && route.Desc.Span.End > from {
			to = route.Desc.Span.End
		}
		group.Go(func() error { return setGateWithin(ctx, db, gate, from, to) })
		start, more = to, to != ""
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
