package bench

import (
	"context"
	"errors"
	"time"

	"github.com/drover-kv/drover/internal/testing/bench/load"
)

// hotkeyConnections is how many connections of each kind, for reads and for writes, hotkey
// has to each node's Redis port. With six nodes that makes 24 in all.
const hotkeyConnections = 2

// hotkey runs the workload alone, which is "before", and then for as long again beside one
// busy counter, which is "during". The counter shares the workload's connections.
func (r *rig) hotkey(ctx context.Context, report *Report) error {
	if r.spec.Before < time.Second {
		return errors.New("the run needs at least a second without the counter, to compare with")
	}
	from, began, err := r.steady(ctx)
	if err != nil {
		return err
	}
	r.side = r.newCounter()
	r.side.Start(r.spec.Seed)
	length := min(r.spec.Before, beforeSeconds*time.Second)
	report.Began, report.Ended = began.Unix(), began.Add(length).Unix()
	r.profile(ctx, "during", 0, length)
	if err := r.pass(ctx, "with the counter", length); err != nil {
		return err
	}
	end, err := r.look(ctx)
	if err != nil {
		return err
	}
	report.Nodes, report.Ranges = [2]int{len(from.live()), len(end.live())}, len(end.ranges)
	report.Moves = end.moves() - from.moves()
	report.count(from, end)
	report.CPUBefore = r.cpuBefore(from, began)
	report.CPUDuring = r.cpuBetween(report.Began, report.Ended, nodesOf(from.hot()))
	return nil
}

func (r *rig) newCounter() *load.Counter {
	if r.spec.Frontend != FrontendRedis {
		return load.NewCounter(load.Native(r.client), r.spec.Counter)
	}
	return load.NewPipelinedCounter(r.frontends[0].Pipelines(), r.spec.Counter)
}
