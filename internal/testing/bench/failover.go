package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// An outage is one way to take a node away, and to bring it back.
type outage struct {
	name       string
	begin, end func(*localcluster.Node, context.Context) error
	hot        bool // It strikes the hot range's leader, and not the next node in turn.
}

// gracefulStop is the one outage in which no request may fail.
const gracefulStop = "stop"

const slowDiskOutage = "slow disk"

func always(do func(*localcluster.Node)) func(*localcluster.Node, context.Context) error {
	return func(n *localcluster.Node, _ context.Context) error { do(n); return nil }
}

// failover takes nodes away one at a time, under load and then without.
func (r *rig) failover(ctx context.Context, report *Report) error {
	stop := outage{name: gracefulStop, begin: (*localcluster.Node).Stop, end: (*localcluster.Node).Restart}
	kill := outage{name: "kill", begin: always((*localcluster.Node).Kill), end: (*localcluster.Node).Restart}
	pause := outage{name: "pause", begin: always((*localcluster.Node).Pause), end: always((*localcluster.Node).Resume)}
	killHot := outage{name: "kill hot", begin: kill.begin, end: kill.end, hot: true}
	from, began, err := r.steady(ctx)
	if err != nil {
		return err
	}
	if err := r.sufferEach(ctx, report, "", stop, kill, pause, killHot); err != nil {
		return err
	}
	cutOff, slowDisk, err := r.proxyAll(ctx)
	if err != nil {
		return err
	}
	if err := r.sufferEach(ctx, report, "", cutOff, slowDisk); err != nil {
		return err
	}
	r.stage("evening out")
	change, err := r.follow(ctx, from, began, r.goal(r.spec.Nodes))
	report.setChange(change)
	if err != nil {
		return err
	}
	r.followLoad(nil)
	r.loop.Stop()
	return r.sufferEach(ctx, report, ", idle", kill, pause, cutOff)
}

// proxyAll restarts the nodes in turn so that their links and disks obey this
// process. That comes late in the run because all their traffic then passes
// through it, which adds to every latency.
func (r *rig) proxyAll(ctx context.Context) (cutOff, slowDisk outage, err error) {
	var isolated atomic.Pointer[localcluster.Node]
	for _, n := range r.cluster.Nodes() {
		err := r.attachProxy(n, func(addr string) bool {
			victim := isolated.Load()
			return victim != nil && (victim == n) != (victim.Listen == addr)
		})
		if err != nil {
			return cutOff, slowDisk, err
		}
		r.stage("restarting " + n.String() + " behind a fault proxy")
		restarting, cancel := context.WithTimeout(ctx, r.spec.EvenTimeout)
		err = cmp.Or(n.Restart(restarting), sleepUntil(ctx, time.Now().Add(time.Second)))
		cancel()
		if err != nil {
			return cutOff, slowDisk, err
		}
	}
	disk := func(delay time.Duration) func(*localcluster.Node, context.Context) error {
		return always(func(n *localcluster.Node) { r.proxies[n.Index].DelayDisk(delay) })
	}
	return outage{name: "cut off", begin: always(isolated.Store), end: always(func(*localcluster.Node) { isolated.Store(nil) })},
		outage{name: slowDiskOutage, begin: disk(100 * time.Millisecond), end: disk(0)}, nil
}

func (r *rig) sufferEach(ctx context.Context, report *Report, suffix string, outages ...outage) error {
	for _, o := range outages {
		o.name += suffix
		if err := r.suffer(ctx, report, o); err != nil {
			return fmt.Errorf("%s: %w", o.name, err)
		}
	}
	return nil
}

// suffer measures one outage, until the cluster is even again.
func (r *rig) suffer(ctx context.Context, report *Report, o outage) error {
	if _, err := r.settle(ctx, "evening out"); err != nil {
		return err
	}
	if err := r.pass(ctx, "calm", r.calm()); err != nil {
		return err
	}
	snapshots := r.counter(ctx, metricSnapshots)
	from, began, err := r.lookOnTheSecond(ctx)
	if err != nil {
		return err
	}
	live := from.live()
	id := live[(r.spec.Seed+uint64(len(report.Faults)))%uint64(len(live))]
	for _, node := range live {
		if o.hot && slices.Contains(r.ledBy(from, node), r.layout.HotRange()) {
			id = node
		}
	}
	victim, led := r.cluster.ByID(id), r.ledBy(from, id)
	ctx, cancel := context.WithTimeout(ctx, r.spec.EvenTimeout)
	defer cancel()

	stage := fmt.Sprintf("%s %v", o.name, id)
	r.stage(stage)
	if err := cmp.Or(o.begin(victim, ctx), r.touch(ctx, led)); err != nil {
		return err
	}
	answered := time.Since(began)
	if err := r.pass(ctx, stage, 2*r.calm()-answered); err != nil {
		return err
	}
	healed := time.Now()
	if err := o.end(victim, ctx); err != nil {
		return err
	}
	back, err := r.settle(ctx, fmt.Sprintf("%v is back", id))
	if err != nil {
		return err
	}
	fault := &Fault{Name: o.name, calm: began.Add(-r.calm()).Unix(), from: began.Unix(), healed: healed.Unix(), to: back.at.Unix() + 1}
	if o.name == gracefulStop {
		after := min(r.spec.Before, beforeSeconds*time.Second)
		fault.watched = healed.Add(after).Unix()
		fault.to = max(fault.to, fault.watched)
		if err := r.pass(ctx, fmt.Sprintf("%v is back", id), after-time.Since(healed)); err != nil {
			return err
		}
	}
	sent, err := snapshots()
	fault.Figures = Figures{
		"all_answer_s": tally.Round(answered.Seconds()),
		"even_again_s": tally.Round(back.at.Sub(healed).Seconds()),
		// Each move takes a snapshot of its own, which the outage did not make necessary.
		"snapshots": max(0, sent-float64(back.moves()-from.moves())),
	}
	report.Faults = append(report.Faults, fault)
	return err
}

// calm is the time before each outage, and half the length of one.
func (r *rig) calm() time.Duration { return max(r.spec.Before/12, 2*time.Second) }

// ledBy returns the ranges of the layout whose watch key a node leads.
func (r *rig) ledBy(v view, id ranges.NodeID) []int {
	return r.watchedIn(v, func(in api.Range) bool { return in.Leader == id })
}

// watchedIn returns the ranges of the layout whose watch key is in a range that matches.
func (r *rig) watchedIn(v view, match func(api.Range) bool) (found []int) {
	at := 0
	for i := range r.layout.Ranges {
		for key := string(r.layout.WatchKey(i)); v.ranges[at].End != "" && string(v.ranges[at].End) <= key; {
			at++
		}
		if match(v.ranges[at]) {
			found = append(found, i)
		}
	}
	return found
}

// touch returns when each of the ranges has taken a write.
func (r *rig) touch(ctx context.Context, layoutRanges []int) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, i := range layoutRanges {
		group.Go(func() error { return r.driver.Touch(ctx, i) })
	}
	return group.Wait()
}
