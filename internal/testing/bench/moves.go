package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
)

// This file has the runs that move replicas under load.

func (r *rig) goal(live int) goal { return goal{Timing: r.spec.Timing, live: live} }

// cpuBefore returns the nodes' use of cores in the window Before.
func (r *rig) cpuBefore(from view, began time.Time) CPU {
	return r.cpuBetween(max(r.steadyFrom, began.Unix()-beforeSeconds), began.Unix(), nodesOf(from.hot()))
}

func (r *rig) grow(ctx context.Context, report *Report) error {
	from, began, err := r.steadyToGrow(ctx)
	if err != nil {
		return err
	}
	return r.growFrom(ctx, report, from, began, func() error { return nil })
}

func (r *rig) steadyToGrow(ctx context.Context) (view, time.Time, error) {
	if r.spec.NodesEnd <= r.spec.Nodes {
		return view{}, time.Time{}, errors.New("the run must end with more nodes than it starts with")
	}
	return r.steady(ctx)
}

// awaitMoves returns once so many moves have ended since from.
func (r *rig) awaitMoves(ctx context.Context, from view, count int) error {
	return retry(ctx, r.spec.EvenTimeout, func(ctx context.Context) error {
		status, err := r.admin.Status(ctx)
		if ended := (view{status: status}).moves() - from.moves(); err == nil && ended < count {
			err = fmt.Errorf("only %d moves have ended, of the first %d", ended, count)
		}
		return err
	})
}

// growFrom adds the nodes, calls disturb, and follows the cluster until it is even.
func (r *rig) growFrom(ctx context.Context, report *Report, from view, began time.Time, disturb func() error) error {
	r.stage(fmt.Sprintf("growing from %d to %d nodes", r.spec.Nodes, r.spec.NodesEnd))
	joining, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	joined, err := r.cluster.Add(joining, r.spec.NodesEnd-r.spec.Nodes)
	if err != nil {
		return err
	}
	if err := openFrontends(joining, joined, r.frontends...); err != nil {
		return err
	}
	r.profile(ctx, "during", 2*time.Second, r.spec.EvenTimeout)
	if err := disturb(); err != nil {
		report.Began, report.Ended = began.Unix(), time.Now().Unix()
		return err
	}
	change, err := r.followWithHotMove(ctx, from, began, r.goal(r.spec.NodesEnd))
	report.setChange(change)
	report.CPUBefore = r.cpuBefore(from, began)
	return err
}

func (r *rig) shrink(ctx context.Context, report *Report) error {
	left := r.spec.NodesEnd
	if left >= r.spec.Nodes || left < 4 {
		return errors.New("the drain must leave fewer nodes than there were, and at least 4")
	}
	from, began, err := r.steady(ctx)
	if err != nil {
		return err
	}
	r.stage(fmt.Sprintf("draining from %d to %d nodes", r.spec.Nodes, left))
	// The hot range's leader is among those that go.
	leaving := append([]ranges.NodeID{from.hot().Leader}, without(from.live(), []ranges.NodeID{from.hot().Leader})...)
	for _, id := range leaving[:r.spec.Nodes-left] {
		if err := r.admin.Drain(ctx, api.DrainRequest{Node: id}); err != nil {
			return fmt.Errorf("drain %v: %w", id, err)
		}
	}
	r.profile(ctx, "during", 2*time.Second, r.spec.EvenTimeout)
	change, err := r.follow(ctx, from, began, r.goal(left))
	report.setChange(change)
	report.CPUBefore = r.cpuBefore(from, began)
	if err != nil || !change.Even {
		return err
	}
	return r.loseOne(ctx, report)
}

func (r *rig) loseOne(ctx context.Context, report *Report) error {
	const deadAfter = 10 * time.Second
	if err := r.configure(ctx, map[string]string{deadAfterSetting: deadAfter.String()}); err != nil {
		return err
	}
	// A request counts in the second when it was due. Those of the drain's last instant
	// must not meet the kill, unless they have already stalled for a second.
	if err := sleepUntil(ctx, time.Unix(report.Ended, 0)); err != nil {
		return err
	}
	from, began, err := r.lookOnTheSecond(ctx)
	if err != nil {
		return err
	}
	live := from.live()
	r.stage("replacing a lost node")
	r.cluster.ByID(live[r.spec.Seed%uint64(len(live))]).Kill()
	change, err := r.follow(ctx, from, began, r.goal(len(live)-1))
	if err != nil {
		return err
	}
	report.Misses = append(report.Misses, change.Misses...)
	report.Faults = append(report.Faults, &Fault{Name: "lose a node", from: change.Began, to: change.Ended, Figures: Figures{
		"dead_after_s": deadAfter.Seconds(), "seconds_to_even": change.SecondsToEven,
		"moves": float64(change.Moves), "least_moves": float64(change.LeastMoves),
	}})
	return nil
}

// chase moves the hot range's replicas one after another. Balancing is paused
// meanwhile, so that every snapshot counted is one of that range.
func (r *rig) chase(ctx context.Context, report *Report) error {
	if r.spec.Nodes < 2*ranges.Copies {
		return errors.New("moving all three replicas takes 6 nodes")
	}
	if _, _, err := r.steady(ctx); err != nil {
		return err
	}
	if err := r.admin.PauseMoves(ctx, true); err != nil {
		return err
	}
	from, began, err := r.lookOnTheSecond(ctx)
	if err != nil {
		return err
	}
	r.stage("moving the hot range")
	r.profile(ctx, "during", 0, r.spec.EvenTimeout)
	moving, cancel := context.WithTimeout(ctx, r.spec.EvenTimeout)
	defer cancel()
	sources := nodesOf(from.hot())
	snapshots, longestLog := r.counter(ctx, metricSnapshots), r.peak(moving, metricLogBytes)
	for i, to := range without(from.live(), sources)[:ranges.Copies] {
		r.progress(i, ranges.Copies)
		if err := r.admin.Move(moving, api.MoveRequest{Range: from.hot().ID, From: sources[i], To: to, Wait: true}); err != nil {
			return fmt.Errorf("move the hot range from %v to %v: %w", sources[i], to, err)
		}
	}
	cancel()
	moved := time.Now()
	report.Figures = Figures{"seconds_to_move": tally.Round(moved.Sub(began).Seconds())}
	sent, err := snapshots()
	logBytes, logErr := longestLog()
	if err := cmp.Or(err, logErr, r.admin.PauseMoves(ctx, false)); err != nil {
		return err
	}
	report.Figures["snapshots_per_replica"], report.Figures["retained_log_mb"] = tally.Round(sent/ranges.Copies), tally.Round(logBytes/mb)
	r.stage("evening out")
	change, err := r.follow(ctx, from, began, r.goal(r.spec.Nodes))
	report.setChange(change)
	// The quiet seconds until even would thin out the hot range's worst ones.
	report.Ended, report.LeastMoves = moved.Unix()+1, ranges.Copies
	return err
}
