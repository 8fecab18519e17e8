package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
	"github.com/drover-kv/drover/internal/testing/workload"
)

// A Change is what a cluster did from a join, a drain or a loss until it was even.
type Change struct {
	Began int64 `json:"began"` // Unix time. These two bound "during".
	Ended int64 `json:"ended"`

	Nodes         [2]int  `json:"nodes"`
	NodeCores     int     `json:"node_cores"` // The most that any node may use.
	Ranges        int     `json:"ranges"`
	Bytes         int64   `json:"bytes"`
	Even          bool    `json:"even"`
	SecondsToEven float64 `json:"seconds_to_even"`       // If not Even, how long it was waited for.
	FirstEven     float64 `json:"seconds_to_first_even"` // Less than that, if the hold had to start again.
	Moves         int     `json:"moves"`                 // Abandoned ones included.
	Abandoned     int     `json:"abandoned"`
	LeastMoves    int     `json:"least_moves"`
	FurtherMoves  int     `json:"further_moves"` // In the HeldSeconds after it was even.
	HeldSeconds   float64 `json:"held_seconds"`
	// The nodes that were not held to their shares while it had to stay even, and why.
	Excused []string `json:"excused,omitempty"`
	// How often a node came to count as slow, from the start of the watching until the end of the hold.
	CalledSlow int `json:"called_slow,omitempty"`
	// A new node's mean final bytes over the time until even.
	NewNodeMBPerS float64 `json:"new_node_mb_per_s,omitempty"`

	Relief Relief `json:"relief,omitzero"`

	Control Control `json:"control,omitzero"` // Only from a watch.

	CPUDuring CPU `json:"cpu_during,omitzero"`
	CPUAfter  CPU `json:"cpu_after,omitzero"`

	Mismatches int `json:"mismatches,omitempty"` // Ranges whose replicas differed at the end.
	// Problems are wrong answers, and checks that could not be made. They void the figures.
	Problems []string `json:"problems,omitempty"`
	// Misses are limits that the run did not keep. Its figures are still true.
	Misses []string `json:"misses,omitempty"`
}

// follow watches a change that began with the cluster as in from.
func (w *watcher) follow(ctx context.Context, from view, began time.Time, g goal) (*Change, error) {
	c := &Change{Began: began.Unix(), Even: true}
	g.earlier = from.ranges
	end, first, err := w.awaitEven(ctx, g)
	if !first.IsZero() {
		c.FirstEven = tally.Round(first.Sub(began).Seconds())
	}
	if uneven, ok := errors.AsType[*unevenError](err); ok {
		c.Even, c.Misses = false, []string{uneven.Error()}
		end, err = w.look(ctx)
	} else if err == nil && g.Linger > 0 {
		err = w.pass(ctx, "counting further moves", g.Linger)
	}
	if err != nil {
		return nil, err
	}
	last, err := w.look(ctx)
	if err != nil {
		return nil, err
	}
	c.Ended, c.SecondsToEven = end.at.Unix()+1, tally.Round(end.at.Sub(began).Seconds())
	c.Excused, c.CalledSlow = end.excused, w.calledSlow()
	c.Nodes, c.Ranges = [2]int{len(from.live()), len(end.live())}, len(end.ranges)
	c.Moves, c.Abandoned = end.moves()-from.moves(), end.status.Moves.Abandoned-from.status.Moves.Abandoned
	c.FurtherMoves, c.HeldSeconds = last.moves()-end.moves(), tally.Round(last.at.Sub(end.at).Seconds())
	c.CPUDuring = w.cpuBetween(c.Began, c.Ended, slices.Concat(nodesOf(from.hot()), nodesOf(end.hot())))
	if g.Hold > 0 {
		c.CPUAfter = w.cpuBetween(c.Ended, last.at.Unix(), nodesOf(last.hot()))
	}
	c.count(from, end)
	c.Relief = w.relief(from, end, began)
	return c, nil
}

// count works out what had to move, and what arrived.
func (c *Change) count(from, end view) {
	old, now := from.live(), end.live()
	for _, n := range end.status.Nodes {
		c.NodeCores = max(c.NodeCores, n.Cores)
	}
	var arrived int64
	for _, r := range end.ranges {
		c.Bytes += r.Bytes
		arrived += r.Bytes * int64(len(without(nodesOf(r), old)))
	}
	if added := len(without(now, old)); added > 0 {
		c.LeastMoves = leastMoves(len(from.ranges), added, len(now))
		c.NewNodeMBPerS = tally.Round(float64(arrived) / mb / float64(added) / c.SecondsToEven)
		return
	}
	for _, r := range from.ranges {
		c.LeastMoves += len(without(nodesOf(r), now))
	}
}

// leastMoves returns how many replicas must move to the added nodes, which are among all nodes.
func leastMoves(rangeCount, added, nodes int) int { return rangeCount * ranges.Copies * added / nodes }

func without(ids, others []ranges.NodeID) []ranges.NodeID {
	return slices.DeleteFunc(slices.Clone(ids), func(id ranges.NodeID) bool { return slices.Contains(others, id) })
}

func (w *watcher) hotRange(ctx context.Context) (api.Range, error) {
	list, err := w.admin.Ranges(ctx, api.RangeQuery{Key: new(api.Key(workload.HotKey()))})
	if err == nil && len(list) != 1 {
		err = fmt.Errorf("%d ranges hold the hot keys", len(list))
	}
	if err != nil {
		return api.Range{}, err
	}
	return list[0], nil
}

// followWithHotMove is follow, with a replica of the hot range made to move if
// that range takes writes. Left alone, a planner might never touch it, and the
// hardest move would go unmeasured.
func (w *watcher) followWithHotMove(ctx context.Context, from view, began time.Time, g goal) (*Change, error) {
	if from.hot().WritesPerS == 0 {
		return w.follow(ctx, from, began, g)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var pending atomic.Value
	pending.Store("the hot range has not moved")
	g.also = func() string { return pending.Load().(string) }
	go func() {
		for clock.Sleep(ctx, time.Second) {
			if err := w.nudgeHot(ctx, from); err != nil {
				pending.Store("the hot range has not moved: " + err.Error())
				continue
			}
			pending.Store("")
			return
		}
	}()
	return w.follow(ctx, from, began, g)
}

// nudgeHot returns nil once the hot range has a voter that it lacked in from.
// Until then it asks for a move to the emptiest node, unless one is under way.
func (w *watcher) nudgeHot(ctx context.Context, from view) error {
	ctx, cancel := context.WithTimeout(ctx, answerIn)
	defer cancel()
	hot, err := w.hotRange(ctx)
	if err != nil {
		return err
	}
	if len(hot.Replicas) != ranges.Copies {
		return errors.New("it is moving")
	}
	if len(without(nodesOf(hot), nodesOf(from.hot()))) > 0 {
		return nil
	}
	status, err := w.admin.Status(ctx)
	if err != nil {
		return err
	}
	move, fewest := api.MoveRequest{Range: hot.ID, From: hot.Leader}, 0
	var takenZones []string
	for _, n := range status.Nodes {
		if slices.Contains(nodesOf(hot), n.ID) && n.ID != hot.Leader && n.Zone != "" {
			takenZones = append(takenZones, n.Zone)
		}
	}
	for _, n := range status.Nodes {
		free := !slices.Contains(nodesOf(hot), n.ID) && !slices.Contains(takenZones, n.Zone)
		if n.State == api.Live && free && (move.To == 0 || n.Replicas < fewest) {
			move.To, fewest = n.ID, n.Replicas
		}
	}
	if err := w.admin.Move(ctx, move); err != nil {
		return err
	}
	return errors.New("it has been asked to")
}

// layOut splits the cluster as layout says, and exempts the hot range from
// further splits.
func (w *watcher) layOut(ctx context.Context, layout workload.Layout) error {
	if err := w.split(ctx, layout.SplitKeys()); err != nil {
		return err
	}
	return retry(ctx, time.Minute, func(ctx context.Context) error {
		hot, err := w.hotRange(ctx)
		if keys := layout.SplitKeys(); err == nil && string(hot.Start) != keys[len(keys)-1] {
			err = fmt.Errorf("the hot range starts at %q; the cluster must have no splits of its own", hot.Start)
		}
		if err != nil {
			return err
		}
		_, err = w.admin.Set(ctx, "keep-whole", fmt.Sprint(uint64(hot.ID)))
		return err
	})
}

func (w *watcher) split(ctx context.Context, at []string) error {
	w.stage(fmt.Sprintf("making %d ranges", len(at)+1))
	keys := make([]api.Key, len(at))
	for i, key := range at {
		keys[i] = api.Key(key)
	}
	if _, err := w.admin.Split(ctx, keys); err != nil {
		return fmt.Errorf("split: %w", err)
	}
	return nil
}
