package bench

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"github.com/drover-kv/drover/internal/testing/bench/load"
	"github.com/drover-kv/drover/internal/testing/bench/redisload"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/workload"
)

// This file has the two ways to vary a run that adds nodes: the Redis frontend, and the mix.

// The values of Spec.Frontend. Empty means FrontendNative.
const (
	FrontendNative = "native"
	FrontendRedis  = "redis"
)

// pipelineDepth is how many requests a connection to a Redis port may have unanswered.
const pipelineDepth = 4096

// A sideLoad is checked traffic that runs beside the workload, and is timed apart from it.
type sideLoad interface {
	Start(seed uint64)
	Stop()
	Finish(context.Context, load.Progress) load.SideResult
}

// connect returns a new way in for requests. Natively there is only one, so the
// mix shares its connections with the workload, as in an application with one client.
func (r *rig) connect(ctx context.Context, perNode int) (load.Sender, error) {
	if r.spec.Frontend != FrontendRedis {
		return load.Native(r.client), nil
	}
	depth := pipelineDepth
	if r.spec.Run == "surge" {
		depth = surgePipelineDepth
	}
	pool := redisload.NewPool(perNode, depth, r.cluster.Keys().Dialing())
	pool.Mixed = r.spec.Run == "surge"
	r.frontends = append(r.frontends, pool)
	return pool, openFrontends(ctx, r.cluster.Nodes(), pool)
}

func openFrontends(ctx context.Context, nodes []*localcluster.Node, pools ...*redisload.Pool) error {
	for _, pool := range pools {
		for _, n := range nodes {
			if err := pool.Add(ctx, n.RESP); err != nil {
				return fmt.Errorf("the Redis port of %v: %w", n, err)
			}
		}
	}
	return nil
}

// useFrontend has the workload, which has been preloaded natively, go through the spec's frontend.
func (r *rig) useFrontend(ctx context.Context) error {
	if r.spec.Frontend != FrontendRedis {
		return nil
	}
	perNode := 8
	if r.spec.Run == "hotkey" || r.spec.Run == "surge" {
		perNode = hotkeyConnections
	}
	send, err := r.connect(ctx, perNode)
	if err == nil {
		r.driver, err = load.Open(ctx, send, workload.Whole, r.progress)
	}
	return err
}

// fillMix makes the mix's ranges and data, if the spec has one.
func (r *rig) fillMix(ctx context.Context) error {
	if !r.spec.Mix {
		return nil
	}
	send, err := r.connect(ctx, 2)
	if err != nil {
		return err
	}
	mix := load.NewMix(send, r.spec.Seed, r.spec.Rates)
	r.side = mix
	if err := r.split(ctx, mix.SplitKeys()); err != nil {
		return err
	}
	r.stage("preloading the mix")
	return mix.Preload(ctx, r.progress)
}

// A Strand is one kind of a side load's requests. None is in the report's other figures.
type Strand struct {
	Name   string       `json:"name"`
	Before tally.Window `json:"before"`
	During tally.Window `json:"during,omitzero"`
}

// addSide comes after addLoads.
func (r *Report) addSide(result load.SideResult) {
	r.Violations, r.Refusals = r.Violations+result.Violations, r.Refusals+result.Refusals
	r.Problems = append(r.Problems, result.Problems...)
	for _, name := range slices.Sorted(maps.Keys(result.Series)) {
		series := result.Series[name]
		first, end := series.Bounds()
		r.Failed += series.Window(first, end).Failed
		s := Strand{Name: name, Before: series.Window(r.beforeBounds())}
		if r.Began != 0 {
			s.During = series.Window(r.Began, r.Ended)
		}
		r.Mix = append(r.Mix, s)
	}
}

func (r *Report) printAside(w io.Writer) {
	if r.Frontend == FrontendRedis {
		fmt.Fprint(w, "All requests went through the nodes' Redis ports.\n\n")
	}
	if len(r.Mix) == 0 {
		return
	}
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(t, "mixed in, ms\ta second\tbefore p50\tp99\tduring p50\tp99\t")
	for _, s := range r.Mix {
		// A strand has only reads, or only writes.
		b, d := s.Before, s.During
		fmt.Fprintf(t, "%s\t%.0f\t%v\t%v\t%v\t%v\t\n", s.Name, max(b.WritesPerS+b.ReadsPerS, d.WritesPerS+d.ReadsPerS),
			b.WriteP50Ms+b.ReadP50Ms, b.WriteP99Ms+b.ReadP99Ms, d.WriteP50Ms+d.ReadP50Ms, d.WriteP99Ms+d.ReadP99Ms)
	}
	t.Flush()
	fmt.Fprintln(w)
}
