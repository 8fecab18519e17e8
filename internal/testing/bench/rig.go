package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/testing/bench/hoststat"
	"github.com/drover-kv/drover/internal/testing/bench/load"
	"github.com/drover-kv/drover/internal/testing/bench/redisload"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/workload"
)

// warmUp is load that is checked but not timed, while connections and caches fill.
const warmUp = 5 * time.Second

// A rig is a cluster on this machine, and the load on it.
type rig struct {
	watcher
	spec      Spec
	cluster   *localcluster.Cluster
	reserved  *coreDivision // The load's cores, and the nodes'.
	client    *client.Client
	clients   *load.Crowd // Only in crowd.
	layout    workload.Layout
	driver    *load.Driver
	loop      *load.Loop
	side      sideLoad // The mix, or hotkey's counter. It may be nil.
	frontends []*redisload.Pool
	proxies   []FaultProxy // By node, in the runs that inject faults.

	steadyFrom  int64 // Unix time at which the warm-up ended.
	movesBefore int
	profiles    sync.WaitGroup
}

func runOnThisMachine(ctx context.Context, spec Spec, show func(Frame), run func(*rig, context.Context, *Report) error) (*Report, error) {
	r := &rig{spec: spec, watcher: watcher{monitor: startMonitor(ctx, show)}}
	defer r.stop()
	if err := r.start(ctx); err != nil {
		return nil, err
	}
	defer r.close()
	probe, err := hoststat.Start(spec.Dir)
	if err != nil {
		return nil, err
	}
	defer probe.Stop()

	report := &Report{Run: spec.Run, Seed: spec.Seed, TLS: spec.TLS, Frontend: spec.Frontend, oneMachine: true}
	report.Machine = r.machine()
	watched, cancel := r.untilCrash(ctx)
	defer cancel()
	err = run(r, watched, report)
	if err != nil {
		err = cmp.Or(context.Cause(watched), err)
	}
	if ctx.Err() != nil || (err != nil && r.loop == nil) {
		return nil, cmp.Or(ctx.Err(), err)
	}
	if err != nil {
		report.Problems = append(report.Problems, err.Error())
	}
	report.holdings, report.io = r.holdings(), r.ioSeries()
	if r.loop != nil {
		r.stage("reading everything back")
		r.followLoad(nil)
		if r.side != nil {
			r.side.Stop()
		}
		r.loop.Stop()
		r.dismissCrowd()
		r.reserved.undo()
		result := r.loop.Finish(watched, spec.Dir, r.progress)
		report.addLoads(r.steadyFrom, result)
		if r.side != nil {
			report.addSide(r.side.Finish(watched, r.progress))
		}
		host, err := probe.Stop()
		report.addHost(host, r.logSyncs())
		if err := cmp.Or(err, report.saveSeries(spec.Dir)); err != nil {
			return nil, err
		}
	}
	r.verify(watched, &report.Change)
	report.Violations, report.MovesBefore = report.Violations+report.Mismatches, r.movesBefore
	if crash := context.Cause(watched); crash != nil && !errors.Is(err, crash) {
		report.Problems = append(report.Problems, crash.Error())
	}
	r.profiles.Wait()
	return report, ctx.Err()
}

func (r *rig) start(ctx context.Context) (err error) {
	if entries, _ := os.ReadDir(r.spec.Dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty; a run needs a directory of its own", r.spec.Dir)
	}
	r.reserved, err = reserveCores(r.spec.LoadCores)
	if err != nil {
		return err
	}
	r.stage(fmt.Sprintf("starting %d nodes", r.spec.Nodes))
	starting, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	opts := localcluster.Options{
		Binary: r.spec.Binary, Dir: r.spec.Dir, Nodes: r.spec.Nodes, Peak: r.spec.NodesEnd, Flags: r.spec.NodeFlags, TLS: r.spec.TLS,
		Cores: r.reserved.nodesCores(), Zones: r.spec.Zones,
	}
	if r.spec.ReadDelay > 0 {
		opts.Flags = append(slices.Clip(opts.Flags), "--read-delay", r.spec.ReadDelay.String())
	}
	if slices.Contains(r.spec.Starving.Faults, "sync") {
		opts.Prepare = func(n *localcluster.Node) error { return r.attachProxy(n, nil) }
	}
	r.cluster, err = localcluster.Start(starting, opts)
	if err != nil {
		return err
	}
	r.client, err = r.dial(starting)
	if err != nil {
		return errors.Join(err, r.cluster.Close())
	}
	r.admin = r.cluster.Admin()
	r.followCluster(r.admin)
	r.update(func(f *Frame) { f.Dashboard = r.cluster.Node(0).URL() })
	return nil
}

func (r *rig) dial(ctx context.Context) (*client.Client, error) {
	return client.Dial(ctx, r.cluster.Addrs(), client.WithTLS(r.cluster.Keys().Dialing()))
}

// attachProxy lets the run decide a node's faults, from the node's next start. See Spec.NewFaultProxy.
func (r *rig) attachProxy(n *localcluster.Node, isCut func(addr string) bool) error {
	if r.spec.NewFaultProxy == nil {
		return fmt.Errorf("%s injects faults, which only drover-lab can do", r.spec.Run)
	}
	proxy, err := r.spec.NewFaultProxy(isCut)
	if err == nil {
		r.proxies, n.Flags = append(r.proxies, proxy), append(n.Flags, proxy.Flag())
	}
	return err
}

// close keeps the logs, and deletes the data.
func (r *rig) close() {
	r.reserved.undo()
	r.client.Close()
	for _, pool := range r.frontends {
		pool.Close()
	}
	if r.side != nil {
		r.side.Stop()
	}
	if r.loop != nil {
		r.loop.Stop()
	}
	r.dismissCrowd()
	_ = r.cluster.Close() // It fails only to delete a directory of its own, and has none.
	for _, n := range r.cluster.Nodes() {
		os.RemoveAll(n.Dir)
	}
	for _, proxy := range r.proxies {
		proxy.Close()
	}
}

// untilCrash returns a context that ends, with the cause, when a node crashes.
func (r *rig) untilCrash(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for clock.Sleep(ctx, pollEvery) {
			for _, n := range r.cluster.Nodes() {
				if err := n.Crashed(); err != nil {
					cancel(fmt.Errorf("%w (see %s)", err, n.LogFile))
				}
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

func (r *rig) configure(ctx context.Context, settings map[string]string) error {
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		if err := retry(ctx, answerIn, func(ctx context.Context) error { _, err := r.admin.Set(ctx, name, settings[name]); return err }); err != nil {
			return fmt.Errorf("set %s: %w", name, err)
		}
	}
	return nil
}

// settle waits until the cluster is even with the nodes that it started with.
func (r *rig) settle(ctx context.Context, stage string) (view, error) {
	r.stage(stage)
	v, _, err := r.awaitEven(ctx, goal{live: r.spec.Nodes, Timing: Timing{EvenTimeout: r.spec.EvenTimeout}})
	if err != nil {
		return v, fmt.Errorf("%s: %w", stage, err)
	}
	return v, nil
}

// steady fills the cluster, starts the load, and lets "before" go by. It returns
// the cluster as it then is, on the stroke of a second.
func (r *rig) steady(ctx context.Context) (view, time.Time, error) {
	if err := r.fill(ctx); err != nil {
		return view{}, time.Time{}, err
	}
	start, err := r.look(ctx)
	if err != nil {
		return view{}, time.Time{}, err
	}
	if err := r.reserved.leaveNodesCores(); err != nil {
		return view{}, time.Time{}, err
	}
	r.loop = r.driver.Start(r.spec.Rates)
	r.followLoad(r.loop)
	if r.side != nil {
		r.side.Start(r.spec.Seed)
	}
	r.steadyFrom = time.Now().Add(warmUp).Unix()
	measured := min(r.spec.Before, beforeSeconds*time.Second)
	r.profile(ctx, "before", warmUp+r.spec.Before-measured, measured)
	if err := r.pass(ctx, "steady load", warmUp+r.spec.Before); err != nil {
		return view{}, time.Time{}, err
	}
	end, began, err := r.lookOnTheSecond(ctx)
	r.movesBefore = end.moves() - start.moves()
	return end, began, err
}

// lookOnTheSecond lets a change begin exactly where a histogram does.
func (r *rig) lookOnTheSecond(ctx context.Context) (view, time.Time, error) {
	v, err := r.look(ctx)
	began := nextSecond()
	return v, began, cmp.Or(err, sleepUntil(ctx, began))
}

func (r *rig) fill(ctx context.Context) (err error) {
	s := r.spec
	if err := s.Rates.Validate(); err != nil {
		return err
	}
	r.layout, err = workload.NewLayout(s.Seed, s.Ranges, s.Bytes, s.HotBytes)
	if err != nil {
		return err
	}
	if s.SmallTable {
		r.layout = r.layout.WithSmallTable()
	}
	r.driver, err = load.NewDriver(load.Native(r.client), r.layout, workload.Whole)
	if err != nil {
		return err
	}
	if err := r.layOut(ctx, r.layout); err != nil {
		return err
	}
	if _, err := r.settle(ctx, "spreading the ranges"); err != nil {
		return err
	}
	r.stage("preloading")
	if err := r.driver.Preload(ctx, r.progress); err != nil {
		return err
	}
	if err := cmp.Or(r.useFrontend(ctx), r.useCrowd(ctx), r.fillMix(ctx)); err != nil {
		return err
	}
	if _, err := r.settle(ctx, "evening out the data"); err != nil {
		return err
	}
	return cmp.Or(r.configure(ctx, s.Settings), r.client.Warm(ctx))
}
