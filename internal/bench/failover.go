package bench

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/drover-kv/drover/internal/bench/tally"
	"github.com/drover-kv/drover/internal/local"
	"github.com/drover-kv/drover/internal/ranges"
)

// An outage is one way to take a node away, and to bring it back.
type outage struct {
	name       string
	begin, end func(*local.Node, context.Context) error
}

// gracefulStop is the one outage in which no request may fail.
const gracefulStop = "stop"

func outages() []outage {
	always := func(do func(*local.Node)) func(*local.Node, context.Context) error {
		return func(n *local.Node, _ context.Context) error { do(n); return nil }
	}
	return []outage{
		{gracefulStop, (*local.Node).Stop, (*local.Node).Restart},
		{"kill", always((*local.Node).Kill), (*local.Node).Restart},
		{"pause", always((*local.Node).Pause), always((*local.Node).Resume)},
	}
}

// failover takes nodes away one at a time, under load and then without.
func (r *rig) failover(ctx context.Context, report *Report) error {
	from, began, err := r.steady(ctx)
	if err != nil {
		return err
	}
	for _, o := range outages() {
		if err := r.suffer(ctx, report, o); err != nil {
			return fmt.Errorf("%s: %w", o.name, err)
		}
	}
	r.stage("evening out")
	change, err := r.follow(ctx, from, began, r.goal(r.spec.Nodes))
	if report.setChange(change); err != nil {
		return err
	}

	r.followLoad(nil)
	r.loop.Stop()
	for _, o := range outages()[1:] {
		o.name += ", idle"
		if err := cmp.Or(r.pass(ctx, "coming to rest", r.spec.Before/12), r.suffer(ctx, report, o)); err != nil {
			return fmt.Errorf("%s: %w", o.name, err)
		}
	}
	return nil
}

// suffer measures one outage, of the next node in turn, until the cluster is even again.
func (r *rig) suffer(ctx context.Context, report *Report, o outage) error {
	if _, err := r.settle(ctx, "evening out"); err != nil {
		return err
	}
	snapshots := r.counter(ctx, metricSnapshots)
	from, began, err := r.lookOnTheSecond(ctx)
	if err != nil {
		return err
	}
	live := from.live()
	id := live[(r.spec.Seed+uint64(len(report.Faults)))%uint64(len(live))]
	victim, led := r.cluster.ByID(id), r.ledBy(from, id)
	ctx, cancel := context.WithTimeout(ctx, r.spec.Patience)
	defer cancel()

	stage := fmt.Sprintf("%s %v", o.name, id)
	r.stage(stage)
	if err := cmp.Or(o.begin(victim, ctx), r.touch(ctx, led)); err != nil {
		return err
	}
	answered := time.Since(began)
	if err := r.pass(ctx, stage, r.spec.Before/6-answered); err != nil {
		return err
	}
	away := time.Since(began)
	if err := o.end(victim, ctx); err != nil {
		return err
	}
	back, err := r.settle(ctx, fmt.Sprintf("%v is back", id))
	if err != nil {
		return err
	}
	sent, err := snapshots()
	report.Faults = append(report.Faults, &Fault{Name: o.name, from: began.Unix(), to: back.at.Unix() + 1, Figures: Figures{
		"all_answer_s": tally.Round(answered.Seconds()), "ranges_led": float64(len(led)), "away_s": tally.Round(away.Seconds()),
		// Each move takes a snapshot of its own, which the outage did not make necessary.
		"snapshots": max(0, sent-float64(back.moves()-from.moves())),
	}})
	return err
}

// ledBy returns the ranges of the layout whose watch key a node leads.
func (r *rig) ledBy(v view, id ranges.NodeID) (led []int) {
	at := 0
	for i := range r.layout.Ranges {
		for key := string(r.layout.WatchKey(i)); v.ranges[at].End != "" && string(v.ranges[at].End) <= key; {
			at++
		}
		if v.ranges[at].Leader == id {
			led = append(led, i)
		}
	}
	return led
}

// touch returns when each of the ranges has taken a write.
func (r *rig) touch(ctx context.Context, layoutRanges []int) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, i := range layoutRanges {
		group.Go(func() error { return r.driver.Touch(ctx, i) })
	}
	return group.Wait()
}
