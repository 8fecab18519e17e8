package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/workload"
)

// This file has the form of thousand that fits one machine.

const (
	// Of this many ranges, one holds data. The workload has no way to put only a little in each.
	thousandCuts = 10

	dialWindow = 10 * time.Second
	downFor    = 10 * time.Second
)

// thousand is grow with the planner killed half way. Then a tenth of the nodes are killed, and at last all.
// Under load every range keeps its majority, so those kills are no Faults, and excuse no failed request.
func (r *rig) thousand(ctx context.Context, report *Report) error {
	report.Figures = Figures{}
	timed := func(name string, since time.Time) { report.Figures[name] = tally.Round(time.Since(since).Seconds()) }
	began := time.Now()
	if err := r.cutFinely(ctx); err != nil {
		return err
	}
	timed("cut_s", began)
	from, began, err := r.steadyToGrow(ctx)
	if err != nil {
		return err
	}
	defer r.followDials(ctx, report.Figures)()
	err = r.growFrom(ctx, report, from, began, func() error { return r.killPlanner(ctx, from, report.Figures) })
	if err != nil || !report.Even {
		return err
	}
	grown, err := r.look(ctx)
	if err != nil {
		return err
	}
	before, after := peerCounts(from), peerCounts(grown)
	report.Figures["median_peers_before"] = float64(before[len(before)/2])
	report.Figures["median_peers"], report.Figures["most_peers"] = float64(after[len(after)/2]), float64(after[len(after)-1])

	random := grown.live()
	rand.New(rand.NewPCG(r.spec.Seed, 0)).Shuffle(len(random), func(i, j int) { random[i], random[j] = random[j], random[i] })
	apart := strangers(grown, random)
	back, err := r.takeDown(ctx, apart[:min(len(apart), len(random)/10)], func() error { return r.pass(ctx, "without a tenth of the nodes", downFor) })
	if err != nil {
		return err
	}
	timed("tenth_back_s", back)

	r.followLoad(nil)
	r.loop.Stop()
	tenth := random[:len(random)/10]
	grown, _, err = r.awaitEven(ctx, goal{live: r.spec.NodesEnd, Timing: Timing{EvenTimeout: r.spec.EvenTimeout}})
	if err != nil {
		return err
	}
	if _, err = r.takeDown(ctx, tenth, func() error { return r.touchAllBut(ctx, grown, tenth) }); err != nil {
		return err
	}
	back, err = r.takeDown(ctx, random, func() error { return nil })
	timed("all_back_s", back)
	return cmp.Or(err, r.touchAllBut(ctx, grown, nil))
}

// cutFinely makes the spec's ranges, and leaves in the spec the number that will hold data.
func (r *rig) cutFinely(ctx context.Context) error {
	r.spec.Ranges /= thousandCuts
	layout, err := workload.NewLayout(r.spec.Seed, r.spec.Ranges, r.spec.Bytes, r.spec.HotBytes)
	if err != nil {
		return err
	}
	return r.cut(ctx, layout, thousandCuts)
}

// cut makes so many ranges for each of the layout's. All but one of them stay empty.
func (w *watcher) cut(ctx context.Context, layout workload.Layout, cuts int) error {
	keys := layout.SplitKeys()
	for _, key := range keys[:len(keys)-1] { // The hot range stays whole.
		for i := 1; i < cuts; i++ {
			keys = append(keys, fmt.Sprintf("%s\x00%d", key, i))
		}
	}
	return w.split(ctx, keys)
}

// killPlanner does so when half of the moves are done, and starts its node again once they go on.
func (r *rig) killPlanner(ctx context.Context, from view, figures Figures) error {
	if err := r.awaitMoves(ctx, from, leastMoves(len(from.ranges), r.spec.NodesEnd-r.spec.Nodes, r.spec.NodesEnd)/2); err != nil {
		return err
	}
	old, err := r.awaitStatus(ctx, "a planner", func(s api.Status) bool { return s.Planner != 0 })
	if err != nil {
		return err
	}
	r.stage(fmt.Sprintf("killing the planner, %v", old.Planner))
	victim, killed := r.cluster.ByID(old.Planner), time.Now()
	victim.Kill()
	next, err := r.awaitStatus(ctx, "a new planner", func(s api.Status) bool { return s.Planner != 0 && s.Planner != old.Planner })
	if err != nil {
		return err
	}
	// Moves that were under way end without any planner.
	begun := func(s api.Status) int { return s.Moves.Done + s.Moves.Abandoned + s.Moves.Running }
	_, err = r.awaitStatus(ctx, "further moves", func(s api.Status) bool {
		return s.Planner != 0 && (s.Moves.Remaining == 0 && s.Stale == "" || begun(s) > begun(next) && s.Moves.Remaining < next.Moves.Remaining)
	})
	figures["moves_go_on_s"] = tally.Round(time.Since(killed).Seconds())
	return cmp.Or(err, victim.Start())
}

// awaitStatus returns the first status that is as wanted.
func (r *rig) awaitStatus(ctx context.Context, what string, wanted func(api.Status) bool) (s api.Status, err error) {
	err = retry(ctx, r.spec.EvenTimeout, func(ctx context.Context) error {
		s, err = r.admin.Status(ctx)
		if err == nil && !wanted(s) {
			return fmt.Errorf("waited in vain for %s: %s", what, s.Uneven)
		}
		return err
	})
	return s, err
}

// takeDown kills nodes at once, calls meanwhile, and starts them again. It returns when they were started, once every range has all its voters.
func (r *rig) takeDown(ctx context.Context, ids []ranges.NodeID, meanwhile func() error) (back time.Time, err error) {
	r.stage(fmt.Sprintf("killing %d nodes", len(ids)))
	nodes := slices.DeleteFunc(r.cluster.Nodes(), func(n *localcluster.Node) bool { return !slices.Contains(ids, n.ID()) })
	var kills sync.WaitGroup
	for _, n := range nodes {
		kills.Go(n.Kill)
	}
	kills.Wait()
	noticed := time.Now().Add(answerWithin) // Until then, the status may be from before the kills.
	if err := cmp.Or(meanwhile(), sleepUntil(ctx, noticed)); err != nil {
		return back, err
	}
	r.stage(fmt.Sprintf("starting %d nodes again", len(ids)))
	back = time.Now()
	var starts errgroup.Group
	for _, n := range nodes {
		starts.Go(n.Start)
	}
	if err := starts.Wait(); err != nil {
		return back, err
	}
	_, err = r.awaitStatus(ctx, "every range to have its voters", func(s api.Status) bool { return s.Planner != 0 && s.Settled() })
	return back, err
}

// touchAllBut writes to every range of the layout that has a majority without the nodes that are down.
func (r *rig) touchAllBut(ctx context.Context, v view, down []ranges.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, r.spec.EvenTimeout)
	defer cancel()
	serves := func(in api.Range) bool { return 2*len(without(nodesOf(in), down)) > len(in.Replicas) }
	for some := range slices.Chunk(r.watchedIn(v, serves), 256) {
		if err := r.touch(ctx, some); err != nil {
			return err
		}
	}
	return nil
}

func peersOf(v view) map[ranges.NodeID]map[ranges.NodeID]bool {
	peers := map[ranges.NodeID]map[ranges.NodeID]bool{}
	for _, r := range v.ranges {
		for _, a := range r.Replicas {
			if peers[a.Node] == nil {
				peers[a.Node] = map[ranges.NodeID]bool{}
			}
			for _, b := range r.Replicas {
				if a.Node != b.Node {
					peers[a.Node][b.Node] = true
				}
			}
		}
	}
	return peers
}

// peerCounts returns how many peers each node has, in ascending order.
func peerCounts(v view) (counts []int) {
	for _, peers := range peersOf(v) {
		counts = append(counts, len(peers))
	}
	slices.Sort(counts)
	return counts
}

// strangers returns each of ids that shares no range with one that it has picked already.
func strangers(v view, ids []ranges.NodeID) (picked []ranges.NodeID) {
	peers := peersOf(v)
	for _, id := range ids {
		if !slices.ContainsFunc(picked, func(other ranges.NodeID) bool { return peers[id][other] }) {
			picked = append(picked, id)
		}
	}
	return picked
}

// followDials finds the mean node's dials a second in the worst dialWindow. The function that it returns stops it, and adds that to figures.
func (r *rig) followDials(ctx context.Context, figures Figures) func() {
	ctx, cancel := context.WithCancel(ctx)
	worst := make(chan float64)
	go func() {
		var most float64
		var began time.Time
		counts := map[int]float64{} // By process. One that does not answer counts in the next window.
		for pause := time.Duration(0); clock.Sleep(ctx, pause); pause = dialWindow - time.Since(began) {
			dials, nodes, last := 0.0, r.cluster.Nodes(), began
			began = time.Now()
			for _, n := range nodes {
				pid := n.PID()
				if count, err := metric(ctx, n, metricDials); err == nil {
					dials, counts[pid] = dials+count-counts[pid], count
				}
			}
			if !last.IsZero() {
				most = max(most, dials/float64(len(nodes))/began.Sub(last).Seconds())
			}
		}
		worst <- most
	}()
	return func() {
		cancel()
		figures["dials_per_s"] = tally.Round(<-worst)
	}
}

// judgeStorms has the limits of thousand on one machine.
func (r *Report) judgeStorms(l *limits) {
	r.judgeMoves(l, 1.05)
	l.atMost("the median node's peers", r.Figures["median_peers"], 12)
	l.atMost("the time from the planner's kill until moves went on (s)", r.Figures["moves_go_on_s"], 10)
	l.atMost("a node's dials a second in the worst 10 s", r.Figures["dials_per_s"], 20)
	if r.Figures["dials_per_s"] == 0 {
		l.misses = append(l.misses, "the nodes' dials could not be counted")
	}
}
